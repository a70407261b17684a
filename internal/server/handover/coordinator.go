package handover

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// A shortage must last for baseDelay, doubled for each earlier handover of the chain up to about an
	// hour, so that a brief or recurring one does not keep adding owners to the slots.
	baseDelay         = 2 * time.Second
	maxDelayDoublings = 11
	// The interval between surveys doubles, and starts again when the map or the need changes.
	minSurveyInterval = 250 * time.Millisecond
	maxSurveyInterval = 16 * time.Second
	// surveyLifetime is how long recipients are assumed to keep their space.
	surveyLifetime = 15 * time.Second
	// imminenceTimeout bounds how long writers are told to wait for a handover.
	imminenceTimeout = 15 * time.Second
	// maxMapAttempts bounds the compare-and-swaps of one change that lose to other chains' changes.
	maxMapAttempts = 32
)

// MemberStagger is how long each member leaves a change of the cluster map to its predecessor, which may be unable to reach the registry.
const MemberStagger = 3 * time.Second

// need is how much a chain has to give its slots away.
type need uint8

const (
	needNone need = iota
	needEarly
	needUrgent
	// needBlocking means that writers wait: the chain refuses names and keys too, or an operator has closed it.
	needBlocking
)

// Coordinator decides, on each member, when its chain hands its slots over. It affects
// safety only by when it publishes a handover. It is safe for concurrent use.
type Coordinator struct {
	Config

	mutex sync.Mutex
	// isRunning is true during a survey or a publication, neither of which starts before nextTime.
	isRunning bool
	nextTime  time.Time
	interval  time.Duration
	need      need
	// needSince is when the chain began to need a handover, and changeTime when the need or the map last changed.
	needSince, changeTime time.Time
	// unpublishedSince is since when the map has lacked a handover of the chain, or zero.
	unpublishedSince time.Time
	// ownsSlots is what checkedMap says of the chain.
	checkedMap *cluster.Map
	ownsSlots  bool
	// result is from surveyTime, which is zero if there is none.
	result     surveyResult
	surveyTime time.Time
}

// NewCoordinator returns a coordinator that acts when Advance is called.
func NewCoordinator(config Config) *Coordinator { return &Coordinator{Config: config} }

// Progress is the result of Coordinator.Advance.
type Progress struct {
	// IsDue asks for an epoch change with the result of PlanGrants.
	IsDue bool
	// IsBusy asks for another call soon.
	IsBusy bool
}

// Advance starts the next step that is due. own is this server's state in view. It does not block.
func (c *Coordinator) Advance(view *epoch.View, own *protocol.Heartbeat) Progress {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	snapshot, now := c.Topology.Snapshot(), c.Runtime.Now()
	// A sealed member keeps its timers, since it usually is in the next epoch too.
	if view.Replica == nil {
		c.need = needNone
		return Progress{}
	}
	members := listMemberHeartbeats(view, snapshot, own)
	c.observeNeed(snapshot, members, now)
	mayStart := !c.isRunning && !now.Before(c.nextTime)
	stagger := time.Duration(view.Replica.Index) * MemberStagger
	if snapshot.Map.FindUnpublishedHandover(view.History) == nil {
		c.unpublishedSince = time.Time{}
	} else if c.unpublishedSince.IsZero() {
		c.unpublishedSince = now
	}
	switch {
	case !view.IsServing() || !view.Projection.IsWritable():
	case !c.unpublishedSince.IsZero():
		if now.Sub(c.unpublishedSince).Abs() >= stagger && mayStart && isStoredByAll(view.Projection, members) {
			c.startStep(func() { c.publishHandover(view.History) })
		}
		return Progress{IsBusy: true}
	case c.need == needNone:
	case len(view.History.ProvisionalSeals()) > 0:
		c.result, c.surveyTime = surveyResult{obstacle: "a seal is provisional"}, now
	case now.Sub(c.needSince) < computeDelay(view.History)+stagger:
	case len(c.listRecipients()) > 0:
		return Progress{IsDue: len(c.planGrants(view)) > 0}
	case mayStart:
		current := c.need
		c.startStep(func() { c.recordSurvey(snapshot.Map, c.surveyChains(snapshot.Map, view.Projection.Chain, current)) })
	}
	return Progress{IsBusy: c.isRunning}
}

func computeDelay(history *cluster.History) time.Duration {
	return baseDelay << min(history.CountHandovers(), maxDelayDoublings)
}

func listMemberHeartbeats(view *epoch.View, snapshot *topology.Snapshot, own *protocol.Heartbeat) []*protocol.Heartbeat {
	heartbeats := []*protocol.Heartbeat{own}
	for _, peer := range snapshot.Peers {
		if view.Projection.FindMember(peer.Name) >= 0 {
			heartbeats = append(heartbeats, peer.LastHeartbeat())
		}
	}
	return heartbeats
}

// isStoredByAll reports whether every member has stored projection. If that is writable, neither
// a rollback nor a rebuild of the registry can undo it, or any epoch before it.
func isStoredByAll(projection *cluster.Projection, members []*protocol.Heartbeat) bool {
	storedCount := 0
	for _, member := range members {
		if member.Epoch == projection.ID() {
			storedCount++
		}
	}
	return storedCount == len(projection.Members)
}

