package simulation

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/agent"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/network"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
)

// mirrorRecoveryTimeout covers two hung requests to the store, and the backlog after them.
const mirrorRecoveryTimeout = 90 * time.Second

var mirrorRoot = layout.Root{ClusterID: clusterID, Generation: 1}

type mirrorKeys struct{ agent, escrow, rotated repository.Keys }

// loadMirrorKeys returns random keys. Like the ciphertext, they have no effect on a run.
var loadMirrorKeys = sync.OnceValue(func() mirrorKeys { return mirrorKeys{generateMirrorKeys(), generateMirrorKeys(), generateMirrorKeys()} })

func generateMirrorKeys() repository.Keys {
	content, err := repository.GenerateKeyFile()
	keys, parseErr := repository.ParseKeys(content)
	if err = cmp.Or(err, parseErr); err != nil {
		panic(err)
	}
	return keys
}

// mirrorState is the mirror of a run whose profile has one.
type mirrorState struct {
	store  *mirrorStore
	agents []*agentHost
	writes frameDecoder
	// agentKeys is the agents' key file. isOperatorBusy is true during one of mirrorEvents.
	agentKeys      repository.Keys
	isOperatorBusy bool
	// enableCount numbers the hosts on which `mirror enable` has run.
	enableCount int
	// requestCount counts the requests to the store, the objects that it has listed, and the requests of agents to servers.
	requestCount int

	auditInterval     time.Duration
	maxBytesPerSecond uint64
	// damagesNextPack is set while damageUnreadPack waits.
	damagesNextPack bool
	// hasInjectedDamage is true once objects have been damaged that a report may count.
	hasInjectedDamage bool
	isWaiterStopped   bool
	// snapshot is the store as a random wait found it, which began after the first snapshotOperationCount operations.
	snapshot               *mirrorStore
	snapshotOperationCount int
	// The first waitedOperationCount operations, and the acknowledged frames of waitedFrames, preceded a successful wait.
	waitedOperationCount int
	waitedFrames         [][]frameSource
	// batchesBeforeWaivers is the result of listRestorableBatches before the first declaration of a loss.
	batchesBeforeWaivers map[cluster.EpochID]rangeset.Set
	// isDisasterInProgress is true from the first destruction of a chain on. Agents then get the endpoints of the running machines.
	isDisasterInProgress bool
}

// agentHost is a machine with at most one agent process.
type agentHost struct {
	name    string
	host    *network.Host
	process *scheduler.Process
	// isClaimed is true while a fault controls the process.
	isClaimed bool
}

var mirrorFaults = []*fault{
	{name: "faulty mirror store", inject: (*simulation).disturbStore},
	{name: "faulty mirror store", inject: (*simulation).disturbStore},
	{name: "killed mirror agent", inject: func(s *simulation, _ *machine) { s.claimAgent(s.interruptAgent) }},
	{name: "paused mirror agent", inject: func(s *simulation, _ *machine) { s.claimAgent(s.pauseAgent) }},
	{name: "cut-off mirror agent", inject: func(s *simulation, target *machine) { s.claimAgent(func(a *agentHost) { s.cutOffAgent(a, target) }) }},
	{name: "duplicate mirror agent", inject: (*simulation).duplicateAgent},
	{name: "damaged unread pack", inject: (*simulation).damageUnreadPack},
}

// addMirror gives a profile a mirror and its faults. A quarter of the profiles keep no other fault, and must change no epoch and fail no operation.
func (p *profile) addMirror(s *scheduler.Scheduler) {
	p.hasMirror = true
	if s.DrawBool(0.25) {
		p.limitToMirrorFaults()
	} else {
		p.faults = slices.Concat(p.faults, slices.Repeat(mirrorFaults, 1+len(p.faults)/len(mirrorFaults)))
	}
	p.injectorCount = max(p.injectorCount, 3)
}

