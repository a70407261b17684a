package pack

import (
	"errors"
	"iter"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/index"
)

// minDistinctBytes of a record include the time of its batch, so no writer can make a payload start with them.
const minDistinctBytes = 32

// RecoverSummary derives the catalog rows from the runs, for a pack whose summary has invalid blocks. It
// reads each run and the start of its payloads. The result is partial if the index of a run is damaged too,
// unless substitutes have every row.
func (r Reader) RecoverSummary(header Header) (*index.Summary, error) {
	recovery := &summaryRecovery{Reader: r, header: header, summary: index.NewSummary(r.ID.Log, r.ID.Range, header.Watermark, nil)}
	if err := errors.Join(recovery.findRows(), recovery.findTableRuns()); err != nil {
		return nil, err
	}
	slices.Sort(recovery.listedPositions)
	// A payload can imitate a run, so after a lost run only a row or the batch table can say where the next one starts.
	isRunStart := true
	for position := uint64(headerBytes); position < header.tableStart; {
		encoded, err := recovery.readListedRun(position)
		if encoded == nil && err == nil && isRunStart {
			encoded, err = recovery.delimitRun(position)
		}
		if err != nil {
			return nil, err
		}
		isRunStart = encoded != nil
		if isRunStart {
			position = recovery.summary.AddRun(position, encoded)
		} else {
			position = recovery.skipRun(position)
		}
	}
	return recovery.summary, nil
}

// DeriveSummary returns every row that a summary of the pack id can have, from the metadata of all
// its batches in order. As in RecoverSummary, each request gets a row. It modifies the entries.
func DeriveSummary(id ID, batches iter.Seq[*batch.Batch]) *index.Summary {
	runs := index.NewPackBuilder(id.Log, id.Start)
	for next := range batches {
		for position := range next.Entries {
			next.Entries[position].Acknowledged = 0
		}
		runs.Add(next)
	}
	runs.LayOutPack(uint64(headerBytes))
	summary := index.NewSummary(id.Log, id.Range, 0, nil)
	runs.EncodeRows(summary.AddRow)
	return summary
}

type summaryRecovery struct {
	Reader
	header  Header
	summary *index.Summary
	// listedRuns has what the remains of the summary say about a position, and validRows the rows in valid blocks and substitutes.
	listedRuns map[uint64][]index.Run
	validRows  map[uint64][][]byte
	// hasAllRows is true if validRows fill the whole summary. The substitutes of v0.5 omit the rows of request IDs.
	hasAllRows bool
	// tableRuns has the positions of the index of each run that the remains of the batch table name.
	tableRuns map[uint64]rangeset.Range
	// listedPositions has the sorted keys of listedRuns and tableRuns, and the end of the runs.
	listedPositions []uint64
}

// readWithDamage returns the content of positions, and the file ranges of its invalid blocks.
func (r Reader) readWithDamage(positions rangeset.Range) (content []byte, invalid rangeset.Set, err error) {
	content = make([]byte, positions.Length())
	err = r.ReadContent(content, positions.Start)
	if damage, isDamage := errors.AsType[*InvalidBlocksError](err); isDamage {
		return content, damage.Blocks, nil
	}
	return content, nil, err
}

func (s *summaryRecovery) findRows() error {
	start := s.header.summaryStart
	stored, err := s.readSummaryBlocks(s.header)
	if err != nil {
		return err
	}
	stored.blocks.Release()
	content, invalid := stored.content, stored.lost
	s.listedRuns, s.validRows = map[uint64][]index.Run{}, map[uint64][][]byte{}
	s.listedPositions = []uint64{s.header.tableStart}
	var validBytes uint64
	for row := range s.summary.FindRows(content) {
		position := row.Run.Offset
		if position >= s.header.tableStart || row.Run.Length == 0 || row.Run.Length > maxRunIndexBytes {
			continue
		}
		isSame := func(run index.Run) bool { return run.Length == row.Run.Length && run.Checksum == row.Run.Checksum }
		if !slices.ContainsFunc(s.listedRuns[position], isSame) {
			s.listedRuns[position] = append(s.listedRuns[position], row.Run)
			s.listedPositions = append(s.listedPositions, position)
		}
		blocks := LocateBlocks(rangeset.Range{Start: start + row.Offsets.Start, End: start + row.Offsets.End})
		if !slices.ContainsFunc(invalid, blocks.Overlaps) {
			s.validRows[position] = append(s.validRows[position], content[row.Offsets.Start:row.Offsets.End])
			validBytes += row.Offsets.Length()
			s.hasAllRows = validBytes == uint64(len(content)) && row.IsRequest
		}
	}
	return nil
}

// findTableRuns decodes the batch table up to its first invalid block.
func (s *summaryRecovery) findTableRuns() error {
	content, err := s.readValidPrefix(rangeset.Range{Start: s.header.tableStart, End: s.header.directoryStart})
	s.tableRuns = map[uint64]rangeset.Range{}
	decoder := codec.NewDecoder(content)
	for offset := s.ID.Start; offset < s.ID.End && len(decoder.Remaining()) > 0; {
		entry := readTableBatch(decoder, s.ID.Log, offset)
		if decoder.Err() != nil || slices.ContainsFunc(entry.records, s.header.isOutsideRuns) {
			break
		}
		for _, r := range entry.records {
			if _, isListed := s.tableRuns[r.runStart]; !isListed {
				s.tableRuns[r.runStart] = r.indexPositions()
				s.listedPositions = append(s.listedPositions, r.runStart)
			}
		}
		offset += entry.lengthBytes
	}
	return err
}

