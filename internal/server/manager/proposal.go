package manager

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/membership"
	"github.com/rivenmoor/chainstore/internal/server/seal"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	sealTimeout  = 2500 * time.Millisecond
	adoptTimeout = time.Second
	// drainTimeout covers the commit of a full window on hard disks. Appends get receipts meanwhile.
	drainTimeout = 500 * time.Millisecond
	// registryRetryStagger applies per position in the proposed chain.
	registryRetryStagger = 3 * time.Second
)

var errSuperseded = errors.New("another proposal was committed")

// proposal is one attempt to follow base with a new epoch.
type proposal struct {
	*Manager
	base  *epoch.View
	chain *cluster.Chain
	plan  *membership.Plan
	// mapFormat is read before the first report is checked against the map, so every reporter reads it.
	mapFormat int
	// hasReadRegistry is false if the proposal failed because the registry did not answer.
	hasReadRegistry bool
	// reports holds the answer of every sealed server. members holds those of the
	// servers that are still proposed.
	reports, members []protocol.SealResponse
}

func (m *Manager) runProposal(base *epoch.View, chain *cluster.Chain, plan *membership.Plan) {
	p := &proposal{Manager: m, base: base, chain: chain, plan: plan}
	startTime := m.Runtime.Now()
	var err error
	// Later proposers keep the short timeout, so that they add no load to a slow registry and their delays stay within P5.
	if plan.IsRequired() && slices.Index(plan.Members, m.Name) == 0 {
		err = m.Topology.RunWithExtendedTimeout(p.changeEpoch)
	} else {
		err = p.changeEpoch()
	}
	if err != nil {
		m.Logger.Info("proposal abandoned", "epoch", base.History.Length()+1, "reason", plan.Reason, "error", err)
		if p.hasReadRegistry {
			m.Epochs.RequestCatchUp()
			m.mutex.Lock()
			m.admissionBackoff.recordFailure(base, plan, startTime)
			m.mutex.Unlock()
		}
		m.Runtime.Sleep(proposalRetryDelay)
	}
}

func (p *proposal) changeEpoch() error {
	// Sealing without a reachable registry would stop a chain that could go on.
	start := p.Runtime.Now()
	if err := p.Epochs.SynchronizeWithRegistry(); err != nil {
		p.recordRegistryFailure()
		// Later proposers wait longer, so that a registry that returns gets one proposal per chain.
		rank := time.Duration(slices.Index(p.plan.Members, p.Name))
		p.Runtime.Sleep(min(rank, 2)*registryRetryStagger + epoch.DrawBackoff(p.Runtime, start)/4)
		return err
	}
	p.hasReadRegistry = true
	// With an older map, a server that joined since would be taken for one that left.
	if p.Epochs.View() != p.base || p.Topology.Snapshot().Chain != p.chain {
		return errSuperseded
	}
	p.mapFormat = p.Topology.Snapshot().Map.SelectFormat()
	if err := p.checkOlderChains(); err != nil {
		return err
	}
	checkStart := p.Runtime.Now()
	if err := p.checkRegistryWrite(); err != nil {
		p.recordRegistryFailure()
		return err
	}
	// The chain stays sealed until the commit is answered or read back, and the read would wait for the same syncs.
	// The check takes one sync, and leaves two of etcd's database behind which the commit waits.
	commitTimeout := min(max(3*p.Runtime.Now().Sub(checkStart), topology.RegistryTimeout), topology.ExtendedRegistryTimeout)
	grants := p.Handovers.PlanGrants(p.base)
	// Grants would be mistaken for those of the lost handovers that this epoch is to stand for.
	if p.Topology.Snapshot().Map.IsFallbackEpoch(p.chain.ID, p.base.History.Length()+1) {
		grants = nil
	}
	if p.plan.IsOptional && p.base.IsServing() && p.base.Replica.IsHead() {
		resume := p.base.Replica.Batcher.Drain(drainTimeout)
		defer resume()
	}
	if err := p.sealServers(); err != nil {
		return err
	}
	resolution, err := p.resolveSeals()
	if err != nil {
		return err
	}
	p.adoptCorruptRanges(resolution)
	// A stopping server has closed its peers, so it would omit healthy ones.
	if p.Runtime.IsStopped() {
		return errors.New("the server is stopping")
	}
	next := cluster.NewProjection(cluster.Configuration{
		ClusterID: p.ClusterID, Chain: p.chain.ID, Epoch: p.base.History.Length() + 1, Parent: p.base.Projection.ID(),
		Members: seal.OrderMembers(p.base.Projection, p.chain, p.members, resolution), Seals: resolution.Seals,
		LogDiskIDs: seal.CollectLogDiskIDs(p.members), StatedLogFormat: seal.SelectLogFormat(p.mapFormat, p.members), MapFormat: p.mapFormat,
		MapVersion: p.selectMapVersion(), Slots: p.chain.Slots, Grants: restrictGrants(grants, resolution),
		Waivers: p.stateWaivers(resolution.Seals),
		Reason:  p.plan.Reason, Time: p.Runtime.Now().UTC().Truncate(time.Millisecond),
	})
	isCommitted, err := p.appendProjection(next, commitTimeout)
	if err != nil {
		return fmt.Errorf("commit epoch %d: %w", next.Epoch, err)
	}
	if !isCommitted {
		return errSuperseded
	}
	for _, peer := range p.Topology.Snapshot().ListAnsweringPeers() {
		// A peer that misses this learns the epoch from the next heartbeat.
		p.Runtime.Go(func() { _ = peer.Control.CallJSON(context.Background(), protocol.TypeAdopt, next, nil, adoptTimeout) })
	}
	return p.Epochs.Adopt([]*cluster.Projection{next})
}