func (p *profile) limitToMirrorFaults() {
	p.isBenign, p.hasOnlyBackgroundFaults, p.isLossy, p.hasSpare = true, true, false, false
	p.faults, p.clientTimeout, p.maxHoldDuration = mirrorFaults, 10*time.Second, 12*time.Second
}

// startMirror enables the mirror in clusterMap, which is the first one.
func (s *simulation) startMirror(clusterMap *cluster.Map) error {
	s.mirror = &mirrorState{
		store:  &mirrorStore{simulation: s, objects: map[string]mirrorObject{}, probabilities: map[storeFault]float64{}},
		writes: frameDecoder{}, auditInterval: pick(s.Scheduler, 0, 4*time.Second, 10*time.Second), maxBytesPerSecond: pick[uint64](s.Scheduler, 0, 0, 4<<20),
	}
	keys := loadMirrorKeys()
	s.mirror.agentKeys = keys.agent
	if err := repository.Initialize(context.Background(), s.mirror.store, keys.agent, keys.escrow, mirrorRoot, 0); err != nil {
		return err
	}
	s.mirror.store.maxLatency = pick(s.Scheduler, time.Millisecond, 20*time.Millisecond, 100*time.Millisecond)
	clusterMap.Mirror = &cluster.Mirror{Generation: mirrorRoot.Generation}
	s.startAgent(s.addAgent(cluster.DefaultMirrorAgent))
	if len(clusterMap.Chains) > 1 && s.DrawBool(0.5) {
		clusterMap.Mirror.Agents = []cluster.MirrorAgent{{Name: "second", Chains: []uint32{pick[uint32](s.Scheduler, 0, 1)}}}
		s.startAgent(s.addAgent("second"))
	}
	observeServerWrite := s.network.OnWrite
	s.network.OnWrite = func(conn *network.Conn, data []byte) {
		observeServerWrite(conn, data)
		if slices.ContainsFunc(s.mirror.agents, func(a *agentHost) bool { return a.host == conn.Host() }) {
			s.observeAgentWrite(conn, data)
		}
	}
	waiter, err := s.newClient("mirror-waiter", 4*time.Second)
	s.control.Go(func() {
		for ; err == nil && !s.mirror.isWaiterStopped; s.Sleep(s.DrawDuration(0, 2*time.Second)) {
			// Only the last wait must succeed.
			_ = s.waitForMirror(waiter)
		}
	})
	return err
}

func (s *simulation) addAgent(name string) *agentHost {
	a := &agentHost{name: name, host: s.network.AddHost(fmt.Sprint("agent-", len(s.mirror.agents)))}
	a.host.ExtraLatency = pick(s.Scheduler, 0, 25*time.Millisecond)
	s.mirror.agents = append(s.mirror.agents, a)
	return a
}

// newAgentConfig gives a a new process.
func (s *simulation) newAgentConfig(a *agentHost) agent.Config {
	a.process = s.NewProcess(a.host.Address)
	config := agent.Config{
		Name: a.name, Store: s.mirror.store, Keys: s.mirror.agentKeys, AuditInterval: s.mirror.auditInterval, MaxBytesPerSecond: s.mirror.maxBytesPerSecond,
		Runtime: a.process, Network: a.host.Attach(a.process), Logger: slog.New(logHandler{simulation: s, name: a.host.Address}),
	}
	for index := range maxMachineCount {
		config.Endpoints = append(config.Endpoints, formatServerName(index)+serverPort)
	}
	if s.mirror.isDisasterInProgress {
		config.Endpoints = s.listRemainingEndpoints()
	}
	return config
}

// startAgent starts a process on a. Like a service manager, it repeats a run that fails.
func (s *simulation) startAgent(a *agentHost) {
	config := s.newAgentConfig(a)
	a.process.Go(func() {
		for {
			s.tracef("%s exits: %v", a.host.Address, agent.Run(context.Background(), config))
			s.Sleep(restartDelay)
		}
	})
}

