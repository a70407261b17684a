package transfer

import (
	"cmp"
	"os"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
)

const (
	directWriteBytes = 4 << 20
	directWriteDepth = 4
	// directSyncBytes bounds what a power loss takes from an interrupted download.
	directSyncBytes = 16 * directWriteBytes
	// directThresholdBytes is the smallest file that bypasses the page cache. Only
	// one such file is in flight, which bounds the memory of the write buffers.
	directThresholdBytes = budgetBytes
)

// directWriter fills a new file with concurrent, aligned writes that bypass the page
// cache. The disk then works during the download instead of in the final sync.
// The caller must end with Close.
type directWriter struct {
	file *os.File
	// slots are used in turn. Slot index%directWriteDepth holds the block at
	// offset index*directWriteBytes.
	slots     [directWriteDepth]directSlot
	sizeBytes int64
}

type directSlot struct {
	block *buffer.Buffer
	// result is nil unless a write of block is in flight.
	result chan error
}

func newDirectWriter(file *os.File, sizeBytes int64) *directWriter {
	// Both are optimizations that a filesystem may refuse. Writes that extend a
	// file would run one at a time.
	setDirectIO(file, true)
	_ = file.Truncate(sizeBytes)
	w := &directWriter{file: file}
	for index := range w.slots {
		w.slots[index].block = buffer.Get(directWriteBytes)
	}
	return w
}

func (w *directWriter) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) {
		slot, start := w.findSlot()
		if err := slot.waitForWrite(); err != nil {
			return writtenBytes, err
		}
		count := copy(slot.block.Bytes[start:], data[writtenBytes:])
		if start+count == directWriteBytes {
			w.startWrite()
		}
		writtenBytes += count
		w.sizeBytes += int64(count)
	}
	return writtenBytes, nil
}

// findSlot returns the slot for the next byte, and that byte's index in its block.
func (w *directWriter) findSlot() (slot *directSlot, start int) {
	return &w.slots[w.sizeBytes/directWriteBytes%directWriteDepth], int(w.sizeBytes % directWriteBytes)
}

func (w *directWriter) startWrite() {
	slot, start := w.findSlot()
	offset := w.sizeBytes - int64(start)
	result := make(chan error, 1)
	slot.result = result
	go func() {
		_, err := w.file.WriteAt(slot.block.Bytes[:directWriteBytes], offset)
		if err == nil && (offset+directWriteBytes)%directSyncBytes == 0 {
			err = w.file.Sync()
		}
		result <- err
	}()
}

func (s *directSlot) waitForWrite() (err error) {
	if s.result != nil {
		err = <-s.result
		s.result = nil
	}
	return err
}

// Close waits for all writes, and writes the last block through the page cache, which needs
// no padding. It leaves the file open for buffered access.
func (w *directWriter) Close() (err error) {
	for index := range w.slots {
		defer w.slots[index].block.Release()
		err = cmp.Or(err, w.slots[index].waitForWrite())
	}
	setDirectIO(w.file, false)
	if slot, length := w.findSlot(); err == nil && length > 0 {
		_, err = w.file.WriteAt(slot.block.Bytes[:length], w.sizeBytes-int64(length))
	}
	return err
}
