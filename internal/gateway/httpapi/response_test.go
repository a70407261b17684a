package httpapi

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

var testObject = client.Object{Name: "a", Size: 1 << 40, Checksum: 1, Time: time.Unix(1e9, 0)}

// serveFailingObject serves testObject, and fails each range after goodBytes.
func serveFailingObject(goodBytes int, failure error) func(*exchange) error {
	return func(x *exchange) error {
		return x.sendObject(testObject, frontend.ContentSource{CopyRange: func(destination io.Writer, _ frontend.ByteRange, _ int) error {
			if goodBytes > 0 {
				if _, err := destination.Write(make([]byte, goodBytes)); err != nil {
					return err
				}
			}
			return failure
		}, ReadRanges: func([]client.Range, int64) ([][]byte, error) { return nil, failure }})
	}
}

// copyZeros writes until destination fails.
func copyZeros(destination io.Writer) error {
	for zeros := make([]byte, 1<<20); ; {
		if _, err := destination.Write(zeros); err != nil {
			return err
		}
	}
}

var rangeHeaders = []string{"", "bytes=5-", "bytes=0-999999,2000000-"}

func TestFailureBeforeFirstByteGetsItsStatus(t *testing.T) {
	for failure, expected := range map[error]int{
		protocol.Errorf(protocol.Unwritten, "x"):        http.StatusConflict,
		protocol.Errorf(protocol.Overloaded, "x"):       http.StatusTooManyRequests,
		protocol.Errorf(protocol.DataLost, "x"):         http.StatusInternalServerError,
		protocol.Errorf(protocol.WrongEpoch, "x"):       http.StatusServiceUnavailable,
		protocol.Errorf(protocol.NoSpace, "x"):          http.StatusInsufficientStorage,
		protocol.Errorf(protocol.NotFound, "x"):         http.StatusServiceUnavailable,
		protocol.Errorf(protocol.ChecksumMismatch, "x"): http.StatusServiceUnavailable,
		protocol.Errorf("from_a_newer_server", "x"):     http.StatusInternalServerError,
		io.EOF: http.StatusServiceUnavailable,
	} {
		server := startServer(t, newTestHandler(serveFailingObject(0, failure)))
		for _, header := range rangeHeaders {
			actual := sendRequest(t, server, "GET", "/test/a", nil, "Range", header)
			expectStatus(t, fmt.Sprintf("%v with Range %q", failure, header), actual, expected)
			if actual.errorCode() == "" || actual.bodyError != nil || actual.Header.Get("Etag")+actual.Header.Get("Content-Range") != "" {
				t.Errorf("%v: header = %v, body = %q, %v; expected only a JSON error", failure, actual.Header, actual.body, actual.bodyError)
			}
		}
	}
}

func TestFailureInMidBodyAbortsConnection(t *testing.T) {
	server := startServer(t, newTestHandler(serveFailingObject(100_000, protocol.Errorf(protocol.Unavailable, "x"))))
	for _, header := range rangeHeaders {
		actual := sendRequest(t, server, "GET", "/test/a", nil, "Range", header)
		if actual.bodyError == nil || bytes.Contains(actual.body, []byte("unavailable")) {
			t.Errorf("Range %q: read %d bytes with error %v; expected an abort and no error text", header, len(actual.body), actual.bodyError)
		}
	}
}

func TestAbandonedRequestIsCanceled(t *testing.T) {
	started := make(chan struct{})
	results := make(chan error, 1)
	server := startServer(t, newTestHandler(func(x *exchange) error {
		close(started)
		<-x.Context.Done()
		results <- x.Context.Err()
		return x.Context.Err()
	}))
	conn := sendRaw(t, server, "GET /test/a HTTP/1.1\r\nHost: localhost\r\n\r\n")
	waitForValue(t, started)
	conn.Close()
	if err := waitForValue(t, results); err == nil {
		t.Error("the context did not end")
	}
}

func TestStalledReaderTimesOut(t *testing.T) {
	results := make(chan error, 1)
	h := newTestHandler(func(x *exchange) error {
		err := copyZeros(x)
		results <- err
		return err
	})
	h.StallTimeout = 200 * time.Millisecond
	sendRaw(t, startServer(t, h), "GET /test/a HTTP/1.1\r\nHost: localhost\r\n\r\n")
	if err := waitForValue(t, results); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("write error = %v, expected a timeout", err)
	}
}

// The time that the cluster takes, as in a fail-over, is not the caller's stall.
func TestSlowClusterDoesNotTriggerStallTimeout(t *testing.T) {
	const stallTimeout = 500 * time.Millisecond
	h := newTestHandler(func(x *exchange) error {
		body, err := io.ReadAll(x)
		if _, again := x.Read(make([]byte, 1)); err != nil || !errors.Is(again, io.EOF) {
			return errors.Join(err, again)
		}
		for range 2 {
			time.Sleep(2 * stallTimeout)
			if _, err := x.Write(bytes.Repeat(body, 10_000)); err != nil {
				return err
			}
		}
		return x.Context.Err()
	})
	h.StallTimeout = stallTimeout
	actual := sendRequest(t, startServer(t, h), "PUT", "/test/a", strings.NewReader("abc"))
	if actual.bodyError != nil || len(actual.body) != 60_000 {
		t.Errorf("read %d bytes with error %v, expected 60000", len(actual.body), actual.bodyError)
	}
}

