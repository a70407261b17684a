package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/mirror/recovery"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/server/seal"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// maxDescribedRangeCount missing ranges of a chain are named.
const maxDescribedRangeCount = 16

// Restore describes a restore from the mirror. It writes to the registry itself, since no server may be running.
type Restore struct {
	Runtime  platform.Runtime
	Registry registry.Registry
	// Timeout bounds each registry request.
	Timeout time.Duration
	Store   objectstore.Store
	Keys    repository.Keys
	// ProbeServers is Session.ProbeServers.
	ProbeServers func(ctx context.Context, m *cluster.Map, servers []cluster.Server) (Snapshot, error)
	// Warn receives each damaged object that the restore meets. Calls may be concurrent.
	Warn func(error)
	// IsPoweredOff is the operator's declaration that the old servers never run again with their data. A dry run needs none.
	IsPoweredOff, IsDryRun bool
	// AcceptsDataLoss gives up what the store may hold, and the restore cannot return.
	AcceptsDataLoss bool
}

// ProbeServers returns what those of servers report that belong to the cluster of m.
func (s *Session) ProbeServers(ctx context.Context, m *cluster.Map, servers []cluster.Server) (Snapshot, error) {
	return s.takeSnapshot(ctx, m, func(*cluster.Map) []cluster.Server { return servers })
}

func (r *Restore) checkDeclaration() error {
	if r.IsPoweredOff || r.IsDryRun {
		return nil
	}
	return refusef("an old server that ran again could acknowledge appends that nobody finds: power the old servers off permanently, or erase their disks, and pass --powered-off")
}

func (s Snapshot) checkAllStopped(servers []cluster.Server) error {
	for _, server := range servers {
		if err := s.checkStopped(server); err != nil {
			return err
		}
	}
	return nil
}

// RestoreChain gives a chain that has lost all its servers a Gap, so that its logs reach as far as the mirror's.
// replacements take the place of its servers. Without any, those are reinstalled, or an earlier call has replaced them.
func RestoreChain(ctx context.Context, r Restore, chainID uint32, replacements []cluster.Server) (*Plan, error) {
	if err := r.checkDeclaration(); err != nil {
		return nil, err
	}
	for attempt := 1; ; attempt++ {
		plan, err := r.planChain(ctx, chainID, replacements)
		if err != nil || plan.Next == nil || r.IsDryRun {
			return plan, err
		}
		isStored, err := r.Registry.Append(registry.MapStream, registry.Entry{Number: plan.Next.Version, Value: plan.Next.Encode()}, r.Timeout)
		switch {
		case err != nil:
			return nil, protocol.AsError(err)
		case isStored:
			return plan, nil
		case attempt == maxCommitAttempts:
			return nil, protocol.Errorf(protocol.Written, "cluster map version %d exists", plan.Next.Version)
		}
	}
}

// ReadMap returns the registry's latest map, or nil.
func (r *Restore) ReadMap() (*cluster.Map, error) {
	version, err := r.Registry.LatestNumber(registry.MapStream, r.Timeout)
	var entries []registry.Entry
	if err == nil {
		entries, err = r.Registry.Read(registry.MapStream, version, 1, r.Timeout)
	}
	if err != nil {
		return nil, fmt.Errorf("read the cluster map from the registry: %w", protocol.AsError(err))
	}
	if len(entries) == 0 {
		return nil, nil
	}
	return cluster.DecodeMap(entries[0].Value)
}

func (r *Restore) readHistory(chainID uint32) (*cluster.History, error) {
	var projections []*cluster.Projection
	for {
		entries, err := r.Registry.Read(registry.ChainStream(chainID), uint64(len(projections))+1, protocol.MaxHistoryPage, r.Timeout)
		if err != nil {
			return nil, fmt.Errorf("read the epochs of chain %d from the registry: %w", chainID, protocol.AsError(err))
		}
		for _, entry := range entries {
			projection, err := cluster.DecodeProjection(entry.Value)
			if err != nil {
				return nil, err
			}
			projections = append(projections, projection)
		}
		if len(entries) < protocol.MaxHistoryPage {
			return new(cluster.History).Extend(projections)
		}
	}
}

