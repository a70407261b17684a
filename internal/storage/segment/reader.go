package segment

import (
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/content"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
)

// Reader is the content.Reader of an extent in a segment, where each payload is inside its batch.
type Reader struct {
	Slice
	Files *FileCache
	// AwaitWriter waits for a write in progress, and reports whether the extent can still grow.
	AwaitWriter func() (isOpen bool)
}

// ReadPayload implements content.Reader.
func (r *Reader) ReadPayload(read content.PayloadRead) error {
	return r.ReadCached(read.Destination, read.Entry.Location.Position+read.Offset)
}

// StartPayloadReads implements content.Reader. It loads the payloads together, so that one
// task fills the device's queue, and the kernel's read-ahead, which would load other files'
// blobs, is not triggered. See journal/cold-reads.md.
func (r *Reader) StartPayloadReads(reads []content.PayloadRead) (finish func(index int) error) {
	locateRead := func(read content.PayloadRead) uint64 {
		return read.Entry.Location.Position + read.Offset - r.Segment.Start
	}
	ranges := make([]rangeset.Range, 0, len(reads))
	for _, read := range reads {
		if len(read.Destination) > 0 {
			ranges = append(ranges, rangeset.Range{Start: locateRead(read), End: locateRead(read) + uint64(len(read.Destination))})
		}
	}
	key := FileKey{Segment: r.Segment}
	requester, err := r.Files.Load(r.Requester, key, ranges, 0)
	return func(index int) error {
		if err != nil {
			return err
		}
		return r.Files.ReadAt(requester, key, reads[index].Destination, locateRead(reads[index]))
	}
}

// ReadCached implements content.Reader.
func (r *Reader) ReadCached(destination []byte, offset uint64) error {
	return r.Files.ReadLog(r.Requester, r.Segment, destination, offset)
}

// ReadDevice implements content.Reader.
func (r *Reader) ReadDevice(destination []byte, offset uint64) error {
	scanner := NewScanner(r.Slice)
	defer scanner.Close()
	scanner.Read(destination, offset)
	return scanner.Err
}

// Verify implements content.Reader.
func (r *Reader) Verify(starts rangeset.Range, onDamage func(rangeset.Range)) (next uint64, err error) {
	scanner := NewScanner(r.Slice)
	defer scanner.Close()
	for found := range scanner.ScanRange(starts) {
		if found.Start == starts.Start && found.Batch == nil {
			// A cursor from a client or from another history may be inside a batch.
			if start := scanner.FindBatchStart(starts.Start); start < starts.Start {
				return r.Verify(rangeset.Range{Start: start, End: starts.End}, onDamage)
			}
		}
		if disk.IsInconclusive(scanner.Err) {
			return starts.Start, scanner.Err
		}
		next = found.End
		if !found.IsIntact {
			onDamage(found.Range)
		}
	}
	if scanner.file != nil {
		err = r.syncFileSize(scanner.file)
	}
	if disk.IsInconclusive(err) {
		return starts.Start, err
	}
	if err != nil {
		onDamage(rangeset.Range{Start: starts.Start, End: next})
	}
	return next, nil
}

// syncFileSize makes it certain that the device has what was just read from file. If
// the file was truncated in a batch's padding, a failed write beyond the extent hides
// that with zeros and a size that a power loss reverts.
// The sync acknowledges nothing of that write.
func (r *Reader) syncFileSize(file filesystem.File) error {
	sizeBytes, err := disk.RetryTransient(file.Size)
	if err != nil || r.Segment.Start+uint64(sizeBytes) == r.End {
		return err
	}
	// A segment that is open after the write in progress was synced by its writer.
	if r.AwaitWriter() {
		return nil
	}
	return file.Sync()
}