// listEntries yields entryCount objects of the directory "d/", and then failure unless it is nil.
func listEntries(entryCount int, failure error) iter.Seq2[client.Object, error] {
	return func(yield func(client.Object, error) bool) {
		for index := range entryCount {
			if !yield(client.Object{Name: fmt.Sprintf("d/%08d", index)}, nil) {
				return
			}
		}
		if failure != nil {
			yield(client.Object{}, failure)
		}
	}
}

func TestDirectoryIndexIsCompleteOrFails(t *testing.T) {
	failure := protocol.Errorf(protocol.Unavailable, "x")
	for _, format := range []indexFormat{htmlIndex, jsonIndex} {
		fetchIndex := func(entryCount int, failure error) response {
			server := startServer(t, newTestHandler(func(x *exchange) error { return x.sendIndex(format, listEntries(entryCount, failure)) }))
			return sendRequest(t, server, "GET", "/test/d", nil)
		}
		expectStatus(t, "early failure", fetchIndex(3, failure), http.StatusServiceUnavailable)
		expectStatus(t, "failure without entries", fetchIndex(0, failure), http.StatusServiceUnavailable)
		if actual := fetchIndex(10_000, failure); actual.bodyError == nil {
			t.Errorf("%s: a late failure gave a complete body with status %d", format.contentType, actual.StatusCode)
		}
		actual := fetchIndex(10_000, nil)
		if actual.bodyError != nil || !bytes.Contains(actual.body, []byte("00009999")) || format.separator != "" && !json.Valid(actual.body) {
			t.Errorf("%s: the index is incomplete or malformed: %v", format.contentType, actual.bodyError)
		}
	}
}

const browserAccept = "text/html,application/xhtml+xml,*/*;q=0.8"

func TestBrowserSeesThatASlowIndexIsIncompleteAndThenItsFailure(t *testing.T) {
	isReceived := make(chan struct{})
	server := startServer(t, newTestHandler(func(x *exchange) error {
		return x.sendIndex(htmlIndex, func(yield func(client.Object, error) bool) {
			select {
			case <-isReceived:
			case <-time.After(testTimeout):
			}
			yield(client.Object{}, protocol.Errorf(protocol.Unavailable, "chain 3 is down"))
		})
	}))
	conn := sendRaw(t, server, "GET /test/d HTTP/1.1\r\nHost: localhost\r\nAccept: "+browserAccept+"\r\n\r\n")
	received, err := http.ReadResponse(bufio.NewReader(conn), nil)
	close(isReceived)
	if err != nil {
		t.Fatal(err)
	}
	actual := readBody(received)
	if page := string(actual.body); !strings.Contains(page, "This listing is incomplete") || !strings.Contains(page, "chain 3 is down") || strings.Contains(page, htmlEnding) {
		t.Errorf("page = %q, expected the warning and then the failure", page)
	}
}

func TestBrowserIsAskedForAnotherTokenIfItsRoleIsRefused(t *testing.T) {
	h := newTestHandler(func(*exchange) error { return nil })
	h.VerifyToken = func(string) (access.Principal, error) { return access.Principal{Role: access.RoleAppend}, nil }
	server := startServer(t, h)
	for accept, expected := range map[string]int{browserAccept: http.StatusUnauthorized, "*/*": http.StatusForbidden} {
		expectStatus(t, accept, sendRequest(t, server, "GET", "/test/d", nil, "Accept", accept, "Authorization", "Basic OnRva2Vu"), expected)
	}
}

func TestDirectoryIndexRefusesHTTP10(t *testing.T) {
	server := startServer(t, newTestHandler(func(x *exchange) error { return x.sendIndex(htmlIndex, listEntries(1, nil)) }))
	expectStatus(t, "HTTP/1.0", readResponse(t, sendRaw(t, server, "GET /test/d HTTP/1.0\r\n\r\n")), http.StatusBadRequest)
}

func TestIndexLinksAreRelativeAndInert(t *testing.T) {
	for name, expected := range map[string]string{
		"a b+c":          `<a href="a%20b%2Bc">a b+c</a>`,
		"é%?#/":          `<a href="%C3%A9%25%3F%23/">é%?#/</a>`,
		`"><script>&'`:   `<a href="%22%3E%3Cscript%3E%26%27">&#34;&gt;&lt;script&gt;&amp;&#39;</a>`,
		"a\u202efit.exe": `<a href="a%E2%80%AEfit.exe">a\u202efit.exe</a>`,
		"javascript:x":   `<a href="javascript%3Ax">`,
		"http.log":       `<a href="%68ttp.log">http.log</a>`,
	} {
		var actual strings.Builder
		if err := writeHTMLEntry(&actual, indexedDirectory{name: "d/"}, client.Object{Name: "d/" + name}); err != nil || !strings.Contains(actual.String(), expected) {
			t.Errorf("entry %q = %q, %v; expected it to contain %q", name, actual.String(), err, expected)
		}
	}
}
