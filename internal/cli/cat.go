package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/textfile"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	catBufferBytes = 64 << 10
	// positionSaveDelay bounds the output that is repeated after SIGKILL or a power loss.
	positionSaveDelay = time.Second
	// hangupGracePeriod covers the two SIGHUPs of a closed terminal, from the shell and from the kernel.
	hangupGracePeriod = 2 * positionSaveDelay
)

type catCommand struct {
	Prefix       string  `arg:"" help:"Exact prefix."`
	Follow       bool    `short:"f" help:"Wait for new blobs until interrupted. A writer's concurrent appends may come in commit order."`
	Framed       bool    `help:"Write each blob or frame after its length as 8 little-endian bytes."`
	PositionFile *string `placeholder:"PATH" help:"Record the written blobs in this file, and omit those that it has. SIGKILL repeats the last second's blobs."`
	confirmFlag
	incompleteFlag
	timeFlags
	clientFlags
}

func (c *catCommand) Run(env *environment) error {
	times, err := c.parseTimes()
	if err != nil {
		return err
	}
	if c.Framed && c.JSON {
		return protocol.Errorf(protocol.InvalidArgument, "--framed and --json exclude each other")
	}
	if c.AllowIncomplete {
		env = env.withLossWarning()
	}
	// A write per blob limits a pipe of small blobs. With --follow, each must appear at once.
	output := newBlobOutput(env.stdout, c.JSON, c.Follow, "")
	output.isFramed, output.needsConfirmations = c.Framed, c.Confirm
	ctx, release, err := output.openPosition(env, c.PositionFile)
	if err != nil {
		return err
	}
	defer release()
	// Without --confirm, blobs in a pipe count as read.
	if c.PositionFile == nil || c.Confirm {
		enlargePipe(env.stdout)
	}
	options := []client.CatOption{client.AppendedBetween(times.Since, times.Until), client.ResumeFrom(&output.position), client.ReuseData()}
	if !c.JSON {
		options = append(options, client.SplitFrames())
	}
	if c.AllowIncomplete {
		options = append(options, client.AllowIncomplete())
	}
	return output.run(ctx, env.stdin, func(ctx context.Context) error { return c.writeBlobs(ctx, env, output, options) })
}

func (c *catCommand) writeBlobs(ctx context.Context, env *environment, output *blobOutput, options []client.CatOption) error {
	err := c.withClient(func(store *client.Client) error {
		if c.Follow {
			warnIfPrefixIsUnused(ctx, env, store, c.Prefix, options)
			options = append(options, client.Follow(), client.ReportOutages(env.warnOfOutage))
		}
		isEmpty, err := output.copyBlobs(ctx, store, c.Prefix, options)
		if isEmpty && err == nil {
			warnIfPrefixIsUnused(ctx, env, store, c.Prefix, options)
		}
		return err
	})
	switch {
	case output.isInFrame:
		err = fmt.Errorf("the output ends inside a frame: %w", err)
	case c.Follow && ctx.Err() != nil:
		err = nil // A signal is the normal end of --follow.
	case err != nil && ctx.Err() != nil:
		err = errInterrupted
	}
	return c.adviseAllowIncomplete(err)
}

func (e *environment) warnOfOutage(err error) {
	fmt.Fprintln(e.stderr, "warning: waiting for the cluster:", err)
}

// openPosition locks and loads the position file that flag names, if any. ctx ends with a signal.
func (o *blobOutput) openPosition(env *environment, flag *string) (ctx context.Context, release func(), err error) {
	if o.positionPath, err = readOptionalFlag("--position-file", flag); err != nil || o.positionPath == "" {
		return env.ctx, func() {}, err
	}
	if isClosedStream(env.stdout) {
		return nil, nil, protocol.Errorf(protocol.InvalidArgument, "--position-file is %q, but stdout is closed or a read-write /dev/null; to skip blobs, redirect stdout with >/dev/null", o.positionPath)
	}
	unlock, err := lockPosition(o.positionPath)
	if err != nil {
		return nil, nil, err
	}
	ctx, stop := handleHangup(env.ctx)
	release = func() {
		stop()
		unlock()
	}
	if err := o.loadPosition(); err != nil {
		release()
		return nil, nil, err
	}
	return ctx, release, nil
}

// lockPosition keeps an overlapping run from writing the same blobs.
func lockPosition(path string) (unlock func(), err error) {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return nil, protocol.Errorf(protocol.InvalidArgument, "--position-file %q is a directory, link or special file", path)
	}
	unlock, err = transfer.LockStateFile(path)
	if err != nil {
		return nil, fmt.Errorf("save --position-file %q: %w", path, err)
	}
	return unlock, nil
}

