package storage

import (
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// transferBytes bounds one raw read, one fetch and one step of verification.
const transferBytes = 16 << 20

// Lookup answers query from everything that is Indexed at the time of the call, or
// fails. A record is visible if its batch ends at or below visibleLength of its log,
// which must not block. The entries have no Acknowledged field.
func (s *Store) Lookup(query protocol.Query, visibleLength func(cluster.EpochID) uint64) ([]record.Entry, error) {
	if query.Limit <= 0 {
		query.Limit = protocol.MaxQueryLimit
	}
	// An index leaves builders only after the catalog has it, so the order of these
	// two steps can find a record twice but cannot miss one.
	var builders []*index.Builder
	var handle *catalogHandle
	s.withMutex(func() {
		if builders = s.builders; s.catalog.isUsable() {
			handle = s.catalog
			handle.userCount++
		}
	})
	if handle != nil {
		defer s.releaseCatalog(handle)
	}
	search := index.Search{Query: query, VisibleLength: visibleLength, ReadRun: s.readRun}
	for _, builder := range builders {
		search.AddBuilder(builder)
	}
	if search.IsComplete() {
		return search.Finish()
	}
	if handle == nil {
		return nil, errCatalogNotReady
	}
	if err := searchCatalog(handle, &search); err != nil {
		s.suspectCatalog(handle, s.newCatalogRead(handle, query, visibleLength))
		return nil, fmt.Errorf("catalog %s: %w", handle.directory, err)
	}
	return search.Finish()
}

// newCatalogRead returns a function that reads the catalog rows that query needs.
func (s *Store) newCatalogRead(catalog Catalog, query protocol.Query, visibleLength func(cluster.EpochID) uint64) func() error {
	return func() error {
		return searchCatalog(catalog, &index.Search{Query: query, VisibleLength: visibleLength, ReadRun: s.readRun})
	}
}

func searchCatalog(catalog Catalog, search *index.Search) error {
	rows, err := catalog.NewIterator()
	if err != nil {
		return err
	}
	return errors.Join(search.AddCatalog(rows), rows.Close())
}

func (s *Store) readRun(run index.Run) ([]byte, error) {
	key := runKey{run.Log, run.ExtentStart, run.Offset, run.Checksum}
	if data, isCached := s.runs.get(key); isCached {
		return data, nil
	}
	data := make([]byte, run.Length)
	view, err := s.readExtent(run.Log, run.ExtentStart, func(view extentView) error {
		return s.files.readAt(fileKey{view.segment, view.Range}, data, run.Offset)
	})
	if err == nil && checksum.Compute(data) != run.Checksum {
		err = fmt.Errorf("%w: checksum mismatch at offset %d of %s", index.ErrCorrupt, run.Offset, view.segment.indexPath(view.Range))
	}
	if err != nil {
		if view.extent != nil && !filesystem.IsResourceShortage(err) {
			s.suspectIndex(view)
		}
		return nil, fmt.Errorf("read index of log %v at offset %d: %w", run.Log, run.ExtentStart, err)
	}
	s.runs.add(key, data)
	return data, nil
}

// readExtent calls read for the extent at offset, and again if it failed because
// Restore replaced the segment meanwhile.
func (s *Store) readExtent(log cluster.EpochID, offset uint64, read func(extentView) error) (extentView, error) {
	view, err := s.viewExtent(log, offset)
	for err == nil {
		if !view.isReadable {
			return view, view.newUnreadableError()
		}
		if err = read(view); err == nil {
			break
		}
		if current, _ := s.viewExtent(log, offset); current.extent != nil && current.segment != view.segment {
			view, err = current, nil
		}
	}
	return view, err
}

// ReadAt reads unverified bytes of one batch through the page cache.
func (s *Store) ReadAt(log cluster.EpochID, position uint64, destination []byte) error {
	_, err := s.readExtent(log, position, func(view extentView) error {
		return s.files.readAt(fileKey{segment: view.segment}, destination, position-view.segment.start)
	})
	if err != nil {
		return fmt.Errorf("read %d bytes at offset %d of log %v: %w", len(destination), position, log, err)
	}
	return nil
}

// ReadRaw reads unverified bytes from the device. It returns at most 16 MiB from
// r.Start up to the last Indexed byte, with zeros for gaps and for what is unreadable.
// It fails only if r is not aligned, nothing in that range is Indexed, or the process lacks resources.
func (s *Store) ReadRaw(log cluster.EpochID, r rangeset.Range) (*buffer.Buffer, error) {
	stored, end := s.State(log).Indexed.Intersect(rangeset.Set{{Start: r.Start, End: min(r.End, r.Start+transferBytes)}}), r.Start
	if len(stored) > 0 {
		end = stored[len(stored)-1].End
	}
	if end <= r.Start || (r.Start|end)%batch.Alignment != 0 {
		return nil, fmt.Errorf("range %v of log %v is not stored, or not aligned to %d bytes", r, log, batch.Alignment)
	}
	result := buffer.Get(int(end - r.Start))
	for offset := r.Start; offset < end; {
		view, err := s.readExtent(log, offset, func(view extentView) error {
			scanner := s.newScanner(view)
			defer scanner.close()
			scanner.read(result.Bytes[offset-r.Start:min(end, view.End)-r.Start], offset)
			return scanner.err
		})
		switch {
		case view.extent == nil:
			view.End = offset + batch.Alignment
			clear(result.Bytes[offset-r.Start : view.End-r.Start])
		case !view.isReadable:
			clear(result.Bytes[offset-r.Start : min(end, view.End)-r.Start])
		case filesystem.IsResourceShortage(err):
			result.Release()
			return nil, err
		case err != nil:
			// The batch boundaries are unknown here. Restore fetches only what is invalid.
			s.markDamaged(view, view.Range)
		}
		offset = view.End
	}
	return result, nil
}
