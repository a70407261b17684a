package transfer

// This file decides whether the end of an input is the end of its content. A pipe ends in the
// same way for a producer that has died and for one that has finished.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"time"

	"golang.org/x/term"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// commandWaitDelay is how long a descendant of a command may hold its stdin or stderr after the command's exit.
const commandWaitDelay = time.Second

// Expectation is what the caller knows about the content of an upload. The zero value is nothing.
type Expectation struct {
	SizeBytes *int64
	SHA256    *client.SHA256
	// AssumesComplete takes the end of any input for the end of its content.
	AssumesComplete bool
}

// CheckInput fails if input may end before its content does, and e cannot detect that.
func (e Expectation) CheckInput(input io.Reader) error {
	if e.AssumesComplete || e.SizeBytes != nil || e.SHA256 != nil || hasDefiniteEnd(input) {
		return nil
	}
	return protocol.Errorf(protocol.InvalidArgument, "the input is a pipe, socket or terminal, which also ends if its producer fails, and a name is permanent; "+
		"run 'chainstore put NAME -- COMMAND', or add --size, --sha256 or --assume-complete (CHAINSTORE_ASSUME_COMPLETE=true)")
}

// checkCommandInput is CheckInput for the stdin of a command, which may also be a terminal. A filter
// such as gzip exits with 0 when its producer dies.
func (e Expectation) checkCommandInput(stdin io.Reader) error {
	if file, isFile := stdin.(*os.File); isFile && term.IsTerminal(int(file.Fd())) || e.CheckInput(stdin) == nil {
		return nil
	}
	return protocol.Errorf(protocol.InvalidArgument, "stdin is a pipe or socket, and COMMAND cannot tell whether its producer has failed; run the producer in COMMAND, "+
		"add </dev/null if COMMAND reads no input, or add --size, --sha256 or --assume-complete (CHAINSTORE_ASSUME_COMPLETE=true)")
}

// hasDefiniteEnd is true for a regular file, a block device and the null device.
func hasDefiniteEnd(input io.Reader) bool {
	file, isFile := input.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	if err != nil {
		return false
	}
	if fileType := info.Mode().Type(); fileType.IsRegular() || fileType == fs.ModeDevice {
		return true
	}
	nullInfo, err := os.Stat(os.DevNull)
	return err == nil && os.SameFile(info, nullInfo)
}

// checkSize returns a reader of content that fails instead of ending unless it has e.SizeBytes.
func (e Expectation) checkSize(content io.Reader) io.Reader {
	if e.SizeBytes == nil {
		return content
	}
	return &sizedReader{content: content, expectedBytes: *e.SizeBytes}
}

type sizedReader struct {
	content                  io.Reader
	expectedBytes, readBytes int64
}

func (r *sizedReader) Read(data []byte) (int, error) {
	count, err := r.content.Read(data)
	r.readBytes += int64(count)
	switch {
	case r.readBytes > r.expectedBytes:
		return 0, protocol.Errorf(protocol.ChecksumMismatch, "the input has more than the %d bytes of --size; no object was created", r.expectedBytes)
	case errors.Is(err, io.EOF) && r.readBytes < r.expectedBytes:
		return 0, protocol.Errorf(protocol.ChecksumMismatch, "the input ended after %d bytes, but --size is %d; no object was created", r.readBytes, r.expectedBytes)
	}
	return count, err
}

// PutCommandOutput stores the stdout of the command in arguments as the object name, only if it exits
// with 0. It kills the command if the upload fails.
func (c *Copier) PutCommandOutput(ctx context.Context, arguments []string, stdin io.Reader, stderr io.Writer, name string) (Result, error) {
	if err := cmp.Or(protocol.ValidateName(name), c.Expected.checkCommandInput(stdin)); err != nil {
		return Result{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stdin = stdin
	command.Stderr = stderr
	command.WaitDelay = commandWaitDelay
	stdout, err := command.StdoutPipe()
	if err != nil {
		return Result{}, err
	}
	if err := command.Start(); err != nil {
		return Result{}, protocol.Errorf(protocol.InvalidArgument, "start COMMAND: %v", err)
	}
	// A command may answer Ctrl-C with exit code 0, so its output needs the signal barrier too.
	stream := NewStreamReader(ctx, stdout)
	defer stream.Close()
	result, err := c.PutStream(ctx, io.MultiReader(stream, exitReader{command}), name)
	cancel()
	_ = command.Wait() // After a success, exitReader has checked its result.
	return result, err
}

// exitReader has no bytes. It ends once its command has exited with 0, and otherwise fails.
type exitReader struct{ command *exec.Cmd }

func (r exitReader) Read([]byte) (int, error) {
	if err := r.command.Wait(); err != nil {
		return 0, fmt.Errorf("command %q failed: %w; no object was created", r.command.Args[0], err)
	}
	return 0, io.EOF
}
