package simulation

// A fault may destroy the only copy of an unacknowledged batch below a mark. The final seal includes it, since the servers
// cannot know that it had no receipt. This file lets an operator declare exactly that range lost, so that the run goes on.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const awaitsOperator = math.MaxInt64

// markedLoss is what one chain has lost in that way.
type markedLoss struct {
	// ranges are indexed by epoch.
	ranges map[uint64]rangeset.Set
	// restoredBatches has the history's time by which every server had a batch again that was in ranges.
	restoredBatches map[batchID]int64
	// startTime is the history's time of the first seal. Keyed and pinned appends must succeed by proofDeadline, or awaitsOperator.
	startTime, proofDeadline int64
	// declarationTimes has the history's time of the operator's step that declared each range lost.
	declarationTimes map[cluster.UnidentifiedLoss]int64
}

func (s *simulation) recordMarkedLoss(sealed *cluster.Projection, lost rangeset.Set) {
	s.counters["mark: unacknowledged batch lost"]++
	s.tracef("chain %d has lost %v of epoch %d, which had no receipt", sealed.Chain, lost, sealed.Epoch)
	if s.markedLosses[sealed.Chain] == nil {
		s.markedLosses[sealed.Chain] = &markedLoss{
			ranges: map[uint64]rangeset.Set{}, restoredBatches: map[batchID]int64{}, declarationTimes: map[cluster.UnidentifiedLoss]int64{}, startTime: s.control.Now().UnixNano(),
		}
	}
	for _, r := range lost {
		s.monitor.destroyedBatches = append(s.monitor.destroyedBatches, batchID{sealed.ID(), r})
	}
	loss := s.markedLosses[sealed.Chain]
	loss.ranges[sealed.Epoch], loss.proofDeadline = loss.ranges[sealed.Epoch].Union(lost), awaitsOperator
}

// listRanges accepts a nil loss.
func (l *markedLoss) listRanges(epoch uint64) rangeset.Set {
	if l == nil {
		return nil
	}
	return l.ranges[epoch]
}

// declareMarkedLosses takes one step of `declare-lost range --waive-proof` for each chain that needs it, and returns nil once none does.
func (s *simulation) declareMarkedLosses() (err error) {
	for _, chainID := range slices.Sorted(maps.Keys(s.markedLosses)) {
		loss := s.markedLosses[chainID]
		if loss.proofDeadline != awaitsOperator || s.registry.haltedChains[chainID] {
			continue
		}
		s.removeRestoredBatches(chainID)
		if loss.countBytes() == 0 {
			loss.proofDeadline = s.control.Now().Add(history.RecoveryTimeout).UnixNano()
			continue
		}
		stepStart := s.control.Now().UnixNano()
		stepErr := s.waiveLostRanges(s.clients[0].client, chainID)
		for _, declared := range s.registry.clusterMap.Chains[chainID].LostRanges {
			if !loss.ranges[declared.Epoch].Contains(declared.Range) {
				s.failf("P1: every server of chain %d lacks %+v, but the faults have destroyed only %v", chainID, declared, loss.ranges)
			}
			key := cluster.UnidentifiedLoss{Epoch: declared.Epoch, Range: declared.Range}
			loss.declarationTimes[key] = cmp.Or(loss.declarationTimes[key], stepStart)
		}
		if stepErr != nil {
			err = errors.Join(err, fmt.Errorf("declare the loss of %v on chain %d: %w", loss.ranges, chainID, stepErr))
			continue
		}
		s.counters["mark: lost batch declared"]++
		loss.proofDeadline = s.control.Now().Add(history.RecoveryTimeout).UnixNano()
	}
	return err
}

// removeRestoredBatches ends the loss of each undeclared batch that is intact on every server of the chain.
// A power loss can bring back a file whose deletion was not synced.
func (s *simulation) removeRestoredBatches(chainID uint32) {
	loss, servers := s.markedLosses[chainID], s.registry.clusterMap.Chains[chainID].Servers
	for id := range s.records.batches {
		isMissing := func(server cluster.Server) bool { return !holdsBatch(s.findMachine(server.Name), id) }
		if s.registry.projections[id.log].Chain == chainID && s.isMarkedLoss(id) && !s.isDeclaredLost(id) && !slices.ContainsFunc(servers, isMissing) {
			s.counters["mark: lost batch restored"]++
			loss.restoredBatches[id] = s.control.Now().UnixNano()
			loss.ranges[id.log.Number] = loss.ranges[id.log.Number].Subtract(rangeset.Set{}.Add(id.logRange))
		}
	}
}

