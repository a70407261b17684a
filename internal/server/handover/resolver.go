package handover

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// consultTimeout covers a server that asks its own peers.
	consultTimeout = 3 * time.Second
	// maxSenderCount bounds the batches in flight to one tenure. The queries that arrive meanwhile form the next.
	maxSenderCount = 2
	// mapFetchInterval separates the requests for the cluster map of one chain.
	mapFetchInterval = 500 * time.Millisecond
)

// Slots tells a head or a tail what its chain is to a slot, and what the slot's earlier owners hold.
type Slots interface {
	ResolveSlot(view *epoch.View, slot uint32) cluster.SlotRole
	Consult(tenures []cluster.Tenure, query protocol.FrozenQuery, needsManifest bool) (Finding, error)
	CheckPrecedence(view *epoch.View, query protocol.FrozenQuery, entry *record.Entry) error
	ReferTo(chain uint32) error
	ReferToOwner(role cluster.SlotRole) error
}

// Resolver implements Slots, and answers the resolvers of other chains. It is safe for concurrent use.
type Resolver struct {
	Config

	// mapFetches has the ID of each chain whose map is being fetched, or was within mapFetchInterval.
	mapFetches sync.Map

	// mutex guards links, and every link and consultation.
	mutex sync.Mutex
	links map[cluster.Tenure]*link
}

// NewResolver returns a resolver without connections.
func NewResolver(config Config) *Resolver {
	return &Resolver{Config: config, links: map[cluster.Tenure]*link{}}
}

// ResolveSlot returns the role of view's chain.
func (r *Resolver) ResolveSlot(view *epoch.View, slot uint32) cluster.SlotRole {
	return r.Topology.Snapshot().Map.ResolveSlot(view.History, slot)
}

// ReferTo returns the refusal that sends a request for a name or key to chain. The caller confirms its epoch.
func (r *Resolver) ReferTo(chain uint32) error {
	refusal := protocol.Errorf(protocol.InvalidArgument, "this client does not follow the handover of names and keys between chains; upgrade it")
	refusal.SlotChain = &chain
	refusal.MapVersion = r.Topology.Snapshot().MapVersion()
	return refusal
}

// ReferToOwner is ReferTo for a chain that does not own the slot. It may only lack the latest map.
func (r *Resolver) ReferToOwner(role cluster.SlotRole) error {
	r.Epochs.RequestCatchUp()
	r.startMapFetch(role.Owner)
	return r.ReferTo(role.Owner)
}

// startMapFetch asks the servers of chain for a newer cluster map. A recipient thus learns of
// a handover from the previous owner, also without the registry.
func (r *Resolver) startMapFetch(chain uint32) {
	m := r.Topology.Snapshot().Map
	if m == nil || int(chain) >= len(m.Chains) {
		return
	}
	if _, isRecent := r.mapFetches.LoadOrStore(chain, struct{}{}); isRecent {
		return
	}
	r.Runtime.Go(func() {
		defer r.mapFetches.Delete(chain)
		if err := r.Topology.FetchMapFrom(m.Chains[chain].UsableServers()); err != nil {
			r.Logger.Debug("no newer cluster map was fetched", "chain", chain, "error", err)
		}
		platform.Sleep(r.Runtime, mapFetchInterval)
	})
}

// Finding is the answer of the tenure that decides a query.
type Finding struct {
	protocol.FrozenAnswer
	cluster.Tenure
}

// consultation is one query to several tenures.
type consultation struct {
	query protocol.FrozenQuery
	// findings has a zero Outcome for each tenure that has not answered.
	findings []Finding
	progress platform.Signal
	isEnded  bool
}

// Consult asks tenures in parallel. Its outcome is absent only if each has proven that.
// needsManifest is for an object only.
func (r *Resolver) Consult(tenures []cluster.Tenure, query protocol.FrozenQuery, needsManifest bool) (Finding, error) {
	if len(tenures) == 0 {
		return Finding{FrozenAnswer: protocol.FrozenAnswer{Outcome: protocol.FrozenAbsent}}, nil
	}
	c := &consultation{query: query, findings: make([]Finding, len(tenures)), progress: r.Runtime.NewSignal()}
	r.submitQuestions(c, tenures, needsManifest)
	for start := r.Runtime.Now(); ; {
		isExpired := !c.progress.Wait(context.Background(), consultTimeout-r.Runtime.Now().Sub(start))
		r.mutex.Lock()
		finding := c.selectFinding()
		c.isEnded = finding.Outcome != 0 || isExpired
		r.mutex.Unlock()
		switch {
		case finding.Outcome == protocol.FrozenFailed:
			return Finding{}, describeFailure(finding.Tenure, finding.Failure)
		case finding.Outcome != 0:
			return finding, nil
		case isExpired:
			return Finding{}, describeFailure(finding.Tenure, protocol.Errorf(protocol.Unavailable, "no server answered within %v", consultTimeout))
		}
	}
}

func describeFailure(tenure cluster.Tenure, failure *protocol.Error) error {
	code := protocol.Unavailable
	if failure.Code == protocol.DataLost || failure.Code == protocol.Overloaded {
		code = failure.Code
	}
	if tenure.IsOpen() {
		return protocol.Errorf(code, "chain %d owns the name or key now: %s", tenure.Chain, failure.Message)
	}
	return protocol.Errorf(code, "chain %d owned the name or key earlier: %s", tenure.Chain, failure.Message)
}

// selectFinding returns the finding that decides c, or one that it waits for.
func (c *consultation) selectFinding() Finding {
	findOutcome := func(outcomes ...protocol.FrozenOutcome) int {
		return slices.IndexFunc(c.findings, func(finding Finding) bool { return slices.Contains(outcomes, finding.Outcome) })
	}
	// A name has one record. A key can have a stray blob on a later owner, which the first binding overrides.
	if index := findOutcome(protocol.FrozenPresent); index >= 0 && !c.query.IsForKey() {
		return c.findings[index]
	}
	if index := findOutcome(0); index >= 0 && !c.query.IsForKey() {
		return c.findings[index]
	}
	if index := findOutcome(0, protocol.FrozenFailed, protocol.FrozenPresent); index >= 0 {
		return c.findings[index]
	}
	for _, finding := range slices.Backward(c.findings) {
		if finding.Outcome == protocol.FrozenSupersedable {
			return finding
		}
	}
	return c.findings[max(findOutcome(protocol.FrozenForwarded, protocol.FrozenWaived), 0)]
}

// submitQuestions batches all but the reads of manifests, which can each wait for a disk.
func (r *Resolver) submitQuestions(c *consultation, tenures []cluster.Tenure, needsManifest bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, tenure := range tenures {
		c.findings[index].Tenure = tenure
		l := r.findLink(tenure)
		if !tenure.IsOpen() && l.provesAbsence(c.query) {
			c.findings[index].Outcome = protocol.FrozenAbsent
			c.progress.Notify()
			continue
		}
		if needsManifest {
			r.Runtime.Go(func() { l.sendBatch([]question{{c, index}}, true) })
			continue
		}
		l.queue = append(l.queue, question{c, index})
		if l.senderCount < maxSenderCount && !l.isSenderStarting {
			l.senderCount++
			l.isSenderStarting = true
			r.Runtime.Go(l.runSender)
		}
	}
}
