package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/server/membership"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// restoreConcurrency is the number of chains whose projections are stored at once.
const restoreConcurrency = 32

// skippedVersionCount is the number of map versions that a rebuild without some servers leaves unused.
// A client may have cached versions that only those servers knew, and adopts only a higher one.
const skippedVersionCount = 1000

// Rebuild describes a rebuild of the registry.
type Rebuild struct {
	// Registry must be the one that the servers use. The previous one must be destroyed.
	Registry registry.Registry
	// LostServers are permanently powered off. They become lost in the restored map, unless they are a whole chain.
	LostServers     []string
	AcceptsDataLoss bool
	// IsDryRun checks and describes the rebuild, but freezes and stores nothing.
	IsDryRun bool
	// Timeout bounds each registry request.
	Timeout time.Duration
}

// RebuildRegistry fills an empty registry from the servers' projection stores.
// It seals every server that is not lost, stores each chain's history,
// discards the branches without receipts that contradict it, and stores the newest
// map last: servers ignore a registry without a map, so an interrupted rebuild
// can be repeated. m is any version of the map.
// The result's Next is the stored map, or nil if the registry already had one.
func (s *Session) RebuildRegistry(ctx context.Context, m *cluster.Map, rebuild Rebuild) (*Plan, error) {
	version, err := rebuild.Registry.LatestNumber(registry.MapStream, rebuild.Timeout)
	if err != nil {
		return nil, protocol.AsError(err)
	}
	if version > 0 {
		return s.planNoRebuild(ctx, m, version)
	}
	// Freezing stops a chain until the rebuild ends, so every check runs before it,
	// and again afterwards, when no server can learn anything new.
	plan, restorations, err := s.collectState(ctx, m, rebuild)
	if err != nil || rebuild.IsDryRun {
		return plan, err
	}
	for frozenVersion := uint64(0); frozenVersion != plan.Next.Version; {
		frozenVersion = plan.Next.Version
		if err = s.freezeServers(ctx, plan.buildSurvivorMap()); err == nil {
			plan, restorations, err = s.collectState(ctx, m, rebuild)
		}
		if err != nil {
			return nil, describeInterruption(err)
		}
	}
	var group errgroup.Group
	group.SetLimit(restoreConcurrency)
	for chainID, restoration := range restorations {
		group.Go(func() error { return restoreChain(ctx, rebuild, uint32(chainID), listProjections(restoration.history)) })
	}
	if err = group.Wait(); err == nil {
		err = s.resolveConflicts(ctx, plan.buildSurvivorMap(), restorations)
	}
	if err == nil {
		err = s.restoreRevocationLists(ctx, plan.buildSurvivorMap(), rebuild)
	}
	if err == nil {
		err = appendEntry(rebuild, registry.MapStream, registry.Entry{Number: plan.Next.Version, Value: plan.Next.Encode()})
	}
	if err != nil {
		return nil, describeInterruption(err)
	}
	return plan, nil
}

// planNoRebuild describes a registry that holds a map. It fails if a chain needs a rebuild all the same.
func (s *Session) planNoRebuild(ctx context.Context, m *cluster.Map, version uint64) (*Plan, error) {
	snapshot, err := s.takeSnapshot(ctx, m, listChainServers)
	if err != nil {
		return nil, err
	}
	for _, server := range listChainServers(snapshot.Map) {
		if status := snapshot.Statuses[server.Name]; status != nil && status.HasConflict {
			return nil, refusef("a conflict of histories has halted %s, and the registry is not empty: "+
				"stop every registry node, empty their data directories, start them, and repeat this command", server.Name)
		}
	}
	return &Plan{Effects: []string{fmt.Sprintf("the registry holds cluster map version %d, so there is nothing to rebuild", version)}}, nil
}

func describeInterruption(err error) error {
	return fmt.Errorf("%w; frozen servers refuse requests until this command is repeated and succeeds", err)
}