func (s *simulation) killAgent(a *agentHost) {
	if a.process != nil {
		a.process.Kill()
		a.process = nil
		a.host.CloseSockets()
	}
}

func (s *simulation) claimAgent(inject func(*agentHost)) {
	if a := pick(s.Scheduler, s.mirror.agents...); !a.isClaimed && a.process != nil {
		a.isClaimed = true
		inject(a)
		a.isClaimed = false
	}
}

func (s *simulation) interruptAgent(a *agentHost) {
	s.killAgent(a)
	s.hold()
	if a.process == nil {
		s.startAgent(a)
	}
}

func (s *simulation) pauseAgent(a *agentHost) {
	process := a.process
	process.SetPaused(true)
	s.hold()
	process.ClockOffset += pick(s.Scheduler, 0, 0, time.Hour, -time.Hour)
	process.SetPaused(false)
}

func (s *simulation) cutOffAgent(a *agentHost, target *machine) {
	for _, m := range s.pickGroup(target, 1+s.Random.IntN(cluster.ReplicaCount)) {
		defer s.network.Block(m.host, a.host)()
	}
	s.hold()
}

// duplicateAgent adds a second agent with the name of a running one, for the rest of the run.
func (s *simulation) duplicateAgent(*machine) {
	const maxAgentCount = 4
	if len(s.mirror.agents) < maxAgentCount {
		s.startAgent(s.addAgent(pick(s.Scheduler, s.mirror.agents...).name))
	}
}

func (s *simulation) disturbStore(*machine) {
	kind := pick(s.Scheduler, storeFaults...)
	s.mirror.store.probabilities[kind] = pick(s.Scheduler, 0.1, 0.5, 1)
	s.hold()
	delete(s.mirror.store.probabilities, kind)
}

// damageUnreadPack damages a pack just after its record is stored, and restarts every agent. None has then read
// that pack, so none may delete a chunk for it. The fault spares a pack whose batches no other objects have.
func (s *simulation) damageUnreadPack(*machine) {
	s.mirror.damagesNextPack = true
	s.hold()
	s.mirror.damagesNextPack = false
}

func (s *simulation) observeUpload(object mirrorObject) {
	if !s.mirror.damagesNextPack || object.key.Kind != layout.KindVerified {
		return
	}
	s.After(0, func() {
		key := mirrorRoot.Prefix() + object.key.LocatePack().String()
		intact := s.mirror.store.objects[key]
		s.damageObject(key)
		// Another pack may be damaged later, so only chunks count.
		var chunked rangeset.Set
		for _, other := range s.mirror.store.objects {
			if other.isIntact && other.key.Kind == layout.KindChunk && other.key.Log == object.key.Log {
				chunked = chunked.Add(other.key.Range)
			}
		}
		if !s.mirror.damagesNextPack || !chunked.Contains(object.key.Range) {
			s.mirror.store.objects[key] = intact
			return
		}
		s.mirror.damagesNextPack = false
		s.counters["mirror: unread pack damaged"]++
		s.tracef("mirror store: damages %s, and every agent restarts", key)
		for _, a := range s.mirror.agents {
			if a.process != nil {
				s.killAgent(a)
				s.startAgent(a)
			}
		}
	})
}

func (s *simulation) damageObject(key string) {
	if object := s.mirror.store.objects[key]; object.isIntact {
		object.encrypted, object.isIntact = s.flipContentBit(object.encrypted), false
		s.mirror.store.objects[key] = object
	}
}

