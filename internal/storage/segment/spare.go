package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sort"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

// A segment may overwrite a spare file, so that its syncs change no metadata of the filesystem. Until
// it is trimmed (see trim.go) such a file describes its own old content. Layout, little-endian:
//
//	size                       field
//	capacity                   the batches, and after them old content: `recycled` bytes of an archived segment, then zeros
//	4 per 512 bytes recycled   the CRC-32C of each sector of that segment, padded with zeros to a multiple of 4,096
//	4,096                      the footer: "CSRU", the format version 1 (4 bytes), the segment's ID, capacity and
//	                           recycled (8 each), the CRC-64/NVME of all that (8), and zeros
//
// The last block of a recycled file's capacity takes no batch. It is a copy of the footer, and counts as
// recycled, like the zeros before it. Earlier releases wrote no copy, and trim one as old content.
//
// No payload can imitate the footer, because the ID is random. Invariant: no block of the old content
// starts like a batch, except a batch of the archived segment at its own offset.
const (
	footerMagicAndVersion = "CSRU\x01\x00\x00\x00"
	footerBytes           = batch.Alignment
	fingerprintBytes      = 4
	// SpareChunkBytes is the unit in which a spare file is read, and a new one is written.
	SpareChunkBytes = 256 << 10
	// The end of a recycled file is normally one write of at most recycledChunkBytes, which spares a hard disk its seeks.
	recycledChunkBytes = 4 << 20
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

	// ErrImitation reports a segment whose payloads could pass for batches in a later one.
	ErrImitation = errors.New("a block starts like a batch of another position")
	errUncached  = errors.New("the file has left the page cache, and its disk has no time to read it")
)

func computeFingerprint(sector []byte) uint32 { return crc32.Checksum(sector, castagnoliTable) }

func appendFingerprints(table, data []byte) []byte {
	for sector := range slices.Chunk(data, batch.SectorBytes) {
		table = binary.LittleEndian.AppendUint32(table, computeFingerprint(sector))
	}
	return table
}

// footer is the last block of a spare file.
type footer struct{ id, capacityBytes, recycledBytes uint64 }

func (f footer) computeTableBytes() uint64 {
	return alignUp(f.recycledBytes / batch.SectorBytes * fingerprintBytes)
}

func (f footer) computeFileBytes() uint64 {
	return f.capacityBytes + f.computeTableBytes() + footerBytes
}

// newCopiedFooter returns the footer of a recycled file whose copy of it is at copyOffset.
func newCopiedFooter(id, copyOffset uint64) footer {
	return footer{id: id, capacityBytes: copyOffset + footerBytes, recycledBytes: copyOffset + footerBytes}
}

// locateFooterCopy returns the offset of the footer's copy in a recycled file of fileBytes.
func locateFooterCopy(fileBytes uint64) uint64 {
	return batch.Alignment * uint64(sort.Search(int(fileBytes/batch.Alignment), func(blockIndex int) bool {
		return newCopiedFooter(0, uint64(blockIndex)*batch.Alignment).computeFileBytes() >= fileBytes
	}))
}

func alignUp(sizeBytes uint64) uint64 {
	return (sizeBytes + batch.Alignment - 1) / batch.Alignment * batch.Alignment
}

func (f footer) encode() []byte {
	data := []byte(footerMagicAndVersion)
	for _, field := range [...]uint64{f.id, f.capacityBytes, f.recycledBytes} {
		data = codec.AppendUint64(data, field)
	}
	return codec.AppendUint64(data, uint64(checksum.Compute(data)))
}

// decodeFooter examines block, which ends the file of fileBytes of the segment with this ID.
func decodeFooter(block []byte, id, fileBytes uint64) (f footer, isValid bool) {
	decoder := codec.NewDecoder(block[len(footerMagicAndVersion)+8:])
	f = footer{id: id, capacityBytes: decoder.ReadUint64(), recycledBytes: decoder.ReadUint64()}
	isConsistent := f.recycledBytes <= f.capacityBytes && f.capacityBytes < fileBytes && f.computeFileBytes() == fileBytes
	return f, isConsistent && bytes.HasPrefix(block, f.encode())
}

