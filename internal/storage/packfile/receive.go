package packfile

import (
	"cmp"
	"iter"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
)

const (
	// ReceiveChunkBytes is the size of a fetch. receiveDepth chunks are fetched while another one is written.
	ReceiveChunkBytes = 4 << 20
	receiveDepth      = 3
	// A power loss costs a transfer at most receiveSyncBytes. Each sync stalls a hard disk's transfer for about 80 ms.
	receiveSyncBytes = 1 << 30
)

// Receive writes the blocks from the first invalid one of the file on. fetchLocal yields those of the file that it replaces.
func (w *Writer) Receive(header pack.Header, fetch, fetchLocal Fetch) error {
	a := w.accessor
	id := w.Target.PackID()
	var existing *pack.Reader
	var start uint64
	if w.ExistingPath != "" {
		file, err := w.Target.Disk.Bind(w.Class).Open(w.ExistingPath, filesystem.Direct)
		if err != nil {
			return err
		}
		defer file.Close()
		existing = &pack.Reader{ID: id, File: file}
		if start, err = w.measureValidPrefix(*existing, header); err != nil {
			return err
		}
	}
	// mutex guards writtenEnd and err.
	var mutex sync.Mutex
	var changed platform.Condition
	var err error
	writtenEnd := start
	waitUntil := func(timeout time.Duration, predicate func() bool) bool {
		mutex.Lock()
		defer mutex.Unlock()
		return changed.WaitUntil(a.Runtime, &mutex, timeout, predicate)
	}
	chunkCount := (header.FileBytes() - start + ReceiveChunkBytes - 1) / ReceiveChunkBytes
	platform.RunParallel(a.Runtime, int(chunkCount), receiveDepth, func(number int) {
		chunkStart := start + uint64(number)*ReceiveChunkBytes
		blocks := rangeset.Range{Start: chunkStart, End: min(chunkStart+ReceiveChunkBytes, header.FileBytes())}
		hasFailed := func() bool { return err != nil }
		if waitUntil(0, hasFailed) {
			return
		}
		var isExistingUnreadable bool
		data, invalid := FetchValidBlocks(id, blocks, addLocalBlocks(fetch, fetchLocal, existing, func() { isExistingUnreadable = true }))
		waitUntil(platform.NoTimeout, func() bool { return writtenEnd == blocks.Start || hasFailed() })
		var chunkErr error
		switch {
		case waitUntil(0, hasFailed):
			data.Release()
		case data == nil || len(invalid.Subtract(rangeset.Set{}.Add(w.Dispensable))) > 0:
			data.Release()
			chunkErr = NewNoValidBlockError(id, invalid)
		case isExistingUnreadable && len(invalid) > 0 && w.ExistingPath == w.Target.Path():
			// A read error may end, and a complete file may have the last valid copy of those blocks.
			w.Invalid = w.Invalid.Union(invalid)
			if chunkErr = w.waitForChunk(); chunkErr == nil {
				chunkErr = w.Target.Disk.WriteRanges(w.Class, w.file, data, blocks.Start, invalid.Gaps(blocks))
			}
			data.Release()
		default:
			w.Invalid = w.Invalid.Union(invalid)
			chunkErr = w.writeAndSyncChunk(data, blocks)
		}
		mutex.Lock()
		defer mutex.Unlock()
		writtenEnd = blocks.End
		err = cmp.Or(err, chunkErr)
		changed.Broadcast()
	})
	return err
}

// addLocalBlocks extends fetch with the blocks that the new file replaces: those of existing, which may be nil,
// and those of fetchLocal. If no peer answers it yields nothing, which interrupts the transfer.
// It calls onReadError if it cannot read existing.
func addLocalBlocks(fetch, fetchLocal Fetch, existing *pack.Reader, onReadError func()) Fetch {
	return func(blocks rangeset.Range) iter.Seq[*buffer.Buffer] {
		return func(yield func(*buffer.Buffer) bool) {
			hasAnswer := false
			for data := range fetch(blocks) {
				hasAnswer = true
				if !yield(data) {
					return
				}
			}
			if !hasAnswer {
				return
			}
			if existing != nil {
				data := buffer.Get(int(blocks.Length()))
				if existing.ReadBlocks(data.Bytes, blocks.Start) != nil {
					data.Release()
					onReadError()
				} else if !yield(data) {
					return
				}
			}
			fetchLocal(blocks)(yield)
		}
	}
}

// ListDamagedBatches returns the batches that depend on w.Invalid, once the file has its name.
func (w *Writer) ListDamagedBatches(header pack.Header) (damaged rangeset.Set) {
	if len(w.Invalid) > 0 && w.Target.WithPackReader(w.Class, func(reader pack.Reader) (err error) {
		damaged, err = reader.ListAffectedBatches(header, w.Invalid)
		return err
	}) != nil {
		return rangeset.Set{w.Target.PackID().Range}
	}
	return damaged
}

// writeAndSyncChunk syncs only if blocks reaches a multiple of receiveSyncBytes.
func (w *Writer) writeAndSyncChunk(data *buffer.Buffer, blocks rangeset.Range) error {
	if err := w.writeChunk(data, blocks.Start); err != nil || blocks.Start/receiveSyncBytes == blocks.End/receiveSyncBytes {
		return err
	}
	if err := w.waitForChunk(); err != nil {
		return err
	}
	return w.Target.Disk.TrackWrite(w.Class, 0, w.file.Sync)
}

// measureValidPrefix reads what an earlier attempt has left on the device.
func (w *Writer) measureValidPrefix(reader pack.Reader, header pack.Header) (sizeBytes uint64, err error) {
	for sizeBytes < header.FileBytes() {
		blocks := rangeset.Range{Start: sizeBytes, End: min(sizeBytes+ChunkBytes, header.FileBytes())}
		invalid, err := w.accessor.FindInvalidBlocks(reader, blocks, w.OnProgress)
		if err != nil {
			return 0, err
		}
		if len(invalid) > 0 {
			return invalid[0].Start, nil
		}
		sizeBytes = blocks.End
	}
	return sizeBytes, nil
}
