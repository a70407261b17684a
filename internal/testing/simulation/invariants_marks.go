package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// This file reads persist marks as package mark specifies them, without that package.

const (
	marksDirectory  = "/marks/"
	markSlotBytes   = 4096
	markRecordBytes = 40
)

// parseMarkPath returns the log of a mark file.
func parseMarkPath(path string) (log cluster.EpochID, isMark bool) {
	if filepath.Base(filepath.Dir(path)) != filepath.Base(marksDirectory) {
		return log, false
	}
	_, err := fmt.Sscanf(filepath.Base(path), "%d-%x-", &log.Number, &log.Checksum)
	return log, err == nil
}

// decodeMark returns the highest mark of log in the intact records of data.
func decodeMark(data []byte, log cluster.EpochID) (highest uint64) {
	for sector := range slices.Chunk(data, batch.SectorBytes) {
		readField := func(index int) uint64 { return binary.LittleEndian.Uint64(sector[8*index:]) }
		if len(sector) >= markRecordBytes && string(sector[:8]) == "CSPM\x01\x00\x00\x00" && log == (cluster.EpochID{Number: readField(1), Checksum: readField(2)}) &&
			checksum.Compute(sector[:markRecordBytes-8]) == checksum.Sum(readField(4)) {
			highest = max(highest, readField(3))
		}
	}
	return highest
}

// scanMark returns the highest mark of log on m that would survive a power loss.
func scanMark(m *machine, log cluster.EpochID) (highest uint64) {
	for _, directory := range m.directories {
		m.disks.VisitDurable(directory+marksDirectory, func(_ string, data []byte) { highest = max(highest, decodeMark(data, log)) })
	}
	return highest
}

// markReader is a mark file that is open for reading.
type markReader struct {
	filesystem.File
	machine *machine
	log     cluster.EpochID
}

func (f markReader) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	f.machine.loadedMarks[f.log] = max(f.machine.loadedMarks[f.log], decodeMark(data[:count], f.log))
	return count, err
}

// observedMarks is a mark file that is open for writing.
type observedMarks struct {
	filesystem.File
	disks *observedDisks
	path  string
	log   cluster.EpochID
	// slots has the last mark that was written to each slot.
	slots   [2]uint64
	pending uint64
}

func (f *observedMarks) WriteBuffers(buffers [][]byte, offset int64) error {
	s, m, data := f.disks.simulation, f.disks.machine, slices.Concat(buffers...)
	index := offset / markSlotBytes
	f.pending = decodeMark(data, f.log)
	isNew := f.slots == [2]uint64{} && len(data) > markSlotBytes
	switch {
	case !m.ledger.syncedRanges[f.log].Contains(rangeset.Range{End: f.pending}):
		s.failf("R1: %s writes the mark %d to %s, but has synced only %v", m.name, f.pending, f.path, m.ledger.syncedRanges[f.log])
	case f.pending == 0 && !isNew:
		s.failf("R1: %s writes the mark 0 to %s, which is not new", m.name, f.path)
	case isNew && f.pending <= max(m.ledger.marks[f.log], m.loadedMarks[f.log]):
		// It repeats a mark that was synced or loaded from a disk, or has the mark 0, so it reports nothing and may overlap a mark on another disk.
		f.slots = [2]uint64{f.pending, f.pending}
		return f.disks.runOperation(f.path, "writes", func() error { return f.File.WriteBuffers(buffers, offset) })
	case m.markWrites[f.log] != "" && !f.followsHungWrite():
		s.failf("R1: %s writes to %s while another mark is in flight", m.name, f.path)
	case f.slots[index] > f.slots[1-index] || len(data) > markSlotBytes && f.slots[0] > 0:
		s.failf("R1: %s overwrites the newest slot of %s", m.name, f.path)
	}
	for written := range int64(len(data) / markSlotBytes) {
		f.slots[index+written] = f.pending
	}
	m.markWrites[f.log] = f.path
	m.ledger.writtenMarks[f.log] = max(m.ledger.writtenMarks[f.log], f.pending)
	err := f.disks.runOperation(f.path, "writes", func() error { return f.File.WriteBuffers(buffers, offset) })
	if err != nil {
		f.endWrite()
	}
	return err
}

