package client

// This file lets an upload reuse the blobs of an earlier attempt (journal/sync.md).
//
// A checkpoint is a sequence of independent lines, each the hex form of:
//
//	kind (1 byte), content offset (varint), key (16), tag (16), body, checksum (8)
//
// A requestLine precedes each append. Its body is the writer (16), the sequence (varint) and the
// length (varint). A receiptLine follows it. Its body is a manifest.Node with one pointer.
// The checksum also covers the cluster ID and the object's name. A line that fails it is ignored.

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	receiptLine = 1
	requestLine = 2

	// These bound the search for a blob without a receipt. An append leaves the first chains
	// of its ranking only if all of them are impaired or busy.
	maxRecordedRequests = 4
	maxSearchedChains   = 8

	// An upload that must stop abandons a call of its checkpoint's storage that has run for checkpointStallTimeout.
	checkpointStallTimeout = 50 * time.Millisecond
)

// WithCheckpoint makes an upload resumable. The upload reads storage to its end, and then
// appends a line to it before and after each blob. Calls of Write may overlap. The upload returns only once they have ended,
// unless its context has ended and a call has stalled for 50 ms. A file opened with os.O_RDWR|os.O_CREATE|os.O_APPEND|os.O_SYNC survives a reboot.
//
// The caller always passes the whole content. A recorded blob is not sent again if the
// content has the same bytes at its offset, and the cluster can still read it. So a
// checkpoint that is outdated, damaged or another upload's costs only time. The caller
// deletes it once the object exists.
func WithCheckpoint(storage io.ReadWriter) PutOption {
	return uploadOption(func(u *upload) { u.checkpoint.storage = storage })
}

// StageObject stores the blobs of the object called name without creating it. A later
// PutObject with the same checkpoint sends only the blobs whose content has changed.
// It stores nothing if the content fits into a manifest, or if the object exists.
func (c *Client) StageObject(ctx context.Context, name string, r io.Reader, checkpoint io.ReadWriter, options ...PutOption) error {
	if checkpoint == nil {
		return protocol.Errorf(ErrInvalidArgument, "checkpoint is nil, so nothing could find the blobs of object %q", name)
	}
	u, err := c.startUpload(ctx, name, r, append(slices.Clip(options), WithCheckpoint(checkpoint)))
	if err != nil {
		return err
	}
	defer u.close()
	if u.isExhausted {
		return nil
	}
	if _, err := u.openExisting(ctx); !errors.Is(err, ErrNotFound) {
		return err
	}
	return u.appendContent(ctx, func(manifest.BlobPointer) error { return nil })
}

// checkpoint records the blobs of an upload. Without storage it records nothing.
// After loadCheckpoint, it is safe for concurrent use.
type checkpoint struct {
	storage io.ReadWriter
	client  *Client
	// ctx is that of the caller, not of a task, since an upload that only fails must wait for storage.
	ctx context.Context
	// scope is the checksum of the cluster ID and the object's name.
	scope Checksum
	// blobs has the last line for each content offset, and offsets has its keys in order.
	blobs   map[uint64]recordedBlob
	offsets []uint64
	// unavailableChains has as keys the IDs of the chains that isBlobReadable has waited for in vain.
	unavailableChains sync.Map

	// writeCount is the number of running calls of writeLine. Each notifies writeEnded.
	writeCount atomic.Int64
	writeEnded platform.Signal
	isClosed   atomic.Bool
}

var errCheckpointClosed = errors.New("the upload has returned, so its checkpoint is closed")

// callStorage runs call on another task, because an io.ReadWriter cannot be interrupted.
func (c *checkpoint) callStorage(call func() error) error {
	var hasStarted atomic.Bool
	var err error
	ended := c.client.runtime.NewSignal()
	c.client.runtime.Go(func() {
		hasStarted.Store(true)
		err = call()
		ended.Notify()
	})
	for {
		wasRunning := hasStarted.Load()
		if ended.Wait(context.Background(), checkpointStallTimeout) {
			return err
		}
		if cause := c.client.findStopCause(c.ctx); cause != nil && wasRunning {
			return newExpiryError(cause, protocol.Errorf(ErrUnavailable, "the checkpoint's storage has stalled"))
		}
	}
}

