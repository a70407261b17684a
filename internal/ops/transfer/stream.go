package transfer

import (
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// signalDelay allows for a sender that signals the processes of a pipeline one after another,
// and then for the runtime to pass the signal on.
const signalDelay = 25 * time.Millisecond

// NewStreamReader returns a reader of input that fails instead of blocking once ctx ends.
//
// Ctrl-C also ends the producer of a pipe, and that end of input can arrive before the signal does.
// So the reader fails instead of ending if this process was signaled by then. SIGINT and SIGTERM must end ctx.
func NewStreamReader(ctx context.Context, input io.Reader) io.ReadCloser {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	reader, writer := io.Pipe()
	stop := context.AfterFunc(ctx, func() {
		signal.Stop(signals)
		writer.CloseWithError(ctx.Err())
	})
	go func() {
		defer stop()
		_, err := io.Copy(writer, input)
		if _, isFile := input.(*os.File); isFile && err == nil {
			time.Sleep(signalDelay)
			flushPendingSignals()
			time.Sleep(signalDelay)
		}
		signal.Stop(signals) // It waits for a delivery that is in progress.
		if len(signals) > 0 {
			<-ctx.Done()
		}
		writer.CloseWithError(errors.Join(err, ctx.Err()))
	}()
	return reader
}

// OpenSourceUntilCanceled is OpenSource that fails once ctx ends. Opening a FIFO waits for its other end.
func OpenSourceUntilCanceled(ctx context.Context, path string) (*os.File, error) {
	return openUntilCanceled(ctx, func() (*os.File, error) { return OpenSource(path) })
}

// openUntilCanceled cannot interrupt open, so it closes a file that is opened too late.
func openUntilCanceled(ctx context.Context, open func() (*os.File, error)) (*os.File, error) {
	var file *os.File
	result := make(chan error)
	go func() {
		var err error
		file, err = open()
		select {
		case result <- err:
		case <-ctx.Done():
			file.Close()
		}
	}()
	select {
	case err := <-result:
		return file, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