func (r *Restore) planChain(ctx context.Context, chainID uint32, replacements []cluster.Server) (*Plan, error) {
	m, err := r.ReadMap()
	switch {
	case err != nil:
		return nil, err
	case m == nil:
		return nil, refusef("the registry is empty: run `chainstore admin rebuild-registry` first or, if no chain is left, use --site")
	case int(chainID) >= len(m.Chains):
		return nil, invalidf("--chain is %d, expected 0 to %d", chainID, len(m.Chains)-1)
	case m.Mirror == nil:
		return nil, invalidf("cluster %s has no mirror: run `chainstore mirror enable` with its store first", m.ClusterID)
	}
	source, err := repository.OpenForUpload(ctx, r.Store, r.Keys, layout.Root{ClusterID: m.ClusterID, Generation: m.Mirror.Generation}, m.Mirror.EnableID)
	if err != nil {
		return nil, err
	}
	// The servers are probed afterwards, so those that are silent then have formed no later epoch.
	history, err := r.readHistory(chainID)
	if err != nil {
		return nil, err
	}
	inspector, err := recovery.NewInspector(ctx, r.Runtime, source, r.AcceptsDataLoss, r.Warn)
	if err == nil {
		err = inspector.CheckEpochs(chainID, history)
	}
	if err != nil {
		return nil, err
	}
	chain := &m.Chains[chainID]
	isRepetition := len(replacements) > 0 && !slices.ContainsFunc(replacements, func(server cluster.Server) bool {
		return chain.FindServer(server.Name) == nil || chain.IsLost(server.Name)
	})
	if isRepetition {
		replacements = nil
	}
	snapshot, err := r.ProbeServers(ctx, m, slices.Concat(chain.Servers, replacements))
	if err != nil {
		return nil, err
	}
	snapshot.Map = m
	plan := &Plan{Next: m.Next(), watchedChains: []uint32{chainID}}
	openEpochs, err := snapshot.planChainServers(plan, chain, history, replacements, isRepetition)
	if err != nil {
		return nil, err
	}
	content, err := inspector.InspectChain(chain, history, openEpochs)
	if err == nil && !r.IsDryRun {
		err = inspector.RecordLosses(source)
	}
	if err != nil {
		return nil, err
	}
	plan.describeAcceptedLosses(inspector)
	for _, log := range content.OpenLogs {
		plan.Next.Chains[chainID].AddGapLog(log)
	}
	if gap := plan.Next.Chains[chainID].Gap; gap != nil && chain.Gap.FindLog(gap.FindLastEpoch()) == nil {
		gap.QuotaBytes = nil
		if len(m.Quotas) > 0 {
			gap.QuotaBytes = inspector.ReadQuotaBytes(chainID)
		}
	}
	plan.describeContent(chainID, content)
	plan.describePending = func(s Snapshot) string { return s.describePendingRestore(&s.Map.Chains[chainID], content.OpenLogs) }
	plan, err = plan.finish(m)
	if err == nil {
		plan.registryMap = cmp.Or(plan.Next, m)
	}
	return plan, err
}