// collectState returns the map to restore and each chain's history.
func (s *Session) collectState(ctx context.Context, m *cluster.Map, rebuild Rebuild) (*Plan, []chainRestoration, error) {
	snapshot, err := s.takeMergedSnapshot(ctx, m)
	if err != nil {
		return nil, nil, err
	}
	plan, err := planRebuild(snapshot, rebuild.LostServers, rebuild.AcceptsDataLoss)
	if err != nil {
		return nil, nil, err
	}
	if err := s.checkSpares(ctx, plan.Next); err != nil {
		return nil, nil, err
	}
	if len(rebuild.LostServers) > 0 {
		plan.ensureSuccessor(snapshot.Map)
		plan.Next.Version += skippedVersionCount
	}
	survivorMap := plan.buildSurvivorMap()
	servers := listChainServers(survivorMap)
	branches := make([]branch, len(servers))
	err = callInParallel(servers, func(index int) (err error) {
		branches[index], err = s.fetchBranch(ctx, plan.Next, servers[index])
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	restorations := make([]chainRestoration, len(plan.Next.Chains))
	projectionCount := uint64(0)
	for chainID, chain := range survivorMap.Chains {
		// The servers are in the order of their chains.
		chainBranches := branches[:len(chain.UsableServers())]
		branches = branches[len(chainBranches):]
		if restorations[chainID], err = planRestoration(chainBranches); err != nil {
			return nil, nil, refusef("chain %d: %w; to give up one history and its receipts, power off its servers and pass them to --lost", chainID, err)
		}
		// An absent disk would keep its copies of the discarded epochs, and may hold the evidence of a receipt.
		if names := snapshot.listServersWithAbsentDisk(chain.UsableServers()); len(names) > 0 && len(restorations[chainID].replacements) > 0 {
			return nil, nil, refusef("chain %d has conflicting histories, and a disk of %s is missing or has failed: mount it and restart the server, or power the server off and pass --lost %[2]s", chainID, names[0])
		}
		if err := checkStoredEpochs(rebuild, chain.ID, chainBranches); err != nil {
			return nil, nil, err
		}
		plan.setFallbackEpochs(snapshot.Map, chain.ID, restorations[chainID].history)
		plan.dropLossDeclarations(snapshot.Map, chain.ID, restorations[chainID].history.Length())
		projectionCount += restorations[chainID].history.Length()
		for _, b := range chainBranches {
			if replacement := restorations[chainID].replacements[b.server.Name]; replacement != nil {
				plan.addEffect("%s discards its epochs %d to %d of chain %d, which conflict with the restored history and issued no receipt",
					b.server.Name, replacement.Epoch, b.history.Length(), chainID)
			}
		}
	}
	plan.addEffect("the registry gets cluster map version %d and %d projections of %d chains from %d servers, which pause meanwhile; no data changes",
		plan.Next.Version, projectionCount, len(restorations), len(servers))
	return plan, restorations, nil
}

// takeMergedSnapshot is takeSnapshot of all servers, under a map that also has the chains of a branch with a lower
// version, as after a rollback of the registry. The servers merge the revocations once the registry has a map.
func (s *Session) takeMergedSnapshot(ctx context.Context, m *cluster.Map) (Snapshot, error) {
	snapshot, err := s.takeSnapshot(ctx, m, listUsableServers)
	if err != nil {
		return Snapshot{}, err
	}
	merged := snapshot.Map.Next()
	for _, server := range snapshot.listServersWithLaterChains() {
		other, err := s.fetchNewerMap(ctx, server, &cluster.Map{})
		if err != nil {
			return Snapshot{}, err
		}
		if merged.CanMergeChains(other) {
			merged.MergeChains(other)
			merged.MinimumFormat = max(merged.MinimumFormat, other.MinimumFormat)
		}
	}
	if len(merged.Chains) == len(snapshot.Map.Chains) {
		return snapshot, nil
	}
	return s.takeSnapshot(ctx, merged, listUsableServers)
}

// setFallbackEpochs lets a chain answer for the slots that it handed over in epochs that history,
// which is restored, lacks. current is the servers' map.
func (p *Plan) setFallbackEpochs(current *cluster.Map, chainID uint32, history *cluster.History) {
	for _, index := range p.Next.ListLostHandovers(chainID, history) {
		handover := p.Next.Handovers[index]
		p.addEffect("chain %d handed slots over in the lost epoch %d: once it serves again, the names and keys of those slots that it has lost can be written with other bytes",
			chainID, handover.Epoch.Number)
		if handover.FallbackEpoch == history.Length()+1 {
			continue
		}
		p.ensureSuccessor(current)
		p.Next.Handovers[index].FallbackEpoch = history.Length() + 1
	}
}

// dropLossDeclarations removes a chain's lost ranges, waivers and gaps above lastEpoch, which ends its restored
// history. The chain uses those epoch numbers again, for logs that no operator has given up.
func (p *Plan) dropLossDeclarations(current *cluster.Map, chainID uint32, lastEpoch uint64) {
	chain := p.Next.Chains[chainID]
	lostRanges := slices.DeleteFunc(slices.Clone(chain.LostRanges), func(lost cluster.LostRange) bool { return lost.Epoch > lastEpoch })
	waivedEpochs := slices.DeleteFunc(slices.Clone(chain.WaivedEpochs), func(epoch uint64) bool { return epoch > lastEpoch })
	isReused := func(log cluster.GapLog) bool { return log.Epoch > lastEpoch }
	hasReusedGap := chain.Gap != nil && slices.ContainsFunc(chain.Gap.Logs, isReused)
	if len(lostRanges) == len(chain.LostRanges) && len(waivedEpochs) == len(chain.WaivedEpochs) && !hasReusedGap {
		return
	}
	p.addEffect("chain %d uses the epoch numbers from %d again, so its lost ranges and waivers for those are removed", chainID, lastEpoch+1)
	p.ensureSuccessor(current)
	p.Next.Chains[chainID].LostRanges, p.Next.Chains[chainID].WaivedEpochs = lostRanges, waivedEpochs
	if gap := p.Next.Chains[chainID].Gap; hasReusedGap {
		gap.Logs = slices.DeleteFunc(gap.Logs, isReused)
	}
}

// ensureSuccessor makes p.Next a map that can be changed, if it is still current.
func (p *Plan) ensureSuccessor(current *cluster.Map) {
	if p.Next == current {
		p.Next = current.Next()
	}
}

// checkStoredEpochs refuses a server that has a projection or a log beyond the history that it
// can read. That epoch may have receipts, and the chain would use its number again.
func checkStoredEpochs(rebuild Rebuild, chainID uint32, branches []branch) error {
	for _, b := range branches {
		if b.highestStoredEpoch <= b.history.Length() {
			continue
		}
		// A discarded epoch keeps its log, and an interrupted rebuild has already stored its number.
		restoredCount, err := rebuild.Registry.LatestNumber(registry.ChainStream(chainID), rebuild.Timeout)
		if err != nil {
			return protocol.AsError(err)
		}
		if b.highestStoredEpoch > restoredCount {
			return refusef("server %s stores epoch %d of chain %d, but lacks the projection of epoch %d: start a server that has it and repeat this command or, "+
				"to give up the receipts of the later epochs, power %[1]s off and pass it to --lost", b.server.Name, b.highestStoredEpoch, chainID, b.history.Length()+1)
		}
	}
	return nil
}

// checkSpares refuses a spare that has joined a chain under a map that no server has any more.
func (s *Session) checkSpares(ctx context.Context, m *cluster.Map) error {
	return callInParallel(m.Spares, func(index int) error {
		page, err := s.fetchHistoryPage(ctx, m.Spares[index], 1)
		if err == nil && page.HighestStoredEpoch > 0 {
			return refusef("it stores epoch %d of a chain, but is a spare in map version %d: start a server with a newer map or, to give up its receipts, power it off and pass it to --lost",
				page.HighestStoredEpoch, m.Version)
		}
		return err
	})
}

func (s *Session) fetchHistoryPage(ctx context.Context, server cluster.Server, fromEpoch uint64) (page protocol.HistoryResponse, err error) {
	err = s.callServer(ctx, server.Address, protocol.TypeHistory, protocol.HistoryRequest{FromEpoch: fromEpoch}, &page)
	return page, err
}

func listChainServers(m *cluster.Map) []cluster.Server { return listUsableServers(m)[len(m.Spares):] }

// planRebuild returns the map to restore, after checking that every server that
// could know a newer epoch is heard or lost.
func planRebuild(s Snapshot, lostNames []string, acceptsDataLoss bool) (*Plan, error) {
	s.isRebuild = true
	destroyedChains, lostNames := splitDestroyedChains(s.Map, lostNames)
	plan, err := PlanDeclareServersLost(s, lostNames, acceptsDataLoss)
	if err != nil {
		return nil, err
	}
	if plan.Next == nil {
		plan.Next = s.Map
	}
	for _, chainID := range destroyedChains {
		if err := s.abandonChain(plan, &s.Map.Chains[chainID], acceptsDataLoss); err != nil {
			return nil, err
		}
	}
	// A spare may have joined any chain under a map that only the lost servers had.
	lostSpareCount := len(s.Map.Spares) - len(plan.Next.Spares)
	for index, chain := range plan.Next.Chains {
		lostCount := lostSpareCount + len(s.Map.Chains[index].UsableServers()) - len(chain.UsableServers())
		// After a failure of the log disks, an archive disk can have a server's only copy of a projection.
		incompleteNames := s.listServersWithAbsentDisk(slices.Concat(chain.UsableServers(), plan.Next.Spares))
		if lostCount+len(incompleteNames) >= minimumCopies {
			subject := fmt.Sprintf("one of the %d lost spares and servers of chain %d", lostCount, chain.ID)
			if len(incompleteNames) > 0 {
				subject = fmt.Sprintf("a missing or failed disk of %q, or a lost server of chain %d,", incompleteNames, chain.ID)
			}
			if err := acceptRisk(plan, subject, "they could have formed an epoch that no other server knows", acceptsDataLoss); err != nil {
				return nil, err
			}
		}
	}
	for _, server := range listUsableServers(plan.buildSurvivorMap()) {
		if err := s.runningErrors[server.Name]; err != nil {
			return nil, refusef("server %s answers with an error (%s): correct that, or power it off and pass --lost %[1]s", server.Name, err.Error())
		}
		if s.Statuses[server.Name] == nil {
			return nil, refusef("server %s at %s does not answer: start it, or power it off and pass --lost %s", server.Name, server.Address, server.Name)
		}
		for _, disk := range s.Statuses[server.Name].Disks {
			switch {
			case !isDiskAbsent(disk):
			case disk.IsArchive:
				plan.addEffect("%s takes part without the archive disk %s (%q), which is %s", server.Name, disk.ID, disk.Path, disk.State)
			default:
				return nil, refusef("disk %s (%q) of server %s is %s: mount it and restart the server, or power the server off and pass --lost %[3]s", disk.ID, disk.Path, server.Name, disk.State)
			}
		}
	}
	plan.describePending = func(s Snapshot) string {
		for index := range s.Map.Chains {
			if pending := s.describeUnadopted(&s.Map.Chains[index]); pending != "" && !slices.Contains(destroyedChains, uint32(index)) {
				return pending
			}
		}
		return ""
	}
	return plan, nil
}

// listServersWithAbsentDisk returns the names of those of servers that report a missing or failed disk.
func (s Snapshot) listServersWithAbsentDisk(servers []cluster.Server) []string {
	return slices.DeleteFunc(listNames(servers), func(name string) bool { return s.Statuses[name] == nil || findAbsentDisk(s.Statuses[name]) == nil })
}

// splitDestroyedChains returns the chains all of whose servers are in lostNames, and the other names.
func splitDestroyedChains(m *cluster.Map, lostNames []string) (chainIDs []uint32, otherNames []string) {
	otherNames = slices.Clone(lostNames)
	for _, chain := range m.Chains {
		names := listNames(chain.UsableServers())
		if !slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(lostNames, name) }) {
			chainIDs = append(chainIDs, chain.ID)
			otherNames = slices.DeleteFunc(otherNames, func(name string) bool { return slices.Contains(names, name) })
		}
	}
	return chainIDs, otherNames
}

