// Package simulation runs the real client, server and storage code on a simulated
// scheduler, network, disk and registry. A seed determines a whole run: the shape
// of the cluster, the mix of faults, the workload and every interleaving.
//
// A run injects faults under load, then stops them and requires the cluster to
// recover. It fails on any violation of a promise in the clients' history, of an
// invariant that it observes on the wire, on the disks or in the registry, or of
// the bounds on recovery.
package simulation

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/network"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
)

const (
	clusterID = "simulation"
	// runTimeout bounds the virtual time of a run.
	runTimeout = 10 * time.Minute
	// pollInterval is how often the simulation evaluates a condition that it waits for.
	pollInterval = 100 * time.Millisecond
)

// Result is the outcome of one seed.
type Result struct {
	// Err describes the first violation, and is nil if there was none.
	Err error
	// TraceHash is equal for two runs that executed the same tasks at the same times.
	TraceHash uint64
	// Counters count faults, operation outcomes, kinds of projections and log messages.
	Counters map[string]int
	// Duration is the virtual time that passed.
	Duration time.Duration
}

// simulation is the state of one run.
type simulation struct {
	*scheduler.Scheduler
	profile  profile
	trace    io.Writer
	counters map[string]int
	// restoresCopies makes an old disk a copy of its files, whose stamps reveal it. Otherwise it is an image of the device.
	restoresCopies bool

	// control runs the clients and the faults. It is never paused or killed.
	control  *scheduler.Process
	network  *network.Network
	registry *registryStore
	machines []*machine
	clients  []*clientHost

	recorder   *history.Recorder
	workload   *history.Workload
	operations []history.Operation
	// workerCount is the number of Workload.Run calls that have not returned.
	workerCount int
	// proofDeadlines is nil until an operator's declarations. It then holds, for each chain with a provisional seal
	// that waited for them, the history's time by which its keyed and pinned appends succeed.
	proofDeadlines map[uint32]int64
	// markedLosses has the chains that have lost an unacknowledged batch below a mark.
	markedLosses map[uint32]*markedLoss

	injection injectionState
	monitor   monitor
	records   recordIndex
	slots     slotLedger
	imitation imitationState
	streams   streamState
	// mirror is nil unless the profile has one.
	mirror *mirrorState
}

// clientHost is one client instance on its own host.
type clientHost struct {
	host     *network.Host
	client   *client.Client
	recorded *history.Client
}

// Run simulates seed. If trace is not nil, it receives a line for every fault, log
// message, projection and operation. Tracing does not change the run.
func Run(seed uint64, trace io.Writer) Result { return runWithProfile(seed, trace, drawProfile) }

func runWithProfile(seed uint64, trace io.Writer, createProfile func(*scheduler.Scheduler) profile) Result {
	s := &simulation{Scheduler: scheduler.New(seed), trace: trace, counters: map[string]int{}, markedLosses: map[uint32]*markedLoss{}, restoresCopies: seed%4 == 3}
	s.profile = createProfile(s.Scheduler)
	s.tracef("profile %+v", s.profile)
	s.control = s.NewProcess("control")
	s.control.Go(func() { s.Stop(s.runPhases()) })
	s.After(runTimeout, func() { s.failf("run did not end within %v", runTimeout) })
	err := s.Run()
	// A wrong answer explains more than a failure to recover, so it is reported first.
	if historyErr := s.checkHistory(err == nil); historyErr != nil {
		err = historyErr
	}
	return Result{Err: err, TraceHash: s.TraceHash(), Counters: s.counters, Duration: s.Elapsed()}
}

func (s *simulation) runPhases() error {
	if err := s.startCluster(); err != nil {
		return err
	}
	ctx, stopWorkload := context.WithCancel(context.Background())
	defer stopWorkload()
	for _, c := range s.clients {
		s.startWorker(ctx, c)
	}
	if err := s.startStreams(); err != nil {
		return err
	}
	if s.profile.disasterCount > 0 {
		return s.runDisasters(stopWorkload)
	}
	s.injectFaults()
	if err := s.checkRecovery(stopWorkload); err != nil {
		return err
	}
	if s.profile.hasMirror {
		return s.checkMirror()
	}
	if s.profile.memoryDivisor == 0 {
		return nil
	}
	return s.waitUntil(convergenceTimeout, s.checkMemoryReleased)
}

