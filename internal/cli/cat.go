package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	catBufferBytes = 64 << 10
	// positionSaveDelay bounds the output that is repeated after SIGKILL or a power loss.
	positionSaveDelay = time.Second
)

type catCommand struct {
	Prefix       string  `arg:"" help:"Exact prefix."`
	Follow       bool    `short:"f" help:"Wait for new blobs until interrupted."`
	PositionFile *string `placeholder:"PATH" help:"Record the written blobs in this file, and omit those that it has."`
	timeFlags
	clientFlags
}

func (c *catCommand) Run(env *environment) error {
	times, err := c.parseTimes()
	if err != nil {
		return err
	}
	// A write per blob limits a pipe of small blobs. With --follow, each must appear at once.
	output := &blobOutput{env: env, buffered: bufio.NewWriterSize(env.stdout, catBufferBytes), isJSON: c.JSON, isUnbuffered: c.Follow}
	if output.positionPath, err = readOptionalFlag("--position-file", c.PositionFile); err != nil {
		return err
	}
	if err := output.loadPosition(); err != nil {
		return err
	}
	options := []client.CatOption{client.AppendedBetween(times.Since, times.Until), client.ResumeFrom(&output.position)}
	if c.Follow {
		options = append(options, client.Follow())
	}
	err = c.withClient(func(store *client.Client) error {
		isEmpty := true
		for blob, err := range store.Cat(env.ctx, c.Prefix, options...) {
			isEmpty = false
			if err == nil {
				err = output.writeBlob(blob)
			}
			if err != nil {
				return err
			}
		}
		if isEmpty && times.IsUnbounded() && c.PositionFile == nil && isTerminal(env.stderr) {
			fmt.Fprintf(env.stderr, "prefix %q has no blobs; 'chainstore files' lists the prefixes below it, and 'chainstore ls' the objects\n", c.Prefix)
		}
		return nil
	})
	if c.Follow && env.ctx.Err() != nil {
		err = nil // A signal is the normal end of --follow.
	}
	return cmp.Or(err, output.commitBlobs())
}

// blobOutput writes blobs to stdout.
//
// Invariant: the position file has only blobs that have left the buffer.
type blobOutput struct {
	env                  *environment
	isJSON, isUnbuffered bool
	// positionPath is empty without a position file.
	positionPath string

	mutex    sync.Mutex
	buffered *bufio.Writer
	position client.Position
	// saveTimer is nil unless position has unsaved blobs.
	saveTimer *time.Timer
	// saveError is the first failure to save the position.
	saveError error
}

// loadPosition also saves it, so that an unwritable path fails before any output.
func (o *blobOutput) loadPosition() error {
	if o.positionPath == "" {
		return nil
	}
	if info, err := os.Lstat(o.positionPath); err == nil && !info.Mode().IsRegular() {
		return protocol.Errorf(protocol.InvalidArgument, "--position-file %q is a directory, link or special file", o.positionPath)
	}
	encoded, err := os.ReadFile(o.positionPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// An empty file, such as one from mktemp, is the start.
	if len(encoded) > 0 {
		if err := json.Unmarshal(encoded, &o.position); err != nil {
			return protocol.Errorf(protocol.InvalidArgument, "--position-file %q is not a position: %s", o.positionPath, protocol.AsError(err).Message)
		}
	}
	return o.savePosition()
}

func (o *blobOutput) savePosition() error {
	encoded, err := json.Marshal(o.position)
	if err == nil {
		err = transfer.ReplaceStateFile(o.positionPath, append(encoded, '\n'))
	}
	if err != nil {
		return fmt.Errorf("save --position-file %q: %w", o.positionPath, err)
	}
	return nil
}

func (o *blobOutput) writeBlob(blob client.Blob) (err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	switch {
	case o.saveError != nil:
		return o.saveError
	case o.isJSON:
		err = (&environment{stdout: o.buffered}).printJSON(blob)
	default:
		_, err = o.buffered.Write(blob.Data)
	}
	if err == nil && o.isUnbuffered {
		err = o.buffered.Flush()
	}
	if err != nil || o.positionPath == "" {
		return err
	}
	o.position.Add(blob)
	if o.saveTimer == nil {
		o.saveTimer = time.AfterFunc(positionSaveDelay, func() { _ = o.commitBlobs() }) // The next call repeats its error.
	}
	return nil
}

// commitBlobs flushes the output, and then saves the position.
func (o *blobOutput) commitBlobs() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	// A bufio.Writer repeats its first error, so no position follows a failed write.
	if err := cmp.Or(o.buffered.Flush(), o.saveError); err != nil || o.saveTimer == nil {
		return err
	}
	o.saveTimer.Stop()
	o.saveTimer = nil
	if file, isFile := o.env.stdout.(*os.File); isFile && transfer.IsStoredFile(file) {
		o.saveError = file.Sync()
	}
	if o.saveError == nil {
		o.saveError = o.savePosition()
	}
	return o.saveError
}
