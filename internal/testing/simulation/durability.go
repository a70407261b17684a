package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

// This file reads segments as package batch and docs/disk-format.md specify them, without the
// storage package, so that what a server claims can be compared with its disks.

const segmentSuffix = ".log"

// batchKey identifies a batch within one chain.
type batchKey struct {
	epoch    uint64
	logRange rangeset.Range
}

// storedBatch is an intact, synced batch.
type storedBatch struct {
	batchKey
	log      cluster.EpochID
	checksum checksum.Sum
	path     string
	// fileRange is empty for a batch in a pack.
	fileRange rangeset.Range
}

func (b storedBatch) isPacked() bool { return b.fileRange.IsEmpty() }

// holdsBatches reports whether path is a segment or a pack.
func holdsBatches(path string) bool {
	return strings.HasSuffix(path, segmentSuffix) || strings.HasSuffix(path, packSuffix)
}

func (b storedBatch) getID() batchID { return batchID{b.log, b.logRange} }

// parseSegmentPath returns the log of a segment or a pack, and the log offset at which it starts.
func parseSegmentPath(path string) (log cluster.EpochID, start uint64) {
	name := filepath.Base(filepath.Dir(path)) + "/" + filepath.Base(path)
	if _, err := fmt.Sscanf(name, "%d-%x/%x-", &log.Number, &log.Checksum, &start); err != nil {
		panic(fmt.Sprintf("segment path %s: %v", path, err))
	}
	return log, start
}

// formatLogPath returns the directory of log's segments on the disk at directory.
func formatLogPath(directory string, log cluster.EpochID) string {
	return fmt.Sprintf("%s/logs/%010d-%016x", directory, log.Number, log.Checksum)
}

// scanLog returns the batches of log on the disks of m.
func scanLog(m *machine, log cluster.EpochID) (batches []storedBatch) {
	for _, directory := range m.directories {
		batches = append(batches, scanPath(m.disks, formatLogPath(directory, log))...)
	}
	return batches
}

func scanBatches(disks *memoryfilesystem.FileSystem) []storedBatch { return scanPath(disks, "/") }

// scanPath returns the batches at or under root that would survive a power loss.
func scanPath(disks *memoryfilesystem.FileSystem, root string) (batches []storedBatch) {
	disks.VisitDurable(root, func(path string, data []byte) {
		switch classifyFile(path) {
		case "segment":
			visitBatches(path, data, 0, func(stored storedBatch, _ *batch.Batch) { batches = append(batches, stored) })
		case "pack":
			for _, b := range decodePack(path, data).batches {
				batches = append(batches, b.storedBatch)
			}
		}
	})
	return batches
}

// visitBatches calls visit for each intact batch in data, which is at fileOffset of the segment at path.
func visitBatches(path string, data []byte, fileOffset uint64, visit func(storedBatch, *batch.Batch)) {
	log, start := parseSegmentPath(path)
	for offset := fileOffset; offset < fileOffset+uint64(len(data)); {
		b, err := batch.Decode(data[offset-fileOffset:], log, start+offset)
		if err != nil {
			offset += batch.Alignment
			continue
		}
		fileRange := rangeset.Range{Start: offset, End: offset + uint64(len(b.Bytes))}
		visit(storedBatch{batchKey{log.Number, b.Range()}, log, checksum.Compute(b.Bytes), path, fileRange}, b)
		offset = fileRange.End
	}
}

// holdsBatch reports whether m has an intact copy of id that would survive a power loss.
func holdsBatch(m *machine, id batchID) (isHeld bool) {
	for _, directory := range m.directories {
		m.disks.VisitDurable(formatLogPath(directory, id.log), func(path string, data []byte) {
			if isHeld || !holdsBatches(path) {
				return
			}
			_, start := parseSegmentPath(path)
			switch {
			case start > id.logRange.Start:
			case classifyFile(path) == "pack":
				isHeld = slices.ContainsFunc(decodePack(path, data).batches, func(b packedBatch) bool { return b.getID() == id })
			case id.logRange.End <= start+uint64(len(data)):
				_, err := batch.Decode(data[id.logRange.Start-start:], id.log, id.logRange.Start)
				isHeld = err == nil
			}
		})
	}
	return isHeld
}

