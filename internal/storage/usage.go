package storage

import (
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/usage"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/packfile"
)

// WriteSource passes writes to visit. It does no I/O and cannot fail.
type WriteSource func(visit func(usage.Write))

// ReadWrites returns the writes in a non-empty prefix of r, which consists of whole batches and starts at an
// Indexed offset. It also returns the end of that prefix with an error. It reads indexes, and no payload.
func (s *Store) ReadWrites(log cluster.EpochID, r rangeset.Range) (source WriteSource, end uint64, err error) {
	end = r.End
	view, err := s.extents.Find(log, r.Start)
	if err != nil {
		return nil, end, err
	}
	if builder := view.Builder; builder != nil {
		r = r.Intersect(view.Range)
		return func(visit func(usage.Write)) { builder.VisitWrites(r, visit) }, r.End, nil
	}
	view, err = s.extents.Read(diskqueue.Requester{Class: diskqueue.Scrub}, log, r.Start, func(view extent.View) (err error) {
		if view.IsPack {
			source, err = s.readPackWrites(view, r.Intersect(view.Range))
		} else {
			source, err = s.readIndexedWrites(view, r.Intersect(view.Range))
		}
		return err
	})
	if view.Extent != nil {
		end = min(end, view.End)
	}
	return source, end, err
}

func (s *Store) readIndexedWrites(view extent.View, r rangeset.Range) (WriteSource, error) {
	file, summary, err := extent.ReadIndex(view.Slice)
	if err != nil {
		if disk.IsDamage(err) {
			s.extents.SuspectIndex(view)
		}
		return nil, err
	}
	var writes []usage.Write
	err = summary.VisitPayloadRuns(r, func(run *index.Run, _ usage.Write) error {
		if run.Offset+run.Length > uint64(len(file)) {
			return fmt.Errorf("%w: run at offset %d exceeds the file", index.ErrCorrupt, run.Offset)
		}
		write, err := run.SumWrites(file[run.Offset:][:run.Length], r)
		writes = append(writes, write)
		return err
	})
	return func(visit func(usage.Write)) { visitNonEmpty(writes, visit) }, err
}

func visitNonEmpty(writes []usage.Write, visit func(usage.Write)) {
	for _, write := range writes {
		if write.Bytes > 0 {
			visit(write)
		}
	}
}

// readPackWrites reads the summary and the batch table. The runs are spread over the
// whole file, so it reads only those that cross a bound of r, unless the table is damaged.
func (s *Store) readPackWrites(view extent.View, r rangeset.Range) (WriteSource, error) {
	var batchTimes map[uint64]int64
	summary, err := packfile.ReadSummaryWith(view.Requester.Class, view.Segment, func(reader pack.Reader, header pack.Header) (*index.Summary, error) {
		summary, err := packfile.ReadOrRecoverSummary(reader, header)
		if err == nil {
			batchTimes, err = reader.ReadBatchTimes(header)
		}
		return summary, packfile.IgnoreCorruption(err)
	})
	if err != nil {
		return nil, err
	}
	if summary.IsPartial && !s.config.Chain.FindCommittedLength(view.Segment.Log).Lost.Contains(r) {
		return nil, fmt.Errorf("%w: damage hides records of %s", pack.ErrCorrupt, view.Segment.Path())
	}
	var partialWrites []usage.Write
	err = summary.VisitPayloadRuns(r, func(run *index.Run, whole usage.Write) error {
		if run.IsWithin(r) && batchTimes != nil {
			return nil
		}
		data, err := s.readRun(view.Requester, *run)
		if run.IsWithin(r) && errors.Is(err, pack.ErrCorrupt) {
			partialWrites = append(partialWrites, whole)
			return nil
		}
		if err != nil {
			return err
		}
		write, err := run.SumWrites(data, r)
		partialWrites = append(partialWrites, write)
		return err
	})
	return func(visit func(usage.Write)) {
		visitNonEmpty(partialWrites, visit)
		// The first pass has decoded every row.
		_ = summary.VisitPayloadRuns(r, func(run *index.Run, write usage.Write) error {
			if run.IsWithin(r) && batchTimes != nil {
				write.LastUnixNanos = batchTimes[run.LastBatchEnd]
				visit(write)
			}
			return nil
		})
	}, err
}
