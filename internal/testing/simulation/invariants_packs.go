package simulation

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// packStart identifies a pack on any server: its end and its bytes follow from its log and start.
type packStart struct {
	log    cluster.EpochID
	offset uint64
}

func parsePackStart(path string) packStart {
	log, start := parseSegmentPath(path)
	return packStart{log, start}
}

// intactPack is the first pack that a server finished with some start and end.
type intactPack struct {
	logRange rangeset.Range
	file     []byte
}

// packCorruption is one fault in the sync of a temporary pack.
type packCorruption struct {
	// original is the file before the fault, and blocks are the valid ones of it that the fault hit.
	original []byte
	blocks   rangeset.Set
}

// observeNewPack precedes the rename of the temporary pack at path.
func (s *simulation) observeNewPack(m *machine, path string) {
	content := m.disks.Content(path)
	if content == nil {
		return
	}
	content = s.revertCorruptions(m, path, content)
	if s.hasOnlyInheritedDamage(m, path, content) {
		return
	}
	if err := s.checkNewPack(path, decodePack(path, content), content); err != nil {
		s.failf("%s completes %s: %w", m.name, path, err)
	}
}

// revertCorruptions returns content with the original bytes in each block that corruptPack has destroyed, and records the loss of
// those blocks and their batches. A received pack need not be read back until another copy is to be deleted.
func (s *simulation) revertCorruptions(m *machine, path string, content []byte) []byte {
	var destroyed rangeset.Set
	for _, corruption := range m.corruptedPacks[path] {
		for _, blocks := range corruption.blocks.Subtract(m.findIntactBlocks(path)) {
			destroyed = destroyed.Add(blocks)
			copy(content[min(blocks.Start, uint64(len(content))):], corruption.original[blocks.Start:blocks.End])
			m.ledger.addPackDamage(path, blocks)
		}
	}
	if len(destroyed) == 0 {
		return content
	}
	s.recordLoss(m, "corrupted new pack", []any{path, destroyed})
	for _, b := range decodePack(path, content).batches {
		if len(b.dependencies.Intersect(destroyed)) > 0 {
			m.ledger.addDamagedPackCopy(b.storedBatch, s.Now())
		}
	}
	return content
}

// findIntactBlocks returns the blocks of the pack at path that are valid both in the page cache and on the device.
func (m *machine) findIntactBlocks(path string) rangeset.Set {
	return findValidBlocks(path, m.disks.Content(path)).Intersect(findValidBlocks(path, m.disks.DurableContent(path)))
}

// observePackRead notes which injected damage the pack at path still has, for each peer that is writing that pack.
func (s *simulation) observePackRead(source *machine, path string) {
	damaged := source.ledger.damagedPackBlocks[parsePackStart(path)]
	if len(damaged) == 0 {
		return
	}
	id := parsePackID(path)
	damaged = damaged.Subtract(source.findIntactBlocks(path))
	for _, m := range s.machines {
		for temporaryPath, inheritable := range m.ledger.inheritableDamage {
			if m != source && len(damaged) > 0 && parsePackID(temporaryPath) == id {
				m.ledger.inheritableDamage[temporaryPath] = inheritable.Union(damaged)
			}
		}
	}
}

// hasOnlyInheritedDamage reports whether content is that of an intact pack, except for invalid blocks that a peer has read with
// injected damage during the transfer. Repair installs such a pack as Damaged, so m knows what it lacks and gets no excuse.
func (s *simulation) hasOnlyInheritedDamage(m *machine, path string, content []byte) bool {
	intact := s.findIntactPack(path)
	if intact == nil || len(content) != len(intact) {
		return false
	}
	valid := findValidBlocks(path, content)
	for _, blocks := range valid {
		if !bytes.Equal(content[blocks.Start:blocks.End], intact[blocks.Start:blocks.End]) {
			return false
		}
	}
	invalid := valid.Gaps(rangeset.Range{End: uint64(len(content))})
	if len(invalid) == 0 || len(invalid.Subtract(m.ledger.inheritableDamage[path])) > 0 {
		return false
	}
	// The peer may copy the same damage back.
	for _, blocks := range invalid {
		m.ledger.addPackDamage(path, blocks)
	}
	s.counters["archive: damage copied with a pack"]++
	s.tracef("%s copies the damage of a peer to %s", m.name, path)
	return true
}

// findIntactPack returns the file of the first pack with the log and range of path that passed checkNewPack, or nil.
func (s *simulation) findIntactPack(path string) []byte {
	for _, intact := range s.monitor.packs[parsePackStart(path)] {
		if intact.logRange == parsePackID(path).logRange {
			return intact.file
		}
	}
	return nil
}

