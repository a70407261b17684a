package membership

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/seal"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// sealedTimeout is how long a sealed member waits for another server's proposal.
	sealedTimeout = time.Second
	// commitTimeout replaces an epoch that commits nothing although every member looks healthy.
	commitTimeout = 10 * time.Second
	// A member that needs a new epoch may be unable to propose it. Another member does so
	// after memberTakeoverTimeout, and any server with a linked peer after takeoverTimeout.
	memberTakeoverTimeout = time.Second
	takeoverTimeout       = 2500 * time.Millisecond

	// Proposers wait one stagger per position in the proposed chain, and one
	// groupDelay for a larger group of servers to go first.
	requiredStagger = 100 * time.Millisecond
	optionalStagger = time.Second
	groupDelay      = 1500 * time.Millisecond
	// outsideStagger is added for servers that are not members. They propose after a
	// restart of the whole fleet, when the registry is slow.
	outsideStagger = 3 * time.Second
	// handshakeDelay is added for a lone server while a member has neither answered it nor refused its connection.
	handshakeDelay = 2 * MaximumRoundTrip

	// Each recent epoch beyond undelayedEpochCount delays optional changes by epochBackoff.
	undelayedEpochCount = 4
	epochBackoff        = 500 * time.Millisecond
	maximumEpochBackoff = 8 * time.Second
)

// State is the part of a decision's input that heartbeats do not carry.
type State struct {
	History       *cluster.History
	Chain         *cluster.Chain
	ChainsVersion uint64
	// FailureTimeout is that of the cluster map. Zero selects the default.
	FailureTimeout time.Duration
	// MapFormat is that of the cluster map.
	MapFormat int
	// IsHandoverDue is true if this server would propose grants.
	IsHandoverDue bool
	// IsWaiverDue is true if this server would add or end a waiver.
	IsWaiverDue bool
	// SealedAt is when this server was sealed in the latest epoch, or zero.
	SealedAt time.Time
	// CommitPendingSince is when the watermark last moved while batches were
	// waiting for it, or zero.
	CommitPendingSince time.Time
	// CommitTime is when the watermark of the epoch last moved, or zero.
	CommitTime time.Time
	// ReceiptPendingSince is when the oldest batch that awaits its commit or its receipts arrived, or zero.
	// On the head, that is the arrival of its earliest write.
	ReceiptPendingSince time.Time
	// ArrivedBytes is how much of the epoch's log has reached this member, including a part of a batch.
	ArrivedBytes    uint64
	HasPartialBatch bool
}

// Plan is an epoch change that this server should propose now.
type Plan struct {
	// Members include this server. They are in the map's order, unless keepsOrder is true.
	Members []string
	// Reporters are the servers to seal, a superset of Members.
	Reporters []string
	Reason    string
	// IsOptional is true if the current epoch works.
	IsOptional bool
	// AdvancesSeal is true if an optional change hears or excuses a member of a provisional seal. Proofs of absence wait for it.
	AdvancesSeal bool
	// keepsOrder is true if Members are those of the current epoch, in its order, and only neighbors are linked.
	keepsOrder bool
}

// IsRequired reports whether some kind of request waits for the change.
func (p *Plan) IsRequired() bool { return !p.IsOptional || p.AdvancesSeal }

