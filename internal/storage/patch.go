package storage

import (
	"bytes"
	"fmt"
	"iter"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// patch is the known content of a log range. Its zero value covers nothing.
type patch struct {
	rangeset.Range
	data []byte
}

// applyTo overwrites the covered part of destination, which holds the log bytes from offset on.
func (p patch) applyTo(destination []byte, offset uint64) {
	overlap := p.Intersect(rangeset.Range{Start: offset, End: offset + uint64(len(destination))})
	if !overlap.IsEmpty() {
		copy(destination[overlap.Start-offset:], p.data[overlap.Start-p.Start:overlap.End-p.Start])
	}
}

// Patch makes the device hold data at position, inside the Indexed batch batchRange. The
// caller has established that data is what was written there. The batch stays Damaged if
// it has other invalid bytes.
func (s *Store) Patch(log cluster.EpochID, batchRange rangeset.Range, position uint64, data []byte) error {
	view, err := s.viewExtent(log, batchRange.Start)
	if err != nil {
		return err
	}
	if !view.Contains(batchRange) {
		return fmt.Errorf("batch %v of log %v is not inside the extent %v", batchRange, log, view.Range)
	}
	if s.holdsBytes(view, batchRange, position, data) {
		return nil
	}
	e := view.extent
	s.withMutex(func() { s.closeWriters(func(writer *segmentWriter) bool { return writer.extent == e }) })
	view, isCurrent := s.lockExtent(e)
	if !isCurrent {
		return errCatalogNotReady
	}
	defer s.unlockExtent(e)
	fetchNothing := func(rangeset.Range) iter.Seq[[]byte] { return func(func([]byte) bool) {} }
	r := &restorer{store: s, view: view, fetch: s.addUnusedSegments(fetchNothing, view.segment), scanner: s.newScanner(view)}
	defer r.scanner.close()
	r.scanner.patch = patch{rangeset.Range{Start: position, End: position + uint64(len(data))}, data}
	if _, err := r.replaceSegment(); err != nil {
		return fmt.Errorf("patch range %v of log %v: %w", r.scanner.patch.Range, log, err)
	}
	return nil
}

// holdsBytes reports whether the device has data at position, inside batchRange.
func (s *Store) holdsBytes(view extentView, batchRange rangeset.Range, position uint64, data []byte) bool {
	scanner := s.newScanner(view)
	defer scanner.close()
	stored := scanner.peek(batchRange.Start, int(batchRange.Length()))
	return scanner.err == nil && bytes.HasPrefix(stored[position-batchRange.Start:], data)
}
