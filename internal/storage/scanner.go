package storage

import (
	"fmt"
	"iter"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
)

const (
	readAheadBytes = 4 << 20
	// isolationBytes is the unit in which a range is read again after a read error.
	isolationBytes = 64 << 10
)

// scanner reads a segment from the device and divides it into batches and damage.
type scanner struct {
	view extentView
	// file is nil if it could not be opened.
	file filesystem.File
	// err is the latest lasting error. The bytes that it affects read as zeros.
	err error
	// hasUnreadBytes is true if bytes that may exist could not be read.
	hasUnreadBytes bool
	// absent holds the log ranges that lie beyond the end of a truncated file.
	absent rangeset.Set
	// patch replaces what peek reads from the file.
	patch patch

	storage *buffer.Buffer
	// buffered is the log range at the start of storage.
	buffered rangeset.Range
	// A read that starts below scanEnd reads ahead only that far.
	scanEnd uint64
}

// span is a batch, or a range in which no batch starts.
type span struct {
	rangeset.Range
	// batch has valid metadata, or is nil. Its Bytes are valid until the next scan.
	batch *batch.Batch
	// isIntact is true if the payloads are valid too.
	isIntact bool
}

func (v extentView) newUnreadableError() error {
	return fmt.Errorf("disk %s at %q is missing, hung or lost", v.segment.disk.ID, v.segment.disk.Path)
}

func (s *Store) openSegment(g segment, flags filesystem.Flags) (filesystem.File, error) {
	return confirmAbsence(s, g.disk, func() (filesystem.File, error) {
		return retryTransient(func() (filesystem.File, error) { return s.fileSystem.Open(g.path(), flags) })
	})
}

func (s *Store) newScanner(view extentView) *scanner {
	c := &scanner{view: view}
	if !view.isReadable {
		c.err = view.newUnreadableError()
		return c
	}
	c.file, c.err = s.openSegment(view.segment, filesystem.Direct)
	return c
}

func (c *scanner) close() {
	c.storage.Release()
	if c.file != nil {
		_ = c.file.Close() // It was only read.
	}
}

// read fills destination, which is aligned, from a log offset.
func (c *scanner) read(destination []byte, offset uint64) {
	if c.file == nil {
		c.hasUnreadBytes = !isAbsent(c.err)
		clear(destination)
		return
	}
	count, err := retryTransient(func() (int, error) { return c.file.ReadAt(destination, int64(offset-c.view.segment.start)) })
	switch {
	case err == nil:
	case isAbsent(err) || len(destination) <= isolationBytes:
		c.err, c.hasUnreadBytes = err, c.hasUnreadBytes || !isAbsent(err)
		clear(destination[count:])
		if isAbsent(err) {
			c.absent = c.absent.Add(rangeset.Range{Start: offset + uint64(count), End: offset + uint64(len(destination))})
		}
	default:
		for part := range slices.Chunk(destination, isolationBytes) {
			c.read(part, offset)
			offset += uint64(len(part))
		}
	}
}

// peek returns length bytes at offset, or fewer at the end of the extent.
func (c *scanner) peek(offset uint64, length int) []byte {
	end := min(offset+uint64(length), c.view.End)
	if !c.buffered.Contains(rangeset.Range{Start: offset, End: end}) {
		readAheadEnd := min(offset+readAheadBytes, c.view.End)
		if offset < c.scanEnd {
			readAheadEnd = min(readAheadEnd, c.scanEnd)
		}
		next := rangeset.Range{Start: offset, End: max(end, readAheadEnd)}
		storage, keptBytes := buffer.Get(int(next.Length())), 0
		if c.buffered.Start <= offset && offset < c.buffered.End {
			keptBytes = copy(storage.Bytes, c.storage.Bytes[offset-c.buffered.Start:])
		}
		c.read(storage.Bytes[keptBytes:], offset+uint64(keptBytes))
		c.patch.applyTo(storage.Bytes, offset)
		c.storage.Release()
		c.storage, c.buffered = storage, next
	}
	return c.storage.Bytes[offset-c.buffered.Start : end-c.buffered.Start]
}

func (c *scanner) decodeMetadata(offset uint64) *batch.Batch {
	length, err := batch.PeekLength(c.peek(offset, batch.Alignment), c.view.segment.log, offset)
	if err != nil {
		return nil
	}
	b, _ := batch.DecodeMetadata(c.peek(offset, length), c.view.segment.log, offset)
	return b
}

// scan returns the batch at offset, or else the range up to the next batch or to limit (R15).
func (c *scanner) scan(offset, limit uint64) span {
	if b := c.decodeMetadata(offset); b != nil {
		// Recovery drops a batch whose padding was cut off, so that is damage too.
		return span{b.Range(), b, b.VerifyPayloads() == nil && !slices.ContainsFunc(c.absent, b.Range().Overlaps)}
	}
	end := offset + batch.Alignment
	for end < limit && (c.file == nil || c.decodeMetadata(end) == nil) {
		end += batch.Alignment
	}
	return span{Range: rangeset.Range{Start: offset, End: end}}
}

// scanRange yields the spans that start in r.
func (c *scanner) scanRange(r rangeset.Range) iter.Seq[span] {
	return func(yield func(span) bool) {
		c.scanEnd = (min(r.End, c.view.End) + batch.Alignment - 1) / batch.Alignment * batch.Alignment
		for offset := r.Start; offset < min(r.End, c.view.End); {
			found := c.scan(offset, c.view.End)
			if !yield(found) {
				return
			}
			offset = found.End
		}
	}
}