// hasUndeclaredLossSince reports whether a listing that began at the history's startTime may have needed a declaration.
func (s *simulation) hasUndeclaredLossSince(startTime int64) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.markedLosses)), func(loss *markedLoss) bool { return startTime <= loss.proofDeadline })
}

// countBytes accepts a nil loss.
func (l *markedLoss) countBytes() (lostBytes uint64) {
	if l != nil {
		for _, ranges := range l.ranges {
			lostBytes += ranges.Length()
		}
	}
	return lostBytes
}

// needsLostRecord reports whether o concerns a record of a lost batch, which the servers list if its metadata is left.
func (s *simulation) needsLostRecord(o *history.Operation) bool {
	isLost := func(id batchID) bool { return s.wasLostAt(id, o.Start) }
	if s.needsLostKey(o) {
		return true
	}
	for receipt, batches := range s.records.byReceipt {
		isOverlapping := o.Kind != history.KindRead && o.Kind != history.KindWrite || receipt.offset < o.Offset+o.Length && o.Offset < receipt.offset+receipt.length
		isRetry := o.Kind == history.KindAppend && receipt.checksum == o.Checksum
		prefix, _ := record.SplitFileName(receipt.name)
		isCat := o.Kind == history.KindCat && prefix == o.Name
		if (receipt.name == o.Name && isOverlapping || isRetry || isCat) && slices.ContainsFunc(batches, isLost) {
			return true
		}
	}
	return false
}

// needsLostKey reports whether a lost record has the key of o, with any bytes, and no append of that key had a receipt before o.
func (s *simulation) needsLostKey(o *history.Operation) bool {
	if o.Key == "" {
		return false
	}
	for chainID := range s.markedLosses {
		records := s.records.byIdentity[recordIdentity{chain: chainID, key: record.ComputeKey(o.Name, o.Key)}]
		if slices.ContainsFunc(records, func(r loggedRecord) bool { return s.wasLostAt(r.batch, o.Start) }) {
			return !slices.ContainsFunc(s.operations, func(other history.Operation) bool {
				return other.Name == o.Name && other.Key == o.Key && other.Error == "" && other.End < o.Start
			})
		}
	}
	return false
}

// wasLostAt reports whether id is a marked loss, or was one that had not been restored by the history's time start.
func (s *simulation) wasLostAt(id batchID, start int64) bool {
	loss := s.markedLosses[s.registry.projections[id.log].Chain]
	return s.isMarkedLoss(id) || loss != nil && start < loss.restoredBatches[id]
}

func (s *simulation) isMarkedLoss(id batchID) bool {
	return s.markedLosses[s.registry.projections[id.log].Chain].listRanges(id.log.Number).Contains(id.logRange)
}

// readBack reads all that the cluster lists. After such a loss that includes lost records, so each receipt is also read by itself.
func (s *simulation) readBack(auditor *clientHost) error {
	err := s.workload.ReadBack(context.Background(), auditor.recorded)
	if len(s.markedLosses) == 0 || err != nil && (!errors.Is(err, protocol.DataLost) || errors.Is(err, protocol.Unavailable)) {
		return err
	}
	s.counters["mark: read back after a loss"]++
	for _, write := range s.listAcknowledgedWrites() {
		if o := readWritten(auditor, write); o.Error != "" {
			return fmt.Errorf("P1: only a batch without a receipt was lost, but a read fails: %v", &o)
		}
	}
	return nil
}

// needsNoProof reports whether o is a reservation or a plain append, which a head stores without a proof of absence.
func needsNoProof(o *history.Operation) bool {
	return o.Kind == history.KindReserve || o.Kind == history.KindAppend && o.Key == "" && !o.IsPinned
}

// needsByteRanges reports whether a waiver, which covers only names and keys, leaves o without its proof.
func needsByteRanges(o *history.Operation) bool {
	return slices.Contains([]history.Kind{history.KindRead, history.KindWrite, history.KindFileSize, history.KindListChunks, history.KindCat}, o.Kind)
}