// followsHungWrite reports whether the mark in flight is on another disk, which hangs. A server abandons such a call.
func (f *observedMarks) followsHungWrite() bool {
	m := f.disks.machine
	earlier := m.markWrites[f.log]
	return filepath.Dir(earlier) != filepath.Dir(f.path) && m.diskFault.isHung && m.diskFault.covers(earlier)
}

func (f *observedMarks) endWrite() {
	if writes := f.disks.machine.markWrites; writes[f.log] == f.path {
		writes[f.log] = ""
	}
}

func (f *observedMarks) Sync() error {
	m := f.disks.machine
	f.disks.simulation.notifyEvent(eventMark, m)
	err := f.disks.runOperation(f.path, "syncs", f.File.Sync)
	f.endWrite()
	if err == nil {
		m.ledger.marks[f.log] = max(m.ledger.marks[f.log], f.pending)
		m.ledger.markPaths[f.path] = true
	}
	return err
}

// checkMarks verifies that every member of log has a mark of at least offset, if its epoch has marks.
func (s *simulation) checkMarks(log cluster.EpochID, offset uint64) error {
	projection := s.registry.projections[log]
	if projection == nil || !projection.HasMarks() {
		return nil
	}
	s.counters["mark: checked on every member"]++
	for _, member := range projection.Members {
		m := s.findMachine(member.Name)
		stored := scanMark(m, log)
		isExcused := m.ledger.marks[log] >= offset && (m.ledger.lossEpoch >= log.Number || s.wasSealedFinally(log))
		if stored < offset && !isExcused {
			return fmt.Errorf("R1: offset %d of log %v counts as committed, but the mark of %s is %d", offset, log, m.name, stored)
		}
	}
	return nil
}

// checkReceiptMarks calls checkMarks for a record that only the log of the request's epoch has. For another record, a seal stands for the marks.
func (s *simulation) checkReceiptMarks(request dataRequest, receipt protocol.Receipt) (err error) {
	for _, id := range s.records.byReceipt[receiptKey{receipt.File, receipt.Offset, receipt.Length, receipt.Checksum}] {
		if s.registry.projections[id.log].Chain != request.chain {
			continue
		}
		if id.log != request.write.Epoch {
			return nil
		}
		if err = s.checkMarks(id.log, id.logRange.End); err == nil {
			return nil
		}
	}
	return err
}

// wasSealedFinally reports whether any branch has a final seal of log.
func (s *simulation) wasSealedFinally(log cluster.EpochID) bool {
	for _, projection := range s.registry.projections {
		if slices.ContainsFunc(projection.Seals, func(seal cluster.Seal) bool { return seal.Epoch == log.Number && seal.IsFinal() }) {
			if _, isAncestor := s.registry.findSealAt(projection, log); isAncestor {
				return true
			}
		}
	}
	return false
}

func (s *simulation) checkMarkRemoval(m *machine, path string) {
	s.counters["mark: removal checked"]++
	if log, _ := parseMarkPath(path); m.ledger.markPaths[path] && !s.wasSealedFinally(log) {
		s.failf("R12: %s deletes %s before its seal is final", m.name, path)
	}
}

// checkReportedMark verifies that a restarted server which counts as heard reports the mark on its disks.
func (s *simulation) checkReportedMark(sender *machine, log cluster.EpochID, reported uint64) error {
	_, hasWritten := sender.markWrites[log]
	if stored := scanMark(sender, log); !hasWritten && reported < stored {
		return fmt.Errorf("R12: the reported mark of log %v is %d, but %d is on the disks", log, reported, stored)
	}
	return nil
}

