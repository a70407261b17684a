package cli

// This file keeps the position file of a blobOutput consistent with its output.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/textfile"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// positionSaveDelay bounds the output that is repeated after SIGKILL or a power loss.
	positionSaveDelay = time.Second
	// hangupGracePeriod covers the two SIGHUPs of a closed terminal, from the shell and from the kernel.
	hangupGracePeriod = 2 * positionSaveDelay
)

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
