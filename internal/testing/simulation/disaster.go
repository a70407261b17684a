package simulation

// This file destroys a chain or the site at a step of the protocol, and restores it as an operator would (R27, R28).

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/ops/admin"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// restoreTimeout bounds each step of a restore once the store has no faults.
const restoreTimeout = 60 * time.Second

// disaster is the loss of one chain, or of the site.
type disaster struct {
	isSite  bool
	chainID uint32
}

// runDisasters replaces the phases after the start of the workload. The clients' history ends before the first restore.
func (s *simulation) runDisasters(stopWorkload func()) error {
	var current disaster
	var endFault func()
	s.runConcurrently(2, func(index int) {
		if index == 0 {
			s.injectFaults()
			return
		}
		for s.injection.end == 0 {
			s.Sleep(pollInterval)
		}
		s.holdFor(max(s.DrawDuration(0, s.profile.faultDuration), s.DrawDuration(0, s.profile.faultDuration)) - 2*time.Second)
		endFault = s.recorder.StartFault("disaster")
		current = s.destroyAtEvent(pick(s.Scheduler, dataEvents, changeEvents))
	})
	stopWorkload()
	s.mirror.isWaiterStopped, s.streams.isStopping = true, true
	for _, i := range s.streams.instruments {
		if i.isFinished = true; i.process != nil {
			s.stopInstrument(i)
		}
	}
	if err := cmp.Or(s.waitUntil(convergenceTimeout, s.checkWorkersEnded), s.waitUntil(convergenceTimeout, s.checkStreamsEnded)); err != nil {
		return err
	}
	endFault()
	for remaining := s.profile.disasterCount - 1; ; remaining-- {
		if err := s.restoreFromMirror(current); err != nil {
			return err
		}
		if remaining == 0 {
			return s.finishRestore()
		}
		s.counters["restore: interrupted by another disaster"]++
		s.Sleep(s.DrawDuration(0, 4*time.Second))
		s.injection.end = s.Now() + 2*time.Second
		current = s.destroyAtEvent(changeEvents)
	}
}

// destroyAtEvent powers off the servers of a disaster permanently, and ends the fault phase.
func (s *simulation) destroyAtEvent(events []event) disaster {
	target := s.waitForEvent(pick(s.Scheduler, events...), 2*time.Second)
	if target == nil || s.findChain(target) == nil {
		target = s.pickMachine()
	}
	// Without a map, the mirror has nothing that a site could be restored from.
	hasMap := s.hasMirroredObject(func(key layout.Key) bool { return key.Kind == layout.KindMap })
	d := disaster{isSite: hasMap && s.DrawBool(0.5), chainID: s.findChain(target).ID}
	s.tracef("DISASTER %+v", d)
	s.injection.end, s.mirror.isDisasterInProgress = s.Now(), true
	for _, m := range s.machines {
		if !m.isDestroyed && (d.isSite || s.findChain(m).ID == d.chainID) {
			m.isDestroyed = true
			s.stopServer(m, true)
		}
	}
	return d
}

func (s *simulation) listRemainingEndpoints() (endpoints []string) {
	for _, m := range s.machines {
		if !m.isDestroyed {
			endpoints = append(endpoints, m.host.Address)
		}
	}
	return endpoints
}

// takeSnapshot returns what the running servers report.
func (s *simulation) takeSnapshot(m *cluster.Map) admin.Snapshot {
	snapshot := admin.Snapshot{Map: m, Statuses: map[string]*protocol.ServerStatus{}}
	for _, running := range s.machines {
		if running.server != nil {
			snapshot.Statuses[running.name] = new(running.server.Status())
		}
	}
	return snapshot
}

// runRestoreCommand runs command in a process of its own, which it kills after timeout.
func (s *simulation) runRestoreCommand(timeout time.Duration, command func(admin.Restore) (*admin.Plan, error)) error {
	process, finished := s.NewProcess("operator"), s.NewSignal()
	operator := &machine{name: "operator", host: s.registry.host}
	err := errors.New("the restore was killed")
	process.Go(func() {
		var plan *admin.Plan
		plan, err = command(admin.Restore{
			Runtime: process, Registry: registryClient{s, operator}, Timeout: time.Second, Store: s.mirror.store, Keys: loadMirrorKeys().escrow, IsPoweredOff: true,
			ProbeServers: func(_ context.Context, m *cluster.Map, _ []cluster.Server) (admin.Snapshot, error) {
				return s.takeSnapshot(m), nil
			},
			Warn: func(error) { s.counters["restore: damaged object met"]++ },
		})
		if err == nil {
			s.tracef("restore: %q", plan.Effects)
			s.countOmissions(plan.Effects)
		}
		finished.Notify()
	})
	finished.WaitFor(timeout)
	process.Kill()
	s.tracef("the restore ends: %v", err)
	return err
}

