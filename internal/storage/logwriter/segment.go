package logwriter

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// openSegment is a segment from its creation until Owner.OnClose. The task that has set isWriting
// may use file and read the other fields without Writer.mutex, except isClosing.
type openSegment struct {
	segment.Segment
	// spare is the file that the segment overwrites, or zero if it grows by appending.
	spare disk.Spare
	index *index.Builder
	// file is nil until the first write.
	file filesystem.File
	// end is the log offset after the synced batches.
	end uint64
	// No write starts once isClosing is set.
	isWriting, isClosing, hasFailedWrite bool
}

func (o *openSegment) isEmpty() bool         { return o.end == o.Start }
func (o *openSegment) overwritesSpare() bool { return o.spare.Disk != nil }

// fits reports whether the file can take b.
func (o *openSegment) fits(b *batch.Batch) bool {
	return !o.overwritesSpare() || b.Range().End-o.Start <= o.spare.CapacityBytes
}

// beginClose needs Writer.mutex. Unless a write is in progress, it appends o to idle, for which the caller must call finishClose.
func (o *openSegment) beginClose(idle []*openSegment) []*openSegment {
	o.isClosing = true
	if o.isWriting {
		return idle
	}
	return append(idle, o)
}

// writeAndSync stores batches at o.end, and creates the file if it is the first write.
func (w *Writer) writeAndSync(o *openSegment, batches []*batch.Batch) (err error) {
	buffers, storage := make([][]byte, len(batches)), make([]*buffer.Buffer, len(batches))
	for position, b := range batches {
		buffers[position], storage[position] = b.Bytes, b.Storage
	}
	if slices.Contains(storage, nil) {
		storage = nil
	}
	isNew := o.file == nil
	if isNew {
		if o.file, err = w.createFile(o); err != nil {
			return err
		}
	}
	if err := filesystem.WriteSharedAndSync(o.file, buffers, storage, int64(o.end-o.Start)); err != nil || !isNew {
		return err
	}
	return o.Disk.FileSystem.SyncDirectory(o.Directory())
}

func (w *Writer) createFile(o *openSegment) (filesystem.File, error) {
	flags := filesystem.Direct
	// A hard disk that takes the live log has no time left for the archiver to read it.
	if w.Disks.HasArchive() && o.Disk.Queue.Status().IsSeekLimited {
		flags = 0
	}
	if o.overwritesSpare() {
		return o.OpenSpare(o.spare, flags)
	}
	return o.CreateWithFlags(flags)
}