// Decide returns the change that is due, or nil. The caller has recorded this
// server's own heartbeat.
func (m *Monitor) Decide(state State) *Plan {
	if state.History.Latest() != m.projection {
		m.observeBudget(state.History)
	}
	m.selectFailureTimeout(state.FailureTimeout)
	m.observeEpoch(state.History.Latest(), state.Chain)
	m.observeDrains(state.Chain)
	plan := &Plan{}
	for _, server := range state.Chain.UsableServers() {
		m.updateTimers(server.Name)
		if m.isUsable(server.Name) {
			plan.Reporters = append(plan.Reporters, server.Name)
		}
	}
	m.observeTransfer(state, plan.Reporters)
	// A slow member is treated as silent, since it would delay the seal too.
	m.selectSlowMember(state.Chain, plan.Reporters)
	plan.Reporters = slices.DeleteFunc(plan.Reporters, func(name string) bool { return name == m.slowMember })
	var isDeferring bool
	plan.Members, isDeferring = m.selectMembers(state.Chain, plan.Reporters)
	m.changeReason, m.commitStall = "", m.MeasureSince(state.CommitPendingSince)
	if m.isMember(m.name) {
		m.changeReason = m.findRequiredReason(state, plan)
	}
	m.omitUnreachableReporters(state.Chain, plan)
	m.runTimer(&m.waitingSince, len(plan.Members) >= 2 && m.findWaitingReason() != "")

	var delay time.Duration
	if len(plan.Members) > 0 && seal.IsFenced(m.projection, state.Chain, plan.Reporters, len(plan.Members)) {
		plan.Reason, delay = m.findReason(state, plan, isDeferring)
	}
	m.runTimer(&m.dueSince, plan.Reason != "")
	isSealedRecently := !state.SealedAt.IsZero() && m.MeasureSince(state.SealedAt) < sealedTimeout
	if plan.Reason == "" || m.now.Sub(m.dueSince) < delay || isSealedRecently {
		return nil
	}
	// The next epoch needs new connections, which the working one does not.
	if plan.keepsOrder && !m.areNeighborsVerified(plan.Members) || plan.IsOptional && !plan.keepsOrder && !m.areLinksVerified(plan.Members) {
		return nil
	}
	return plan
}

// omitUnreachableReporters treats a server as silent if no planned member can fetch
// a seal's extension from it. A one-member epoch has no extension.
func (m *Monitor) omitUnreachableReporters(chain *cluster.Chain, plan *Plan) {
	reachable := slices.DeleteFunc(slices.Clone(plan.Reporters), func(name string) bool {
		return !slices.ContainsFunc(plan.Members, func(member string) bool { return m.canReach(member, name) })
	})
	if len(plan.Members) >= 2 && seal.IsFenced(m.projection, chain, reachable, len(plan.Members)) {
		plan.Reporters = reachable
	}
}

// selectMembers returns the best group of usable servers that contains this one.
// isDeferring is true if a better group exists without this one.
func (m *Monitor) selectMembers(chain *cluster.Chain, usable []string) (members []string, isDeferring bool) {
	filter := func(names []string, keep func(name string) bool) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !keep(name) })
	}
	// Servers that can store no batch form an epoch, for reads, only if there is no other server.
	if writable := filter(usable, func(name string) bool { return !m.findObservation(name).heartbeat.IsLogUnwritable }); len(writable) > 0 {
		usable = writable
	}
	preferred := filter(usable, func(name string) bool {
		return !m.isSlow(name) && chain.FindServer(name).State != cluster.ServerDrained
	})
	retained := filter(preferred, m.isMember)
	if len(m.findLinkedGroup(retained, m.name)) >= 2 {
		return m.findLinkedGroup(filter(preferred, func(name string) bool { return m.isMember(name) || m.hasPassedProbation(name) }), m.name), false
	}
	isDeferring = !slices.Contains(retained, m.name) && m.hasLinkedPair(retained)
	// Fewer than 2 members remain, so probation is waived.
	if group := m.findLinkedGroup(preferred, m.name); len(group) >= 2 {
		return group, isDeferring
	}
	isDeferring = isDeferring || !slices.Contains(preferred, m.name) && m.hasLinkedPair(preferred)
	// A drained server precedes a slow one, which would be removed again once both were members.
	fast := filter(usable, func(name string) bool { return !m.isSlow(name) })
	if group := m.findLinkedGroup(fast, m.name); len(group) >= 2 {
		return group, isDeferring
	}
	isDeferring = isDeferring || !slices.Contains(fast, m.name) && m.hasLinkedPair(fast)
	return m.findLinkedGroup(usable, m.name), isDeferring
}

func (m *Monitor) hasLinkedPair(names []string) bool { return len(m.findLinkedGroup(names, "")) >= 2 }

// findLinkedGroup returns the largest subset of names whose servers all reach
// each other and that contains required, unless that is empty. Among subsets of
// one size it prefers current members.
func (m *Monitor) findLinkedGroup(names []string, required string) []string {
	var best []string
	bestScore := 0
	for subset := uint(1); subset < 1<<len(names); subset++ {
		var group []string
		score, isLinked := bits.OnesCount(subset)*(len(names)+1), true
		for index, name := range names {
			if subset>>index&1 == 0 {
				continue
			}
			for _, other := range group {
				isLinked = isLinked && m.areLinked(name, other)
			}
			group = append(group, name)
			if m.isMember(name) {
				score++
			}
		}
		if isLinked && score > bestScore && (required == "" || slices.Contains(group, required)) {
			best, bestScore = group, score
		}
	}
	return best
}