// abandonChain leaves chain out of the rebuild. A chain must have servers, so they stay in the map.
func (s Snapshot) abandonChain(plan *Plan, chain *cluster.Chain, acceptsDataLoss bool) error {
	for _, server := range chain.UsableServers() {
		if err := s.checkStopped(server); err != nil {
			return err
		}
	}
	plan.destroyedChains = append(plan.destroyedChains, chain.ID)
	plan.addEffect("chain %d stays unavailable, and its servers stay in the map; if they are reinstalled it starts empty, and its names can be written with other bytes", chain.ID)
	return acceptRisk(plan, fmt.Sprintf("a server of chain %d", chain.ID), "the chain has no other server", acceptsDataLoss)
}

// buildSurvivorMap returns a copy of p.Next in which the destroyed chains have no servers. It is never stored.
func (p *Plan) buildSurvivorMap() *cluster.Map {
	survivorMap := *p.Next
	survivorMap.Chains = slices.Clone(survivorMap.Chains)
	for _, chainID := range p.destroyedChains {
		survivorMap.Chains[chainID].Servers = nil
	}
	return &survivorMap
}

func (s *Session) freezeServers(ctx context.Context, m *cluster.Map) error {
	servers := listChainServers(m)
	return callInParallel(servers, func(index int) error {
		return s.freezeServer(ctx, servers[index], protocol.FreezeRequest{ClusterID: m.ClusterID})
	})
}

