package segment

import (
	"fmt"
	"iter"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

const (
	// ReadAheadBytes is how much a scan reads at a time.
	ReadAheadBytes = 4 << 20
	// isolationBytes is the unit in which a range is read again after a read error.
	isolationBytes = 64 << 10
)

// Slice is a log range in one segment.
type Slice struct {
	rangeset.Range
	Segment Segment
	// IsReadable is false if the disk must not be accessed.
	IsReadable bool
	// Requester schedules the reads. A Scanner uses only its class, so that it never takes a refusal for damage.
	Requester diskqueue.Requester
	// Boundaries is nil if the range has no index.
	Boundaries BoundaryFinder
}

// BoundaryFinder tells a scan where to resume after invalid metadata.
type BoundaryFinder interface {
	// FindBoundary returns offset, unless a batch there may be part of a payload. It then returns a later batch boundary.
	FindBoundary(scanned Slice, offset uint64) uint64
}

// Scanner reads a segment from the device and divides it into batches and damage.
type Scanner struct {
	view Slice
	// file is nil if it could not be opened.
	file filesystem.File
	// Err is the first error for which disk.IsInconclusive holds, or else the latest lasting one. The bytes that it affects read as zeros.
	Err error
	// HasUnreadBytes is true if bytes that may exist could not be read.
	HasUnreadBytes bool
	// unread holds the log ranges whose read failed in an open file.
	unread rangeset.Set
	// absent holds the log ranges that lie beyond the end of a truncated file.
	absent rangeset.Set
	// Patch replaces what Peek reads from the file.
	Patch Patch

	storage *buffer.Buffer
	// buffered is the log range at the start of storage.
	buffered rangeset.Range
	// A read that starts below scanEnd reads ahead only that far.
	scanEnd uint64
}

// Span is a batch, or a range in which no batch starts.
type Span struct {
	rangeset.Range
	// Batch has valid metadata, or is nil. Its Bytes are valid until the next scan.
	Batch *batch.Batch
	// IsIntact is true if the payloads are valid too.
	IsIntact bool
}

// NewUnreadableError describes why IsReadable is false.
func (v Slice) NewUnreadableError() error {
	return fmt.Errorf("disk %s at %q is missing, hung or lost", v.Segment.Disk.ID, v.Segment.Disk.Path)
}

// NewScanner opens the file of view. A failure is reported in Err.
func NewScanner(view Slice) *Scanner { return openScanner(view, filesystem.Direct) }

// NewCachedScanner is NewScanner that reads through the page cache. What it finds may not be on the device.
func NewCachedScanner(view Slice) *Scanner { return openScanner(view, 0) }

func openScanner(view Slice, flags filesystem.Flags) *Scanner {
	c := &Scanner{view: view}
	if !view.IsReadable {
		c.Err = view.NewUnreadableError()
		return c
	}
	c.file, c.Err = view.Segment.open(view.Requester.Class, flags)
	return c
}

// Close releases the file and the buffer.
func (c *Scanner) Close() {
	c.storage.Release()
	if c.file != nil {
		_ = c.file.Close() // It was only read.
	}
}

// Read fills destination, which is aligned, from a log offset.
func (c *Scanner) Read(destination []byte, offset uint64) {
	if c.file == nil {
		c.HasUnreadBytes = !disk.IsAbsent(c.Err)
		clear(destination)
		return
	}
	count, err := disk.RetryTransient(func() (int, error) { return c.file.ReadAt(destination, int64(offset-c.view.Segment.Start)) })
	switch {
	case err == nil:
	case disk.IsAbsent(err) || len(destination) <= isolationBytes:
		if !disk.IsInconclusive(c.Err) {
			c.Err = err
		}
		c.HasUnreadBytes = c.HasUnreadBytes || !disk.IsAbsent(err)
		clear(destination[count:])
		if disk.IsAbsent(err) {
			c.absent = c.absent.Add(rangeset.Range{Start: offset + uint64(count), End: offset + uint64(len(destination))})
		} else {
			c.unread = c.unread.Add(rangeset.Range{Start: offset, End: offset + uint64(len(destination))})
		}
	default:
		for part := range slices.Chunk(destination, isolationBytes) {
			c.Read(part, offset)
			offset += uint64(len(part))
		}
	}
}

// Peek returns length bytes at offset, or fewer at the end of the extent.
func (c *Scanner) Peek(offset uint64, length int) []byte {
	end := min(offset+uint64(length), c.view.End)
	if !c.buffered.Contains(rangeset.Range{Start: offset, End: end}) {
		readAheadEnd := min(offset+ReadAheadBytes, c.view.End)
		if offset < c.scanEnd {
			readAheadEnd = min(readAheadEnd, c.scanEnd)
		}
		next := rangeset.Range{Start: offset, End: max(end, readAheadEnd)}
		storage := buffer.Get(int(next.Length()))
		keptBytes := 0
		if c.buffered.Start <= offset && offset < c.buffered.End {
			keptBytes = copy(storage.Bytes, c.storage.Bytes[offset-c.buffered.Start:])
		}
		c.Read(storage.Bytes[keptBytes:], offset+uint64(keptBytes))
		c.Patch.applyTo(storage.Bytes, offset)
		c.storage.Release()
		c.storage = storage
		c.buffered = next
	}
	return c.storage.Bytes[offset-c.buffered.Start : end-c.buffered.Start]
}

func (c *Scanner) decodeMetadata(offset uint64) *batch.Batch {
	length, err := batch.PeekLength(c.Peek(offset, batch.Alignment), c.view.Segment.Log, offset)
	if err != nil {
		return nil
	}
	b, _ := batch.DecodeMetadata(c.Peek(offset, length), c.view.Segment.Log, offset)
	return b
}

// Scan returns the batch at offset, or else the range up to the next batch or to limit.
func (c *Scanner) Scan(offset, limit uint64) Span {
	if b := c.decodeMetadata(offset); b != nil {
		// Recovery drops a batch whose padding was cut off, so that is damage too.
		return Span{b.Range(), b, b.VerifyPayloads() == nil && !slices.ContainsFunc(c.absent, b.Range().Overlaps)}
	}
	end := offset + batch.Alignment
	for end < limit && (c.file == nil || c.decodeMetadata(end) == nil) {
		end += batch.Alignment
	}
	if c.file != nil && end < c.view.End && c.view.Boundaries != nil && c.decodeMetadata(end) != nil {
		end = c.FindBoundary(end)
	}
	return Span{Range: rangeset.Range{Start: offset, End: end}}
}

// FindBoundary returns where damage ends that reaches offset.
func (c *Scanner) FindBoundary(offset uint64) uint64 {
	if c.view.Boundaries == nil || offset >= c.view.End {
		return offset
	}
	return min(c.view.Boundaries.FindBoundary(c.view, offset), c.view.End)
}

// FindBatchStart returns the start of the batch with valid metadata that contains the aligned offset, or else offset.
func (c *Scanner) FindBatchStart(offset uint64) uint64 {
	if c.file == nil || offset <= c.view.Start || c.decodeMetadata(offset) != nil {
		return offset
	}
	lowest := offset - min(offset-c.view.Start, batch.MaxBytes)
	c.Peek(lowest, int(offset-lowest)) // The search then reads from the buffer.
	for start := offset; start > lowest; {
		start -= batch.Alignment
		if b := c.decodeMetadata(start); b != nil && b.Range().End > offset {
			return start
		} else if b != nil {
			break
		}
	}
	return offset
}

// ScanRange yields the spans that start in r.
func (c *Scanner) ScanRange(r rangeset.Range) iter.Seq[Span] {
	return func(yield func(Span) bool) {
		c.scanEnd = (min(r.End, c.view.End) + batch.Alignment - 1) / batch.Alignment * batch.Alignment
		for offset := r.Start; offset < min(r.End, c.view.End); {
			found := c.Scan(offset, c.view.End)
			if !yield(found) {
				return
			}
			offset = found.End
		}
	}
}

// Read reads r, whose start is aligned, from the device. Bytes beyond the file's end are zeros.
func (g Segment) Read(r rangeset.Range) (*buffer.Buffer, error) {
	scanner := NewScanner(Slice{Range: r, Segment: g, IsReadable: true})
	defer scanner.Close()
	data := buffer.Get(int(r.Length()+batch.Alignment-1) / batch.Alignment * batch.Alignment)
	scanner.Read(data.Bytes, r.Start)
	if scanner.file == nil || scanner.HasUnreadBytes {
		data.Release()
		return nil, fmt.Errorf("read range %v from %s: %w", r, g.Path(), scanner.Err)
	}
	data.Bytes = data.Bytes[:r.Length()]
	return data, nil
}

// ReadCopy returns the unverified bytes of r in g, with zeros for the rest, or nil if it has none.
func (g Segment) ReadCopy(r rangeset.Range) []byte {
	scanner := NewScanner(Slice{Range: r, Segment: g, IsReadable: true})
	defer scanner.Close()
	data := buffer.Get(int(r.Length()))
	start := max(g.Start, r.Start)
	clear(data.Bytes[:start-r.Start])
	scanner.Read(data.Bytes[start-r.Start:], start)
	if !slices.ContainsFunc(data.Bytes, func(value byte) bool { return value != 0 }) {
		data.Release()
		return nil
	}
	return data.Bytes
}
