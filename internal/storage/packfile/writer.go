package packfile

import (
	"cmp"
	"errors"
	"fmt"
	"sort"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/storage/task"
)

// A pack is built in two passes over its segments. The first is sequential, collects the metadata and
// fills the page cache. The second gathers the payloads in the pack's order, so the archive disk only
// writes sequentially, and a log disk that cannot seek is not read again. See journal/packs.md.

// Source is a range of a segment from which a pack is built.
type Source struct {
	segment.Slice
	// MarkDamaged, unless nil, receives each range of batches that is invalid or unreadable.
	MarkDamaged func(rangeset.Range)
}

// ReportFailure follows a read of the batches in r that failed with cause, or gave invalid bytes if that
// is nil. It marks them as Damaged, so that repair rewrites them, and returns an error.
func (s Source) ReportFailure(r rangeset.Range, cause error) error {
	if s.MarkDamaged != nil && (cause == nil || disk.IsDamage(cause)) {
		s.MarkDamaged(r)
	}
	return errors.Join(fmt.Errorf("range %v of %s is invalid or unreadable", r, s.Segment.Path()), cause)
}

// Plan is the first pass. It collects the batches of sources, which are consecutive, that start in
// starts, until isFull. It returns nil if there is none.
func (a *Accessor) Plan(sources []Source, starts rangeset.Range, isFull func(*pack.Builder) bool) (builder *pack.Builder, err error) {
	for _, source := range sources {
		scanner := segment.NewCachedScanner(source.Slice)
		isDone := false
		for found := range scanner.ScanRange(rangeset.Range{Start: source.Start, End: starts.End}) {
			switch {
			case a.Tasks.IsStopped():
				err = task.ErrStopped
			case !found.IsIntact:
				err = source.ReportFailure(found.Range, scanner.Err)
			case found.Start >= starts.Start:
				if builder == nil {
					builder = pack.NewBuilder(source.Segment.Log, found.Start)
				}
				err = builder.Add(found.Batch)
				isDone = isFull(builder)
			}
			if isDone || err != nil {
				break
			}
		}
		scanner.Close()
		if isDone || err != nil {
			break
		}
	}
	return builder, err
}

// Writer creates one pack file. Its exported fields may be set before Write.
type Writer struct {
	Class  diskqueue.Class
	Target segment.Segment
	// OnProgress receives the size of each part that was written or read back.
	OnProgress func(sizeBytes uint64)
	// ExistingPath, unless empty, is a file of Target that an earlier attempt has left.
	ExistingPath string
	// IsReadBackDeferred leaves the read-back to reclamation, so the caller must delete no other copy.
	IsReadBackDeferred bool
	// Dispensable is the range of the file in which Receive goes on after a block that no copy
	// supplies. Receive adds those blocks to Invalid.
	Dispensable rangeset.Range
	Invalid     rangeset.Set

	accessor *Accessor
	file     filesystem.File
	// latestWrite is nil before the first chunk. err is the first failure of the writes that have been waited for.
	latestWrite *chunkWrite
	err         error
}

// NewWriter does no I/O.
func (a *Accessor) NewWriter(class diskqueue.Class, target segment.Segment) *Writer {
	return &Writer{Class: class, Target: target, OnProgress: func(uint64) {}, accessor: a}
}

// chunkWrite has had its turn in the disk's queue once queued is released, and has its result once running is.
type chunkWrite struct {
	queued, running platform.Lock
	err             error
}

// wait returns the result. It does nothing if c is nil.
func (c *chunkWrite) wait(runtime platform.Runtime) error {
	if c == nil {
		return nil
	}
	c.running.Acquire(runtime)
	defer c.running.Release()
	return c.err
}