// translateMarkedLosses replaces data_lost after such a loss by an answer that the history checker accepts only
// if the operation concerned nothing with a receipt. After the declaration, only the lost records and flagged byte ranges may be refused.
func (s *simulation) translateMarkedLosses(operations []history.Operation) []history.Operation {
	for index := range operations {
		o := &operations[index]
		if o.Error == "" && o.HasUnidentifiedLoss && len(s.markedLosses) > 0 {
			o.WaivedRanges = s.listDeclaredRecords(o.End)
		}
		if o.Kind == history.KindListObjects {
			s.describeLostObjects(o)
		}
		file, err := record.ParseFileName(o.Name)
		for chainID, loss := range s.markedLosses {
			switch {
			case o.Error != protocol.DataLost || o.End < loss.startTime || err == nil && file.Chain != chainID:
			case s.needsLostRecord(o):
				o.Error = protocol.Unavailable
			case needsNoProof(o):
			case o.Start > loss.proofDeadline && (!o.HasUnidentifiedLoss || !needsByteRanges(o)):
			case o.Kind == history.KindRead:
				o.Error = protocol.Unwritten
			case o.Kind == history.KindGetObject || o.Kind == history.KindStatObject:
				o.Error = protocol.NotFound
			default:
				o.Error = protocol.Unavailable
			}
		}
	}
	return operations
}

// describeLostObjects completes each entry of the listing o that has only a name, if a record of that object is lost.
// The name stays taken, so the history checker must find the put of that record, and no other value.
func (s *simulation) describeLostObjects(o *history.Operation) {
	for index, entry := range o.Entries {
		records := s.records.objects[entry.Name]
		lostIndex := slices.IndexFunc(records, func(r loggedRecord) bool { return s.wasLostAt(r.batch, o.Start) })
		if entry != (history.Descriptor{Name: entry.Name}) || lostIndex < 0 {
			continue
		}
		summary, _ := manifest.DecodeSummary(records[lostIndex].Attributes) // The servers have validated it.
		o.Entries = slices.Clone(o.Entries)
		o.Entries[index] = history.Descriptor{Name: entry.Name, Length: summary.Size, Checksum: summary.Checksum}
	}
}

// listDeclaredRecords returns, by file, the records of the batches that were declared lost before the history's time end.
// A catalog may have listed them until then. The declaration drops their rows if their index is lost too.
func (s *simulation) listDeclaredRecords(end int64) map[string]rangeset.Set {
	isDeclared := func(id batchID) bool {
		if loss := s.markedLosses[s.registry.projections[id.log].Chain]; loss != nil {
			for declared, declarationTime := range loss.declarationTimes {
				if declared.Epoch == id.log.Number && declared.Range.Overlaps(id.logRange) && declarationTime <= end {
					return s.isMarkedLoss(id)
				}
			}
		}
		return false
	}
	ranges := map[string]rangeset.Set{}
	for receipt, batches := range s.records.byReceipt {
		if slices.ContainsFunc(batches, isDeclared) {
			ranges[receipt.name] = ranges[receipt.name].Add(rangeset.Range{Start: receipt.offset, End: receipt.offset + receipt.length})
		}
	}
	return ranges
}

func (s *simulation) isDeclaredLost(id batchID) bool {
	return s.registry.clusterMap.Chains[s.registry.projections[id.log].Chain].ListLostRanges(id.log.Number).Contains(id.logRange)
}

// listUnpackableRanges returns the lost ranges of projection's log, and the segments that have a part of one.
func (s *simulation) listUnpackableRanges(projection *cluster.Projection) rangeset.Set {
	lost := s.markedLosses[projection.Chain].listRanges(projection.Epoch)
	segments := slices.DeleteFunc(s.listSegmentRanges(projection.ID()), func(r rangeset.Range) bool { return !slices.ContainsFunc(lost, r.Overlaps) })
	return lost.Union(rangeset.Collect(segments))
}

// hasLostBytes reports whether the segment at path has what is left of a lost batch, which no pack replaces.
func (s *simulation) hasLostBytes(m *machine, path string) bool {
	log, start := parseSegmentPath(path)
	lost := s.markedLosses[s.registry.projections[log].Chain].listRanges(log.Number)
	return slices.ContainsFunc(lost, rangeset.Range{Start: start, End: start + uint64(len(m.disks.Content(path)))}.Overlaps)
}