func (s *Session) freezeServer(ctx context.Context, server cluster.Server, request protocol.FreezeRequest) error {
	request.MapFormat = cluster.LatestFormat
	var response protocol.FreezeResponse
	if err := s.callServer(ctx, server.Address, protocol.TypeFreeze, request, &response); err != nil {
		return err
	}
	// collectState checks the disks again after the freeze.
	if response.Name != server.Name {
		return refusef("the freeze was answered with name=%q", response.Name)
	}
	if request.Replacement == nil {
		return nil
	}
	var page protocol.HistoryResponse
	if err := s.callServer(ctx, server.Address, protocol.TypeHistory, protocol.HistoryRequest{FromEpoch: request.Replacement.Epoch}, &page); err != nil {
		return err
	}
	if len(page.Projections) == 0 || page.Projections[0].ID() != request.Replacement.ID() {
		return refusef("it did not adopt epoch %v: upgrade it", request.Replacement.ID())
	}
	return nil
}

// resolveConflicts replaces the branches that contradict the restored histories, and
// then ends the halts that they caused.
func (s *Session) resolveConflicts(ctx context.Context, m *cluster.Map, restorations []chainRestoration) error {
	servers := listChainServers(m)
	findRestoration := func(index int) chainRestoration { return restorations[m.FindChain(servers[index].Name).ID] }
	err := callInParallel(servers, func(index int) error {
		replacement := findRestoration(index).replacements[servers[index].Name]
		if replacement == nil {
			return nil
		}
		if err := s.freezeServer(ctx, servers[index], protocol.FreezeRequest{ClusterID: m.ClusterID, Replacement: replacement}); err != nil {
			return err
		}
		// A heartbeat in flight that announces a discarded epoch would halt its receiver again.
		return platform.SleepContext(ctx, 2*membership.AnswerTimeout)
	})
	if err != nil {
		return err
	}
	return callInParallel(servers, func(index int) error {
		return s.freezeServer(ctx, servers[index], protocol.FreezeRequest{ClusterID: m.ClusterID, RestoredEpochCount: findRestoration(index).history.Length()})
	})
}

