package cli

// This file writes the output of cat and of ls --follow.

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
)

const catBufferBytes = 64 << 10

// blobOutput writes blobs, or the lines of new objects, to stdout.
//
// Invariant: position has only blobs that end within consumedBytes.
type blobOutput struct {
	stdout io.Writer
	// storedFile is stdout if that is a regular file, or else nil.
	storedFile                     *os.File
	isJSON, isFramed, isUnbuffered bool
	needsConfirmations             bool
	// isInFrame is true while the rest of a split frame is missing.
	isInFrame bool
	header    [frameHeaderBytes]byte
	// line has the JSON of the last blob, or of the last piece of a frame.
	line        bytes.Buffer
	lineEncoder frontend.BlobLineEncoder
	// positionPath is empty without a position file.
	positionPath string

	// buffered writes to the blobOutput itself, which counts writtenBytes.
	buffered     *bufio.Writer
	writtenBytes int64
	// endOffset is where storedFile ended after the last write. No other writer's bytes follow the first sharedBytes of this run.
	endOffset, sharedBytes int64

	// mutex guards the other fields. It is not held during a write, which a consumer can block.
	mutex    sync.Mutex
	position client.Position
	// consumedBytes is what stdout has accepted, or with needsConfirmations what the consumer has confirmed.
	consumedBytes int64
	// unconsumed has the blobs that end after consumedBytes, and completeBytes is the end of the last other one.
	unconsumed    []outputItem
	completeBytes int64
	// savedPosition points to position, or to that of other items.
	savedPosition any
	// savedBytes is the end of the last blob in the position file.
	savedBytes int64
	// saveTimer is nil unless position has unsaved blobs.
	saveTimer *time.Timer
	// saveError is the first failure to save the position.
	saveError error
}

type outputItem struct {
	blob client.Blob
	// addToPosition is nil for a blob. It also covers the earlier items of chain.
	addToPosition func()
	chain         int
	endBytes      int64
}

func newBlobOutput(stdout io.Writer, isJSON, isUnbuffered bool, positionPath string) *blobOutput {
	o := &blobOutput{stdout: stdout, isJSON: isJSON, isUnbuffered: isUnbuffered, positionPath: positionPath}
	if file, isFile := stdout.(*os.File); isFile && transfer.IsStoredFile(file) {
		o.storedFile = file
	}
	o.savedPosition = &o.position
	o.buffered = bufio.NewWriterSize(o, catBufferBytes)
	return o
}

// copyBlobs writes what Cat returns. The end of ctx stops it only between two blobs or frames.
func (o *blobOutput) copyBlobs(ctx context.Context, store *client.Client, prefix string, options []client.CatOption) (isEmpty bool, err error) {
	catContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	// isSplit is set before a check of ctx, so either that check or this function sees the other.
	var isSplit atomic.Bool
	defer context.AfterFunc(ctx, func() {
		if !isSplit.Load() {
			cancel()
		}
	})()
	isEmpty = true
	for blob, err := range store.Cat(catContext, prefix, options...) {
		isEmpty = false
		isSplit.Store(blob.Remaining > 0)
		if err == nil && !o.isInFrame {
			err = ctx.Err()
		}
		if err == nil {
			err = o.writeBlob(blob)
		}
		if err == nil && !o.isInFrame {
			err = ctx.Err()
		}
		if err != nil {
			return false, err
		}
	}
	return isEmpty, nil
}

func (o *blobOutput) writeBlob(blob client.Blob) error {
	data := blob.Data
	if o.isJSON {
		o.line.Reset()
		if err := o.lineEncoder.Encode(&o.line, blob); err != nil {
			return err
		}
		data = o.line.Bytes()
	}
	var header []byte
	if o.isFramed && !o.isInFrame {
		header = binary.LittleEndian.AppendUint64(o.header[:0], uint64(len(data))+uint64(blob.Remaining))
	}
	o.isInFrame = blob.Remaining > 0
	return o.writeItem(outputItem{blob: blob}, header, data, blob.HasReadySuccessor)
}

// writeItem writes header and data, which may both be empty. Unless o.isInFrame, they complete item.
func (o *blobOutput) writeItem(item outputItem, header, data []byte, hasReadySuccessor bool) error {
	if o.positionPath != "" && !o.isInFrame {
		item.endBytes = o.writtenBytes + int64(o.buffered.Buffered()+len(header)+len(data))
		o.queueItem(item)
	}
	_, _ = o.buffered.Write(header) // The next call repeats its error.
	if _, err := o.buffered.Write(data); err != nil {
		return err
	}
	if len(data) == 0 && o.buffered.Buffered() == 0 {
		_, err := o.Write(nil) // An empty item is complete without a flush.
		return err
	}
	if !o.isUnbuffered || hasReadySuccessor {
		return nil
	}
	return o.buffered.Flush()
}

// queueItem adds item to unconsumed. An omitted object has no bytes, so no full pipe limits their number. It
// replaces the item of its chain that ends at the same offset, since the consumer confirms both at once.
func (o *blobOutput) queueItem(item outputItem) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for index, queued := range slices.Backward(o.unconsumed) {
		if item.addToPosition == nil || queued.endBytes != item.endBytes {
			break
		}
		if queued.chain == item.chain {
			o.unconsumed[index] = item
			return
		}
	}
	o.unconsumed = append(o.unconsumed, item)
}

// Write passes data to stdout, and adds the blobs that this completes to the position.
func (o *blobOutput) Write(data []byte) (int, error) {
	count, err := o.stdout.Write(data)
	o.writtenBytes += int64(count)
	if o.storedFile != nil && o.positionPath != "" && count > 0 {
		offset, seekError := o.storedFile.Seek(0, io.SeekCurrent)
		if seekError != nil || offset != o.endOffset+int64(count) {
			o.sharedBytes = o.writtenBytes
		}
		o.endOffset = offset
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.needsConfirmations {
		o.consumedBytes = o.writtenBytes
	}
	return count, cmp.Or(err, o.completeItems())
}

// close flushes the output and saves the position, also after a failed write.
func (o *blobOutput) close() error {
	// On a full disk, the torn blob's space may be what the position file needs.
	err := cmp.Or(o.buffered.Flush(), o.truncateOutput(o.completeBytes), o.commitBlobs())
	return cmp.Or(err, o.truncateOutput(o.savedBytes))
}
