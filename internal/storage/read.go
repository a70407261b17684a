package storage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Lookup answers query from everything that is Indexed at the time of the call, or
// fails. A record is visible if its batch ends at or below visibleLength of its log,
// which must not block. The entries have no Acknowledged field.
func (s *Store) Lookup(requester diskqueue.Requester, query protocol.Query, visibleLength func(cluster.EpochID) uint64) ([]record.Entry, error) {
	if query.Limit <= 0 {
		query.Limit = protocol.MaxQueryLimit
	}
	for {
		var restoreCount uint64
		entries, err := s.lookUpOnce(requester, query, visibleLength, &restoreCount)
		if err == nil || diskqueue.IsRefusal(err) || !s.extents.HasReplacedExtents(restoreCount) {
			return entries, err
		}
	}
}

// lookUpOnce sets restoreCount to extent.Table.RestoreCount as it was before the search.
func (s *Store) lookUpOnce(requester diskqueue.Requester, query protocol.Query, visibleLength func(cluster.EpochID) uint64, restoreCount *uint64) ([]record.Entry, error) {
	builders, handle, initialCount := s.extents.BeginLookup()
	*restoreCount = initialCount
	if handle != nil {
		defer handle.Release()
	}
	supplements := s.ListSupplements()
	readRun := func(run index.Run) ([]byte, error) {
		encoded, err := s.readRunForQuery(requester, run, query.OmitsLostRuns, supplements)
		if err == nil && run.PackEnd == 0 && query.Kind == protocol.QueryChunks && query.Range.Length() <= MaxCachedReadBytes {
			s.chunkRuns.Add(query.Name, run, encoded)
		}
		return encoded, err
	}
	search := index.Search{
		Query: query, VisibleLength: visibleLength, ReadRun: readRun, ListWaived: s.config.Chain.ListWaived, Supplements: supplements,
		ListSurvivors: func(run index.Run, cause error) ([]record.Entry, error) {
			return s.listSurvivors(requester, run, cause)
		},
	}
	if query.Kind == protocol.QueryObjects {
		return s.listObjects(&search, builders, handle)
	}
	for _, builder := range builders {
		search.AddBuilder(builder)
	}
	if search.IsComplete() {
		return search.Finish()
	}
	if handle == nil {
		return nil, catalog.ErrNotReady
	}
	if err := searchCatalog(handle, &search); err != nil {
		handle.Suspect(s.newCatalogRead(handle, query, visibleLength))
		return nil, fmt.Errorf("catalog %s: %w", handle.Directory, err)
	}
	search.AddSupplements()
	return search.Finish()
}

// newCatalogRead returns a function that reads the catalog rows that query needs.
func (s *Store) newCatalogRead(handle *catalog.Handle, query protocol.Query, visibleLength func(cluster.EpochID) uint64) func() error {
	readRun := func(run index.Run) ([]byte, error) { return s.readRun(diskqueue.Requester{Class: diskqueue.Live}, run) }
	return func() error {
		return searchCatalog(handle, &index.Search{Query: query, VisibleLength: visibleLength, ReadRun: readRun})
	}
}

func searchCatalog(handle *catalog.Handle, search *index.Search) error {
	rows, err := handle.NewIterator()
	if err != nil {
		return err
	}
	return errors.Join(search.AddCatalog(rows), rows.Close())
}