func (p *proposal) recordRegistryFailure() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.monitor.RecordRegistryFailure(p.plan)
}

func (p *proposal) appendProjection(projection *cluster.Projection, timeout time.Duration) (isStored bool, err error) {
	return p.Registry.Append(registry.ChainStream(p.chain.ID), registry.NewProjectionEntry(p.base.History.Find(projection.Epoch-1), projection), timeout)
}

// checkRegistryWrite keeps the epoch unsealed while the registry answers reads but refuses writes,
// as at its quota. Appending the current epoch again changes nothing, and is refused like a commit.
// A required change is checked too, because its reason may be transient and a seal is permanent.
func (p *proposal) checkRegistryWrite() error {
	// Seal leaves a one-member epoch serving, and an epoch whose members have all restarted cannot resume.
	if p.base.Projection == nil || !p.base.Projection.IsWritable() || !slices.ContainsFunc(p.plan.Reporters, p.isMemberProcess) {
		return nil
	}
	// Unlike a commit, which takes effect after its timeout too, the check needs its response.
	timeout := topology.ExtendedRegistryTimeout
	if !p.plan.IsRequired() {
		// An epoch that serves every request is sealed only if the registry is fast.
		timeout = topology.RegistryTimeout
	}
	if _, err := p.appendProjection(p.base.Projection, timeout); err != nil {
		return fmt.Errorf("the registry takes no writes: %w", err)
	}
	return nil
}

// isMemberProcess reports whether base names the last known process of the server called name.
func (p *proposal) isMemberProcess(name string) bool {
	if peer := p.Topology.Snapshot().FindPeer(name); peer != nil {
		return p.base.Projection.HasProcess(name, peer.LastHeartbeat().Incarnation)
	}
	return p.base.Projection.HasProcess(name, p.Incarnation)
}

// stateWaivers returns the Configuration.Waivers of the next epoch, which has seals.
func (p *proposal) stateWaivers(seals []cluster.Seal) []cluster.Waiver {
	changes := p.chain.ListLostEnds(seals)
	for _, report := range p.reports {
		changes = append(changes, report.WaiverChanges...)
	}
	return p.base.History.StateWaivers(changes)
}

// restrictGrants freezes slots only behind final seals, so that what the chain holds of them never changes.
func restrictGrants(grants []cluster.Grant, resolution seal.Resolution) []cluster.Grant {
	if !areFinal(resolution.Seals) {
		return nil
	}
	return grants
}

func (p *proposal) selectMapVersion() uint64 {
	version := p.Topology.Snapshot().Map.ChainsVersion
	if p.base.Projection != nil {
		version = max(version, p.base.Projection.MapVersion)
	}
	return version
}

// checkOlderChains delays the first epoch of an added chain until every older chain that has
// an epoch refuses listings that omit it. A chain without one, such as a destroyed one, may yet start
// with an older map, so one chain must refuse: a listing that omits that one too is already refused.
func (p *proposal) checkOlderChains() error {
	if p.base.Projection != nil {
		return nil
	}
	var olderCount, refusingCount int
	for _, chain := range p.Topology.Snapshot().Map.Chains {
		if chain.SinceVersion >= p.chain.SinceVersion {
			continue
		}
		olderCount++
		latest, err := p.Epochs.ReadLatestProjection(chain.ID)
		switch {
		case err != nil:
			return err
		case latest == nil:
		case latest.MapVersion < p.chain.SinceVersion:
			return fmt.Errorf("chain %d has not committed an epoch with cluster map version %d", chain.ID, p.chain.SinceVersion)
		default:
			refusingCount++
		}
	}
	if olderCount > 0 && refusingCount == 0 {
		return fmt.Errorf("none of the %d older chains has an epoch", olderCount)
	}
	return nil
}

