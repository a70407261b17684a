package httpapi

import (
	"io"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// Each step of the response takes this reader more than twice the stall timeout.
func TestSteadySlowReaderIsNotDropped(t *testing.T) {
	const stallTimeout, readBytes, readCount = 2 * time.Second, 20 << 10, 70
	results := make(chan error, 1)
	h := newTestHandler(func(x *exchange) error {
		err := copyZeros(x)
		results <- err
		return err
	})
	h.StallTimeout = stallTimeout
	conn := sendRaw(t, startServer(t, h), "GET /test/a HTTP/1.1\r\nHost: localhost\r\n\r\n")
	for range readCount {
		_, err := io.CopyN(io.Discard, conn, readBytes)
		testutil.RequireNoError(t, err)
		time.Sleep(stallTimeout / 20)
	}
	if len(results) > 0 {
		t.Errorf("the response ended with %v, expected it to continue", <-results)
	}
}