func (s *Store) readRun(requester diskqueue.Requester, run index.Run) ([]byte, error) {
	key := runKey{run.Log, run.ExtentStart, run.Offset, run.Checksum}
	// A cached index would hide further damage to its pack from a peer's ListLosses.
	isCacheable := run.PackEnd == 0 || !slices.ContainsFunc(s.State(run.Log).Damaged, rangeset.Range{Start: run.ExtentStart, End: run.PackEnd}.Overlaps)
	if data, isCached := s.runs.get(key); isCached && isCacheable {
		return data, nil
	}
	data := make([]byte, run.Length)
	var err error
	if run.PackEnd == 0 {
		err = s.readIndexedRun(requester, run, data)
	} else {
		err = s.readPackContent(requester, run, data, run.Offset, 0)
		if errors.Is(err, pack.ErrCorrupt) && checksum.Compute(data) == run.Checksum {
			err = nil // The damage is elsewhere in a block of the run.
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read index of log %v at offset %d: %w", run.Log, run.ExtentStart, err)
	}
	if isCacheable {
		s.runs.add(key, data)
	}
	return data, nil
}

// readIndexedRun fills data with a verified run of an index file.
func (s *Store) readIndexedRun(requester diskqueue.Requester, run index.Run, data []byte) error {
	view, err := s.extents.Read(requester, run.Log, run.ExtentStart, func(view extent.View) error {
		if view.IsPack {
			return errRunMoved
		}
		return s.files.ReadAt(requester, segment.FileKey{Segment: view.Segment, Index: view.Range}, data, run.Offset)
	})
	if err == nil && checksum.Compute(data) != run.Checksum {
		err = fmt.Errorf("%w: checksum mismatch at offset %d of %s", index.ErrCorrupt, run.Offset, view.Segment.IndexPath(view.Range))
	}
	if disk.IsDamage(err) && view.Extent != nil && !view.IsPack {
		s.extents.SuspectIndex(view)
	}
	return err
}

// ReadAt reads unverified bytes of one batch through the page cache, for a peer that asks by log offset.
func (s *Store) ReadAt(requester diskqueue.Requester, log cluster.EpochID, position uint64, destination []byte) error {
	_, err := s.extents.Read(requester, log, position, func(view extent.View) error {
		if view.IsPack {
			return s.packs.ReadLog(requester, view.Segment, destination, position)
		}
		return s.extents.NewReader(view).ReadCached(destination, position)
	})
	if err != nil {
		return fmt.Errorf("read %d bytes at offset %d of log %v: %w", len(destination), position, log, err)
	}
	return nil
}

// ReadRaw reads unverified bytes from the device, or for repair the valid blocks of a pack from the page cache. It returns at most 16 MiB from
// r.Start up to the last Indexed byte, with zeros for gaps and for what is unreadable.
// It fails only if r is not aligned, nothing in that range is Indexed, or the process lacks resources.
func (s *Store) ReadRaw(class diskqueue.Class, log cluster.EpochID, r rangeset.Range) (*buffer.Buffer, error) {
	stored := s.State(log).Indexed.Intersect(rangeset.Set{{Start: r.Start, End: min(r.End, r.Start+extent.TransferBytes)}})
	end := r.Start
	if len(stored) > 0 {
		end = stored[len(stored)-1].End
	}
	if end <= r.Start || (r.Start|end)%batch.Alignment != 0 {
		return nil, fmt.Errorf("range %v of log %v is not stored, or not aligned to %d bytes", r, log, batch.Alignment)
	}
	result := buffer.Get(int(end - r.Start))
	for offset := r.Start; offset < end; {
		view, err := s.extents.Read(diskqueue.Requester{Class: class}, log, offset, func(view extent.View) error {
			part := result.Bytes[offset-r.Start : min(end, view.End)-r.Start]
			if view.IsPack && class == diskqueue.Repair && s.files.ReadPackedLog(view.Requester, view.Segment, part, offset) == nil {
				return nil
			}
			return s.extents.NewReader(view).ReadDevice(part, offset)
		})
		switch {
		case view.Extent == nil:
			view.End = offset + batch.Alignment
			clear(result.Bytes[offset-r.Start : view.End-r.Start])
		case !view.IsReadable:
			clear(result.Bytes[offset-r.Start : min(end, view.End)-r.Start])
		case disk.IsInconclusive(err):
			result.Release()
			return nil, err
		case err != nil:
			s.markRawReadFailure(view, err)
		}
		offset = view.End
	}
	return result, nil
}

// markRawReadFailure marks the damage that err, the result of reading a part of view, shows.
func (s *Store) markRawReadFailure(view extent.View, err error) {
	if disk.IsAbsent(err) && !view.Segment.IsPack() {
		if storedEnd, _, err := view.Segment.MeasureStoredEnd(view.Requester.Class); err == nil && storedEnd < view.End {
			s.extents.MarkTruncated(view, storedEnd)
			return
		}
	}
	// The batch boundaries are unknown here. Restore fetches only what is invalid.
	s.extents.MarkDamaged(view, view.Range)
}