// restoreFromMirror repeats the command after interruptions and faults of the store, and then starts the agents again.
func (s *simulation) restoreFromMirror(d disaster) error {
	// The last requests to the registry and the store take effect meanwhile.
	s.Sleep(maxStaleness + time.Second)
	chainCount := 1
	if d.isSite {
		chainCount = len(s.registry.clusterMap.Chains)
		emptied := *s.registry
		emptied.streams, emptied.histories = map[string][]registry.Entry{}, map[uint32][]*cluster.Projection{}
		for chainID := range uint32(chainCount) {
			emptied.forkedChains[chainID] = true
		}
		s.registry = &emptied
	}
	servers := s.addServers(chainCount * cluster.ReplicaCount)
	site := admin.Site{ClusterID: clusterID, Servers: servers}
	command := func(restore admin.Restore) (*admin.Plan, error) {
		if d.isSite {
			plan, err := admin.RestoreSite(context.Background(), restore, site)
			if restore.AcceptsDataLoss = s.namesOnlyFailedMapUploads(err); restore.AcceptsDataLoss {
				plan, err = admin.RestoreSite(context.Background(), restore, site)
			}
			s.followGenerationAdvice(&site, err)
			return plan, err
		}
		return admin.RestoreChain(context.Background(), restore, d.chainID, servers)
	}
	if d.isSite {
		// The manual starts them after the restore.
		s.claimServers(s.machines[len(s.machines)-len(servers):], func(claimed []*machine) {
			for _, m := range claimed {
				s.killServer(m)
			}
			s.repeatRestore(command)
			s.slots.freezes = slices.DeleteFunc(s.slots.freezes, func(freeze *cluster.Projection) bool {
				return !slices.ContainsFunc(s.registry.histories[freeze.Chain], func(restored *cluster.Projection) bool { return restored.ID() == freeze.ID() })
			})
		})
		s.counters["restore: site"]++
	} else {
		s.repeatRestore(command)
		s.counters["restore: chain"]++
		if err := s.repeatInterruptedEnable(); err != nil {
			return err
		}
	}
	// The earlier agents go on, as those of an old site would.
	s.startAgent(s.addAgent(cluster.DefaultMirrorAgent))
	for _, assigned := range s.registry.clusterMap.Mirror.Agents {
		s.startAgent(s.addAgent(assigned.Name))
	}
	return nil
}

func (s *simulation) repeatRestore(command func(admin.Restore) (*admin.Plan, error)) {
	for range s.Random.IntN(3) {
		kind := pick(s.Scheduler, storeLoses, storeCorrupts, storeLosesReply, storeBreaksRead, storeRefuses)
		if s.profile.hasMirrorEvents && s.DrawBool(0.5) {
			kind = storeFailsRead
		}
		s.mirror.store.probabilities[kind] = pick(s.Scheduler, 0, 0.02, 0.2)
		if s.runRestoreCommand(s.DrawDuration(0, 100*s.mirror.store.maxLatency), command) != nil {
			s.counters["restore: failed or killed"]++
		}
		delete(s.mirror.store.probabilities, kind)
	}
	// New servers refuse until they have read the map.
	if err := s.waitUntil(restoreTimeout, func() error { return s.runRestoreCommand(restoreTimeout, command) }); err != nil {
		s.failf("restore: %w", err)
	}
}

// extendRestore does what a server's error asks for once the mirror has more than a restore has found.
func (s *simulation) extendRestore(chainID uint32) {
	s.counters["restore: extended after a late upload"]++
	s.repeatRestore(func(restore admin.Restore) (*admin.Plan, error) {
		return admin.RestoreChain(context.Background(), restore, chainID, nil)
	})
}

func (s *simulation) newRestoredClient(timeout time.Duration) (*client.Client, error) {
	config := newClientConfig(timeout, s.control, s.network.AddHost(fmt.Sprint("auditor-", timeout)))
	config.Endpoints = s.listRemainingEndpoints()
	return client.New(config)
}