// holdsSalvagedRecord reports whether a segment of m has the metadata of batch id and the payload of its
// record expected intact. Salvage writes such a batch although the payloads of other records are invalid.
// The remains of a torn write count only if they have survived a power loss, since the server has never synced them.
func holdsSalvagedRecord(m *machine, id batchID, expected receiptKey) (isHeld bool) {
	for _, directory := range m.directories {
		m.disks.VisitDurable(formatLogPath(directory, id.log), func(path string, data []byte) {
			if isHeld || classifyFile(path) != "segment" {
				return
			}
			_, start := parseSegmentPath(path)
			if start > id.logRange.Start || id.logRange.End > start+min(uint64(len(data)), m.ledger.findPersistedLength(path)) {
				return
			}
			b, err := batch.DecodeMetadata(data[id.logRange.Start-start:], id.log, id.logRange.Start)
			isHeld = err == nil && slices.ContainsFunc(b.Entries, func(entry record.Entry) bool {
				return newReceiptKey(&entry.Record) == expected && (!entry.Kind.HasPayload() || checksum.Compute(b.Payload(&entry)) == entry.Checksum)
			})
		})
	}
	return isHeld
}

// holdsIndexedRecord reports whether an intact index file of m has the record expected of batch id, and a segment of m has its
// synced, intact payload, if it has one. The batch's own metadata may then be invalid.
func (s *simulation) holdsIndexedRecord(m *machine, id batchID, expected receiptKey) bool {
	position, hasPayload := s.records.positions[batchRecord{id, expected}]
	isIntact, isIndexed := !hasPayload, false
	for _, directory := range m.directories {
		m.disks.VisitDurable(formatLogPath(directory, id.log), func(path string, data []byte) {
			switch classifyFile(path) {
			case "index":
				isIndexed = isIndexed || isIndexOfRecord(data, id.logRange, expected)
			case "segment":
				_, start := parseSegmentPath(path)
				if hasPayload && start <= position && position+expected.length <= start+min(uint64(len(data)), m.ledger.findPersistedLength(path)) {
					isIntact = isIntact || checksum.Compute(data[position-start:][:expected.length]) == expected.checksum
				}
			}
		})
	}
	return isIntact && isIndexed
}

// isIndexOfRecord reports whether data is an intact index file that covers logRange and has the name and the checksum of expected.
func isIndexOfRecord(data []byte, logRange rangeset.Range, expected receiptKey) bool {
	const fromOffset, toOffset, headerBytes, checksumBytes = 24, 32, 48, 8
	end := len(data) - checksumBytes
	if end < headerBytes || checksum.Compute(data[:end]) != checksum.Sum(binary.LittleEndian.Uint64(data[end:])) {
		return false
	}
	return binary.LittleEndian.Uint64(data[fromOffset:]) <= logRange.Start && logRange.End <= binary.LittleEndian.Uint64(data[toOffset:]) &&
		bytes.Contains(data, []byte(expected.name)) && bytes.Contains(data, binary.LittleEndian.AppendUint64(nil, uint64(expected.checksum)))
}

// collectRanges returns the log ranges of batches by epoch.
func collectRanges(batches []storedBatch) map[uint64]rangeset.Set {
	ranges := map[uint64]rangeset.Set{}
	for _, b := range batches {
		ranges[b.epoch] = ranges[b.epoch].Add(b.logRange)
	}
	return ranges
}