func (s *simulation) startCluster() error {
	s.DelayProbability = s.profile.taskDelayProbability
	s.MaxDelay = s.profile.maxTaskDelay
	s.network = network.New(s.Scheduler)
	s.network.MaxLatency = s.profile.maxNetworkLatency
	s.network.WindowBytes = s.profile.windowBytes
	s.network.OnWrite = s.observeWrite
	s.network.OnArrival = s.observeArrival
	s.monitor = newMonitor()
	s.records = newRecordIndex()
	s.recorder = history.NewRecorder(s.control, s.recordOperation)
	s.workload = history.NewWorkload(history.WorkloadConfig{
		Runtime: s.control, Prefix: "load", MaxBlobBytes: s.profile.maxBlobBytes, Interval: s.profile.operationInterval,
	})

	groups := make([][]cluster.Server, s.profile.chainCount)
	for index := range groups {
		groups[index] = s.addServers(cluster.ReplicaCount)
	}
	clusterMap := cluster.NewMap(clusterID, groups)
	if !s.profile.hasOldMap || s.profile.instrumentCount > 0 {
		clusterMap.MinimumFormat = cluster.LatestFormat
	}
	clusterMap.FailureTimeoutMilliseconds = uint32(s.profile.failureTimeout.Milliseconds())
	if s.profile.hasSpare {
		clusterMap.Spares = s.addServers(1)
		clusterMap.SpareDelaySeconds = 3
	}
	if s.profile.hasMirror {
		if err := s.startMirror(clusterMap); err != nil {
			return err
		}
	}
	s.slots = slotLedger{initial: clusterMap.Chains, owned: map[ownedIdentity][]batchID{}}
	s.registry = newRegistryStore(s, clusterMap)
	for range s.profile.clientCount {
		if _, err := s.addClient(s.profile.clientTimeout); err != nil {
			return err
		}
	}
	return nil
}

// addClient adds an ordinary client.
func (s *simulation) addClient(timeout time.Duration) (*clientHost, error) {
	c, err := s.newClient(fmt.Sprintf("client-%d", len(s.clients)), timeout)
	if err != nil {
		return nil, err
	}
	c.host.BytesPerSecond = s.profile.clientBytesPerSecond
	c.host.ExtraLatency = s.profile.clientLatency
	s.clients = append(s.clients, c)
	return c, nil
}

func newClientConfig(timeout time.Duration, process *scheduler.Process, host *network.Host) client.Config {
	config := client.Config{Timeout: timeout}
	// The endpoints include future machines, because every initial one may be replaced.
	for index := range maxMachineCount {
		config.Endpoints = append(config.Endpoints, formatServerName(index)+serverPort)
	}
	return platform.Inject(config, process, host.Attach(process))
}

func (s *simulation) newClient(name string, timeout time.Duration) (*clientHost, error) {
	host := s.network.AddHost(name)
	c, err := client.New(newClientConfig(timeout, s.control, host))
	if err != nil {
		return nil, err
	}
	return &clientHost{host, c, s.recorder.Wrap(host.Address, c)}, nil
}

func (s *simulation) startWorker(ctx context.Context, c *clientHost) {
	s.workerCount++
	s.control.Go(func() {
		s.workload.Run(ctx, c.recorded)
		s.workerCount--
	})
}

func (s *simulation) recordOperation(operation history.Operation) {
	s.operations = append(s.operations, operation)
	if s.trace != nil && operation.Kind != history.KindEpoch {
		s.tracef("operation after %v: %v", time.Duration(operation.End-operation.Start), &operation)
	}
}

// checkHistory returns the violations in the clients' history. An incomplete one
// lacks the writes in flight, so only omissions and stale answers are certain in it.
func (s *simulation) checkHistory(isComplete bool) error {
	if err := s.checkLossFlags(); err != nil {
		return err
	}
	report := history.Check(s.translateMarkedLosses(s.translateWaivedLosses()), 0)
	reported := history.Report{}
	for outcome, count := range report.Outcomes {
		s.counters["operation: "+outcome] += count
	}
	s.counters["history: periods checked for P5"] += report.RecoveryCount
	for _, violation := range report.Violations {
		o := violation.Operations[0]
		switch {
		case !isComplete && !slices.Contains([]string{"P1", "P3", "P4"}, violation.Promise):
		case violation.Promise == "P4" && s.monitor.unfencedEpochs[serverEpoch{o.Server, o.Chain, o.Epoch}]:
		case violation.Promise == "P5" && s.mayViolateRecovery(o):
			s.counters["history: late append excused by its chain"]++
		default:
			reported.Violations = append(reported.Violations, violation)
		}
	}
	return reported.Err()
}

// failf ends the run with a violation.
func (s *simulation) failf(format string, arguments ...any) {
	s.Stop(fmt.Errorf("at %v: %w", s.Elapsed(), fmt.Errorf(format, arguments...)))
}

func (s *simulation) tracef(format string, arguments ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%11.6f %s\n", s.Elapsed().Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// waitUntil polls check until it returns nil or timeout elapses, and returns its last result.
func (s *simulation) waitUntil(timeout time.Duration, check func() error) error {
	for deadline := s.Now() + timeout; ; s.Sleep(pollInterval) {
		if err := check(); err == nil || s.Now() > deadline {
			return err
		}
	}
}

// runConcurrently calls task(0) to task(count-1) at once and waits for them.
func (s *simulation) runConcurrently(count int, task func(index int)) {
	platform.RunParallel(s.control, count, count, task)
}

// pick returns a random element of values.
func pick[T any](s *scheduler.Scheduler, values ...T) T { return values[s.Random.IntN(len(values))] }