func (s *Session) fetchBranch(ctx context.Context, m *cluster.Map, server cluster.Server) (branch, error) {
	var projections []*cluster.Projection
	var committedEpochs []uint64
	var highestStoredEpoch uint64
	for isComplete := false; !isComplete; {
		page, err := s.fetchHistoryPage(ctx, server, uint64(len(projections))+1)
		if err != nil {
			return branch{}, err
		}
		highestStoredEpoch = page.HighestStoredEpoch
		projections = append(projections, page.Projections...)
		committedEpochs = append(committedEpochs, page.CommittedEpochs...)
		isComplete = len(page.Projections) < protocol.MaxHistoryPage
	}
	history, err := validateHistory(m, m.FindChain(server.Name).ID, projections)
	if err != nil {
		return branch{}, refusef("%w", err)
	}
	return branch{server, history, committedEpochs, highestStoredEpoch}, nil
}

// restoreChain appends the part of history that the registry lacks.
func restoreChain(ctx context.Context, rebuild Rebuild, chainID uint32, history []*cluster.Projection) error {
	stream := registry.ChainStream(chainID)
	storedCount, err := rebuild.Registry.LatestNumber(stream, rebuild.Timeout)
	if err != nil {
		return protocol.AsError(err)
	}
	// Each projection contains its parent's checksum, so the last common entry
	// stands for all earlier ones.
	first := max(min(int(storedCount), len(history)), 1) - 1
	var parent *cluster.Projection
	for _, projection := range history[first:] {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := appendEntry(rebuild, stream, registry.NewProjectionEntry(parent, projection)); err != nil {
			return err
		}
		parent = projection
	}
	return nil
}

// appendEntry succeeds if the registry holds entry afterwards.
func appendEntry(rebuild Rebuild, stream string, entry registry.Entry) error {
	isStored, err := rebuild.Registry.Append(stream, entry, rebuild.Timeout)
	if err != nil {
		return protocol.AsError(err)
	}
	if isStored {
		return nil
	}
	stored, err := rebuild.Registry.Read(stream, entry.Number, 1, rebuild.Timeout)
	if err != nil {
		return protocol.AsError(err)
	}
	if len(stored) == 0 || !slices.Equal(stored[0].Value, entry.Value) {
		return refusef("entry %d of registry stream %s conflicts with the servers' copy", entry.Number, stream)
	}
	return nil
}