// close waits for the running calls of writeLine, and refuses later ones, since canceled tasks outlive their upload.
// A blob whose receipt is refused still has its requestLine.
func (c *checkpoint) close() {
	c.isClosed.Store(true)
	for c.writeCount.Load() > 0 {
		c.writeEnded.Wait(context.Background(), platform.NoTimeout)
	}
}

// recordedBlob is one line of a checkpoint.
type recordedBlob struct {
	contentOffset uint64
	// tag is the GMAC of the blob under the random key. Unlike the pointer's CRC it tells
	// any two contents apart, at a fraction of the cost of a second SHA-256.
	key, tag [aes.BlockSize]byte
	// pointer has only its Length unless there is a receipt.
	pointer manifest.BlobPointer
	// requests has the appends since the last receipt, newest first. Any of them may have committed.
	requests []record.RequestID
}

func (b *recordedBlob) hasReceipt() bool { return len(b.requests) == 0 }

func (b *recordedBlob) computeTag(data []byte) [aes.BlockSize]byte {
	block, _ := aes.NewCipher(b.key[:]) // The key has a valid size.
	mac, _ := cipher.NewGCM(block)      // The block has the size that GCM needs.
	return [aes.BlockSize]byte(mac.Seal(nil, make([]byte, mac.NonceSize()), nil, data))
}

func (u *upload) loadCheckpoint(ctx context.Context) error {
	c := &u.checkpoint
	if c.storage == nil {
		return nil
	}
	c.client, c.ctx = u.client, ctx
	c.writeEnded = u.client.runtime.NewSignal()
	clusterID, err := u.client.ClusterID(ctx)
	if err != nil {
		return err
	}
	c.scope = checksum.Compute(codec.AppendString(codec.AppendString(nil, clusterID), u.name))
	var lines []byte
	err = c.callStorage(func() (err error) {
		lines, err = io.ReadAll(c.storage)
		return err
	})
	if err != nil {
		return fmt.Errorf("read the checkpoint of object %q: %w", u.name, err)
	}
	c.blobs = map[uint64]recordedBlob{}
	for line := range bytes.FieldsSeq(lines) {
		if blob, isValid := c.decodeLine(line); isValid {
			c.addLine(blob)
		}
	}
	c.offsets = slices.Sorted(maps.Keys(c.blobs))
	return nil
}

// addLine keeps the requests of the earlier lines for the same bytes.
func (c *checkpoint) addLine(blob recordedBlob) {
	if earlier := c.blobs[blob.contentOffset]; earlier.key == blob.key && earlier.tag == blob.tag && !blob.hasReceipt() {
		blob.requests = append(blob.requests, earlier.requests[:min(len(earlier.requests), maxRecordedRequests-1)]...)
	}
	c.blobs[blob.contentOffset] = blob
}

// writeLine starts with a line break too, which ends a line that a crash has torn.
func (c *checkpoint) writeLine(kind byte, blob recordedBlob, body []byte) error {
	c.writeCount.Add(1)
	defer func() {
		c.writeCount.Add(-1)
		c.writeEnded.Notify()
	}()
	if c.isClosed.Load() {
		return errCheckpointClosed
	}
	encoded := slices.Concat(codec.AppendVarint([]byte{kind}, blob.contentOffset), blob.key[:], blob.tag[:], body)
	line := fmt.Appendf(nil, "\n%x\n", codec.AppendUint64(encoded, uint64(c.scope.Extend(encoded))))
	if err := c.callStorage(func() error { return writeAll(c.storage, line) }); err != nil {
		return fmt.Errorf("write the checkpoint: %w", err)
	}
	return nil
}

func (c *checkpoint) writeRequest(blob recordedBlob, request record.RequestID) error {
	return c.writeLine(requestLine, blob, codec.AppendVarint(codec.AppendVarint(request.Writer[:], request.Sequence), blob.pointer.Length))
}

func (c *checkpoint) writeReceipt(blob recordedBlob, pointer manifest.BlobPointer) error {
	pointer.Span = pointer.Length
	return c.writeLine(receiptLine, blob, manifest.Node{Height: 1, Pointers: []manifest.BlobPointer{pointer}}.Append(nil))
}