// findReason returns why the epoch should change, or "", and how long this
// server leaves the change to others.
func (m *Monitor) findReason(state State, plan *Plan, isDeferring bool) (reason string, delay time.Duration) {
	rank := time.Duration(slices.Index(plan.Members, m.name))
	delay = rank * requiredStagger
	waitingTime := m.MeasureSince(m.waitingSince)
	switch {
	case waitingTime >= takeoverTimeout && isDeferring:
		return m.findWaitingReason(), delay + cluster.ReplicaCount*requiredStagger
	case waitingTime >= takeoverTimeout:
		return m.findWaitingReason(), delay
	case isDeferring && len(plan.Members) >= 2 && !m.isMember(m.name):
		// If every member restarted, none is waiting. This server then follows all preferred proposers.
		return m.findOutsideReason(plan), delay + cluster.ReplicaCount*outsideStagger
	case isDeferring:
		return "", 0
	}
	if len(plan.Members) == 1 {
		delay += groupDelay
		if m.hasLinkedPair(plan.Reporters) {
			delay += takeoverTimeout
		}
	}
	if !m.isMember(m.name) {
		delay += min(rank, 2) * outsideStagger
		if len(plan.Members) < min(len(state.Chain.UsableServers()), cluster.ReplicaCount) {
			delay += groupDelay
		}
		if slices.ContainsFunc(plan.Reporters, m.isMember) {
			delay += groupDelay
		}
		isPending := func(member cluster.Member) bool {
			o := m.findObservation(member.Name)
			return o.heartbeat.Name == "" && !o.isRefused
		}
		if len(plan.Members) == 1 && slices.ContainsFunc(m.listMembers(), isPending) {
			delay += handshakeDelay
		}
		return m.findOutsideReason(plan), delay
	}
	if m.changeReason != "" {
		// After a pause, peers' heartbeats need a round to list this server again.
		if timeout := m.ScaleInterval(AnswerTimeout); m.now.Sub(m.resumedAt) < timeout && len(plan.Members) < len(plan.Reporters) {
			delay += timeout
		}
		return m.changeReason, delay
	}
	if waitingTime >= memberTakeoverTimeout {
		return m.findWaitingReason(), delay
	}
	recentEpochCount := 0
	for _, at := range m.epochTimes {
		if m.now.Sub(at) <= recentEpochPeriod {
			recentEpochCount++
		}
	}
	plan.IsOptional, plan.AdvancesSeal = true, m.findSealReason(state, plan) != ""
	return m.findOptionalReason(state, plan), rank*optionalStagger + min(time.Duration(max(recentEpochCount-undelayedEpochCount, 0))*epochBackoff, maximumEpochBackoff)
}

// findWaitingReason returns why some member needs a new epoch, or "". Only what members observe counts:
// servers outside the epoch that acted on their own timeouts would evict each other across one cut link.
func (m *Monitor) findWaitingReason() string {
	for _, heartbeat := range m.listMemberHeartbeats() {
		switch {
		case !m.projection.IsWritable():
			return "a second server is available"
		case heartbeat.Epoch == m.projection.ID() && heartbeat.ChangeReason != "":
			return heartbeat.ChangeReason
		case heartbeat.Epoch.Number > m.projection.Epoch:
			// The proposal ends at its registry read, which supplies the epoch that the member did not.
			return heartbeat.Name + " knows a newer epoch"
		}
	}
	return ""
}

// findOutsideReason lets a server that is not a member propose only if no server
// that answers is in a working epoch.
func (m *Monitor) findOutsideReason(plan *Plan) string {
	for _, name := range plan.Reporters {
		if heartbeat, _ := m.FindHeartbeat(name); heartbeat.IsServing && heartbeat.Epoch.Number >= m.projection.ID().Number {
			return ""
		}
	}
	if m.projection == nil {
		return "first epoch"
	}
	return "no member is serving"
}

