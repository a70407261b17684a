package httpapi

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/monitoring/metrics"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// testTimeout bounds a wait that should end at once.
const testTimeout = 30 * time.Second

// newTestHandler returns a handler without a cluster. If serve is not nil, it
// answers GET and PUT requests for /test/NAME in place of the real routes.
func newTestHandler(serve func(x *exchange) error) *handler {
	gateway := &frontend.Gateway{
		Admission:    admission.NewController(platform.System{}, 1),
		Metrics:      metrics.NewRequests(),
		StallTimeout: time.Minute,
		ClusterMap:   func() *cluster.Map { return &cluster.Map{} },
		Logger:       slog.New(slog.DiscardHandler),
	}
	h := newHandler(Config{Gateway: gateway, Status: func() protocol.ServerStatus { return protocol.ServerStatus{Name: "server-0"} }})
	if serve != nil {
		serveRoute := func(_ *handler, x *exchange) error { return serve(x) }
		h.routes = []route{
			{"test", http.MethodGet, "/test/", targetName, access.Read, serveRoute},
			{"test", http.MethodPut, "/test/", targetName, access.Write, serveRoute},
		}
	}
	return h
}

func startServer(t *testing.T, h *handler) *httptest.Server {
	t.Helper()
	server := httptest.NewUnstartedServer(h)
	server.Listener = frontend.DetectStalls(server.Listener, h.StallTimeout)
	server.Start()
	t.Cleanup(server.Close)
	return server
}

// response is a response whose body was read. bodyError is set if it was aborted.
type response struct {
	*http.Response
	body      []byte
	bodyError error
}

func (r response) errorCode() protocol.Code {
	var failure protocol.Error
	_ = json.Unmarshal(r.body, &failure)
	return failure.Code
}

// sendRequest sends one request. headers are pairs of a name and a value.
func sendRequest(t *testing.T, server *httptest.Server, method, path string, body io.Reader, headers ...string) response {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, server.URL+path, body)
	if err != nil {
		t.Fatal(err)
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	request.Host = request.Header.Get("Host")
	received, err := server.Client().Transport.RoundTrip(request)
	if err != nil {
		t.Fatalf("%s %s: %v", method, path, err)
	}
	return readBody(received)
}

func readBody(received *http.Response) response {
	defer received.Body.Close()
	body, err := io.ReadAll(received.Body)
	return response{received, body, err}
}

// sendRaw writes text on a new connection and leaves it open.
func sendRaw(t *testing.T, server *httptest.Server, text string) *net.TCPConn {
	t.Helper()
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	_, err = io.WriteString(conn, text)
	if err := errors.Join(err, conn.SetDeadline(time.Now().Add(testTimeout))); err != nil {
		t.Fatal(err)
	}
	return conn.(*net.TCPConn)
}

func readResponse(t *testing.T, conn net.Conn) response {
	t.Helper()
	received, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatalf("read response: %v", err)
	}
	return readBody(received)
}

func expectStatus(t *testing.T, description string, actual response, expected int) {
	t.Helper()
	if actual.StatusCode != expected {
		t.Errorf("%s: status = %d (%.200s), expected %d", description, actual.StatusCode, actual.body, expected)
	}
}

func waitForValue[T any](t *testing.T, values <-chan T) T {
	t.Helper()
	select {
	case value := <-values:
		return value
	case <-time.After(testTimeout):
		t.Fatalf("no value within %v", testTimeout)
		panic("unreachable")
	}
}