func (c *checkpoint) decodeLine(line []byte) (blob recordedBlob, isValid bool) {
	encoded, err := hex.AppendDecode(nil, line)
	end := len(encoded) - 8
	if err != nil || end < 0 || uint64(c.scope.Extend(encoded[:end])) != binary.LittleEndian.Uint64(encoded[end:]) {
		return blob, false
	}
	decoder := codec.NewDecoder(encoded[:end])
	kind := decoder.ReadUint8()
	blob.contentOffset = decoder.ReadVarint()
	copy(blob.key[:], decoder.ReadBytes(aes.BlockSize))
	copy(blob.tag[:], decoder.ReadBytes(aes.BlockSize))
	if kind == requestLine {
		var request record.RequestID
		copy(request.Writer[:], decoder.ReadBytes(uint64(len(request.Writer))))
		request.Sequence = decoder.ReadVarint()
		blob.requests = []record.RequestID{request}
		blob.pointer.Length = decoder.ReadVarint()
		return blob, decoder.Err() == nil && blob.pointer.Length > 0 && blob.pointer.Length <= MaxBlobBytes
	}
	node, err := manifest.DecodeNode(decoder.Remaining())
	if kind != receiptLine || decoder.Err() != nil || err != nil {
		return blob, false
	}
	blob.pointer = node.Pointers[0]
	return blob, true
}

// selectBlobBytes returns the size of the blob at contentOffset: that of the recorded one,
// or else preferredBytes cut off where the next recorded one starts.
func (c *checkpoint) selectBlobBytes(contentOffset uint64, preferredBytes int) int {
	switch index, isRecorded := slices.BinarySearch(c.offsets, contentOffset); {
	case isRecorded:
		return int(c.blobs[contentOffset].pointer.Length)
	case index < len(c.offsets):
		return int(min(c.offsets[index]-contentOffset, uint64(preferredBytes)))
	}
	return preferredBytes
}

// storeContentBlob returns a stored blob with the bytes of blob. A new one is in the checkpoint by then.
func (u *upload) storeContentBlob(ctx context.Context, blob *buffer.Buffer, blobIndex int, contentOffset uint64) (manifest.BlobPointer, error) {
	recorded := u.checkpoint.blobs[contentOffset]
	isUnchanged := recorded.pointer.Length == uint64(len(blob.Bytes)) && recorded.computeTag(blob.Bytes) == recorded.tag
	if isUnchanged && recorded.hasReceipt() {
		if isReadable, err := u.isBlobReadable(ctx, recorded.pointer); isReadable || err != nil {
			return recorded.pointer, err
		}
	} else if isUnchanged {
		if pointer, isFound := u.findUnconfirmedBlob(ctx, recorded.requests, blob.Bytes, blobIndex); isFound {
			return pointer, u.checkpoint.writeReceipt(recorded, pointer)
		}
	}
	if err := u.waitToSend(ctx, len(blob.Bytes)); err != nil {
		return manifest.BlobPointer{}, err
	}
	if u.checkpoint.storage == nil {
		return u.appendContentBlob(ctx, u.newBlobRecord(), blob, blobIndex)
	}
	if !isUnchanged {
		recorded = u.newRecordedBlob(contentOffset, blob.Bytes)
	}
	return u.appendRecordedBlob(ctx, recorded, blob, blobIndex)
}

func (u *upload) newRecordedBlob(contentOffset uint64, data []byte) recordedBlob {
	blob := recordedBlob{contentOffset: contentOffset, key: u.client.drawRandomBlock(), pointer: manifest.BlobPointer{Length: uint64(len(data))}}
	blob.tag = blob.computeTag(data)
	return blob
}

func (c *Client) drawRandomBlock() (block [aes.BlockSize]byte) {
	binary.LittleEndian.PutUint64(block[:], c.runtime.Uint64())
	binary.LittleEndian.PutUint64(block[8:], c.runtime.Uint64())
	return block
}

func (u *upload) appendContentBlob(ctx context.Context, write record.Record, blob *buffer.Buffer, blobIndex int) (pointer manifest.BlobPointer, err error) {
	err = u.client.uploads.measure(len(blob.Bytes), func() (err error) {
		pointer, err = u.appendBlob(ctx, write, blob, blobIndex)
		return err
	})
	return pointer, err
}

