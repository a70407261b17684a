package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

// stepTimeout bounds the wait for a step of archiving. It covers a restart and the probation after it.
const stepTimeout = 6 * time.Second

func hasArchive(p *profile) bool      { return p.archiveDiskCount > 0 }
func hasLossyArchive(p *profile) bool { return hasArchive(p) && p.isLossy }

var (
	archivingStepFault = fault{name: "fault at a step of archiving", probability: 0.3, areas: areaArchive, isAllowed: hasArchive, inject: (*simulation).failArchiving}
	repairStepFault    = fault{name: "fault at a step of pack repair", probability: 0.2, areas: areaArchive, isAllowed: hasLossyArchive, inject: (*simulation).failPackRepair}
	upgradeFault       = fault{name: "archive disks added", inject: (*simulation).addArchiveDisks}

	archiveFaults = []*fault{&archivingStepFault, &repairStepFault, &reuseStepFault, &imitationFault}

	// backgroundFaults must neither change an epoch nor fail an operation.
	backgroundFaults = []*fault{
		{name: "slow archive disk", inject: func(s *simulation, target *machine) {
			s.degradeArchive(target, diskFault{extraLatency: s.DrawDuration(50*time.Millisecond, 3*time.Second)})
		}},
		{name: "hung archive disk", inject: func(s *simulation, target *machine) { s.degradeArchive(target, diskFault{isHung: true}) }},
		{name: "many readers", inject: (*simulation).runReaders},
		{name: "verify under load", inject: func(s *simulation, _ *machine) {
			s.startVerification()
			s.hold()
		}},
	}
)

// step is a filesystem operation that a machine is about to perform.
type step struct {
	*machine
	operation       memoryfilesystem.Operation
	path, directory string
}

// stepFault is a fault that hits the server or the disk of a step.
type stepFault struct {
	name    string
	isLossy bool
	inject  func(s *simulation, at step)
}

// powerLossFaults are those of a profile that favors them.
var powerLossFaults = []stepFault{
	{"power loss", false, func(s *simulation, at step) { s.interruptServer(at.machine, true, func() {}) }},
	{"power loss of the chain", false, func(s *simulation, at step) {
		s.claimServers(s.pickGroup(at.machine, maxMachineCount), func(group []*machine) {
			for _, m := range group {
				s.stopServer(m, true)
			}
			s.hold()
		})
	}},
}

var stepFaults = []stepFault{
	{"kill", false, func(s *simulation, at step) { s.interruptServer(at.machine, false, func() {}) }},
	powerLossFaults[0],
	{"restart of the chain", false, func(s *simulation, at step) { newOutage(3, nil)(s, at.machine) }},
	{"restart of a peer", false, func(s *simulation, at step) {
		group := s.pickGroup(at.machine, 2)
		newOutage(1, nil)(s, group[len(group)-1])
	}},
	{"error of that operation", false, func(s *simulation, at step) {
		s.degradeDisk(at.machine, diskFault{directory: at.directory, failingOperations: []memoryfilesystem.Operation{at.operation}, errorProbability: pick(s.Scheduler, 0.5, 1)})
	}},
	{"errors of all operations", false, func(s *simulation, at step) {
		s.degradeDisk(at.machine, diskFault{directory: at.directory, failingOperations: allOperations, errorProbability: pick(s.Scheduler, 0.2, 1)})
	}},
	{"unreported write errors", true, func(s *simulation, at step) {
		s.degradeDisk(at.machine, diskFault{directory: "/", corruptsPacks: true})
	}},
	{"hung disk", false, func(s *simulation, at step) {
		s.degradeDisk(at.machine, diskFault{directory: at.directory, isHung: true})
	}},
	{"full disk", false, func(s *simulation, at step) {
		at.disks.SetCapacity(at.directory, 1+at.disks.UsedBytes(at.directory))
		s.hold()
		at.disks.SetCapacity(at.directory, 0)
	}},
	{"unmounted disk", true, func(s *simulation, at step) { s.unmountDirectory(at.machine, s.pickStepDirectory(at)) }},
	{"lost disk", true, func(s *simulation, at step) { s.loseDisk(at.machine, s.pickStepDirectory(at)) }},
	{"empty disk", true, func(s *simulation, at step) {
		s.interruptServer(at.machine, true, func() { s.emptyDirectories(at.machine, []string{s.pickStepDirectory(at)}) })
	}},
	{"old disk", true, func(s *simulation, at step) {
		s.interruptServer(at.machine, true, func() { s.restoreDirectories(at.machine, []string{s.pickStepDirectory(at)}) })
	}},
	{"damaged file", true, (*simulation).damageStepFile},
	{"restart with a damaged file", true, func(s *simulation, at step) {
		s.interruptServer(at.machine, s.DrawBool(0.5), func() { s.damageStepFile(at) })
	}},
}