// NewSpare draws the ID of a spare file.
func NewSpare(runtime platform.Runtime, d *disk.Disk, capacityBytes uint64, isZeroed bool) disk.Spare {
	return disk.Spare{Disk: d, ID: drawID(runtime, 0), CapacityBytes: alignUp(capacityBytes), IsZeroed: isZeroed}
}

func (g Segment) createInDirectory(create func() error) error {
	return g.Disk.CreateIn(create, LogsDirectory, formatLogName(g.Log))
}

// OpenSpare gives spare, whose ID is that of g, the name of g, and opens it for writes.
func (g Segment) OpenSpare(spare disk.Spare, flags filesystem.Flags) (filesystem.File, error) {
	if err := g.createInDirectory(func() error { return g.Disk.FileSystem.Rename(spare.Path(), g.Path()) }); err != nil {
		spare.Discard()
		return nil, err
	}
	return g.Disk.FileSystem.Open(g.Path(), filesystem.Update|flags)
}

// SpareWriter prepares a registered spare file.
type SpareWriter struct {
	Spare disk.Spare
	// AwaitTurn precedes each chunk with the number of bytes that exist. Its error ends the preparation.
	AwaitTurn func(sizeBytes uint64) error
}

func (w SpareWriter) createFile() (file filesystem.File, err error) {
	err = w.Spare.Create(func() (err error) {
		file, err = w.Spare.Disk.FileSystem.Open(w.Spare.Path(), filesystem.Create|filesystem.Direct)
		return err
	})
	return file, err
}

// AllocateZeros is WriteZeros that writes only the footer. It may fail with errors.ErrUnsupported.
func (w SpareWriter) AllocateZeros() error {
	file, err := w.createFile()
	if err != nil {
		return err
	}
	defer file.Close()
	trailer := w.encodeTrailer(0, nil)
	defer trailer.Release()
	capacityBytes := int64(w.Spare.CapacityBytes)
	// The space of a spare file counts as available.
	if err := w.AwaitTurn(w.Spare.CapacityBytes); err != nil {
		return err
	}
	return w.Spare.Disk.TrackOverwrite(diskqueue.Archive, 0, func() error {
		if err := file.Allocate(capacityBytes); err != nil {
			return err
		}
		if err := file.WriteBuffers([][]byte{trailer.Bytes}, capacityBytes); err != nil {
			return err
		}
		return file.Sync()
	})
}

// WriteZeros creates the file.
func (w SpareWriter) WriteZeros() error {
	file, err := w.createFile()
	if err != nil {
		return err
	}
	defer file.Close()
	return w.completeFile(file, SpareChunkBytes, 0, nil)
}

// Recycle prepares a file that has exactly the batches of old, no reader, and durably lost its old name.
func (w SpareWriter) Recycle(old Slice) error {
	table, err := w.computeFingerprints(old)
	if err != nil {
		return err
	}
	file, err := w.Spare.Disk.FileSystem.Open(w.Spare.Path(), filesystem.Update|filesystem.Direct)
	if err != nil {
		return err
	}
	defer file.Close()
	w.Spare.Disk.Queue.AwaitSyncTurn() // The write takes as long as a sync.
	return w.completeFile(file, recycledChunkBytes, old.Length(), table)
}

