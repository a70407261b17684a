package simulation

import (
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/replication"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
)

// profile holds the parameters of one seed. Each seed enables only some kinds of
// faults (swarm testing), because all of them together would keep a chain down
// instead of driving it deep into any one recovery path.
type profile struct {
	chainCount, diskCount, clientCount int
	hasSpare                           bool
	// failureTimeout is zero for the default.
	failureTimeout      time.Duration
	segmentBytes        uint64
	sizes               replication.Sizes
	cacheBytes          int
	scrubBytesPerSecond uint64

	archiveDiskCount int
	packBytes        uint64
	// hasUpgrade starts the servers without their archive disks, which a fault adds.
	hasUpgrade bool
	// A seek-limited disk is a hard disk in addition to its random latency.
	hasSeekLimitedArchive, hasSeekLimitedLog, isPageCacheDisabled bool

	maxBlobBytes                     uint64
	operationInterval, clientTimeout time.Duration

	maxNetworkLatency, maxDiskLatency, maxTaskDelay time.Duration
	taskDelayProbability                            float64
	windowBytes                                     int
	// The links of the servers and of the ordinary clients are unlimited at zero.
	serverBytesPerSecond, clientBytesPerSecond int
	clientLatency                              time.Duration
	// memoryDivisor, unless zero, shrinks the servers' memory for requests and responses.
	memoryDivisor int

	faultDuration, meanFaultGap, maxHoldDuration time.Duration
	injectorCount                                int
	faults                                       []*fault
	// focus, unless empty, makes the faults frequent and takes most of them from these areas.
	focus area
	// triggerProbability is the chance that a fault waits for a protocol event.
	triggerProbability float64
	// isBenign limits the faults to ones that must change no epoch: short pauses, or backgroundFaults
	// if hasOnlyBackgroundFaults is set too.
	isBenign, hasOnlyBackgroundFaults bool
	// isLossy allows faults that destroy synced data. It excludes a rollback of the
	// registry, and automatic replacement, which trusts unverified replicas.
	isLossy bool
	// losesABlock ends the run with the loss of every copy of one block, and what an operator does in the years after.
	losesABlock bool
	// losesLastBatch ends the run with the loss of every copy of an acknowledged batch, and of all later ones.
	losesLastBatch bool
	// hasOldMap starts the cluster with commit records, as in a rolling upgrade.
	hasOldMap bool
	// favorsPowerLoss makes that the usual fault at a step.
	favorsPowerLoss bool
	// hasRollback allows a rollback of the registry, and so no replacement of a server.
	hasRollback bool
	// hasMirror runs agents that copy the cluster to a faulty store. drawProfile never sets it.
	hasMirror bool
	// hasMirrorEvents adds mirrorEvents, and read errors during a restore.
	hasMirrorEvents bool
	// disasterCount times, a chain or the site is destroyed and restored from the mirror. drawProfile never sets it.
	disasterCount int
	// instrumentCount hosts write streams. drawProfile sets neither that nor limitsFrameLatency.
	instrumentCount    int
	limitsFrameLatency bool
}