// isDueForRemoval reports whether two other members do without member, whose fault then is no reason for a handover, which is permanent.
func isDueForRemoval(member *protocol.Heartbeat, members []*protocol.Heartbeat) bool {
	healthyCount := 0
	for _, other := range members {
		if member.IsImpairedBeside(other) {
			healthyCount++
		}
	}
	return healthyCount >= 2
}

// observeNeed needs the mutex.
func (c *Coordinator) observeNeed(snapshot *topology.Snapshot, members []*protocol.Heartbeat, now time.Time) {
	isMapNew := snapshot.Map != c.checkedMap
	if isMapNew {
		c.checkedMap = snapshot.Map
		c.ownsSlots = len(snapshot.Map.ListOwnedSlots()[snapshot.Chain.ID]) > 0
	}
	current := needNone
	for _, member := range members {
		switch {
		case !c.ownsSlots, isDueForRemoval(member, members):
		case member.Space == protocol.SpaceExhausted || snapshot.Chain.IsClosed():
			current = needBlocking
		case member.Space == protocol.SpaceFull:
			current = max(current, needUrgent)
		case member.IsSpaceLow:
			current = max(current, needEarly)
		}
	}
	if c.need == needNone {
		c.needSince = now
	}
	if current == c.need && !isMapNew {
		return
	}
	// Recipients outlast a new map, since each concurrent handover makes one.
	if c.need == needNone || len(c.listRecipients()) == 0 {
		c.result, c.surveyTime = surveyResult{}, time.Time{}
	}
	c.need, c.changeTime = current, now
	c.nextTime, c.interval = now, minSurveyInterval
}

// listRecipients needs the mutex.
func (c *Coordinator) listRecipients() []uint32 {
	if c.need == needNone || c.Runtime.Now().Sub(c.surveyTime).Abs() >= surveyLifetime {
		return nil
	}
	return c.result.recipients
}

// startStep needs the mutex.
func (c *Coordinator) startStep(step func()) {
	c.isRunning = true
	c.Runtime.Go(func() {
		step()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.isRunning = false
	})
}

// recordSurvey ignores an obstacle that an earlier map had.
func (c *Coordinator) recordSurvey(surveyed *cluster.Map, result surveyResult) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if surveyed != c.checkedMap && len(result.recipients) == 0 {
		return
	}
	if result.obstacle != "" && result.obstacle != c.result.obstacle {
		c.Logger.Warn("the chain is short of space, and cannot hand its slots over", "obstacle", result.obstacle)
	}
	c.result, c.surveyTime = result, c.Runtime.Now()
	c.nextTime = c.surveyTime.Add(c.interval)
	c.interval = min(2*c.interval, maxSurveyInterval)
}

// PlanGrants returns the grants for the epoch after base, or nil.
func (c *Coordinator) PlanGrants(base *epoch.View) []cluster.Grant {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.planGrants(base)
}

func (c *Coordinator) planGrants(base *epoch.View) []cluster.Grant {
	m := c.Topology.Snapshot().Map
	// Only this chain can give its slots away, so a map with all of its handovers lists none that it has lost.
	if len(c.listRecipients()) == 0 || m.FindUnpublishedHandover(base.History) != nil {
		return nil
	}
	return divideSlots(m, m.ListOwnedSlots()[base.Projection.Chain], c.result.recipients)
}

// publishHandover copies the first handover of history that the map lacks. After a rollback that can
// fail until another chain has published how the slots came here.
func (c *Coordinator) publishHandover(history *cluster.History) {
	var handover *cluster.Handover
	err := c.changeMap(func(current *cluster.Map) *cluster.Map {
		handover = current.FindUnpublishedHandover(history)
		if handover == nil {
			return nil
		}
		next := current.Next()
		next.Handovers = append(next.Handovers, *handover)
		return next
	})
	if err != nil {
		c.Logger.Warn("publishing a handover failed", "error", err)
		platform.Sleep(c.Runtime, minSurveyInterval)
	} else if handover != nil {
		c.Logger.Info("slots handed over", "epoch", handover.Epoch.Number, "range_count", len(handover.Grants))
	}
}

// changeMap commits the result of edit for the registry's latest map, unless that is nil.
func (c *Coordinator) changeMap(edit func(current *cluster.Map) *cluster.Map) error {
	for range maxMapAttempts {
		if err := c.Topology.RefreshMap(); err != nil {
			return err
		}
		next := edit(c.Topology.Snapshot().Map)
		if next == nil {
			return nil
		}
		if err := next.Validate(); err != nil {
			return fmt.Errorf("cluster map version %d: %w", next.Version, err)
		}
		if isCommitted, err := c.Topology.CommitMap(next); isCommitted || err != nil {
			return err
		}
	}
	return errors.New("other changes of the cluster map keep taking its next version")
}

// IsImminent reports whether the slots of a chain that has no space are likely to get another owner within seconds.
func (c *Coordinator) IsImminent() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	m, now := c.Topology.Snapshot().Map, c.Runtime.Now()
	switch {
	case len(m.Chains) == 1:
		return false
	case c.need != needBlocking || m != c.checkedMap:
		return true // The next Advance observes the change.
	}
	isPossible := c.surveyTime.IsZero() || c.result.isTransient || len(c.result.recipients) > 0
	return isPossible && now.Sub(c.changeTime) < imminenceTimeout
}

// DescribeObstacle returns why a handover that this member needs does not happen, or "".
func (c *Coordinator) DescribeObstacle() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.need == needNone {
		return ""
	}
	return c.result.obstacle
}
