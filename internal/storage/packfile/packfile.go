// Package packfile does the I/O on the files of packs: it builds or receives them, checks their blocks and finds
// the records of damaged ones. It knows no extent, and holds no lock between calls. Package pack defines the format.
package packfile

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/storage/task"
)

// ChunkBytes is the unit in which packs are written and verified. It gives a hard disk
// that has other work 83% of its sequential rate.
const ChunkBytes = 8 << 20

// ReadDepth chunks of a long verification are outstanding, so that the disk's queue always has the next one.
const ReadDepth = 2

// Accessor is safe for concurrent use. Its exported fields are its dependencies, and must not change.
type Accessor struct {
	Runtime platform.Runtime
	// Tasks interrupts long operations when it stops.
	Tasks *task.Group
	Disks *disk.Set
	Files *segment.FileCache
	// ChecksumErrors counts the new packs that read back invalid.
	ChecksumErrors *atomic.Uint64

	// latestDamagedPack is nil, or the pack whose runs were searched last.
	latestDamagedPack atomic.Pointer[damagedPack]
}

// SelectWholeFile returns the range of a file of fileBytes.
func SelectWholeFile(fileBytes uint64) rangeset.Range { return rangeset.Range{End: fileBytes} }

// FindInvalidBlocks reads a range of whole blocks, and calls onRead with the size of each part,
// concurrently. A part that cannot be read is invalid.
func (a *Accessor) FindInvalidBlocks(reader pack.Reader, blocks rangeset.Range, onRead func(sizeBytes uint64)) (invalid rangeset.Set, err error) {
	var mutex sync.Mutex
	chunkCount := (blocks.Length() + ChunkBytes - 1) / ChunkBytes
	platform.RunParallel(a.Runtime, int(chunkCount), ReadDepth, func(number int) {
		start := blocks.Start + uint64(number)*ChunkBytes
		part := rangeset.Range{Start: start, End: min(start+ChunkBytes, blocks.End)}
		found, partErr := a.checkChunk(reader, part)
		onRead(part.Length())
		mutex.Lock()
		defer mutex.Unlock()
		invalid = invalid.Union(found)
		err = cmp.Or(err, partErr)
	})
	if err != nil {
		return nil, err
	}
	return invalid, nil
}

// checkChunk is FindInvalidBlocks with one read.
func (a *Accessor) checkChunk(reader pack.Reader, blocks rangeset.Range) (invalid rangeset.Set, err error) {
	if a.Tasks.IsStopped() {
		return nil, task.ErrStopped
	}
	chunk, err := reader.ReadOwnedBlocks(blocks)
	defer chunk.Release()
	switch {
	case err == nil:
		return reader.ID.FindInvalidBlocks(chunk.Bytes, blocks.Start), nil
	case disk.IsDamage(err):
		return rangeset.Set{blocks}, nil
	}
	return nil, err
}

// AreBlocksValid reports whether the device has valid copies of the blocks that selectBlocks
// chooses. It marks nothing, so after false the caller must examine the pack.
func (a *Accessor) AreBlocksValid(view segment.Slice, selectBlocks func(pack.Reader) (rangeset.Set, error)) bool {
	return view.IsReadable && view.Segment.WithPackReader(view.Requester.Class, func(reader pack.Reader) error {
		blocks, err := selectBlocks(reader)
		for _, r := range blocks {
			if invalid, err := a.FindInvalidBlocks(reader, r, func(uint64) {}); err != nil || len(invalid) > 0 {
				return pack.ErrCorrupt
			}
		}
		return err
	}) == nil
}

// ReadSummary derives a damaged summary from the runs.
func ReadSummary(class diskqueue.Class, file segment.Segment) (*index.Summary, error) {
	return ReadSummaryWith(class, file, ReadOrRecoverSummary)
}

// ReadOrRecoverSummary is ReadSummary for an open file.
func ReadOrRecoverSummary(reader pack.Reader, header pack.Header) (*index.Summary, error) {
	summary, err := reader.ReadSummary(header)
	if errors.Is(err, pack.ErrCorrupt) {
		return reader.RecoverSummary(header)
	}
	return summary, err
}

// ReadSummaryWith opens file, recovers its header and calls read.
func ReadSummaryWith(class diskqueue.Class, file segment.Segment, read func(pack.Reader, pack.Header) (*index.Summary, error)) (summary *index.Summary, err error) {
	err = file.WithPackReader(class, func(reader pack.Reader) error {
		header, err := reader.RecoverHeader()
		if err == nil {
			summary, err = read(reader, header)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read the summary of %s: %w", file.Path(), err)
	}
	return summary, nil
}

// IgnoreCorruption returns err, or nil if that is pack.ErrCorrupt.
func IgnoreCorruption(err error) error {
	if errors.Is(err, pack.ErrCorrupt) {
		return nil
	}
	return err
}