func (p *proposal) sealServers() error {
	request := protocol.SealRequest{ClusterID: p.ClusterID, Chain: p.chain.ID, Epoch: p.base.Projection.ID(), MapFormat: cluster.LatestFormat}
	for _, open := range seal.ListOpenSeals(p.base.History) {
		request.Logs = append(request.Logs, p.base.History.FindID(open.Epoch))
	}
	names := p.plan.Reporters
	reports, errs := make([]protocol.SealResponse, len(names)), make([]error, len(names))
	platform.RunParallel(p.Runtime, len(names), len(names), func(index int) {
		if peer := p.Topology.Snapshot().FindPeer(names[index]); peer != nil {
			errs[index] = peer.Control.CallJSON(context.Background(), protocol.TypeSeal, request, &reports[index], sealTimeout)
		} else if names[index] == p.Name {
			reports[index], errs[index] = p.Seal(request)
		}
		if errs[index] == nil {
			errs[index] = p.checkMapFormat(names[index], reports[index].MapFormat)
		}
	})
	for index, report := range reports {
		switch {
		case errors.Is(errs[index], protocol.WrongEpoch):
			return errs[index]
		case errs[index] != nil || report.Name != names[index] || len(report.Logs) != len(request.Logs):
			p.Logger.Warn("server omitted from the proposal", "server", names[index], "error", errs[index])
		default:
			p.reports = append(p.reports, report)
			if slices.Contains(p.plan.Members, report.Name) {
				p.members = append(p.members, report)
			}
		}
	}
	return nil
}

// resolveSeals computes the seals and copies their extensions, and omits each
// member that cannot store them.
func (p *proposal) resolveSeals() (seal.Resolution, error) {
	sealedNames := listNames(p.reports)
	// The reports in members share their logs with those in reports.
	if index := slices.Index(sealedNames, p.Name); index >= 0 && len(p.members) >= 2 {
		p.mergeFragments(&p.reports[index])
		p.mergeRemnants()
	}
	for {
		switch {
		case !slices.ContainsFunc(p.members, func(report protocol.SealResponse) bool { return report.Name == p.Name }):
			return seal.Resolution{}, errors.New("the proposer's own disk failed")
		case !seal.IsFenced(p.base.Projection, p.chain, sealedNames, len(p.members)):
			return seal.Resolution{}, fmt.Errorf("sealing %q does not fence the epoch for %d members", sealedNames, len(p.members))
		case len(p.members) == 1 && p.base.IsServing():
			return seal.Resolution{}, errors.New("no second server could join")
		}
		resolution := seal.Resolve(p.base.History, p.reports, p.chain, len(p.members))
		if p.omitUncommittedBatches(resolution, maxUncommittedCopyBytes) {
			p.Logger.Info("the seal omits batches that a witness lacks")
			continue
		}
		failed, err := p.copyExtensions(resolution)
		if err != nil && p.omitUncommittedBatches(resolution, 0) {
			p.Logger.Warn("the seal omits batches that a witness lacks, because their copy failed", "error", err)
			continue
		}
		if err != nil || len(failed) == 0 {
			return resolution, err
		}
		p.members = slices.DeleteFunc(p.members, func(report protocol.SealResponse) bool { return slices.Contains(failed, report.Name) })
	}
}

func areFinal(seals []cluster.Seal) bool {
	return !slices.ContainsFunc(seals, func(s cluster.Seal) bool { return !s.IsFinal() })
}

func listNames(reports []protocol.SealResponse) (names []string) {
	for _, report := range reports {
		names = append(names, report.Name)
	}
	return names
}

// copyExtensions returns the members that failed to store an extension. It
// returns an error if a source failed, because the reports are then out of date.
func (p *proposal) copyExtensions(resolution seal.Resolution) (failed []string, err error) {
	errs := make([]error, len(p.members))
	var completeCount atomic.Int64
	fillMember := func(index int) {
		member := p.members[index]
		for logIndex, extension := range resolution.Extensions {
			for _, part := range resolution.Corrupt[logIndex].Gaps(extension) {
				if errs[index] == nil && !member.Logs[logIndex].Held.Contains(part) {
					log := p.base.History.FindID(resolution.Seals[logIndex].Epoch)
					errs[index] = p.copyToMember(member.Name, protocol.LogRange{Log: log, Range: part}, &completeCount)
					p.Logger.Debug("seal extension copied", "epoch", log.Number, "server", member.Name, "error", errs[index])
				}
			}
		}
		if errs[index] == nil {
			completeCount.Add(1)
		}
	}
	platform.RunParallel(p.Runtime, len(p.members), len(p.members), fillMember)
	for index, member := range p.members {
		// A member may reach the source only through a member that now has a copy.
		if errors.Is(errs[index], protocol.DataLost) {
			errs[index] = nil
			fillMember(index)
		}
		if errors.Is(errs[index], protocol.DataLost) {
			return nil, errs[index]
		}
		if errs[index] != nil {
			p.Logger.Warn("server omitted from the proposal", "server", member.Name, "error", errs[index])
			failed = append(failed, member.Name)
		}
	}
	return failed, nil
}