// finishRestore checks the answers while the servers copy the mirror, and after the waivers.
func (s *simulation) finishRestore() error {
	earlyClient, err := s.newRestoredClient(300 * time.Millisecond)
	if err != nil {
		return err
	}
	store, err := s.newRestoredClient(restoreTimeout)
	if err != nil {
		return err
	}
	ctx := context.Background()
	if _, err := store.Append(ctx, "restored", []byte("first")); err != nil {
		return fmt.Errorf("append after the restore: %w", err)
	}
	if s.profile.hasMirrorEvents {
		s.mirror.store.probabilities[storeFailsRead] = pick(s.Scheduler, 0, 0.05, 0.5)
	}
	err = s.checkRestoredReceipts(earlyClient, phaseCopying)
	delete(s.mirror.store.probabilities, storeFailsRead)
	if err := cmp.Or(err, s.checkRestoredReceipts(store, phaseUnwaived)); err != nil {
		return fmt.Errorf("before the waiver: %w", err)
	}
	s.mirror.batchesBeforeWaivers = s.listRestorableBatches()
	if err := s.waiveGaps(store); err != nil {
		return err
	}
	err = cmp.Or(s.checkRestoredReceipts(store, phaseWaived), s.checkAfterWaivers(store, s.checkRestoredObjects), s.checkAfterWaivers(store, s.checkRestoredStreams))
	if err = cmp.Or(err, store.WaitUntilMirrored(ctx)); err != nil {
		return fmt.Errorf("after the waiver: %w", err)
	}
	return nil
}

func (s *simulation) waiveGaps(store *client.Client) error {
	for chainID := range uint32(len(s.registry.clusterMap.Chains)) {
		if s.registry.clusterMap.Chains[chainID].Gap == nil {
			continue
		}
		if err := s.waitUntil(2*restoreTimeout, func() error { return s.waiveLostRanges(store, chainID) }); err != nil {
			return fmt.Errorf("waive the gap of chain %d: %w", chainID, err)
		}
	}
	return nil
}

// checkAfterWaivers repeats the waivers and check if that was refused with data_lost, and a late upload has filled a part
// of a declared range. The servers then end that range's waiver.
func (s *simulation) checkAfterWaivers(store *client.Client, check func(*client.Client) error) error {
	err := check(store)
	if !errors.Is(err, client.ErrDataLost) || !s.hasLateUploadInLostRange() {
		return err
	}
	s.counters["restore: waiver repeated after a late upload"]++
	// By then every upload has arrived, and the servers have copied it.
	s.Sleep(restoreTimeout)
	return cmp.Or(s.waiveGaps(store), check(store))
}

func (s *simulation) hasLateUploadInLostRange() bool {
	for log, batches := range s.listRestorableBatches() {
		lateBatches := batches.Subtract(s.mirror.batchesBeforeWaivers[log])
		if projection := s.registry.projections[log]; projection != nil && len(s.registry.clusterMap.Chains[projection.Chain].ListLostRanges(log.Number).Intersect(lateBatches)) > 0 {
			return true
		}
	}
	return false
}

// waiveLostRanges takes one step of `declare-lost range --waive-proof`, and returns nil once nothing is left to do.
func (s *simulation) waiveLostRanges(store *client.Client, chainID uint32) error {
	ctx, snapshot := context.Background(), s.takeSnapshot(s.registry.clusterMap)
	chain := &snapshot.Map.Chains[chainID]
	plan, err := admin.PlanDeclareRangesLost(snapshot, chainID, true)
	if err != nil {
		return err
	}
	if plan.Next != nil {
		if _, err := store.ListLosses(ctx, int(chainID)); err != nil {
			s.counters["restore: declaration refused"]++
			if strings.Contains(err.Error(), "run 'chainstore mirror restore") {
				s.extendRestore(chainID)
			}
			return err
		}
		if again, err := admin.PlanDeclareRangesLost(s.takeSnapshot(snapshot.Map), chainID, true); err != nil || again.Next == nil || !slices.Equal(again.Next.Encode(), plan.Next.Encode()) {
			return errors.Join(errors.New("the missing ranges have changed"), err)
		}
		return cmp.Or(store.ChangeClusterMap(ctx, plan.Next), errors.New("the map has changed"))
	}
	request, pending := snapshot.PlanWaivers(chain)
	for _, server := range chain.UsableServers() {
		status := snapshot.Statuses[server.Name]
		if len(request.Losses) > 0 {
			s.counters["restore: lost range waived"]++
			connection := transport.NewClient(s.control, s.registry.host.Attach(s.control), server.Address, "")
			pending = fmt.Sprint("no epoch has the waiver: ", connection.CallJSON(ctx, protocol.TypeWaive, request, nil, time.Second))
			connection.Disconnect()
		} else if status.MissingBytes == nil || *status.MissingBytes > 0 || slices.ContainsFunc(status.Projection.Seals, func(seal cluster.Seal) bool { return !seal.IsFinal() }) {
			pending = cmp.Or(pending, server.Name+" lacks data, or has a provisional seal")
		}
	}
	if pending != "" {
		return errors.New(pending)
	}
	return nil
}
