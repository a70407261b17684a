package transfer

import (
	"errors"
	"os"
	"os/signal"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// SIGCONT ends a stop, so a suspended process releases the lease that a writer waits for.
func TestWriterContinuesTheHolderOfALease(t *testing.T) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, unix.SIGCONT, unix.SIGIO)
	defer signal.Stop(signals)
	path := createSource(t, 1)
	testutil.RequireNoError(t, takeReadLease(openFile(t, path, os.O_RDONLY).Fd()))
	if _, err := os.OpenFile(path, os.O_WRONLY|unix.O_NONBLOCK, 0); !errors.Is(err, unix.EWOULDBLOCK) {
		t.Fatalf("open = %v, expected EWOULDBLOCK", err)
	}
	if actual := <-signals; actual != unix.SIGCONT {
		t.Errorf("signal = %v, expected SIGCONT", actual)
	}
}