func (s *simulation) checkNewPack(path string, p *decodedPack, content []byte) error {
	s.counters["archive: new pack checked"]++
	var reproduced rangeset.Set
	for _, b := range p.batches {
		if expected := s.records.batches[b.getID()]; b.checksum != expected {
			return fmt.Errorf("R17: it reproduces batch %v with checksum %v, expected %v", b.logRange, b.checksum, expected)
		}
		if !s.isCommitted(b.storedBatch) && !s.isSealed(b.storedBatch) && !s.isOnEveryMember(b.getID()) {
			return fmt.Errorf("R17: it holds the uncommitted batch %v", b.logRange)
		}
		reproduced = reproduced.Add(b.logRange)
	}
	if !slices.Equal(reproduced, rangeset.Set{p.logRange}) {
		return fmt.Errorf("R17: it reproduces the log ranges %v, expected %v", reproduced, p.logRange)
	}
	if expected := s.findIntactPack(path); expected != nil {
		if !bytes.Equal(content, expected) {
			return fmt.Errorf("R17: it has checksum %v, but an earlier pack of %v has %v", checksum.Compute(content), p.logRange, checksum.Compute(expected))
		}
		return nil
	}
	start := parsePackStart(path)
	earlier := s.monitor.packs[start]
	for _, other := range earlier {
		if !s.mayEndEarly(p.log, min(p.logRange.End, other.logRange.End)) {
			return fmt.Errorf("R17: it holds %v, but an earlier pack with the same start holds %v", p.logRange, other.logRange)
		}
	}
	s.monitor.packs[start] = append(earlier, intactPack{p.logRange, content})
	return nil
}

// mayEndEarly reports whether a pack of log may end at end, although another server's continues.
func (s *simulation) mayEndEarly(log cluster.EpochID, end uint64) bool {
	chain := s.registry.projections[log].Chain
	// A restore has other segments than the old servers had, and may lack any part of their logs.
	if gap := s.registry.clusterMap.Chains[chain].Gap; gap != nil && log.Number <= gap.Logs[len(gap.Logs)-1].Epoch {
		return true
	}
	// Two histories may end one log at different lengths.
	for _, projection := range s.registry.projections {
		if seal, isAncestor := s.registry.findSealAt(projection, log); s.registry.forkedChains[chain] && isAncestor && seal.Length == end {
			return true
		}
	}
	// A declared loss leaves a gap or an unpacked segment, and servers divide their segments differently. A pack ends
	// exactly at the start of that range, or at its end on a server that has received the pack after it.
	var declared rangeset.Set
	for _, lost := range s.registry.clusterMap.Chains[chain].LostRanges {
		if lost.Epoch == log.Number {
			declared = declared.Add(lost.Range)
		}
	}
	var destroyed []rangeset.Range
	for _, id := range s.monitor.destroyedBatches {
		if id.log == log && declared.Contains(id.logRange) {
			destroyed = append(destroyed, id.logRange)
		}
	}
	// One invalid block of a pack damages other batches too, so a declared range can have intact ones. The archiver
	// waits for none of them, and a server that is still copying them ends a pack at the first that it lacks.
	isDeclared := func(r rangeset.Range) bool {
		return r.Start <= end && end < r.End && slices.ContainsFunc(destroyed, r.Overlaps)
	}
	return slices.ContainsFunc(declared, isDeclared) || slices.ContainsFunc(append(s.listSegmentRanges(log), destroyed...), func(unpacked rangeset.Range) bool {
		isBoundary := end == unpacked.Start || end == unpacked.End && len(s.monitor.packs[packStart{log, end}]) > 0
		return isBoundary && slices.ContainsFunc(destroyed, unpacked.Overlaps)
	})
}

// listSegmentRanges returns the log range of each segment of log that a server has synced, in no fixed order.
func (s *simulation) listSegmentRanges(log cluster.EpochID) (ranges []rangeset.Range) {
	for _, m := range s.machines {
		for path, length := range m.ledger.syncedLengths {
			if segmentLog, start := parseSegmentPath(path); segmentLog == log {
				ranges = append(ranges, rangeset.Range{Start: start, End: start + length})
			}
		}
	}
	return ranges
}

// isSealed reports whether a seal that was ever committed includes b.
func (s *simulation) isSealed(b storedBatch) bool {
	for _, projection := range s.registry.projections {
		if seal, isAncestor := s.registry.findSealAt(projection, b.log); isAncestor && b.logRange.End <= seal.Length {
			return true
		}
	}
	return false
}