// waitForMirror returns the error of one wait. After a successful one, the mirror must have every earlier write.
func (s *simulation) waitForMirror(c *clientHost) error {
	earlier := slices.Clip(s.operations)
	var earlierFrames [][]frameSource
	for _, i := range s.streams.instruments {
		earlierFrames = append(earlierFrames, slices.Clone(i.sources))
	}
	if err := c.client.WaitUntilMirrored(context.Background()); err != nil || s.mirror.hasInjectedDamage {
		return err
	}
	s.mirror.waitedOperationCount, s.mirror.waitedFrames = len(earlier), earlierFrames
	s.counters["mirror: wait returned"]++
	if s.Now() < s.injection.end {
		s.counters["mirror: wait returned during faults"]++
	}
	if s.mirror.snapshot == nil || s.Now() < s.injection.end && s.DrawBool(0.5) {
		s.mirror.snapshot, s.mirror.snapshotOperationCount = s.mirror.store.takeSnapshot(), len(earlier)
	}
	err := s.checkAcknowledgedWrites(earlier)
	// This read races with the agents' uploads and deletions.
	if receipts := listReceipts(earlier); err == nil && len(receipts) > 0 {
		err = s.readReceipts(s.mirror.store.withoutFaults(), receipts[s.Random.IntN(len(receipts)):][:1])
	}
	if err != nil && !s.mirror.hasInjectedDamage {
		s.failf("%w", err)
	}
	return nil
}

func listReceipts(operations []history.Operation) (receipts []history.Descriptor) {
	for _, o := range operations {
		if o.Error == "" && (o.Kind == history.KindAppend || o.Kind == history.KindWrite) {
			receipts = append(receipts, o.Result)
		}
	}
	return receipts
}

// readReceipts reads receipts from store alone, with the escrow key. Adjacent ones share a read.
func (s *simulation) readReceipts(store *mirrorStore, receipts []history.Descriptor) error {
	receipts = slices.Clone(receipts)
	slices.SortFunc(receipts, func(a, b history.Descriptor) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), cmp.Compare(a.Offset, b.Offset))
	})
	for receipts = slices.Compact(receipts); len(receipts) > 0; {
		count := 1
		for count < len(receipts) && receipts[count].Name == receipts[0].Name && receipts[count].Offset == receipts[count-1].Range().End {
			count++
		}
		target := repository.FileRange{File: receipts[0].Name, Offset: receipts[0].Offset, Length: receipts[count-1].Range().End - receipts[0].Offset}
		var output bytes.Buffer
		warn := func(error) { s.counters["mirror: reader met a damaged object"]++ }
		if err := repository.ReadFile(context.Background(), store, loadMirrorKeys().escrow, target, &output, warn); err != nil {
			return fmt.Errorf("read %+v from the mirror: %w", target, err)
		}
		for _, receipt := range receipts[:count] {
			s.counters["mirror: receipt read"]++
			if checksum.Compute(output.Next(int(receipt.Length))) != receipt.Checksum {
				return fmt.Errorf("the mirror returns other bytes for the receipt %+v", receipt)
			}
		}
		receipts = receipts[count:]
	}
	return nil
}

// checkMirror follows the cluster's recovery. The mirror must catch up, replace its chunks by the servers'
// packs, and recover from damage to its objects. Each receipt must then be readable from it.
func (s *simulation) checkMirror() error {
	s.mirror.isWaiterStopped = true
	c, err := s.newClient("last-mirror-waiter", mirrorRecoveryTimeout)
	if err != nil {
		return err
	}
	if err := s.waitForMirror(c); err != nil {
		return fmt.Errorf("the mirror has not caught up after the faults: %w", err)
	}
	if err := s.readReceipts(s.mirror.snapshot, listReceipts(s.operations[:s.mirror.snapshotOperationCount])); err != nil {
		return fmt.Errorf("in the store as an earlier wait found it: %w", err)
	}
	// Without an audit no agent knows the chunks of another, and with one it is never idle.
	check := s.checkChunksDeleted
	if s.mirror.auditInterval == 0 {
		check = s.checkIdleCost
	}
	if err := s.waitUntil(mirrorRecoveryTimeout, func() error { return cmp.Or(s.checkMirrorStatus(), check()) }); err != nil {
		return err
	}
	if s.DrawBool(0.5) {
		if err := s.repairDamagedMirror(); err != nil {
			return err
		}
	}
	return s.readReceipts(s.mirror.store.takeSnapshot(), listReceipts(s.operations))
}

