package storage

import (
	"cmp"
	"errors"
	"fmt"
	"sort"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// A pack is built in two passes over its segments. The first is sequential, collects the metadata and
// fills the page cache. The second gathers the payloads in the pack's order, so the archive disk only
// writes sequentially, and a log disk that cannot seek is not read again. See journal/packs.md.

// planPack is the first pass. It collects the batches of sources, which are consecutive, that start in
// starts, until isFull. It returns nil if there is none.
func (s *Store) planPack(sources []extentView, starts rangeset.Range, isFull func(*pack.Builder) bool) (builder *pack.Builder, err error) {
	for _, view := range sources {
		scanner := segment.NewCachedScanner(view.Slice)
		isDone := false
		for found := range scanner.ScanRange(rangeset.Range{Start: view.Start, End: starts.End}) {
			switch {
			case s.tasks.IsStopped():
				err = errClosed
			case !found.IsIntact:
				err = s.checkSource(view, found.Range, scanner.Err)
			case found.Start >= starts.Start:
				if builder == nil {
					builder = pack.NewBuilder(view.Segment.Log, found.Start)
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

// checkSource follows a read of the batches in r that failed with cause, or gave invalid bytes if that
// is nil. It marks them as Damaged, so that repair rewrites them, and returns an error.
func (s *Store) checkSource(view extentView, r rangeset.Range, cause error) error {
	if view.extent != nil && (cause == nil || isDamage(cause)) {
		s.markDamaged(view, r)
	}
	return errors.Join(fmt.Errorf("range %v of %s is invalid or unreadable", r, view.Segment.Path()), cause)
}

// packWriter creates one pack file.
type packWriter struct {
	store  *Store
	class  diskqueue.Class
	target segment.Segment
	// onProgress receives the size of each part that was written or read back.
	onProgress func(sizeBytes uint64)
	// existingPath, unless empty, is a file of target that an earlier attempt has left.
	existingPath string
	// isReadBackDeferred leaves the read-back to reclamation, so the caller must delete no other copy.
	isReadBackDeferred bool
	// dispensable is the range of the file in which receive goes on after a block that no copy
	// supplies. invalid holds those blocks.
	dispensable rangeset.Range
	invalid     rangeset.Set

	file filesystem.File
	// latestWrite is nil before the first chunk. err is the first failure of the writes that have been waited for.
	latestWrite *chunkWrite
	err         error
}

// chunkWrite has its result once lock is released.
type chunkWrite struct {
	lock platform.Lock
	err  error
}

// write creates the pack from the chunks that produce passes to writeChunk in order. When it succeeds, the file
// is synced, every block was read back from the device and is valid, and only then did it get its durable name.
func (w *packWriter) write(produce func() error) error {
	d := w.target.Disk
	if err := w.store.disks.EnablePacks(d); err != nil {
		return err
	}
	temporaryPath := w.target.Path() + filesystem.TemporarySuffix
	err := w.openFile()
	if err == nil {
		err = errors.Join(produce(), w.waitForChunk())
		if err == nil {
			err = d.TrackWrite(w.class, 0, w.file.Sync)
		}
		_ = w.file.Close() // A file that gets its name was synced.
	}
	if errors.Is(err, errNoValidBlock) && w.err == nil {
		return err
	}
	if err == nil && !w.isReadBackDeferred {
		err = w.readBack(temporaryPath)
	}
	if err == nil {
		err = d.TrackWrite(w.class, 0, func() error {
			if err := d.FileSystem.Rename(cmp.Or(w.existingPath, temporaryPath), w.target.Path()); err != nil {
				return err
			}
			return d.FileSystem.SyncDirectory(w.target.Directory())
		})
	}
	if err != nil {
		_ = d.Bind(w.class).Remove(temporaryPath) // A file that stays is left to reclamation.
		d.RefreshSpace()
		return fmt.Errorf("write %s: %w", w.target.Path(), err)
	}
	return nil
}

func (w *packWriter) openFile() (err error) {
	if w.existingPath != "" {
		w.file, err = w.target.OpenForUpdate(w.class, w.existingPath)
		return err
	}
	return w.target.Disk.TrackWrite(w.class, 0, func() (err error) {
		w.file, err = w.target.Create(filesystem.TemporarySuffix)
		return err
	})
}

// writeChunk starts to write chunk, which it releases, and waits for the previous one. The disk's
// queue thus has the next chunk when one ends, and need not give that turn to another class.
func (w *packWriter) writeChunk(chunk *buffer.Buffer, fileOffset uint64) error {
	if w.err == nil && w.store.tasks.IsStopped() {
		w.err = errClosed
	}
	if w.err != nil {
		chunk.Release()
		return w.err
	}
	write := &chunkWrite{}
	write.lock.Acquire(w.store.runtime)
	w.store.runtime.Go(func() {
		sizeBytes := uint64(len(chunk.Bytes))
		write.err = w.target.Disk.TrackWrite(w.class, sizeBytes, func() error { return w.file.WriteBuffers([][]byte{chunk.Bytes}, int64(fileOffset)) })
		chunk.Release()
		w.onProgress(sizeBytes)
		write.lock.Release()
	})
	err := w.waitForChunk()
	w.latestWrite = write
	return err
}

func (w *packWriter) waitForChunk() error {
	if write := w.latestWrite; write != nil {
		write.lock.Acquire(w.store.runtime)
		write.lock.Release()
		w.err = cmp.Or(w.err, write.err)
	}
	return w.err
}

func (w *packWriter) readBack(path string) error {
	file, err := w.target.Disk.Bind(w.class).Open(path, filesystem.Direct)
	if err != nil {
		return err
	}
	defer file.Close()
	reader := pack.Reader{ID: w.target.PackID(), File: file}
	header, err := reader.ReadHeader()
	if err != nil {
		return err
	}
	invalid, err := w.store.findInvalidBlocks(reader, selectWholeFile(header.FileBytes()), w.onProgress)
	if len(invalid) > 0 {
		w.store.checksumErrors.Add(1)
		return &pack.InvalidBlocksError{ID: reader.ID, Blocks: invalid}
	}
	return err
}

// gather is the second pass over sources.
func (w *packWriter) gather(layout *pack.Layout, sources []extentView) error {
	findSource := func(offset uint64) extentView {
		return sources[sort.Search(len(sources), func(position int) bool { return sources[position].End > offset })]
	}
	err := layout.Encode(pack.Streams{ChunkBytes: packChunkBytes, WriteChunk: w.writeChunk, ReadLog: func(reads []pack.LogRead) error {
		for _, read := range reads {
			view := findSource(read.Offset)
			if err := w.store.files.ReadLog(view.Requester, view.Segment, read.Destination, read.Offset); err != nil {
				return err // The first pass of the next attempt finds any lasting damage.
			}
		}
		return nil
	}})
	if damage, isDamage := errors.AsType[*pack.DamagedPayloadError](err); isDamage {
		return w.store.checkSource(findSource(damage.Batch.Start), damage.Batch, nil)
	}
	return err
}
