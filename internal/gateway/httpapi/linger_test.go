package httpapi

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// refusedBodyBytes exceeds the socket buffers of both ends.
const refusedBodyBytes = 96 << 20

// TestRefusalReachesCallerThatSendsFirst imitates Python's http.client, which reads only after its last write.
func TestRefusalReachesCallerThatSendsFirst(t *testing.T) {
	server := startServer(t, newTestHandler(func(x *exchange) error {
		if x.Name == "full" {
			_, _ = io.CopyN(io.Discard, x, 1<<20)
			return protocol.Errorf(protocol.NoSpace, "every chain is full")
		}
		return echoBlob(x)
	}))
	declared := fmt.Sprintf("Content-Length: %d\r\n\r\n", refusedBodyBytes)
	chunked := fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n", refusedBodyBytes)
	body := strings.Repeat("A", refusedBodyBytes)
	for _, testCase := range []struct {
		path, framing string
		expected      int
	}{
		{"/test/blob", declared, http.StatusRequestEntityTooLarge},
		{"/test/blob", chunked, http.StatusRequestEntityTooLarge},
		{"/test/full", declared, http.StatusInsufficientStorage},
		{"/mistyped", declared, http.StatusBadRequest},
	} {
		conn := sendRaw(t, server, "PUT "+testCase.path+" HTTP/1.1\r\nHost: localhost\r\n"+testCase.framing+body)
		expectStatus(t, testCase.path, readResponse(t, conn), testCase.expected)
	}
}

func TestRefusedBodyIsDiscardedOnlyUntilTimeout(t *testing.T) {
	h := newTestHandler(echoBlob)
	h.StallTimeout = 100 * time.Millisecond
	conn := sendRaw(t, startServer(t, h), formatUploadHead(1<<50))
	expectStatus(t, "before the body", readResponse(t, conn), http.StatusRequestEntityTooLarge)
	block := make([]byte, 1<<10)
	for start := time.Now(); time.Since(start) < testTimeout/2; {
		if _, err := conn.Write(block); err != nil {
			return
		}
	}
	t.Errorf("the server still reads after %v, expected it to close the connection after %v", testTimeout/2, h.StallTimeout)
}