// appendRecordedBlob acknowledges the append only once its receipt is in the checkpoint, since the
// servers forget acknowledged IDs. After a failure, later blobs therefore need another writer.
func (u *upload) appendRecordedBlob(ctx context.Context, recorded recordedBlob, blob *buffer.Buffer, blobIndex int) (pointer manifest.BlobPointer, err error) {
	writer := u.client.loadBlobSequencer()
	write := u.newBlobRecord()
	writer.assign(&write)
	err = u.checkpoint.writeRequest(recorded, write.Request)
	if err == nil {
		pointer, err = u.appendContentBlob(ctx, write, blob, blobIndex)
	}
	if err == nil {
		err = u.checkpoint.writeReceipt(recorded, pointer)
	}
	if err != nil {
		u.client.blobSequencer.CompareAndSwap(writer, nil)
		return pointer, err
	}
	writer.finish(write.Request.Sequence)
	return pointer, nil
}

// loadBlobSequencer returns the writer of the blobs that have a checkpoint, and creates it if there is none.
func (c *Client) loadBlobSequencer() *sequencer {
	for {
		if current := c.blobSequencer.Load(); current != nil {
			return current
		}
		c.blobSequencer.CompareAndSwap(nil, &sequencer{writer: c.drawRandomBlock()})
	}
}

// findUnconfirmedBlob returns the blob of an append of data that has committed without a recorded receipt.
// A head that fails, or is too old to tell, counts as one without it, which costs at most a second copy.
func (u *upload) findUnconfirmedBlob(ctx context.Context, requests []record.RequestID, data []byte, blobIndex int) (pointer manifest.BlobPointer, isFound bool) {
	query := &outcomeRequest{}
	query.Target = protocol.CompareOutcome
	query.Name = manifest.FormatBlobPrefix(u.name)
	query.Length = uint64(len(data))
	query.Checksum = checksum.Compute(data)
	ranking := u.client.router.rankChains(u.client.topology.clusterMap.Load(), u.formatPlacementName(blobIndex))
	for _, chainID := range ranking[:min(len(ranking), maxSearchedChains)] {
		for _, query.Request = range requests {
			_, err := u.client.startOptionalOperation(ctx).callChain(chainID, query)
			if err == nil {
				pointer, err = newBlobPointer(Receipt{File: query.receipt.File, Offset: int64(query.receipt.Offset), Length: int64(len(data)), Checksum: query.Checksum})
				return pointer, err == nil
			}
			if !errors.Is(err, ErrNotFound) {
				break
			}
		}
	}
	return pointer, false
}

// isBlobReadable has the blob's head read it. It is false if that head is too old to tell, or its chain is unavailable.
func (u *upload) isBlobReadable(ctx context.Context, pointer manifest.BlobPointer) (bool, error) {
	if _, isUnavailable := u.checkpoint.unavailableChains.Load(pointer.File.Chain); isUnavailable {
		return false, nil
	}
	pointer.File.Prefix = manifest.FormatBlobPrefix(u.name)
	request := newBlobComparison(protocol.Receipt{File: pointer.File.String(), Offset: pointer.Offset, Length: pointer.Length}, nil)
	_, err := u.client.startOptionalOperation(ctx).callChain(pointer.File.Chain, request)
	if errors.Is(err, ErrUnavailable) && u.client.findStopCause(ctx) == nil {
		// Without the owner of the name, as in an outage of the whole cluster, new blobs would be of no use.
		if _, nameError := u.client.StatObject(ctx, u.name); errors.Is(nameError, ErrNotFound) {
			u.checkpoint.unavailableChains.Store(pointer.File.Chain, true)
			return false, nil
		}
	}
	if errors.Is(err, ErrDataLost) || errors.Is(err, ErrNotFound) || errors.Is(err, ErrUnwritten) || errors.Is(err, ErrInvalidArgument) {
		return false, nil
	}
	return err == nil, err
}

// ClusterID identifies the cluster, for example in the path of a checkpoint.
func (c *Client) ClusterID(ctx context.Context) (string, error) {
	clusterMap, err := c.startOperation(ctx).waitForMap(0)
	if err != nil {
		return "", err
	}
	return clusterMap.ClusterID, nil
}