// checkMarkedExtension examines the range that seal, of next, adds to the log of sealed. No member may have an uncommitted part
// of it only if a member synced that part, and a fault destroyed it there. If seal is final, it returns those of
// these parts that lie below a mark and are intact on no server that the chain still has.
func (s *simulation) checkMarkedExtension(next, sealed *cluster.Projection, seal cluster.Seal, added rangeset.Range) (rangeset.Set, error) {
	log := sealed.ID()
	added.Start = max(added.Start, s.monitor.watermarks[log])
	// A restore may have discarded the seal that committed the mirror's last batch, which checkUpload has verified.
	if restored := s.registry.clusterMap.Chains[sealed.Chain].Gap.FindLog(sealed.Epoch); restored != nil {
		added.Start = max(added.Start, restored.Length)
	}
	if !sealed.HasMarks() || added.IsEmpty() {
		return nil, nil
	}
	var held, destroyed, remaining rangeset.Set
	var highestMark uint64
	for _, member := range next.Members {
		held = held.Union(collectRanges(scanLog(s.findMachine(member.Name), log))[log.Number])
	}
	for _, member := range sealed.Members {
		m := s.findMachine(member.Name)
		destroyed = destroyed.Union(m.ledger.collectLostRanges(log, 0))
		highestMark = max(highestMark, m.ledger.writtenMarks[log])
		if !s.registry.clusterMap.Chains[sealed.Chain].HasDeparted(member.Name, sealed) {
			remaining = remaining.Union(collectRanges(scanLog(m, log))[log.Number])
		}
	}
	// Every byte of a batch that awaits a merge is intact on some member, so the servers must restore it.
	for _, id := range s.injection.unmergedBatches[sealed.Chain] {
		if id.log == log {
			remaining = remaining.Add(id.logRange)
		}
	}
	lost := held.Gaps(added)
	if unexplained := lost.Subtract(destroyed); len(unexplained) > 0 {
		return nil, fmt.Errorf("R11: the seal of log %v includes %v, which no member has and no fault destroyed", log, unexplained)
	}
	if !seal.IsFinal() {
		return nil, nil
	}
	return lost.Subtract(remaining).Intersect(rangeset.Set{}.Add(rangeset.Range{End: highestMark})), nil
}

// checkIgnoredMarks examines seal, which follows previous, if it is final. lost, the result of checkMarkedExtension, must not rest
// only on the marks of members that are gone, while two members that have lost nothing have lower ones.
func (s *simulation) checkIgnoredMarks(sealed *cluster.Projection, previous, seal cluster.Seal, lost rangeset.Set) error {
	if !sealed.HasMarks() || !seal.IsFinal() {
		return nil
	}
	log, chain := sealed.ID(), &s.registry.clusterMap.Chains[sealed.Chain]
	var boundCount int
	var remainingMark, goneMark uint64
	for _, member := range sealed.Members {
		m, diskIDs := s.findMachine(member.Name), sealed.LogDiskIDs[member.Name]
		isEmptied := previous.Marks[m.name].IsEmptied
		if slices.Contains(previous.PendingMembers, m.name) {
			isEmptied = m.countDisks(m.directories, diskIDs) < len(diskIDs)
		}
		if isEmptied || chain.HasDeparted(m.name, sealed) {
			goneMark = max(goneMark, m.ledger.writtenMarks[log])
			continue
		}
		remainingMark = max(remainingMark, m.ledger.writtenMarks[log])
		if m.ledger.lossEpoch < log.Number && m.hasIntactMarks(log, diskIDs) {
			boundCount++
		}
	}
	if boundCount < 2 || goneMark <= remainingMark {
		return nil
	}
	if previous.Mark > seal.Length {
		s.counters["mark: ignored"]++
	}
	if unmarked := lost.Subtract(rangeset.Set{}.Add(rangeset.Range{End: remainingMark})); len(unmarked) > 0 {
		return fmt.Errorf("R11: the seal of log %v includes the lost ranges %v, which only members that are gone have marked", log, unmarked)
	}
	return nil
}

// hasIntactMarks reports whether m has a mark file of log on each of diskIDs, and a record in each slot of every such file.
func (m *machine) hasIntactMarks(log cluster.EpochID, diskIDs []string) bool {
	var directories []string
	for _, path := range m.listFiles("mark") {
		if fileLog, _ := parseMarkPath(path); fileLog == log {
			content := m.disks.DurableContent(path)
			if len(content) < 2*markSlotBytes || !bytes.HasPrefix(content, []byte("CSPM")) || !bytes.HasPrefix(content[markSlotBytes:], []byte("CSPM")) {
				return false
			}
			directories = append(directories, filepath.Dir(filepath.Dir(path)))
		}
	}
	return len(diskIDs) > 0 && m.countDisks(directories, diskIDs) == len(diskIDs)
}