// admitLoss reports whether the promises would still hold if target had only the
// remaining batches, and if so records the loss. Every other batch of it must have
// a copy on a server that stays. While a seal is not final that must be a member of
// the batch's epoch, since only they are asked.
//
// The first loss in an epoch may also destroy a last copy above the seal: a batch
// with one copy was neither committed nor made visible by an epoch change.
func (s *simulation) admitLoss(target *machine, remaining []storedBatch) bool {
	chain := s.findChain(target)
	if chain == nil || target.isLeaving || s.hasUnmergedBatch(chain) {
		return false
	}
	copies := map[string]map[uint64]rangeset.Set{target.name: collectRanges(remaining)}
	isStable := true
	for _, server := range chain.Servers {
		if m := s.findMachine(server.Name); m.isLeaving {
			isStable = false
		} else if m != target {
			copies[m.name] = collectRanges(scanBatches(m.disks))
		}
	}
	projections := s.registry.histories[chain.ID]
	stored := scanBatches(target.disks)
	for _, b := range stored {
		seal, isSealed := s.registry.findSeal(chain.ID, b.epoch)
		isFinal := isSealed && seal.IsFinal()
		needsMember := !isFinal && projections[b.epoch-1].FindMember(target.name) >= 0
		hasCopy := slices.ContainsFunc(chain.Servers, func(server cluster.Server) bool {
			// A member that was heard without the batch had lost its disk. An abandoned
			// proposal may have copied it there since, but that member is not asked again.
			if needsMember && isSealed && b.logRange.End > seal.Length && !slices.Contains(seal.PendingMembers, server.Name) && slices.Contains(seal.PendingMembers, target.name) {
				return false
			}
			return copies[server.Name][b.epoch].Contains(b.logRange) && (!needsMember || projections[b.epoch-1].FindMember(server.Name) >= 0)
		})
		isDispensable := b.logRange.Start >= seal.Length && (isFinal || isStable && b.epoch > s.injection.lossEpochs[chain.ID])
		if !hasCopy && !isDispensable {
			s.counters["loss: refused, it would void P1"]++
			return false
		}
	}
	recordLostDuplicates(target, stored, remaining)
	s.injection.lossEpochs[chain.ID] = uint64(len(projections))
	for _, b := range stored {
		if slices.Contains(remaining, b) {
			continue
		}
		target.forgetInitialBatch(b)
		// A copy can be durable without a successful sync, through a power loss or a backup.
		target.ledger.addCopy(b, s.Now())
		target.ledger.removalEpochs[b.getID()] = uint64(len(projections))
	}
	return true
}

// forgetInitialBatch follows damage to b. A repair in place may make that copy intact again before the server uses it.
func (m *machine) forgetInitialBatch(b storedBatch) {
	m.initialBatches = slices.DeleteFunc(m.initialBatches, func(initial storedBatch) bool { return initial == b })
}

// admitDamage is admitLoss for the batches of target that isDamaged selects.
func (s *simulation) admitDamage(target *machine, isDamaged func(storedBatch) bool) bool {
	return s.admitLoss(target, slices.DeleteFunc(scanBatches(target.disks), isDamaged))
}

// admitSegmentDamage is admitLoss for a range of one segment. Damage beyond the synced
// end of an open segment destroys batches that have yet to be committed, and nothing
// shows where their other copies will be, so it must be the first loss in its epoch.
func (s *simulation) admitSegmentDamage(target *machine, path string, damaged rangeset.Range) bool {
	chain := s.findChain(target)
	syncedBytes := uint64(0)
	if chain == nil {
		return false
	}
	var hasDurableName bool
	target.disks.VisitDurable(path, func(_ string, data []byte) {
		hasDurableName = true
		syncedBytes = uint64(len(data))
	})
	log, start := parseSegmentPath(path)
	seal, isSealed := s.registry.findSeal(chain.ID, log.Number)
	mayGrow := syncedBytes < s.profile.segmentBytes
	// The size of a reused file exceeds its batches until it is closed.
	if written := target.overwrites[path]; written != nil && syncedBytes > written.writtenBytes {
		mayGrow = true
		syncedBytes = written.syncedBytes
	}
	mayBeOpen := target.process != nil && mayGrow && (!isSealed || !seal.IsFinal())
	if mayBeOpen && damaged.End > syncedBytes && log.Number <= s.injection.lossEpochs[chain.ID] {
		return false
	}
	if !s.admitDamage(target, func(b storedBatch) bool { return b.path == path && b.fileRange.Overlaps(damaged) }) {
		return false
	}
	target.ledger.damagedRanges[path] = target.ledger.damagedRanges[path].Add(damaged)
	// admitLoss does not see a restored copy between its rename and the sync of its directory.
	for _, b := range scanLog(target, log) {
		if !hasDurableName && b.logRange.Overlaps(rangeset.Range{Start: start + damaged.Start, End: start + damaged.End}) {
			s.counters["loss: copy without a durable name"]++
			target.lostDuplicates[b.batchKey] = true
		}
	}
	return true
}
