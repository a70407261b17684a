package segment

import (
	"errors"
	"fmt"
	"io"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/content"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
)

// IsPack reports whether g is a pack. Addressed by log offset, a pack reads like a segment.
func (g Segment) IsPack() bool { return g.PackEnd != 0 }

// PackID names the content of g, which is a pack.
func (g Segment) PackID() pack.ID {
	return pack.ID{Log: g.Log, Range: rangeset.Range{Start: g.Start, End: g.PackEnd}}
}

// WithPackReader passes read a reader of the pack g that bypasses the page cache.
func (g Segment) WithPackReader(class diskqueue.Class, read func(pack.Reader) error) error {
	file, err := g.openRaw(class, filesystem.Direct)
	if err != nil {
		return err
	}
	defer file.Close()
	return read(pack.Reader{ID: g.PackID(), File: retryingReader{file}})
}

// packFile presents a pack as the file of the batches that it reproduces. It is not safe for concurrent use.
type packFile struct {
	filesystem.File
	log logReader
}

func (f *packFile) ReadAt(destination []byte, offset int64) (int, error) {
	return f.log.ReadAt(destination, offset)
}

func (f *packFile) Size() (int64, error) { return int64(f.log.pack.ID.Length()), nil }

// logReader reads a pack by offsets from the start of its log range. What damage hides reads as
// zeros, like a damaged batch of a segment: it is lost, not just unreadable for now.
type logReader struct {
	pack pack.Reader
	// header is zero until it has been read.
	header pack.Header
	// isTableDamaged is true once a read has needed an invalid block of the batch table.
	isTableDamaged bool
}

func (r *logReader) ReadAt(destination []byte, offset int64) (count int, err error) {
	id := r.pack.ID
	stored := rangeset.Range{Start: id.Start + uint64(offset), End: id.Start + uint64(offset) + uint64(len(destination))}.Intersect(id.Range)
	if stored.IsEmpty() {
		return 0, io.EOF
	}
	if r.header == (pack.Header{}) {
		r.header, err = r.pack.GuessHeader()
	}
	count = int(stored.Length())
	if errors.Is(err, pack.ErrCorrupt) {
		clear(destination[:count])
	} else if err == nil {
		err = r.pack.ReadLog(r.header, destination[:count], stored.Start)
		r.isTableDamaged = r.isTableDamaged || errors.Is(err, pack.ErrCorrupt)
	}
	switch {
	case err != nil && !errors.Is(err, pack.ErrCorrupt):
		return 0, err
	case count < len(destination):
		return count, io.EOF
	}
	return count, nil
}

// NewPackReader returns a reader of the pack g that uses the page cache. Its reads
// load ahead as far as the file offset readAheadEnd, which may be 0.
func (c *FileCache) NewPackReader(requester diskqueue.Requester, g Segment, readAheadEnd uint64) pack.Reader {
	return pack.Reader{ID: g.PackID(), File: cachedPack{c, requester, FileKey{Segment: g}, readAheadEnd}}
}

type cachedPack struct {
	files        *FileCache
	requester    diskqueue.Requester
	key          FileKey
	readAheadEnd uint64
}

func (p cachedPack) ReadAt(destination []byte, offset int64) (count int, err error) {
	requester := p.requester
	requested := rangeset.Range{Start: uint64(offset), End: uint64(offset) + uint64(len(destination))}
	if p.readAheadEnd > requested.End {
		if requester, err = p.files.Load(requester, p.key, []rangeset.Range{requested}, p.readAheadEnd); err != nil {
			return 0, err
		}
	}
	return p.files.readPrefix(requester, p.key, destination, requested.Start)
}

// ReadLog fills destination from a log offset of the segment or pack g, through the page cache.
func (c *FileCache) ReadLog(requester diskqueue.Requester, g Segment, destination []byte, offset uint64) error {
	_, err := c.ReadLogAndCheckTable(requester, g, destination, offset)
	return err
}

// ReadLogAndCheckTable is ReadLog that also reports whether damage to a pack's batch table may have hidden intact bytes.
func (c *FileCache) ReadLogAndCheckTable(requester diskqueue.Requester, g Segment, destination []byte, offset uint64) (isTableDamaged bool, err error) {
	if !g.IsPack() {
		return false, c.ReadAt(requester, FileKey{Segment: g}, destination, offset-g.Start)
	}
	reader := logReader{pack: c.NewPackReader(requester, g, 0)}
	_, err = reader.ReadAt(destination, int64(offset-g.Start))
	return reader.isTableDamaged, err
}

// sequentialReadAheadBytes take a hard disk less time than the seek before them, and cover 80 blobs of the mixed profile.
const sequentialReadAheadBytes = 1 << 20

// ReadPackedLog is ReadLog from the pack g, for a caller that continues with the following batches. Those
// use the next bytes of the same runs, which it therefore loads too. It fails on any invalid block.
func (c *FileCache) ReadPackedLog(requester diskqueue.Requester, g Segment, destination []byte, offset uint64) error {
	reader := pack.Reader{ID: g.PackID(), File: readAheadPack{cachedPack{files: c, requester: requester, key: FileKey{Segment: g}}}}
	header, err := reader.ReadHeader()
	if err != nil {
		return err
	}
	return reader.ReadLog(header, destination, offset)
}

// readAheadPack returns only valid blocks.
type readAheadPack struct{ cachedPack }

func (p readAheadPack) ReadAt(destination []byte, offset int64) (int, error) {
	p.readAheadEnd = uint64(offset) + uint64(len(destination)) + sequentialReadAheadBytes
	count, err := p.cachedPack.ReadAt(destination, offset)
	if err != nil || len(p.key.Segment.PackID().FindInvalidBlocks(destination, uint64(offset))) > 0 {
		// pack.Reader would turn io.EOF and pack.ErrCorrupt into zeros.
		return 0, fmt.Errorf("%d bytes at offset %d of %s are invalid or unreadable: %v", len(destination), offset, p.key.Path(), err) //nolint:errorlint // See above.
	}
	return count, nil
}

// PackReader is the content.Reader of an extent in a pack.
type PackReader struct{ *Reader }

// ReadPayload implements content.Reader. An entry from the pack's own index needs no batch table.
func (r PackReader) ReadPayload(read content.PayloadRead) error {
	position := read.Entry.Location.PackPosition
	if position == 0 {
		return r.Reader.ReadPayload(read)
	}
	err := r.Files.NewPackReader(r.Requester, r.Segment, 0).ReadContent(read.Destination, position+read.Offset)
	if errors.Is(err, pack.ErrCorrupt) {
		return nil // The damage may be in a neighboring payload, and the caller verifies this one.
	}
	return err
}

// StartPayloadReads implements content.Reader.
func (r PackReader) StartPayloadReads(reads []content.PayloadRead) (finish func(index int) error) {
	return func(index int) error { return r.ReadPayload(reads[index]) }
}

// retryingReader repeats a read after an error that may not last.
type retryingReader struct{ io.ReaderAt }

func (r retryingReader) ReadAt(destination []byte, offset int64) (int, error) {
	return disk.RetryTransient(func() (int, error) { return r.ReaderAt.ReadAt(destination, offset) })
}
