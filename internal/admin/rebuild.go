package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/internal/cluster"
	"github.com/rivenmoor/chainstore/internal/protocol"
	"github.com/rivenmoor/chainstore/internal/registry"
)

// restoreConcurrency is the number of chains whose projections are stored at once.
const restoreConcurrency = 32

// Rebuild describes a rebuild of the registry.
type Rebuild struct {
	// Registry must be the one that the servers use. The previous one must be destroyed.
	Registry registry.Registry
	// LostServers are permanently powered off. They become lost in the restored map.
	LostServers     []string
	AcceptsDataLoss bool
	// IsDryRun checks and describes the rebuild, but freezes and stores nothing.
	IsDryRun bool
	// Timeout bounds each registry request.
	Timeout time.Duration
}

// RebuildRegistry fills an empty registry from the servers' projection stores
// (R16). It seals every server that is not lost, stores each chain's longest
// history, and stores the newest map last: servers ignore a registry without a
// map, so an interrupted rebuild can be repeated. m is any version of the map.
// The result's Next is the stored map, or nil if the registry already had one.
func (s *Session) RebuildRegistry(ctx context.Context, m *cluster.Map, rebuild Rebuild) (*Plan, error) {
	version, err := rebuild.Registry.LatestNumber(registry.MapStream, rebuild.Timeout)
	if err != nil {
		return nil, protocol.AsError(err)
	}
	if version > 0 {
		return &Plan{Effects: []string{fmt.Sprintf("the registry holds cluster map version %d, so there is nothing to rebuild", version)}}, nil
	}
	// Freezing stops a chain until the rebuild ends, so every check runs before it,
	// and again afterwards, when no server can learn anything new.
	plan, histories, err := s.collectState(ctx, m, rebuild)
	if err != nil || rebuild.IsDryRun {
		return plan, err
	}
	for frozenVersion := uint64(0); frozenVersion != plan.Next.Version; {
		frozenVersion = plan.Next.Version
		if err = s.freezeServers(ctx, plan.Next); err == nil {
			plan, histories, err = s.collectState(ctx, m, rebuild)
		}
		if err != nil {
			return nil, describeInterruption(err)
		}
	}
	var group errgroup.Group
	group.SetLimit(restoreConcurrency)
	for chainID, history := range histories {
		group.Go(func() error { return restoreChain(ctx, rebuild, uint32(chainID), history) })
	}
	if err = group.Wait(); err == nil {
		err = appendEntry(rebuild, registry.MapStream, registry.Entry{Number: plan.Next.Version, Value: plan.Next.Encode()})
	}
	if err != nil {
		return nil, describeInterruption(err)
	}
	return plan, nil
}

func describeInterruption(err error) error {
	return fmt.Errorf("%w; frozen servers refuse requests until this command is repeated and succeeds", err)
}