// planChainServers replaces the servers of chain in plan, and returns the epochs whose logs have lost their end.
// isRepetition means that the operator has named replacements which the chain already has.
func (s Snapshot) planChainServers(plan *Plan, chain *cluster.Chain, history *cluster.History, replacements []cluster.Server, isRepetition bool) (openEpochs []uint64, err error) {
	// The address of an old server may have passed to its replacement.
	lostServers := slices.DeleteFunc(slices.Clone(chain.Servers), func(server cluster.Server) bool {
		return server.State != cluster.ServerLost || s.Statuses[server.Name] == nil
	})
	if err := s.checkAllStopped(lostServers); err != nil {
		return nil, err
	}
	runningErr := s.checkAllStopped(chain.UsableServers())
	// The declaration of a repeated command is about the servers that it has replaced. The silence of the new ones shows nothing.
	if len(replacements) == 0 && (runningErr != nil || isRepetition) {
		// Servers that run know whether they are reinstalled, and have then left the end of an epoch to a waiver.
		for _, open := range seal.ListOpenSeals(history) {
			if chain.IsGapOpen(open.Epoch) || !open.IsFinal() && chain.NeedsWaiver(open, history.Find(open.Epoch)) {
				openEpochs = append(openEpochs, open.Epoch)
			}
		}
		// The restore of a chain that had no epoch yet leaves no gap.
		isRestored := isRepetition && chain.Gap == nil && len(chain.Servers)-len(chain.UsableServers()) >= cluster.ReplicaCount
		if len(openEpochs) == 0 && !isRestored && runningErr == nil {
			return nil, refusef("the named servers are already those of chain %d, and do not answer: start them or, if they are destroyed, name others or none", chain.ID)
		}
		if len(openEpochs) == 0 && !isRestored {
			return nil, fmt.Errorf("%w. If every server of chain %d is reinstalled, repeat the command once `chainstore status` names the lost epoch", runningErr, chain.ID)
		}
		return openEpochs, nil
	}
	if runningErr != nil || len(replacements) == 0 {
		return recovery.ListOpenEpochs(history), runningErr
	}
	if len(replacements) < minimumCopies || len(replacements) > cluster.ReplicaCount {
		return nil, invalidf("chain %d needs %d servers, or at least %d, but %q were named", chain.ID, cluster.ReplicaCount, minimumCopies, listNames(replacements))
	}
	next := &plan.Next.Chains[chain.ID]
	for index := range next.Servers {
		next.Servers[index].State = cluster.ServerLost
	}
	for _, server := range replacements {
		if err := s.checkUnused(server); err != nil {
			return nil, err
		}
	}
	plan.Next.AssignServers(next, replacements...)
	plan.addEffect("%s never join again, and chain %d continues on %s", strings.Join(listNames(chain.UsableServers()), ", "), chain.ID, strings.Join(listNames(replacements), ", "))
	return recovery.ListOpenEpochs(history), nil
}

func (p *Plan) describeAcceptedLosses(inspector *recovery.Inspector) {
	for _, loss := range inspector.ListAcceptedLosses() {
		p.addEffect("warning: given up: %s", loss)
	}
}

func (p *Plan) describeContent(chainID uint32, content recovery.ChainContent) {
	point := content.FindRecoveryPoint()
	p.addEffect("chain %d: the mirror has %s; the recovery point is offset %d of the log of epoch %d", chainID, humanize.Bytes(content.MirroredBytes), point.Offset, point.Epoch)
	var missingCount int
	for _, log := range content.Missing {
		for _, missing := range log.Ranges {
			if missingCount++; missingCount <= maxDescribedRangeCount {
				p.addEffect("chain %d: range %v of the log of epoch %d is lost", chainID, missing, log.Epoch)
			}
		}
	}
	if missingCount > maxDescribedRangeCount {
		p.addEffect("chain %d: %d further ranges are lost", chainID, missingCount-maxDescribedRangeCount)
	}
	for _, log := range content.OpenLogs {
		p.addEffect("chain %d: whatever followed offset %d of the log of epoch %d is lost", chainID, log.Length, log.Epoch)
	}
}

// describePendingRestore returns "" once chain takes appends, and its seals cover logs.
func (s Snapshot) describePendingRestore(chain *cluster.Chain, logs []cluster.GapLog) string {
	if pending := s.describeUnadopted(chain); pending != "" {
		return pending
	}
	latest := s.findLatestProjection(chain)
	for _, log := range logs {
		isShorter := func(seal cluster.Seal) bool { return seal.Epoch == log.Epoch && seal.Length < log.Length }
		if !latest.IsWritable() || latest.Epoch <= log.Epoch || slices.ContainsFunc(latest.Seals, isShorter) {
			return fmt.Sprintf("chain %d has not started an epoch with the restored logs", chain.ID)
		}
	}
	return ""
}