// pickStepDirectory favors the disk of the step. The other copy of its batches is on another one.
func (s *simulation) pickStepDirectory(at step) string {
	return pick(s.Scheduler, at.directory, pick(s.Scheduler, at.directories...))
}

// damageStepFile damages the file of the step, the newest pack, the catalog, or the file of any batch of that pack's log.
func (s *simulation) damageStepFile(at step) {
	paths := []string{at.path, at.progress.lastPack}
	paths = append(paths, at.listFiles("catalog")...)
	if at.progress.lastPack != "" {
		if stored := scanLog(at.machine, parsePackStart(at.progress.lastPack).log); len(stored) > 0 {
			paths = append(paths, pick(s.Scheduler, stored...).path)
		}
	}
	if path := pick(s.Scheduler, paths...); slices.Contains(fileClasses, classifyFile(path)) {
		s.damageFile(at.machine, path)
	}
}

// interruptServer stops m, calls modifyDisks, and starts m again later.
func (s *simulation) interruptServer(m *machine, isPowerLoss bool, modifyDisks func()) {
	s.claimServers([]*machine{m}, func([]*machine) {
		s.stopServer(m, isPowerLoss)
		modifyDisks()
		s.hold()
	})
}

// failAtStep injects a fault when a server next reaches e.
func (s *simulation) failAtStep(e event) {
	f := pick(s.Scheduler, slices.DeleteFunc(slices.Clone(stepFaults), func(f stepFault) bool { return f.isLossy && !s.profile.isLossy })...)
	if s.profile.favorsPowerLoss && s.DrawBool(0.7) {
		f = pick(s.Scheduler, powerLossFaults...)
	}
	m := s.waitForEvent(e, stepTimeout)
	if m == nil || m.isDestroyed {
		return
	}
	s.counters[fmt.Sprintf("fault at step: %s: %s", e, f.name)]++
	s.tracef("FAULT %s at %s of %s", f.name, m.progress.path, m.name)
	s.injection.faultCount++
	f.inject(s, step{m, m.progress.operation, m.progress.path, findDirectory(m.progress.path)})
}

func (s *simulation) failArchiving(*machine) {
	s.startBurst(8)
	e := formatStep(activityArchiving, pick(s.Scheduler, packSteps...))
	if s.DrawBool(0.2) {
		e = pick(s.Scheduler, eventPackRead, eventIndexWritten, eventSegmentEvicted, eventIdentityRaised)
	}
	s.failAtStep(e)
}