// findRequiredReason returns why the current epoch cannot take writes.
func (m *Monitor) findRequiredReason(state State, plan *Plan) string {
	adoptedAt := m.epochTimes[len(m.epochTimes)-1]
	for _, member := range m.projection.Members {
		o := m.findObservation(member.Name)
		// Evidence against a process counts only if it is newer than its admission.
		isCurrent := o.heartbeat.Epoch.Number >= m.projection.Epoch || o.lastReply.After(adoptedAt)
		switch {
		case state.Chain.FindServer(member.Name) == nil:
			return member.Name + " left the cluster map"
		case state.Chain.IsLost(member.Name):
			return member.Name + " was declared lost"
		case o.isRefused && (isCurrent || o.heartbeat.Incarnation == member.Incarnation):
			return member.Name + " stopped"
		case !o.hasFailure && isCurrent && o.heartbeat.Incarnation != member.Incarnation:
			return member.Name + " restarted"
		case m.hasTimedOut(o, state.CommitTime):
			return fmt.Sprintf("%s did not answer %s for %v", member.Name, m.name, m.failureTimeout)
		case isCurrent && o.heartbeat.CertificateError != "":
			return member.Name + " has an unusable certificate"
		case isCurrent && o.heartbeat.HasFailed:
			return member.Name + " had a write error"
		case isCurrent && o.heartbeat.IsLogUnwritable && !o.hasFailure && !slices.Contains(plan.Members, member.Name):
			return member.Name + " has no working log disk"
		case isCurrent && o.heartbeat.DiskLatency >= removalTimeout:
			return fmt.Sprintf("the disk of %s made no progress for %v", member.Name, removalTimeout)
		case o.heartbeat.Epoch.Number < m.projection.Epoch && m.MeasureSince(adoptedAt) >= removalTimeout && m.isUsable(member.Name) && m.isCutFromMember(member.Name):
			return fmt.Sprintf("%s lacks a link and did not adopt the epoch for %v", member.Name, removalTimeout)
		}
	}
	heartbeats := m.listMemberHeartbeats()
	isStalled := slices.ContainsFunc(heartbeats, func(heartbeat protocol.Heartbeat) bool {
		return heartbeat.Epoch == m.projection.ID() && heartbeat.CommitStall >= removalTimeout
	})
	if isStalled && m.hasLinkedPair(plan.Reporters) {
		for _, heartbeat := range heartbeats {
			if index := slices.IndexFunc(heartbeat.FailedLinks, m.isMember); index >= 0 {
				return fmt.Sprintf("the link from %s to %s carried no data for %v", heartbeat.Name, heartbeat.FailedLinks[index], removalTimeout)
			}
		}
	}
	for _, member := range m.projection.Members {
		// The second server shows that this one can open connections, and can form the next epoch with it.
		isSecondWitness := func(name string) bool {
			return name != m.name && m.areLinked(m.name, name) && !m.canReach(name, member.Name)
		}
		if m.isRefusingConnections(member.Name) && slices.ContainsFunc(plan.Reporters, isSecondWitness) {
			return fmt.Sprintf("%s accepted no connection for %v", member.Name, removalTimeout)
		}
	}
	switch {
	case m.MeasureSince(state.SealedAt) >= sealedTimeout:
		return m.name + " was sealed and no epoch followed"
	case m.slowMember != "" && m.slowMember != m.name:
		// A server leaves its own removal to the others, whose takeover would otherwise keep it.
		return m.slowReason
	case m.MeasureSince(state.CommitPendingSince) >= commitTimeout && !m.isCommitAwaitingTransfer():
		return fmt.Sprintf("nothing was committed for %v", commitTimeout)
	case !m.projection.IsWritable() && len(plan.Members) >= 2:
		return "a second server is available"
	}
	return ""
}

