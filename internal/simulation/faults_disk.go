package simulation

import (
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/batch"
	"github.com/rivenmoor/chainstore/internal/filesystem/memory"
	"github.com/rivenmoor/chainstore/internal/rangeset"
)

var diskFaults = []*fault{
	{name: "slow disk", probability: 0.2, inject: func(s *simulation, target *machine) {
		s.degradeDisk(target, diskFault{extraLatency: s.DrawDuration(50*time.Millisecond, 1500*time.Millisecond)})
	}},
	{name: "hung disk", probability: 0.2, inject: func(s *simulation, target *machine) { s.degradeDisk(target, diskFault{isHung: true}) }},
	{name: "disk errors", probability: 0.3, inject: func(s *simulation, target *machine) {
		operations := pick(s.Scheduler,
			[]memory.Operation{memory.OperationWrite}, []memory.Operation{memory.OperationSync}, []memory.Operation{memory.OperationRead},
			[]memory.Operation{
				memory.OperationWrite, memory.OperationSync, memory.OperationRead, memory.OperationOpen, memory.OperationCreate,
				memory.OperationRename, memory.OperationRemove, memory.OperationList, memory.OperationSyncDirectory,
			})
		s.degradeDisk(target, diskFault{failingOperations: operations, errorProbability: pick(s.Scheduler, 0.03, 0.3, 1)})
	}},
	{name: "full disk", probability: 0.15, inject: (*simulation).fillDisks},
	{name: "damaged files", probability: 0.45, isAllowed: isLossy, inject: func(s *simulation, target *machine) {
		for _, m := range s.pickGroup(target, 1+s.Random.IntN(3)) {
			s.damageFiles(m)
		}
	}},
}

// degradeDisk applies fault to one disk of target, or to all.
func (s *simulation) degradeDisk(target *machine, fault diskFault) {
	fault.directory = pick(s.Scheduler, "/", pick(s.Scheduler, target.directories...))
	s.tracef("%s has disk fault %+v", target.name, fault)
	target.diskFault = fault
	s.hold()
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
func (s *simulation) emptyDisks(m *machine) {
	if directories := s.pickDirectories(m); s.admitDamage(m, isUnder(directories)) {
		s.recordLoss(m, "empty disk", directories)
		for _, directory := range directories {
			m.disks.Delete(directory)
		}
		m.needsFormat, m.backup = true, nil
	}
}

func (s *simulation) recordLoss(m *machine, kind string, target any) {
	s.counters["loss: "+kind]++
	s.tracef("%s suffers %s: %v", m.name, kind, target)
}

func (s *simulation) takeBackup(m *machine) {
	if m.server != nil && !m.isClaimed {
		s.tracef("%s is backed up", m.name)
		m.backup = new(m.disks.Snapshot("/"))
	}
}

// restoreBackup returns disks of a stopped server to an earlier state.
func (s *simulation) restoreBackup(m *machine) {
	if m.backup == nil {
		return
	}
	directories, backup := s.pickDirectories(m), memory.New()
	backup.Restore("/", *m.backup)
	isRestored := isUnder(directories)
	restored := slices.DeleteFunc(scanBatches(backup), func(b storedBatch) bool { return !isRestored(b) })
	if s.admitLoss(m, append(slices.DeleteFunc(scanBatches(m.disks), isRestored), restored...)) {
		s.recordLoss(m, "old disk", directories)
		for _, directory := range directories {
			m.disks.Restore(directory, backup.Snapshot(directory))
		}
	}
}

// unmountDirectory restarts target without one of its disks, and later with it again.
func (s *simulation) unmountDirectory(target *machine) {
	s.claimServers([]*machine{target}, func([]*machine) {
		s.stopServer(target, true)
		directory := pick(s.Scheduler, target.directories...)
		if target.needsFormat || !s.admitDamage(target, isUnder([]string{directory})) {
			return
		}
		s.recordLoss(target, "missing directory", directory)
		content := target.disks.Snapshot(directory)
		target.disks.Delete(directory)
		s.startServer(target)
		s.hold()
		s.stopServer(target, s.DrawBool(0.5))
		target.disks.Restore(directory, content)
	})
}

// damageFiles silently corrupts a few files of m.
func (s *simulation) damageFiles(m *machine) {
	for range 1 + s.Random.IntN(3) {
		class := pick(s.Scheduler, "segment", "segment", "segment", "index", "catalog", "projection")
		paths := slices.DeleteFunc(m.disks.ListFiles("/"), func(path string) bool { return classifyFile(path) != class })
		if len(paths) > 0 {
			s.damageFile(m, class, pick(s.Scheduler, paths[len(paths)-1], pick(s.Scheduler, paths...)))
		}
	}
}

func classifyFile(path string) string {
	switch {
	case strings.HasSuffix(path, segmentSuffix):
		return "segment"
	case strings.HasSuffix(path, ".idx"):
		return "index"
	case strings.Contains(path, "/catalog-"):
		return "catalog"
	case strings.Contains(path, "/projections/") || filepath.Base(path) == "cluster-map":
		return "projection"
	}
	return ""
}

func (s *simulation) damageFile(m *machine, class, path string) {
	content := m.disks.Content(path)
	if len(content) == 0 {
		return
	}
	// Most of a small batch is padding, so offsets near the start of a block are favored.
	offset := s.Random.Uint64N(uint64(len(content)))
	blockStart := offset / batch.Alignment * batch.Alignment
	offset = min(offset, pick(s.Scheduler, offset, blockStart+s.Random.Uint64N(400)))
	admit := func(kind string, start, end uint64) bool {
		damaged := rangeset.Range{Start: start, End: end}
		if class == "segment" && !s.admitSegmentDamage(m, path, damaged) {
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