// Write creates the pack with produce, which calls Gather or Receive. When it succeeds, the file
// is synced, every block was read back from the device and is valid, and only then did it get its durable name.
func (w *Writer) Write(produce func() error) error {
	d := w.Target.Disk
	if err := w.accessor.Disks.EnablePacks(d); err != nil {
		return err
	}
	temporaryPath := w.Target.Path() + filesystem.TemporarySuffix
	err := w.openFile()
	if err == nil {
		err = errors.Join(produce(), w.waitForChunk())
		if err == nil {
			err = d.TrackWrite(w.Class, 0, w.file.Sync)
		}
		_ = w.file.Close() // A file that gets its name was synced.
	}
	if errors.Is(err, ErrNoValidBlock) && w.err == nil {
		return err
	}
	if err == nil && !w.IsReadBackDeferred {
		err = w.ReadBack(temporaryPath)
	}
	if err == nil {
		err = d.TrackWrite(w.Class, 0, func() error {
			if err := d.FileSystem.Rename(cmp.Or(w.ExistingPath, temporaryPath), w.Target.Path()); err != nil {
				return err
			}
			return d.FileSystem.SyncDirectory(w.Target.Directory())
		})
	}
	if err != nil {
		_ = d.Bind(w.Class).Remove(temporaryPath) // A file that stays is left to reclamation.
		d.RefreshSpace()
		return fmt.Errorf("write %s: %w", w.Target.Path(), err)
	}
	return nil
}

func (w *Writer) openFile() (err error) {
	if w.ExistingPath != "" {
		w.file, err = w.Target.OpenForUpdate(w.Class, w.ExistingPath)
		return err
	}
	return w.Target.Disk.TrackWrite(w.Class, 0, func() (err error) {
		w.file, err = w.Target.Create(filesystem.TemporarySuffix)
		return err
	})
}

// writeChunk starts to write chunk, which it releases, and waits for the previous one. The disk's
// queue thus has the next chunk when one ends, and need not give that turn to another class. The chunks reach
// the file in order, so a hard disk does not seek, and an interrupted transfer leaves no hole.
func (w *Writer) writeChunk(chunk *buffer.Buffer, fileOffset uint64) error {
	if w.err == nil && w.accessor.Tasks.IsStopped() {
		w.err = task.ErrStopped
	}
	if w.err != nil {
		chunk.Release()
		return w.err
	}
	runtime, previous, write := w.accessor.Runtime, w.latestWrite, &chunkWrite{}
	if previous != nil {
		previous.queued.Acquire(runtime)
	}
	write.queued.Acquire(runtime)
	write.running.Acquire(runtime)
	runtime.Go(func() {
		sizeBytes := uint64(len(chunk.Bytes))
		// The queue refuses no write of the server itself.
		write.err = w.Target.Disk.TrackWrite(w.Class, sizeBytes, func() error {
			write.queued.Release()
			_ = previous.wait(runtime) // waitForChunk reports it.
			return filesystem.WriteShared(w.file, chunk, int64(fileOffset))
		})
		chunk.Release()
		w.OnProgress(sizeBytes)
		write.running.Release()
	})
	err := w.waitForChunk()
	w.latestWrite = write
	return err
}

func (w *Writer) waitForChunk() error {
	w.err = cmp.Or(w.err, w.latestWrite.wait(w.accessor.Runtime))
	return w.err
}

// ReadBack fails unless each block of the file of w.Target at path is valid on the device.
func (w *Writer) ReadBack(path string) error {
	file, err := w.Target.Disk.Bind(w.Class).Open(path, filesystem.Direct)
	if err != nil {
		return err
	}
	defer file.Close()
	reader := pack.Reader{ID: w.Target.PackID(), File: file}
	header, err := reader.ReadHeader()
	if err != nil {
		return err
	}
	invalid, err := w.accessor.FindInvalidBlocks(reader, SelectWholeFile(header.FileBytes()), w.OnProgress)
	if len(invalid) > 0 {
		w.accessor.ChecksumErrors.Add(1)
		return &pack.InvalidBlocksError{ID: reader.ID, Blocks: invalid}
	}
	return err
}

// Gather is the second pass over sources.
func (w *Writer) Gather(layout *pack.Layout, sources []Source) error {
	findSource := func(offset uint64) Source {
		return sources[sort.Search(len(sources), func(position int) bool { return sources[position].End > offset })]
	}
	err := layout.Encode(pack.Streams{ChunkBytes: ChunkBytes, WriteChunk: w.writeChunk, ReadLog: func(reads []pack.LogRead) error {
		for _, read := range reads {
			source := findSource(read.Offset)
			if err := w.accessor.Files.ReadLog(source.Requester, source.Segment, read.Destination, read.Offset); err != nil {
				return err // The first pass of the next attempt finds any lasting damage.
			}
		}
		return nil
	}})
	if damage, isDamage := errors.AsType[*pack.DamagedPayloadError](err); isDamage {
		return findSource(damage.Batch.Start).ReportFailure(damage.Batch, nil)
	}
	return err
}