// failPackRepair makes target lose or damage packs, and injects another fault during their repair.
func (s *simulation) failPackRepair(target *machine) {
	if len(target.archiveDirectories) == 0 {
		return
	}
	e := formatStep(pick(s.Scheduler, activityTransfer, activityTransfer, activityRebuild), pick(s.Scheduler, packSteps...))
	switch s.Random.IntN(5) {
	case 0:
		s.interruptServer(target, true, func() { s.emptyDirectories(target, []string{pick(s.Scheduler, target.archiveDirectories...)}) })
	case 1:
		s.interruptServer(target, true, func() { s.emptyDirectories(target, target.directories) })
	case 2:
		s.interruptServer(target, true, func() { s.emptyDirectories(target, target.listLogDirectories()) })
		e = pick(s.Scheduler, e, eventPackRecovered, eventPackRecovered)
	default:
		pick(s.Scheduler, (*simulation).damagePacks, (*simulation).damagePacks, (*simulation).damageEveryPack)(s, target)
		s.startVerification()
		e = pick(s.Scheduler, e, eventPackPatched)
	}
	s.failAtStep(e)
}

// damagePacks damages one pack of target at different offsets on several servers of its chain.
func (s *simulation) damagePacks(target *machine) {
	paths := target.listFiles("pack")
	if len(paths) == 0 {
		return
	}
	start := parsePackStart(pick(s.Scheduler, paths...))
	for _, m := range s.pickGroup(target, 1+s.Random.IntN(3)) {
		for _, path := range m.listFiles("pack") {
			if parsePackStart(path) == start {
				s.damageFile(m, path)
			}
		}
	}
}

// admitPackDamage is admitLoss for a range of the file of a pack.
func (s *simulation) admitPackDamage(target *machine, path string, damaged rangeset.Range) bool {
	var affected []storedBatch
	for _, b := range decodePack(path, target.disks.Content(path)).batches {
		if slices.ContainsFunc(b.dependencies, damaged.Overlaps) {
			affected = append(affected, b.storedBatch)
		}
	}
	if !s.admitDamage(target, func(b storedBatch) bool { return slices.Contains(affected, b) }) {
		return false
	}
	target.ledger.addPackDamage(path, damaged)
	for _, b := range affected {
		target.ledger.addDamagedPackCopy(b, s.Now())
		// admitLoss does not see a pack between its rename and the sync of its directory.
		target.lostDuplicates[b.batchKey] = true
	}
	return true
}

// addArchiveDisks restarts a server that has none with new archive disks, or with a new log disk
// and its data directories reclassified.
func (s *simulation) addArchiveDisks(target *machine) {
	if len(target.archiveDirectories) > 0 {
		return
	}
	s.interruptServer(target, false, func() {
		target.needsFormat = true
		if s.DrawBool(0.5) {
			target.addArchiveDirectories(s.profile.archiveDiskCount)
			return
		}
		s.counters["archive: data directories reclassified"]++
		target.archiveDirectories = slices.Clone(target.directories)
		target.directories = append(target.directories, "/log")
	})
}

// degradeArchive applies fault to one or all archive disks of target, unless another server has had a
// disk fault so recently that target may have the only readable copy of something.
func (s *simulation) degradeArchive(target *machine, fault diskFault) {
	if slices.ContainsFunc(s.machines, func(m *machine) bool { return m != target && m.storageFaults.affects(s.Now()) }) {
		return
	}
	fault.directory = pick(s.Scheduler, archivePrefix, pick(s.Scheduler, target.archiveDirectories...))
	s.degradeDisk(target, fault)
}

// runReaders reads acknowledged blobs as fast as the servers answer.
func (s *simulation) runReaders(*machine) {
	const readerCount = 32
	appends := slices.DeleteFunc(slices.Clone(s.operations), func(o history.Operation) bool { return o.Kind != history.KindAppend || o.Error != "" })
	s.runConcurrently(readerCount*min(len(appends), 1), func(int) {
		for range 8 {
			o := pick(s.Scheduler, appends...)
			if _, err := pick(s.Scheduler, s.clients...).client.Read(context.Background(), o.Result.Name, int64(o.Result.Offset), int64(o.Length)); err != nil {
				s.failf("R18: read of %d bytes at offset %d of %s: %w", o.Length, o.Result.Offset, o.Result.Name, err)
			}
		}
	})
}