// checkMirrorStatus fails while a serving server reports a problem or a lag.
func (s *simulation) checkMirrorStatus() error {
	for _, m := range s.machines {
		if m.server == nil {
			continue
		}
		status := m.server.Status()
		if mirror := status.Mirror; status.IsServing && (mirror.Lag == nil || mirror.Lag.UnmirroredBytes > 0 || mirror.Problem != "") {
			return fmt.Errorf("%s reports the mirror as %+v, with the lag %+v", m.name, *mirror, mirror.Lag)
		}
	}
	return nil
}

// checkIdleCost counts the requests of the agents for some seconds. Their number must not depend on what is mirrored.
func (s *simulation) checkIdleCost() error {
	// Each second, an agent reads the generation, and for each chain lists the live log's packs, and sends each server
	// a request for its position and a report. Both can occur twice, and a checkpoint asks for more positions.
	const durationSeconds, requestsPerAgent, requestsPerServer = 3, 4, 6
	start := s.mirror.requestCount
	s.Sleep(durationSeconds * time.Second)
	limit := durationSeconds * len(s.mirror.agents) * (requestsPerAgent + requestsPerServer*len(s.machines))
	if count := s.mirror.requestCount - start; count > limit {
		return fmt.Errorf("the idle agents have made %d requests in %d s, the limit is %d", count, durationSeconds, limit)
	}
	s.counters["mirror: idle cost checked"]++
	return nil
}

// checkChunksDeleted fails while a finally sealed log has a chunk, unless a pack of that log was uploaded with invalid blocks.
func (s *simulation) checkChunksDeleted() error {
	for _, key := range slices.Sorted(maps.Keys(s.mirror.store.objects)) {
		chunk := s.mirror.store.objects[key]
		if !chunk.isPresent || chunk.key.Kind != layout.KindChunk {
			continue
		}
		isIncomplete := func(key layout.Key) bool { return key.Kind == layout.KindIncomplete && key.Log == chunk.key.Log }
		if seal, exists := s.registry.findSeal(chunk.key.Chain, chunk.key.Log.Number); exists && seal.IsFinal() && !s.hasMirroredObject(isIncomplete) {
			return fmt.Errorf("no pack has replaced %s", key)
		}
	}
	return nil
}

// repairDamagedMirror damages or removes a third of the objects, and lets an operator's verification replace them.
func (s *simulation) repairDamagedMirror() error {
	s.mirror.hasInjectedDamage = true
	for _, a := range s.mirror.agents {
		s.killAgent(a)
	}
	objects := s.mirror.store.objects
	for _, key := range slices.Sorted(maps.Keys(objects)) {
		if object := objects[key]; object.key.Kind != layout.KindGeneration && s.DrawBool(1.0/3) {
			s.damageObject(key)
			object = objects[key]
			object.isPresent = object.isPresent && s.DrawBool(0.7)
			objects[key] = object
		}
	}
	// A delayed object appears by then.
	s.Sleep(maxStaleness)
	operator := s.addAgent(cluster.DefaultMirrorAgent)
	config, finished := s.newAgentConfig(operator), s.NewSignal()
	var err error
	operator.process.Go(func() {
		_, err = agent.Verify(context.Background(), config, agent.Verification{ReadsPacks: true, Timeout: mirrorRecoveryTimeout})
		finished.Notify()
	})
	if !finished.WaitFor(2*mirrorRecoveryTimeout) || err != nil {
		return fmt.Errorf("the verification of a damaged mirror has failed or not ended: %w", err)
	}
	s.counters["mirror: damage repaired"]++
	return s.checkAcknowledgedWrites(s.operations)
}