func drawProfile(s *scheduler.Scheduler) profile {
	const kibibyte = 1 << 10
	p := profile{
		chainCount:          pick(s, 1, 1, 1, 2),
		diskCount:           pick(s, 1, 2),
		clientCount:         pick(s, 2, 3, 4),
		segmentBytes:        pick[uint64](s, 16, 64, 256) * kibibyte,
		sizes:               replication.Sizes{FileBytes: pick[uint64](s, 0, 16*kibibyte), PieceBytes: pick(s, 0, 3*kibibyte, 32*kibibyte)},
		cacheBytes:          pick(s, 4*kibibyte, 1024*kibibyte),
		scrubBytesPerSecond: pick[uint64](s, 0, 256*kibibyte),

		archiveDiskCount:      pick(s, 0, 1, 2, 2, 3),
		packBytes:             pick[uint64](s, 16, 16, 48, 256) * kibibyte,
		hasSeekLimitedArchive: s.DrawBool(0.6),
		hasSeekLimitedLog:     s.DrawBool(0.1),
		isPageCacheDisabled:   s.DrawBool(0.5),

		maxBlobBytes:      pick[uint64](s, 2, 2, 16, 256) * kibibyte,
		operationInterval: pick(s, 150*time.Millisecond, 400*time.Millisecond),
		clientTimeout:     pick(s, time.Second, 4*time.Second, 30*time.Second),

		maxNetworkLatency:    pick(s, 100*time.Microsecond, time.Millisecond, 8*time.Millisecond),
		maxDiskLatency:       pick(s, 100*time.Microsecond, 2*time.Millisecond, 10*time.Millisecond),
		maxTaskDelay:         pick(s, 100*time.Microsecond, 10*time.Millisecond),
		taskDelayProbability: pick(s, 0, 0.01, 0.1),
		windowBytes:          pick(s, 16*kibibyte, 1024*kibibyte),

		faultDuration:      s.DrawDuration(5*time.Second, 25*time.Second),
		meanFaultGap:       pick(s, 200*time.Millisecond, 200*time.Millisecond, time.Second, 3*time.Second),
		injectorCount:      pick(s, 1, 2, 3, 5),
		maxHoldDuration:    pick(s, time.Second, 12*time.Second, 12*time.Second, 12*time.Second),
		triggerProbability: pick(s, 0.2, 0.8),
		isBenign:           s.DrawBool(0.02),
		isLossy:            s.DrawBool(0.6),
		hasOldMap:          s.DrawBool(0.15),
	}
	if p.isBenign {
		p.faults = []*fault{&shortPauseFault}
		p.injectorCount = 1
		return p
	}
	if hasArchive(&p) && s.DrawBool(0.04) {
		p.limitToBackgroundFaults()
		return p
	}
	p.focus = pick(s, 0, 0, 0, 0, areaStorage, areaStorage, areaDevice, areaStorage|areaDevice, areaMembership, areaStorage|areaMembership)
	if hasArchive(&p) && s.DrawBool(0.3) {
		p.focus = pick(s, areaArchive, areaArchive, areaArchive|areaStorage)
		p.isLossy = s.DrawBool(0.8)
	}
	if p.focus != 0 {
		p.chainCount = 1
		p.isLossy = p.isLossy || p.focus&areaStorage != 0
		p.meanFaultGap = 200 * time.Millisecond
		p.injectorCount = pick(s, 2, 3, 5)
		p.maxHoldDuration = pick(s, time.Second, 3*time.Second, 12*time.Second)
	}
	p.hasSpare = !p.isLossy && s.DrawBool(0.2)
	p.hasRollback = !p.isLossy && !p.hasSpare && s.DrawBool(0.3)
	if s.DrawBool(0.1) {
		p.failureTimeout = pick(s, cluster.MinFailureTimeout, time.Second, cluster.MaxFailureTimeout)
	}
	p.faults = drawFaults(s, &p)
	if p.focus&areaArchive != 0 {
		p.addStepFaults()
	}
	p.hasUpgrade = hasArchive(&p) && s.DrawBool(0.12)
	if p.hasUpgrade {
		p.faults = append(p.faults, slices.Repeat([]*fault{&upgradeFault}, 1+len(p.faults)/3)...)
	}
	if p.hasOldMap && s.DrawBool(0.5) {
		p.faults = append(p.faults, &finishUpgradeFault)
	}
	if p.focus == 0 && s.DrawBool(0.2) {
		// Keyed appends move only between full chains, and the workload issues few of them.
		p.chainCount = pick(s, 2, 3)
		p.diskCount = 1
		p.operationInterval = 40 * time.Millisecond
		p.maxBlobBytes = 2 * kibibyte
		p.meanFaultGap = 200 * time.Millisecond
		p.injectorCount = pick(s, 2, 3)
		p.maxHoldDuration = 3 * time.Second
		p.faults = append(p.faults, slices.Repeat([]*fault{&fullDiskFault}, 3*len(p.faults))...)
	}
	if p.chainCount > 1 && s.DrawBool(0.5) || s.DrawBool(0.04) {
		p.addHandovers(2)
	}
	return p
}

// addStepFaults makes at least half of the faults hit a step of writing a pack.
func (p *profile) addStepFaults() {
	count := 1 + len(p.faults)/2
	p.faults = append(p.faults, slices.Repeat([]*fault{&archivingStepFault}, count)...)
	if p.isLossy {
		p.faults = append(p.faults, slices.Repeat([]*fault{&repairStepFault}, count)...)
	}
}

func (p *profile) limitToBackgroundFaults() {
	p.isBenign = true
	p.hasOnlyBackgroundFaults = true
	p.faults = backgroundFaults
	p.chainCount = 1
	p.injectorCount = 3
	p.hasSeekLimitedArchive = true
	// A hang outlasts both the removal of a silent member and a client's timeout.
	p.clientTimeout = 10 * time.Second
	p.maxHoldDuration = 30 * time.Second
	p.faultDuration = 25 * time.Second
}
