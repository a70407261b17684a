package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// confirmFlag is for a program that runs the command as its child, and must not skip what it leaves in the pipe.
type confirmFlag struct {
	// Confirm keeps unread output out of the position. It is off, because the consumer must then write to stdin. See journal/python.md.
	Confirm bool `help:"End when stdin does. --position-file then records only as many bytes of stdout as the last line of stdin states."`
}

// run calls writeItems, and saves the position. With confirmations, it returns once stdin has ended,
// even if writeItems is blocked, and not before, since the consumer may still be reading the pipe.
func (o *blobOutput) run(ctx context.Context, stdin io.Reader, writeItems func(context.Context) error) error {
	if !o.needsConfirmations {
		return cmp.Or(writeItems(ctx), o.close())
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	writeResult := make(chan error, 1)
	go func() {
		writeResult <- cmp.Or(writeItems(ctx), o.buffered.Flush())
		if closer, isCloser := o.stdout.(io.Closer); isCloser {
			_ = closer.Close() // A consumer that has not got the end keeps waiting, and skips nothing.
		}
	}()
	err := cmp.Or(o.readConfirmations(stdin), o.commitBlobs())
	select {
	case writeError := <-writeResult:
		return cmp.Or(err, writeError)
	default:
		return err
	}
}

// readConfirmations returns at the end of stdin, or at the first failure to save the position.
func (o *blobOutput) readConfirmations(stdin io.Reader) error {
	lines := bufio.NewScanner(stdin)
	for lines.Scan() {
		confirmedBytes, err := strconv.ParseInt(lines.Text(), 10, 64)
		if err != nil {
			return protocol.Errorf(protocol.InvalidArgument, "stdin has the line %.100q, but --confirm expects a number of bytes", lines.Text())
		}
		if err := o.confirmBytes(confirmedBytes); err != nil {
			return err
		}
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("read the confirmations from stdin: %w", err)
	}
	return nil
}

func (o *blobOutput) confirmBytes(confirmedBytes int64) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.consumedBytes = confirmedBytes
	return o.completeItems()
}