// findOptionalReason returns how a working epoch could improve. While a member
// is in doubt it returns "", because a change would remove that member early.
// A failed link test is no reason by itself, but a change for another reason omits one end of that link.
func (m *Monitor) findOptionalReason(state State, plan *Plan) string {
	leastMissing, hasFailedLink := ^uint64(0), false
	for _, member := range m.projection.Members {
		heartbeat, _ := m.FindHeartbeat(member.Name)
		lacksHeartbeats := slices.ContainsFunc(m.projection.Members, func(other cluster.Member) bool { return !m.areExchangingHeartbeats(member.Name, other.Name) })
		if !m.isUsable(member.Name) || heartbeat.Epoch != m.projection.ID() || !heartbeat.IsServing || lacksHeartbeats {
			return ""
		}
		hasFailedLink = hasFailedLink || m.isCutFromMember(member.Name)
		if !member.Repairing && heartbeat.MissingBytes != nil {
			leastMissing = min(leastMissing, *heartbeat.MissingBytes)
		}
	}
	if hasFailedLink && (len(plan.Members) < 2 || slices.ContainsFunc(plan.Members, func(name string) bool { return !m.isMember(name) })) {
		return ""
	}
	for _, name := range plan.Members {
		if !m.isMember(name) {
			return name + " passed probation"
		}
	}
	for _, member := range m.projection.Members {
		heartbeat, _ := m.FindHeartbeat(member.Name)
		isKept := slices.Contains(plan.Members, member.Name)
		switch {
		case !isKept && (!hasFailedLink || state.Chain.FindServer(member.Name).State == cluster.ServerDrained):
			return member.Name + " is drained"
		case !member.Repairing || heartbeat.MissingBytes == nil || leastMissing == ^uint64(0) || *heartbeat.MissingBytes > leastMissing:
		case !hasFailedLink || m.keepMemberOrder(plan):
			return member.Name + " finished repair"
		}
	}
	if reason := m.findSealReason(state, plan); reason != "" {
		return reason
	}
	if m.projection.MapVersion < state.ChainsVersion {
		return fmt.Sprintf("cluster map version %d added a chain", state.ChainsVersion)
	}
	if m.projection.MapFormat < cluster.MarkFormat && state.MapFormat >= cluster.MarkFormat && len(plan.Members) >= 2 {
		return "the upgrade is finished"
	}
	if state.IsWaiverDue && len(plan.Members) >= 2 {
		return "a waiver begins or ends"
	}
	if state.IsHandoverDue {
		return "names and keys pass to other chains"
	}
	return ""
}

// findSealReason returns how plan would advance a provisional seal, or "".
func (m *Monitor) findSealReason(state State, plan *Plan) string {
	for _, provisional := range state.History.ProvisionalSeals() {
		if log := state.Chain.Gap.FindLog(provisional.Epoch); log != nil {
			if len(plan.Members) >= 2 && (log.Length > provisional.Length || !state.Chain.IsGapOpen(log.Epoch)) {
				return fmt.Sprintf("the gap of epoch %d is restored or waived", log.Epoch)
			}
			continue
		}
		accounted := slices.DeleteFunc(slices.Clone(provisional.PendingMembers), func(name string) bool {
			heartbeat, _ := m.FindHeartbeat(name)
			needsWaiver := slices.Contains(provisional.EmptiedMembers, name) && !slices.Contains(state.Chain.WaivedEpochs, provisional.Epoch)
			canReport := slices.Contains(plan.Reporters, name) && heartbeat.HasAllDisks && !needsWaiver
			return !canReport && !state.Chain.IsExcused(name, provisional, state.History.Find(provisional.Epoch))
		})
		for _, name := range accounted {
			// Another report of a member in BeyondGap helps only if it makes the seal final.
			if len(plan.Members) >= 2 && (len(accounted) == len(provisional.PendingMembers) || !slices.Contains(provisional.BeyondGap, name)) {
				return fmt.Sprintf("%s is accounted for in the seal of epoch %d", name, provisional.Epoch)
			}
		}
	}
	return ""
}

// keepMemberOrder makes plan repeat the current members in their order, if this server reaches all and neighbors
// are linked. The end of a repair does not justify the loss of a copy, and needs no link between head and tail.
func (m *Monitor) keepMemberOrder(plan *Plan) (isKept bool) {
	var names []string
	for index, member := range m.projection.Members {
		// Of several repairing members, the one that has finished would pass the others.
		mayMove := member.Repairing && index < len(m.projection.Members)-1
		if mayMove || !m.areLinked(m.name, member.Name) || index > 0 && !m.areLinked(names[index-1], member.Name) {
			return false
		}
		names = append(names, member.Name)
	}
	plan.Members, plan.Reporters, plan.keepsOrder = names, names, true
	return true
}
