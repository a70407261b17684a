package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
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

// packDigest describes the first pack that a server finished at some packStart.
type packDigest struct {
	end      uint64
	checksum checksum.Sum
}

// observeNewPack precedes the rename of the temporary pack at path.
func (s *simulation) observeNewPack(m *machine, path string) {
	// A received pack need not be read back until another copy is to be deleted.
	if batches, isCorrupted := m.corruptedPacks[path]; isCorrupted {
		s.recordLoss(m, "corrupted new pack", path)
		for _, b := range batches {
			m.ledger.addDamagedPackCopy(b.storedBatch, s.Now())
		}
		return
	}
	content := m.disks.Content(path)
	if content == nil {
		return
	}
	if p := decodePack(path, content); !s.recordInheritedDamage(m, path, p, content) {
		if err := s.checkNewPack(path, p, content); err != nil {
			s.failf("%s completes %s: %w", m.name, path, err)
		}
	}
}

// recordInheritedDamage reports whether p is a copy of an intact pack that differs only in invalid blocks, and
// lacks only batches that a fault has damaged in some server's pack. Repair installs such a copy as Damaged.
func (s *simulation) recordInheritedDamage(m *machine, path string, p *decodedPack, content []byte) bool {
	start := parsePackStart(path)
	index := slices.IndexFunc(s.monitor.intactPacks, func(intact *decodedPack) bool {
		return start == packStart{intact.log, intact.logRange.Start} && strings.Contains(path, fmt.Sprintf("-%016x.pack", intact.logRange.End))
	})
	if index < 0 {
		return false
	}
	intact := s.monitor.intactPacks[index]
	copied := &decodedPack{}
	copied.verifyBlocks(intact.identity, content)
	if len(copied.content) != len(intact.content) || slices.Equal(copied.validBlocks, intact.validBlocks) {
		return false
	}
	for _, blocks := range copied.validBlocks {
		from, to := blocks.Start/packBlockBytes*packBlockContentBytes, blocks.End/packBlockBytes*packBlockContentBytes
		if !bytes.Equal(copied.content[from:to], intact.content[from:to]) {
			return false
		}
	}
	lacked := slices.DeleteFunc(slices.Clone(intact.batches), func(b packedBatch) bool {
		return slices.ContainsFunc(p.batches, func(other packedBatch) bool { return other.batchKey == b.batchKey })
	})
	for _, b := range lacked {
		if !slices.ContainsFunc(s.machines, func(other *machine) bool { return other.ledger.damagedBatches[b.getID()] }) {
			return false
		}
	}
	s.recordLoss(m, "damage copied with a pack", path)
	for _, b := range lacked {
		b.path = strings.TrimSuffix(path, ".tmp")
		m.ledger.addDamagedPackCopy(b.storedBatch, s.Now())
	}
	return true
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
	start := parsePackStart(path)
	actual := packDigest{p.logRange.End, checksum.Compute(content)}
	expected, exists := s.monitor.packs[start]
	if actual != expected {
		s.monitor.intactPacks = append(s.monitor.intactPacks, p)
	}
	switch {
	case !exists:
		s.monitor.packs[start] = actual
	// A pack ends next to a segment with a declared loss, and servers divide their segments differently.
	case actual.end != expected.end && slices.ContainsFunc(s.registry.clusterMap.Chains[0].LostRanges, func(lost cluster.LostRange) bool { return lost.Epoch == p.log.Number }):
	// Two histories may end one log at different lengths.
	case actual != expected && !s.registry.hasForked:
		return fmt.Errorf("R17: it is %+v, but an earlier pack with the same start is %+v", actual, expected)
	}
	return nil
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
// of its chain's logs. Unless a fault hit it, it must also have deleted each segment whose batches are all in packs.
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
			if gaps := packed[projection.Epoch].Gaps(rangeset.Range{End: seal.Length}); len(gaps) > 0 {
				return fmt.Errorf("%s has not archived %v of epoch %d", m.name, gaps, projection.Epoch)
			}
		}
		if len(m.outages) > 0 || len(m.storageFaults) > 0 {
			continue // Reclamation may take hours to find what those left.
		}
		isNeeded := map[string]bool{}
		for _, b := range stored {
			isNeeded[b.path] = isNeeded[b.path] || b.isPacked() || !packed[b.epoch].Contains(b.logRange)
		}
		for _, b := range stored {
			if !isNeeded[b.path] {
				return fmt.Errorf("%s keeps %s, although all of its batches are in packs", m.name, b.path)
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
