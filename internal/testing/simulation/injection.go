package simulation

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
)

// fault is one kind of failure.
type fault struct {
	name string
	// probability is the chance that a seed enables the fault.
	probability float64
	// areas are the parts of the system that the fault stresses.
	areas area
	// isAllowed, unless nil, says whether the promises cover the fault under a profile.
	isAllowed func(p *profile) bool
	// inject causes the fault at or around target, waits, and undoes it.
	inject func(s *simulation, target *machine)
}

func (f *fault) String() string { return f.name }

// area is a set of parts of the system on which a seed can concentrate its faults.
type area uint8

const (
	// areaStorage is lasting damage and its repair, and areaDevice is transient disk faults.
	areaStorage area = 1 << iota
	areaDevice
	areaMembership
	areaArchive
)

// computeProbability returns the chance that a seed with focus, which may be empty, enables f.
func (f *fault) computeProbability(focus area) float64 {
	switch {
	case focus == 0:
		return f.probability
	case focus&f.areas != 0:
		return max(f.probability, 0.5)
	}
	return f.probability / 5
}

func drawFaults(s *scheduler.Scheduler, p *profile) []*fault {
	var enabled []*fault
	for len(enabled) == 0 {
		for _, f := range slices.Concat(processFaults, networkFaults, diskFaults, markFaults, mapFaults, archiveFaults) {
			if (f.isAllowed == nil || f.isAllowed(p)) && s.DrawBool(f.computeProbability(p.focus)) {
				enabled = append(enabled, f)
			}
		}
	}
	return enabled
}

// event is a step of the protocol at which a fault is most likely to expose a bug.
type event string

const (
	eventBatch           event = "batch sent"
	eventSync            event = "sync started"
	eventMark            event = "mark written"
	eventDurable         event = "durable position sent"
	eventWatermark       event = "watermark sent"
	eventReceipt         event = "receipt sent"
	eventConfirm         event = "confirmation requested"
	eventFileCreated     event = "file created"
	eventSeal            event = "seal requested"
	eventFill            event = "fill requested"
	eventFetch           event = "log range requested"
	eventProposal        event = "compare-and-swap sent"
	eventCommit          event = "compare-and-swap committed"
	eventSegmentRead     event = "segment read"
	eventSegmentRestored event = "restored segment renamed"
	eventSegmentRemoved  event = "segment removed"

	// These are log messages of a server.
	eventParallelPack    event = "concurrent copy of a pack started"
	eventParallelGap     event = "concurrent copy of a gap started"
	eventParallelRestore event = "concurrent restore started"
)

var (
	dataEvents   = []event{eventBatch, eventSync, eventMark, eventDurable, eventWatermark, eventReceipt, eventConfirm, eventFileCreated}
	changeEvents = []event{eventSeal, eventSeal, eventFill, eventFetch, eventProposal, eventCommit}
	repairEvents = []event{eventSegmentRead, eventSegmentRestored, eventSegmentRemoved, eventFetch, eventSeal}

	parallelRepairEvents = []event{eventParallelPack, eventParallelGap, eventParallelGap, eventParallelRestore}

	segmentEvents = map[memoryfilesystem.Operation]event{
		memoryfilesystem.OperationRead: eventSegmentRead, memoryfilesystem.OperationRename: eventSegmentRestored, memoryfilesystem.OperationRemove: eventSegmentRemoved,
	}
)

// injectionState is the state of the fault phase.
type injectionState struct {
	end        time.Duration
	faultCount int
	waiters    []*eventWaiter
	// lossEpochs holds, by chain, the latest epoch at the time of the last loss of data.
	lossEpochs map[uint32]uint64
	// unmergedBatches holds, by chain, the batches that a fault has damaged on every member.
	unmergedBatches map[uint32][]batchID
	// networkFaults are the partitions, resets and delays between any hosts.
	networkFaults faultPeriods
	// changingServers are the subjects of the map changes in progress.
	changingServers []*machine

	floodClientCount int
	floodBytes       uint64
	largestFloodBlob history.Descriptor
}

type eventWaiter struct {
	event    event
	occurred *scheduler.Signal
	source   *machine
}