// computeFingerprints also establishes that no payload of old imitates a batch. The archiver has
// just read the file, so this normally needs only the page cache.
func (w SpareWriter) computeFingerprints(old Slice) (table []byte, err error) {
	d := w.Spare.Disk
	file, err := d.FileSystem.Open(w.Spare.Path(), 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	sizeBytes, err := file.Size()
	if err != nil {
		return nil, err
	}
	if uint64(sizeBytes) != old.Length() {
		return nil, fmt.Errorf("the file has %d bytes, expected %d", sizeBytes, old.Length())
	}
	if cached, hasCache := file.(filesystem.CachedFile); hasCache && d.IsBusyLogDisk() && !cached.IsCached(rangeset.Range{End: old.Length()}) {
		return nil, errUncached
	}
	storage := buffer.Get(int(min(SpareChunkBytes, old.Length())))
	defer storage.Release()
	table = make([]byte, 0, old.Length()/batch.SectorBytes*fingerprintBytes)
	for offset := old.Start; offset < old.End; {
		if err := w.AwaitTurn(old.Length()); err != nil {
			return nil, err
		}
		chunk := storage.Bytes[:min(SpareChunkBytes, old.End-offset)]
		if _, err := d.Queue.ReadAt(diskqueue.Requester{Class: diskqueue.Archive}, file, chunk, int64(offset-old.Start)); err != nil {
			return nil, err
		}
		for block := range slices.Chunk(chunk, batch.Alignment) {
			if batch.IsMisplacedHeader(block, old.Segment.Log, offset) {
				return nil, fmt.Errorf("offset %d of log %v: %w", offset, old.Segment.Log, ErrImitation)
			}
			table = appendFingerprints(table, block)
			offset += batch.Alignment
		}
	}
	return table, nil
}

// encodeTrailer returns what follows the space for batches. table has the fingerprints of the first recycledBytes.
func (w SpareWriter) encodeTrailer(recycledBytes uint64, table []byte) *buffer.Buffer {
	f := footer{id: w.Spare.ID, capacityBytes: w.Spare.CapacityBytes}
	if recycledBytes > 0 {
		f = newCopiedFooter(w.Spare.ID, w.Spare.CapacityBytes)
	}
	trailer := buffer.Get(int(f.computeFileBytes() - w.Spare.CapacityBytes))
	clear(trailer.Bytes)
	lastBlock := trailer.Bytes[len(trailer.Bytes)-footerBytes:]
	copy(lastBlock, f.encode())
	if recycledBytes > 0 {
		for range (w.Spare.CapacityBytes - recycledBytes) / batch.SectorBytes {
			table = binary.LittleEndian.AppendUint32(table, zeroFingerprint)
		}
		copy(trailer.Bytes, lastBlock)
		copy(trailer.Bytes[footerBytes:], appendFingerprints(table, lastBlock))
	}
	return trailer
}

// completeFile writes and syncs everything that follows the first recycledBytes.
func (w SpareWriter) completeFile(file filesystem.File, chunkBytes, recycledBytes uint64, table []byte) error {
	capacityBytes := w.Spare.CapacityBytes
	zeros := buffer.Get(int(max(batch.Alignment, min(chunkBytes, capacityBytes-recycledBytes))))
	defer zeros.Release()
	clear(zeros.Bytes)
	trailer := w.encodeTrailer(recycledBytes, table)
	defer trailer.Release()
	for offset := recycledBytes; offset <= capacityBytes; {
		var buffers [][]byte
		sizeBytes := min(chunkBytes, capacityBytes-offset)
		// A direct write refuses an empty buffer, whose address is not aligned.
		if sizeBytes > 0 {
			buffers = append(buffers, zeros.Bytes[:sizeBytes])
		}
		if offset+sizeBytes == capacityBytes {
			buffers = append(buffers, trailer.Bytes)
			sizeBytes += uint64(len(trailer.Bytes))
		}
		if err := w.AwaitTurn(offset); err != nil {
			return err
		}
		// The space of a spare file stays available, so the disk's measurement is not reduced.
		if err := w.Spare.Disk.TrackOverwrite(diskqueue.Archive, sizeBytes, func() error { return file.WriteBuffers(buffers, int64(offset)) }); err != nil {
			return err
		}
		offset += sizeBytes
	}
	w.Spare.Disk.Queue.AwaitSyncTurn()
	return w.Spare.Disk.TrackWrite(diskqueue.Archive, 0, file.Sync)
}
