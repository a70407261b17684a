package simulation

import (
	"cmp"
	"context"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

var (
	allOperations = []memoryfilesystem.Operation{
		memoryfilesystem.OperationWrite, memoryfilesystem.OperationSync, memoryfilesystem.OperationRead, memoryfilesystem.OperationOpen, memoryfilesystem.OperationCreate, memoryfilesystem.OperationSize,
		memoryfilesystem.OperationRename, memoryfilesystem.OperationRemove, memoryfilesystem.OperationList, memoryfilesystem.OperationSyncDirectory, memoryfilesystem.OperationMakeDirectory,
		memoryfilesystem.OperationAllocate, memoryfilesystem.OperationTruncate, memoryfilesystem.OperationMeasureSpace,
	}
	// fileClasses are the results of classifyFile, in the proportion in which faults hit them.
	fileClasses = []string{"segment", "segment", "segment", "pack", "pack", "index", "catalog", "projection", "mark"}
)

var fullDiskFault = fault{name: "full disk", probability: 0.15, areas: areaDevice, inject: (*simulation).fillDisks}

var diskFaults = []*fault{
	{name: "slow disk", probability: 0.2, areas: areaDevice, inject: func(s *simulation, target *machine) {
		s.degradeDisk(target, diskFault{extraLatency: s.DrawDuration(50*time.Millisecond, 1500*time.Millisecond)})
	}},
	{name: "hung disk", probability: 0.2, areas: areaDevice, inject: func(s *simulation, target *machine) { s.degradeDisk(target, diskFault{isHung: true}) }},
	{name: "disk errors", probability: 0.3, areas: areaStorage | areaDevice, inject: (*simulation).failOperations},
	&fullDiskFault,
	{name: "damaged files", probability: 0.45, areas: areaStorage, isAllowed: isLossy, inject: func(s *simulation, target *machine) {
		for _, m := range s.pickGroup(target, 1+s.Random.IntN(3)) {
			s.damageFiles(m)
		}
	}},
	{name: "disk errors during a restart", probability: 0.1, areas: areaStorage | areaDevice, inject: (*simulation).failOperationsDuringRestart},
	{name: "one copy of a batch", probability: 0.1, areas: areaStorage | areaDevice, isAllowed: isLossy, inject: (*simulation).leaveOneCopy},
	{name: "restart with different last batches", probability: 0.1, areas: areaStorage | areaMembership, isAllowed: isLossy, inject: newOutage(3, (*simulation).damageLastBatches)},
	{name: "restart with every copy damaged", probability: 0.15, areas: areaStorage, isAllowed: isLossy, inject: (*simulation).damageEveryCopy},
	{name: "verify", probability: 0.1, areas: areaStorage, isAllowed: isLossy, inject: func(s *simulation, _ *machine) { s.startVerification() }},
}

func (s *simulation) failOperations(target *machine) {
	operations := pick(s.Scheduler,
		[]memoryfilesystem.Operation{memoryfilesystem.OperationWrite}, []memoryfilesystem.Operation{memoryfilesystem.OperationSync}, []memoryfilesystem.Operation{memoryfilesystem.OperationRead},
		allOperations, []memoryfilesystem.Operation{pick(s.Scheduler, allOperations...), pick(s.Scheduler, allOperations...)})
	s.degradeDisk(target, diskFault{
		fileClass:         pick(s.Scheduler, "", "", "", "segment", pick(s.Scheduler, fileClasses...)),
		failingOperations: operations, errorProbability: pick(s.Scheduler, 0.03, 0.3, 0.7, 1),
	})
}

// failOperationsDuringRestart makes the errors begin before, during or just after recovery.
func (s *simulation) failOperationsDuringRestart(target *machine) {
	s.claimServers(s.pickGroup(target, pick(s.Scheduler, 1, 3)), func(group []*machine) {
		for _, m := range group {
			s.stopServer(m, s.DrawBool(0.5))
		}
	})
	s.holdFor(s.DrawDuration(0, pick[time.Duration](s.Scheduler, 0, 10, 50)*s.profile.maxDiskLatency))
	s.failOperations(target)
}

// startVerification makes the servers find their damage and restore it while other faults go on.
func (s *simulation) startVerification() {
	c := pick(s.Scheduler, s.clients...)
	s.workerCount++
	s.control.Go(func() {
		_, _ = c.client.Verify(context.Background(), nil) // Faults may make it fail.
		s.workerCount--
	})
}

// leaveOneCopy damages one batch of target on the chain's other servers, and a
// neighboring batch on target. Another fault then hits target while it repairs that.
func (s *simulation) leaveOneCopy(target *machine) {
	stored := scanBatches(target.disks)
	if len(stored) < 2 {
		return
	}
	index := pick(s.Scheduler, len(stored)-1, 1+s.Random.IntN(len(stored)-1))
	for _, m := range s.pickGroup(target, maxMachineCount)[1:] {
		for _, b := range scanBatches(m.disks) {
			if b.batchKey == stored[index].batchKey {
				s.damageBatch(m, b)
			}
		}
	}
	if s.DrawBool(0.7) {
		s.damageBatch(target, stored[index-1])
	}
	if s.DrawBool(0.7) {
		s.startVerification()
		s.waitForEvent(pick(s.Scheduler, repairEvents...), time.Second)
	}
	pick(s.Scheduler, (*simulation).failOperations, (*simulation).failOperationsDuringRestart, newOutage(0, (*simulation).damageFiles))(s, target)
}

// damageLastBatches damages some of the batches of m that a seal may have to decide about.
func (s *simulation) damageLastBatches(m *machine) {
	const lastBatchCount = 4
	stored := scanBatches(m.disks)
	slices.SortStableFunc(stored, func(a, b storedBatch) int {
		return cmp.Or(cmp.Compare(b.epoch, a.epoch), cmp.Compare(b.logRange.Start, a.logRange.Start))
	})
	for _, b := range stored[:min(len(stored), lastBatchCount)] {
		if s.DrawBool(0.5) {
			s.damageBatch(m, b)
		}
	}
}

// damageBatch damages the header of b, or any byte that it depends on.
func (s *simulation) damageBatch(m *machine, b storedBatch) {
	content := m.disks.Content(b.path)
	fileRange := b.fileRange
	if b.isPacked() {
		packed := decodePack(b.path, content).batches
		index := slices.IndexFunc(packed, func(other packedBatch) bool { return other.storedBatch == b })
		if index < 0 {
			return
		}
		fileRange = pick(s.Scheduler, packed[index].dependencies...)
	}
	offset := fileRange.Start + s.Random.Uint64N(pick(s.Scheduler, batch.HeaderBytes, fileRange.Length()))
	if offset < uint64(len(content)) {
		s.damageContent(m, b.path, content, offset)
	}
}

// degradeDisk applies fault to its directory, by default to one disk of target or to all.
func (s *simulation) degradeDisk(target *machine, fault diskFault) {
	fault.directory = cmp.Or(fault.directory, pick(s.Scheduler, "/", pick(s.Scheduler, target.directories...)))
	s.tracef("%s has disk fault %+v", target.name, fault)
	target.diskFault = fault
	s.recordPeriod(&target.storageFaults, s.hold)
	target.diskFault = diskFault{}
}

func (s *simulation) fillDisks(target *machine) {
	group := s.pickGroup(target, pick(s.Scheduler, 1, 3))
	for _, m := range group {
		for _, directory := range m.directories[s.Random.IntN(len(m.directories)):] {
			m.disks.SetCapacity(directory, 1+m.disks.UsedBytes(directory)+pick(s.Scheduler, 0, s.Random.Uint64N(3*reserveBytes)))
		}
	}
	s.hold()
	for _, m := range group {
		for _, directory := range m.directories {
			m.disks.SetCapacity(directory, 0)
		}
	}
}

// pickDirectories returns one directory of m, or all.
func (s *simulation) pickDirectories(m *machine) []string {
	return pick(s.Scheduler, m.directories, []string{pick(s.Scheduler, m.directories...)})
}

func isUnder(directories []string) func(storedBatch) bool {
	return func(b storedBatch) bool {
		return slices.ContainsFunc(directories, func(directory string) bool { return strings.HasPrefix(b.path, directory) })
	}
}

// emptyDisks replaces disks of a stopped server with new ones.
func (s *simulation) emptyDisks(m *machine) { s.emptyDirectories(m, s.pickDirectories(m)) }

func (s *simulation) emptyDirectories(m *machine, directories []string) {
	if s.admitDamage(m, isUnder(directories)) {
		s.recordLoss(m, "empty disk", directories)
		for _, directory := range directories {
			m.disks.Delete(directory)
		}
		m.needsFormat = true
		m.backup = nil
	}
}

func (s *simulation) recordLoss(m *machine, kind string, target any) {
	s.counters["loss: "+kind]++
	s.recordInstant(&m.storageFaults)
	m.ledger.lossEpoch = math.MaxUint64
	if chain := s.findChain(m); chain != nil {
		m.ledger.lossEpoch = uint64(len(s.registry.histories[chain.ID]))
	}
	s.tracef("%s suffers %s: %v", m.name, kind, target)
}

func (s *simulation) takeBackup(m *machine) {
	if m.server != nil && !m.isClaimed {
		s.tracef("%s is backed up", m.name)
		m.backup = new(m.disks.Snapshot("/"))
	}
}

// restoreBackup returns disks of a stopped server to an earlier state.
func (s *simulation) restoreBackup(m *machine) { s.restoreDirectories(m, s.pickDirectories(m)) }

func (s *simulation) restoreDirectories(m *machine, directories []string) {
	if m.backup == nil {
		return
	}
	backup := memoryfilesystem.New()
	backup.RestoreDevice("/", *m.backup)
	isRestored := isUnder(directories)
	restored := slices.DeleteFunc(scanBatches(backup), func(b storedBatch) bool { return !isRestored(b) })
	if s.admitLoss(m, append(slices.DeleteFunc(scanBatches(m.disks), isRestored), restored...)) {
		s.recordLoss(m, "old disk", directories)
		restore := m.disks.RestoreDevice
		if s.restoresCopies {
			restore = m.disks.Restore
		}
		for _, directory := range directories {
			restore(directory, backup.Snapshot(directory))
		}
		for _, directory := range m.directories {
			m.recordStaleIdentity(directory)
		}
		m.needsFormat = m.needsFormat || m.hasUnformattedDisk()
	}
}

// unmountDirectory restarts target without one of its disks, which returns while it runs or at another restart.
func (s *simulation) unmountDirectory(target *machine, directory string) {
	s.claimServers([]*machine{target}, func([]*machine) {
		s.stopServer(target, true)
		if target.needsFormat || !s.admitDamage(target, isUnder([]string{directory})) {
			return
		}
		s.recordLoss(target, "missing directory", directory)
		content := target.disks.Snapshot(directory)
		target.disks.Delete(directory)
		s.startServer(target)
		s.recordPeriod(&target.storageFaults, s.hold)
		if s.DrawBool(0.5) {
			s.stopServer(target, s.DrawBool(0.5))
		}
		target.disks.RestoreDevice(directory, content)
	})
}

// damageFiles silently corrupts a few files of m.
func (s *simulation) damageFiles(m *machine) {
	for range 1 + s.Random.IntN(3) {
		class := pick(s.Scheduler, fileClasses...)
		paths := m.listFiles(class)
		if len(paths) > 0 {
			s.damageFile(m, pick(s.Scheduler, paths[len(paths)-1], pick(s.Scheduler, paths...)))
		}
	}
}

func classifyFile(path string) string {
	switch _, isMark := parseMarkPath(path); {
	case isMark:
		return "mark"
	case strings.HasSuffix(path, segmentSuffix):
		return "segment"
	case strings.HasSuffix(path, packSuffix):
		return "pack"
	case strings.Contains(path, packSuffix+"."):
		return "temporary pack"
	case strings.HasSuffix(path, ".idx"):
		return "index"
	case strings.Contains(path, "/catalog-"):
		return "catalog"
	case strings.Contains(path, "/projections/") || filepath.Base(path) == "cluster-map":
		return "projection"
	}
	return ""
}

func (s *simulation) damageFile(m *machine, path string) {
	content := m.disks.Content(path)
	if len(content) == 0 {
		return
	}
	// Most of a small batch is padding, so offsets near the start of a block are favored.
	offset := s.Random.Uint64N(uint64(len(content)))
	blockStart := offset / batch.Alignment * batch.Alignment
	s.damageContent(m, path, content, min(offset, pick(s.Scheduler, offset, blockStart+s.Random.Uint64N(400))))
}

// damageContent damages the file at path, which holds content, at offset.
func (s *simulation) damageContent(m *machine, path string, content []byte, offset uint64) {
	class := classifyFile(path)
	blockStart := offset / batch.Alignment * batch.Alignment
	admit := func(kind string, start, end uint64) bool {
		damaged := rangeset.Range{Start: start, End: end}
		if class == "segment" && !s.admitSegmentDamage(m, path, damaged) || class == "pack" && !s.admitPackDamage(m, path, damaged) {
			return false
		}
		s.recordLoss(m, kind+" "+class, []any{path, damaged})
		return true
	}
	switch s.Random.IntN(6) {
	case 0:
		if admit("deleted", 0, math.MaxInt64) {
			m.disks.Delete(path)
		}
	case 1:
		if length := pick(s.Scheduler, offset, blockStart); admit("truncated", length, math.MaxInt64) {
			m.disks.Truncate(path, int64(length))
		}
	case 2:
		source := s.Random.IntN(len(content)) / batch.Alignment * batch.Alignment
		if source != int(blockStart) && admit("misdirected write in", blockStart, blockStart+batch.Alignment) {
			m.disks.Overwrite(path, int64(blockStart), content[source:min(source+batch.Alignment, len(content))])
		}
	default:
		if admit("bit flip in", offset, offset+1) {
			m.disks.FlipBit(path, int64(offset))
		}
	}
}

// listFiles returns the paths for which classifyFile returns class.
func (m *machine) listFiles(class string) []string {
	return slices.DeleteFunc(m.disks.ListFiles("/"), func(path string) bool { return classifyFile(path) != class })
}