// injectFaults runs the fault phase. When it returns, every fault has been undone.
func (s *simulation) injectFaults() {
	if s.profile.isBenign || s.DrawBool(0.9) {
		if err := s.waitUntil(convergenceTimeout, s.checkConvergence); err != nil {
			s.failf("cluster did not start: %w", err)
		}
		s.monitor.initialEpochCount = s.countEpochs()
	}
	s.injection.lossEpochs = map[uint32]uint64{}
	s.injection.unmergedBatches = map[uint32][]batchID{}
	endFaults := s.recorder.StartFault("fault phase")
	s.injection.end = s.Now() + s.profile.faultDuration
	s.runConcurrently(s.profile.injectorCount, func(int) {
		for s.holdFor(s.DrawDuration(0, 2*s.profile.meanFaultGap)) {
			s.injectRandomFault()
		}
	})
	endFaults()
	s.tracef("faults have stopped")
}

func (s *simulation) injectRandomFault() {
	f := pick(s.Scheduler, s.profile.faults...)
	target := s.pickMachine()
	if s.profile.isLossy && s.DrawBool(0.5) {
		s.takeBackup(s.pickMachine())
	}
	if s.DrawBool(0.7) {
		s.startBurst(1 + s.Random.IntN(8))
	}
	if s.DrawBool(s.profile.triggerProbability) {
		events := pick(s.Scheduler, dataEvents, dataEvents, changeEvents)
		if s.profile.focus&areaStorage != 0 && s.DrawBool(0.5) {
			events = repairEvents
		}
		if source := s.waitForEvent(pick(s.Scheduler, events...), 2*time.Second); source != nil && !source.isDestroyed {
			target = pick(s.Scheduler, source, source, target)
		}
	}
	s.runFault(f, target)
}

func (s *simulation) runFault(f *fault, target *machine) {
	s.injection.faultCount++
	s.counters["fault: "+f.name]++
	s.tracef("FAULT %s at %s", f.name, target.name)
	f.inject(s, target)
	for _, m := range s.machines {
		s.checkIndexCoverage(m)
	}
	s.tracef("END of %s at %s", f.name, target.name)
}

// startBurst issues about operationCount extra operations at once.
func (s *simulation) startBurst(operationCount int) {
	ctx, cancel := context.WithCancel(context.Background())
	s.After(s.profile.maxTaskDelay, cancel)
	for range operationCount {
		s.startWorker(ctx, pick(s.Scheduler, s.clients...))
	}
}

// holdFor sleeps for duration or until the fault phase ends, and reports whether the phase goes on.
func (s *simulation) holdFor(duration time.Duration) bool {
	s.Sleep(min(duration, s.injection.end-s.Now()))
	return s.Now() < s.injection.end
}

// hold waits for the duration of one fault: often brief, and often around the
// timeout after which a silent member is removed.
func (s *simulation) hold() {
	shortest, longest := 5*time.Millisecond, s.profile.maxHoldDuration
	duration := time.Duration(float64(shortest) * math.Pow(float64(longest/shortest), s.Random.Float64()))
	s.holdFor(pick(s.Scheduler, duration, s.DrawDuration(0, longest*2/3)))
}

// waitForEvent returns the machine on which e next occurs, or nil after timeout. No
// virtual time passes between the event and the return, unless tasks are delayed.
func (s *simulation) waitForEvent(e event, timeout time.Duration) *machine {
	waiter := &eventWaiter{event: e, occurred: s.NewSignal()}
	s.injection.waiters = append(s.injection.waiters, waiter)
	if waiter.occurred.WaitFor(min(timeout, s.injection.end-s.Now())) {
		s.counters["trigger: "+string(e)]++
		s.tracef("trigger: %s on %s", e, waiter.source.name)
	}
	s.injection.waiters = slices.DeleteFunc(s.injection.waiters, func(other *eventWaiter) bool { return other == waiter })
	return waiter.source
}

func (s *simulation) notifyEvent(e event, source *machine) {
	for _, waiter := range s.injection.waiters {
		if waiter.event == e && waiter.source == nil {
			waiter.source = source
			waiter.occurred.Notify()
		}
	}
}

func (s *simulation) pickMachine() *machine {
	return pick(s.Scheduler, slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.isDestroyed })...)
}

// pickGroup returns target and up to count-1 other machines of its chain.
func (s *simulation) pickGroup(target *machine, count int) []*machine {
	group := []*machine{target}
	for _, index := range s.Random.Perm(len(s.machines)) {
		if m := s.machines[index]; len(group) < count && m != target && !m.isDestroyed && s.findChain(m) == s.findChain(target) {
			group = append(group, m)
		}
	}
	return group
}
