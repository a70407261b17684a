package httpapi

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func echoBlob(x *exchange) error {
	blob, err := x.readBlob()
	if err != nil {
		return err
	}
	defer blob.Release()
	return x.SendBody(frontend.StoredContentType, blob.Bytes)
}

func formatUploadHead(declaredBytes int) string {
	return fmt.Sprintf("PUT /test/a HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n", declaredBytes)
}

func TestBlobSurvivesBufferGrowth(t *testing.T) {
	server := startServer(t, newTestHandler(echoBlob))
	data := make([]byte, record.MaxBlobBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, size := range []int{1, frontend.RequestBytes - 1, frontend.RequestBytes, frontend.RequestBytes + 1, admission.SmallBytes, record.MaxBlobBytes} {
		expected := data[:size]
		// net/http knows the length of a bytes.Reader only, so the second body is chunked.
		for _, body := range []io.Reader{bytes.NewReader(expected), io.MultiReader(bytes.NewReader(expected))} {
			actual := sendRequest(t, server, "PUT", "/test/a", body, checksumHeader, checksum.Compute(expected).String())
			if !bytes.Equal(actual.body, expected) {
				t.Errorf("size=%d body=%T: status %d with %d bytes, expected the blob", size, body, actual.StatusCode, len(actual.body))
			}
		}
	}
}

func TestBadUploadsAreRefused(t *testing.T) {
	server := startServer(t, newTestHandler(echoBlob))
	for _, testCase := range []struct {
		name, value string
		expected    protocol.Code
	}{
		{checksumHeader, "crc64nvme:0000000000000001", protocol.ChecksumMismatch},
		{checksumHeader, "md5:00", protocol.InvalidArgument},
		{checksumHeader, "", protocol.InvalidArgument},
		{"Content-Range", "bytes 5-7/8", protocol.InvalidArgument},
		{"Content-Encoding", "gzip", protocol.InvalidArgument},
		{"Content-Type", "Multipart/form-data; boundary=x", protocol.InvalidArgument},
	} {
		actual := sendRequest(t, server, "PUT", "/test/a", strings.NewReader("abc"), testCase.name, testCase.value)
		if actual.StatusCode != http.StatusBadRequest || actual.errorCode() != testCase.expected {
			t.Errorf("%s %q: %d %s, expected 400 %s", testCase.name, testCase.value, actual.StatusCode, actual.body, testCase.expected)
		}
	}

	expectStatus(t, "huge Content-Length without a body", readResponse(t, sendRaw(t, server, formatUploadHead(1<<40))), http.StatusRequestEntityTooLarge)
	const chunkBytes = record.MaxBlobBytes + 1
	conn := sendRaw(t, server, fmt.Sprintf("PUT /test/a HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s", chunkBytes, make([]byte, chunkBytes)))
	_, _ = io.WriteString(conn, "\r\n0\r\n\r\n") // The server may already have responded and closed the connection.
	expectStatus(t, "chunked body above the limit", readResponse(t, conn), http.StatusRequestEntityTooLarge)
}

func TestIncompleteBodyIsNeverEndOfFile(t *testing.T) {
	results := make(chan error, 1)
	h := newTestHandler(func(x *exchange) error {
		_, err := io.ReadAll(x)
		results <- err
		return err
	})
	h.StallTimeout = 200 * time.Millisecond
	server := startServer(t, h)
	for _, text := range []string{
		formatUploadHead(10) + "abc",
		"PUT /test/a HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n",
	} {
		for _, IsClosed := range []bool{true, false} {
			conn := sendRaw(t, server, text)
			if IsClosed {
				_ = conn.CloseWrite()
			}
			if err := waitForValue(t, results); !errors.Is(err, protocol.InvalidArgument) || errors.Is(err, io.ErrUnexpectedEOF) {
				t.Errorf("request %q, closed=%t: read error = %v, expected only %v", text, IsClosed, err, protocol.InvalidArgument)
			}
		}
	}
}

func TestSlowUploadOutlastsStallTimeout(t *testing.T) {
	h := newTestHandler(echoBlob)
	h.StallTimeout = time.Second
	const expected = "0123456789abcdefghijklmno"
	conn := sendRaw(t, startServer(t, h), formatUploadHead(len(expected)))
	for index := range len(expected) {
		time.Sleep(h.StallTimeout / 10)
		if _, err := conn.Write([]byte{expected[index]}); err != nil {
			t.Fatal(err)
		}
	}
	if actual := readResponse(t, conn); string(actual.body) != expected {
		t.Errorf("body = %q, expected %q", actual.body, expected)
	}
}

func TestStalledUploadsHoldOnlyTheirBytes(t *testing.T) {
	const stalledCount, sentBytes = 40, 100 << 10
	h := newTestHandler(echoBlob)
	server := startServer(t, h)
	for range stalledCount {
		sendRaw(t, server, formatUploadHead(record.MaxBlobBytes)+strings.Repeat("x", sentBytes))
	}
	testutil.RequireNoError(t, platform.PollUntil(t.Context(), testTimeout, func() error {
		slow, total := h.Admission.Slow.Status(), h.Admission.SumStatus()
		if slow.UsedBytes < stalledCount*sentBytes || total.UsedBytes > 2*stalledCount*sentBytes {
			return fmt.Errorf("pools are %+v, expected about %d bytes in all", h.Admission.Status(), stalledCount*sentBytes)
		}
		return nil
	}))
	expectStatus(t, "largest blob", sendRequest(t, server, "PUT", "/test/a", bytes.NewReader(make([]byte, record.MaxBlobBytes))), http.StatusOK)

	server.CloseClientConnections()
	server.Close() // Close waits for the handlers.
	if actual := h.Admission.SumStatus().UsedBytes; actual != 0 {
		t.Errorf("idle pools use %d bytes, expected 0", actual)
	}
}

func TestStreamsOfOneCallerLeaveRoomForOthers(t *testing.T) {
	h := newTestHandler(func(x *exchange) error {
		if x.Name == "blob" {
			return echoBlob(x)
		}
		if x.Name == "same-caller" {
			x.Memory.Caller.ID = 1
		}
		_, err := x.Memory.AcquireWindow(1 << 40)
		return err
	})
	server := startServer(t, h)
	var leases []*frontend.MemoryLease
	var firstWindowBytes int
	for {
		lease := &frontend.MemoryLease{Controller: h.Admission, Caller: admission.Caller{ID: 1}}
		windowBytes, err := lease.AcquireWindow(1 << 40)
		if err != nil {
			break
		}
		firstWindowBytes = cmp.Or(firstWindowBytes, windowBytes)
		leases = append(leases, lease)
	}
	if status := h.Admission.Streams.Status(); len(leases) < 200 || status.UsedBytes > status.LimitBytes {
		t.Fatalf("one caller got %d streams with status=%+v, expected at least 200 within the limit", len(leases), status)
	}

	refused := sendRequest(t, server, "GET", "/test/same-caller", nil)
	if refused.StatusCode != http.StatusTooManyRequests || refused.errorCode() != protocol.Overloaded || refused.Header.Get("Retry-After") == "" {
		t.Errorf("stream of that caller: %d %v %s, expected 429 with Retry-After", refused.StatusCode, refused.Header, refused.body)
	}
	expectStatus(t, "stream of another caller", sendRequest(t, server, "GET", "/test/other-caller", nil), http.StatusOK)
	for _, sizeBytes := range []int{3, record.MaxBlobBytes} {
		expectStatus(t, "blob", sendRequest(t, server, "PUT", "/test/blob", bytes.NewReader(make([]byte, sizeBytes))), http.StatusOK)
	}

	server.CloseClientConnections()
	server.Close() // Close waits for the handlers.
	for _, lease := range leases {
		lease.Release()
	}
	if actual := h.Admission.SumStatus().UsedBytes; actual != 0 {
		t.Errorf("idle pools use %d bytes, expected 0", actual)
	}
	// A stream that is still counted would shrink the next one's share.
	if actual, err := leases[0].AcquireWindow(1 << 40); err != nil || actual != firstWindowBytes {
		t.Errorf("window of the only stream = %d bytes, %v; expected %d", actual, err, firstWindowBytes)
	}
}
