package transfer

import (
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestStreamFailsIfItsEndOvertakesTheCancellationOfASignal(t *testing.T) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM)
	defer signal.Stop(signals)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		<-signals
		time.AfterFunc(20*signalDelay, cancel)
	}()
	input, producer, err := os.Pipe()
	testutil.RequireNoError(t, err)
	defer input.Close()
	stream := NewStreamReader(ctx, input)
	testutil.RequireNoError(t, errors.Join(syscall.Kill(os.Getpid(), syscall.SIGTERM), producer.Close()))
	if _, err := io.ReadAll(stream); !errors.Is(err, context.Canceled) {
		t.Errorf("error = %v, expected a cancellation", err)
	}
}