// readValidPrefix returns the content of positions that precedes the first invalid block.
func (r Reader) readValidPrefix(positions rangeset.Range) ([]byte, error) {
	content, invalid, err := r.readWithDamage(positions)
	if err != nil {
		return nil, err
	}
	if len(invalid) > 0 {
		content = content[:max(LocateContent(invalid[0]).Start, positions.Start)-positions.Start]
	}
	return content, nil
}

// readListedRun returns the run at position if it has the checksum that a row states, or if the
// batch table locates it in valid blocks. Otherwise it returns nil.
func (s *summaryRecovery) readListedRun(position uint64) ([]byte, error) {
	for _, run := range s.listedRuns[position] {
		if encoded, err := s.ReadRun(run); encoded != nil || err != nil {
			return encoded, err
		}
	}
	positions, isListed := s.tableRuns[position]
	if !isListed {
		return nil, nil
	}
	encoded, err := s.readValidPrefix(positions)
	if uint64(len(encoded)) < positions.Length() {
		return nil, err
	}
	return encoded, nil
}

// ReadRun returns the verified index of run, or nil if it is damaged.
func (r Reader) ReadRun(run index.Run) ([]byte, error) {
	encoded, _, err := r.readWithDamage(rangeset.Range{Start: run.Offset, End: run.Offset + run.Length})
	if err != nil || checksum.Compute(encoded) != run.Checksum {
		return nil, err
	}
	return encoded, nil
}

// skipRun keeps the rows of the lost run at position, which still locate its payloads, and returns the next listed position.
func (s *summaryRecovery) skipRun(position uint64) uint64 {
	s.summary.IsPartial = !s.hasAllRows
	for _, row := range s.validRows[position] {
		s.summary.AddRow(row)
	}
	next, _ := slices.BinarySearch(s.listedPositions, position+1)
	return s.listedPositions[next]
}

// scanRun returns the valid content from position on, the first record of a run there, and the slots at which that run may end.
func (s *summaryRecovery) scanRun(position uint64) (content []byte, first record.Entry, ends []index.Slot, err error) {
	// Half of the first read exceeds any record.
	for sizeBytes := uint64(2 * record.BlockBytes); ; sizeBytes *= 2 {
		content, err = s.readValidPrefix(rangeset.Range{Start: position, End: min(position+sizeBytes, s.header.tableStart)})
		if err != nil {
			return nil, first, nil, err
		}
		ends = ends[:0]
		for entry, end := range s.summary.ScanRun(content) {
			if len(ends) == 0 {
				first = entry
			}
			ends = append(ends, end)
		}
		if len(ends) == 0 || ends[len(ends)-1].IndexOffset < sizeBytes/2 {
			return content, first, ends, nil
		}
	}
}

// runCandidates are the slots at which a run may end. Its first payload follows the true one.
type runCandidates struct {
	content []byte
	first   record.Entry
	ends    []index.Slot
	// hasMatch is true if a block with the checksum of the first payload's follows one of ends. isCertain is true if that proves the only end.
	hasMatch, isCertain bool
}

func (s *summaryRecovery) findCandidates(position uint64) (runCandidates, error) {
	content, first, ends, err := s.scanRun(position)
	found := runCandidates{content: content, first: first}
	if err != nil || len(ends) == 0 {
		return found, err
	}
	blockBytes := min(first.PayloadBytes(), record.BlockBytes)
	following, invalid, err := s.readWithDamage(rangeset.Range{Start: position, End: position + ends[len(ends)-1].IndexOffset + blockBytes})
	if err != nil {
		return found, err
	}
	for _, end := range ends {
		isMatch := blockBytes > 0 && checksum.Compute(following[end.IndexOffset:][:blockBytes]) == first.BlockChecksum(0)
		blocks := LocateBlocks(rangeset.Range{Start: position + end.IndexOffset, End: position + end.IndexOffset + blockBytes})
		isDamaged := slices.ContainsFunc(invalid, blocks.Overlaps)
		found.hasMatch = found.hasMatch || isMatch
		if first.Kind != record.KindAppend || isMatch && !isDamaged && blockBytes >= minDistinctBytes {
			found.ends, found.isCertain = []index.Slot{end}, true
			break
		}
		if isMatch || isDamaged {
			found.ends = append(found.ends, end)
		}
	}
	// Unless an invalid block has cut a record, the true end is among the candidates.
	isUncut := uint64(len(content)) >= ends[len(ends)-1].IndexOffset+record.BlockBytes
	found.isCertain = found.isCertain || isUncut && len(found.ends) == 1
	return found, nil
}

// delimitRun returns the run that starts at position, or nil if valid blocks do not show where it ends.
// If its first payload is damaged, or too short to be distinct, the start of the next run must confirm the end.
func (s *summaryRecovery) delimitRun(position uint64) ([]byte, error) {
	found, err := s.findCandidates(position)
	for _, end := range slices.Backward(found.ends) {
		nextPosition := position + end.IndexOffset + end.PayloadOffset
		if _, isListed := slices.BinarySearch(s.listedPositions, nextPosition); isListed || found.isCertain {
			return found.content[:end.IndexOffset], nil
		}
		next, err := s.findCandidates(nextPosition)
		if err != nil {
			return nil, err
		}
		if _, nameErr := record.ParseFileName(next.first.Name); next.hasMatch || nameErr == nil {
			return found.content[:end.IndexOffset], nil
		}
	}
	return nil, err
}

// LocateContent returns the positions that blocks, a file range of whole blocks, hold.
func LocateContent(blocks rangeset.Range) rangeset.Range {
	return rangeset.Range{Start: blocks.Start / BlockBytes * blockContentBytes, End: blocks.End / BlockBytes * blockContentBytes}
}