// handleHangup keeps a closed terminal or pipe from ending the process before it saves its position.
// The result ends on SIGHUP, unless that is ignored, as under nohup. A consumer can block the cleanup,
// which must not tear a blob, so another SIGHUP after hangupGracePeriod ends the process.
func handleHangup(ctx context.Context) (context.Context, context.CancelFunc) {
	signal.Ignore(syscall.SIGPIPE)
	if signal.Ignored(syscall.SIGHUP) {
		return context.WithCancel(ctx)
	}
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGHUP)
	context.AfterFunc(ctx, func() { time.AfterFunc(hangupGracePeriod, stop) })
	return ctx, stop
}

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
	// addToPosition is nil for a blob.
	addToPosition func()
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

// loadPosition also saves it, so that an unwritable path fails before any output.
func (o *blobOutput) loadPosition() error {
	if o.positionPath == "" {
		return nil
	}
	encoded, err := textfile.Read(o.positionPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// An empty file, such as one from mktemp, is the start.
	if len(encoded) > 0 {
		if err := json.Unmarshal(encoded, o.savedPosition); err != nil {
			return protocol.Errorf(protocol.InvalidArgument, "--position-file %q is not a position of this command: %s", o.positionPath, protocol.AsError(err).Message)
		}
	}
	if o.isJSON && o.hasTornLine() {
		if _, err := io.WriteString(o.stdout, "\n"); err != nil {
			return err
		}
	}
	if o.storedFile != nil {
		info, err := o.storedFile.Stat()
		if err != nil {
			return err
		}
		o.endOffset = info.Size()
	}
	return o.savePosition()
}

// hasTornLine reports whether stdout is a readable file that a killed run has left in mid-line.
func (o *blobOutput) hasTornLine() bool {
	if o.storedFile == nil {
		return false
	}
	// A shell opens stdout for writing only.
	file, err := os.Open(fmt.Sprintf("/dev/fd/%d", o.storedFile.Fd()))
	if err != nil {
		return false
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return false
	}
	var last [1]byte
	_, err = file.ReadAt(last[:], info.Size()-1)
	return err == nil && last[0] != '\n'
}

func (o *blobOutput) savePosition() error {
	encoded, err := json.Marshal(o.savedPosition)
	if err == nil {
		err = transfer.ReplaceStateFile(o.positionPath, append(encoded, '\n'))
	}
	if err != nil {
		return fmt.Errorf("save --position-file %q: %w", o.positionPath, err)
	}
	return nil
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
		var line bytes.Buffer
		if err := (&environment{stdout: &line}).printJSON(blob); err != nil {
			return err
		}
		data = line.Bytes()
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
		o.mutex.Lock()
		o.unconsumed = append(o.unconsumed, item)
		o.mutex.Unlock()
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

// completeItems adds the consumed blobs to the position, and returns saveError. The caller holds mutex.
func (o *blobOutput) completeItems() error {
	completeCount := 0
	for ; completeCount < len(o.unconsumed) && o.unconsumed[completeCount].endBytes <= o.consumedBytes; completeCount++ {
		if item := &o.unconsumed[completeCount]; item.addToPosition != nil {
			item.addToPosition()
		} else {
			o.position.Add(item.blob)
		}
		o.completeBytes = o.unconsumed[completeCount].endBytes
	}
	clear(o.unconsumed[:completeCount])
	o.unconsumed = o.unconsumed[completeCount:]
	if completeCount > 0 && o.saveTimer == nil {
		o.saveTimer = time.AfterFunc(positionSaveDelay, func() { _ = o.commitBlobs() }) // The next call repeats its error.
	}
	return o.saveError
}

// commitBlobs syncs the output, and then saves the position.
func (o *blobOutput) commitBlobs() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.saveError != nil || o.saveTimer == nil {
		return o.saveError
	}
	o.saveTimer.Stop()
	o.saveTimer = nil
	if o.storedFile != nil {
		o.saveError = o.storedFile.Sync()
	}
	if o.saveError == nil {
		o.saveError = o.savePosition()
	}
	if o.saveError == nil {
		o.savedBytes = o.completeBytes
	}
	return o.saveError
}

// close flushes the output and saves the position, also after a failed write.
func (o *blobOutput) close() error {
	// On a full disk, the torn blob's space may be what the position file needs.
	err := cmp.Or(o.buffered.Flush(), o.truncateOutput(o.completeBytes), o.commitBlobs())
	return cmp.Or(err, o.truncateOutput(o.savedBytes))
}

// truncateOutput removes from the end of a file what this run wrote after its first keptBytes, since the next run writes that again.
// It removes nothing if that could include the bytes of another writer.
func (o *blobOutput) truncateOutput(keptBytes int64) error {
	removedBytes := o.writtenBytes - keptBytes
	if o.storedFile == nil || o.positionPath == "" || removedBytes == 0 || keptBytes < o.sharedBytes {
		return nil
	}
	info, err := o.storedFile.Stat()
	if err != nil || info.Size() != o.endOffset {
		return err
	}
	if err := o.storedFile.Truncate(o.endOffset - removedBytes); err != nil {
		return err
	}
	o.writtenBytes, o.endOffset = keptBytes, o.endOffset-removedBytes
	// The next run may inherit the same descriptor.
	_, err = o.storedFile.Seek(0, io.SeekEnd)
	return err
}