// isOnEveryMember reports whether each member of its epoch has synced id, which commits it before any watermark is sent.
func (s *simulation) isOnEveryMember(id batchID) bool {
	return !slices.ContainsFunc(s.registry.projections[id.log].Members, func(member cluster.Member) bool {
		return len(s.findMachine(member.Name).ledger.copies[id]) == 0
	})
}

// checkRetention verifies that stored, the batches on m, include each committed one that its previous
// process started with, unless a fault destroyed it.
func (s *simulation) checkRetention(m *machine, stored []storedBatch) {
	isStored := map[batchID]bool{}
	for _, b := range stored {
		isStored[b.getID()] = true
	}
	for _, b := range m.initialBatches {
		if !isStored[b.getID()] && s.isCommitted(b) && !m.ledger.isLost(b.getID(), 0) {
			s.failf("R17: %s had the committed batch %v in %s, and has it in no segment or pack now", m.name, b.logRange, b.path)
		}
	}
}

// checkArchives returns nil if each member with archive disks has packed all but the last window
// of its chain's logs. Unless a fault hit it, it must also have no leftover segment; checkReclamation covers the others.
func (s *simulation) checkArchives(chain uint32) error {
	latest := s.registry.findLatestProjection(chain)
	for _, member := range latest.Members {
		m := s.findMachine(member.Name)
		if len(m.archiveDirectories) == 0 {
			continue
		}
		stored := scanBatches(m.disks)
		packed := collectRanges(slices.DeleteFunc(slices.Clone(stored), func(b storedBatch) bool { return !b.isPacked() }))
		for _, projection := range s.registry.histories[chain] {
			seal, isSealed := s.registry.findSeal(chain, projection.Epoch)
			if !isSealed {
				seal.Length = s.monitor.watermarks[projection.ID()] / s.profile.packBytes * s.profile.packBytes
			}
			if gaps := packed[projection.Epoch].Union(s.listUnpackableRanges(projection)).Gaps(rangeset.Range{End: seal.Length}); len(gaps) > 0 {
				return fmt.Errorf("%s has not archived %v of epoch %d", m.name, gaps, projection.Epoch)
			}
		}
		if len(m.outages) == 0 && len(m.storageFaults) == 0 {
			if err := s.checkNoLeftoverSegment(m); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkNoLeftoverSegment verifies that m has deleted each segment whose batches are all in packs.
func (s *simulation) checkNoLeftoverSegment(m *machine) error {
	stored := scanBatches(m.disks)
	packed := collectRanges(slices.DeleteFunc(slices.Clone(stored), func(b storedBatch) bool { return !b.isPacked() }))
	isNeeded := map[string]bool{}
	for _, b := range stored {
		isNeeded[b.path] = isNeeded[b.path] || b.isPacked() || !packed[b.epoch].Contains(b.logRange)
	}
	for _, b := range stored {
		if !isNeeded[b.path] && !s.hasLostBytes(m, b.path) {
			return fmt.Errorf("%s keeps %s, although all of its batches are in packs", m.name, b.path)
		}
	}
	return nil
}

// checkReclamation verifies that one full pass of reclamation deletes the segments that faults have left.
// A pass follows each start. After a disk fault the next one may be hours away, so only such a server is restarted.
func (s *simulation) checkReclamation() error {
	const reclamationTimeout = 20 * time.Second
	for _, chain := range s.listRunningChains() {
		for _, member := range s.registry.findLatestProjection(chain.ID).Members {
			m := s.findMachine(member.Name)
			if len(m.archiveDirectories) == 0 {
				continue
			}
			err := s.waitUntil(reclamationTimeout, func() error { return s.checkNoLeftoverSegment(m) })
			if err == nil {
				continue
			} else if len(m.storageFaults) == 0 {
				return err
			}
			s.counters["recovery: restart to reclaim a segment"]++
			s.killServer(m)
			s.startServer(m)
			if err := s.waitUntil(convergenceTimeout, func() error { return cmp.Or(s.checkConvergence(), s.checkNoLeftoverSegment(m)) }); err != nil {
				return fmt.Errorf("after a restart for reclamation: %w", err)
			}
		}
	}
	return nil
}

// checkNoOperationFailed verifies that each operation was answered, in a run whose only faults are
// reads, background work and slow or hung archive disks.
func (s *simulation) checkNoOperationFailed() error {
	for _, o := range s.operations {
		if o.Server == "" && (o.Error == protocol.Unavailable || o.Error == protocol.NoSpace || o.Error == protocol.Overloaded) {
			return fmt.Errorf("R18: an operation failed after %v: %v", time.Duration(o.End-o.Start), &o)
		}
	}
	return nil
}