// collectState returns the map to restore and each chain's history.
func (s *Session) collectState(ctx context.Context, m *cluster.Map, rebuild Rebuild) (*Plan, [][]*cluster.Projection, error) {
	snapshot, err := s.takeSnapshot(ctx, m, listUsableServers)
	if err != nil {
		return nil, nil, err
	}
	plan, err := planRebuild(snapshot, rebuild.LostServers, rebuild.AcceptsDataLoss)
	if err != nil {
		return nil, nil, err
	}
	servers := listChainServers(plan.Next)
	serverHistories := make([][]*cluster.Projection, len(servers))
	err = callInParallel(servers, func(index int) (err error) {
		serverHistories[index], err = s.fetchHistory(ctx, servers[index].Address)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	histories, projectionCount := make([][]*cluster.Projection, len(plan.Next.Chains)), 0
	for index, server := range servers {
		chainID := plan.Next.FindChain(server.Name).ID
		projectionCount -= len(histories[chainID])
		if histories[chainID], err = mergeHistories(plan.Next, chainID, histories[chainID], serverHistories[index]); err != nil {
			return nil, nil, refusef("server %s: %w", server.Name, err)
		}
		projectionCount += len(histories[chainID])
	}
	plan.addEffect("the registry gets cluster map version %d and %d projections of %d chains from %d servers, which pause meanwhile; no data changes",
		plan.Next.Version, projectionCount, len(histories), len(servers))
	return plan, histories, nil
}

func listChainServers(m *cluster.Map) []cluster.Server { return listUsableServers(m)[len(m.Spares):] }

// planRebuild returns the map to restore, after checking that every server that
// could know a newer epoch is heard or lost.
func planRebuild(s Snapshot, lostNames []string, acceptsDataLoss bool) (*Plan, error) {
	plan, err := PlanDeclareServersLost(s, lostNames, acceptsDataLoss)
	if err != nil {
		return nil, err
	}
	if plan.Next == nil {
		plan.Next = s.Map
	}
	for index, chain := range plan.Next.Chains {
		if lostCount := len(s.Map.Chains[index].UsableServers()) - len(chain.UsableServers()); lostCount >= minimumCopies {
			subject := fmt.Sprintf("one of the %d lost servers of chain %d", lostCount, chain.ID)
			if err := acceptRisk(plan, subject, "they could have formed an epoch that no other server knows", acceptsDataLoss); err != nil {
				return nil, err
			}
		}
	}
	for _, server := range listChainServers(plan.Next) {
		if s.Statuses[server.Name] == nil {
			return nil, refusef("server %s at %s does not answer: start it, or power it off and pass --lost %s", server.Name, server.Address, server.Name)
		}
		if disk := findAbsentDisk(s.Statuses[server.Name]); disk != nil {
			return nil, refusef("disk %s (%q) of server %s is %s: restore it, or replace it and restart the server with --format-empty", disk.ID, disk.Path, server.Name, disk.State)
		}
	}
	plan.describePending = func(s Snapshot) string {
		for index := range s.Map.Chains {
			if pending := s.describeUnadopted(&s.Map.Chains[index]); pending != "" {
				return pending
			}
		}
		return ""
	}
	return plan, nil
}

func (s *Session) freezeServers(ctx context.Context, m *cluster.Map) error {
	servers := listChainServers(m)
	return callInParallel(servers, func(index int) error {
		var response protocol.FreezeResponse
		if err := s.callServer(ctx, servers[index].Address, protocol.TypeFreeze, protocol.FreezeRequest{ClusterID: m.ClusterID}, &response); err != nil {
			return err
		}
		if response.Name != servers[index].Name || !response.HasAllDisks {
			return refusef("the freeze was answered with name=%q has_all_disks=%t", response.Name, response.HasAllDisks)
		}
		return nil
	})
}

func (s *Session) fetchHistory(ctx context.Context, address string) ([]*cluster.Projection, error) {
	var history []*cluster.Projection
	for {
		var page protocol.HistoryResponse
		if err := s.callServer(ctx, address, protocol.TypeHistory, protocol.HistoryRequest{FromEpoch: uint64(len(history)) + 1}, &page); err != nil {
			return nil, err
		}
		if history = append(history, page.Projections...); len(page.Projections) < protocol.MaxHistoryPage {
			return history, nil
		}
	}
}

// mergeHistories checks that other is a history of this chain under m, and
// returns the longer of known and other if the shorter is its prefix.
func mergeHistories(m *cluster.Map, chainID uint32, known, other []*cluster.Projection) ([]*cluster.Projection, error) {
	var parent cluster.EpochID
	for index, projection := range other {
		switch {
		case projection == nil || projection.ClusterID != m.ClusterID || projection.Chain != chainID || projection.Parent != parent:
			return nil, fmt.Errorf("entry %d of its history does not follow epoch %s of chain %d in cluster %s", index+1, parent, chainID, m.ClusterID)
		case projection.MapVersion > m.ChainsVersion:
			return nil, fmt.Errorf("epoch %d of chain %d knows chains of map version %d, but the newest map found is version %d", projection.Epoch, chainID, projection.MapVersion, m.Version)
		case index < len(known) && known[index].ID() != projection.ID():
			return nil, fmt.Errorf("histories of chain %d conflict: it has epoch %s where another has %s", chainID, projection.ID(), known[index].ID())
		}
		parent = projection.ID()
	}
	return slices.MaxFunc([][]*cluster.Projection{known, other}, func(a, b []*cluster.Projection) int { return len(a) - len(b) }), nil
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
	for _, projection := range history[first:] {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := appendEntry(rebuild, stream, registry.Entry{Number: projection.Epoch, Value: projection.Encoded()}); err != nil {
			return err
		}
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
