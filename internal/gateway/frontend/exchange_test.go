package frontend

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// singleListener accepts conn, and then fails.
type singleListener struct{ conn net.Conn }

func (l *singleListener) Accept() (conn net.Conn, err error) {
	if l.conn == nil {
		return nil, net.ErrClosed
	}
	conn, l.conn = l.conn, nil
	return conn, nil
}

func (*singleListener) Close() error   { return nil }
func (*singleListener) Addr() net.Addr { return &net.TCPAddr{} }

func TestAnonymousRequestWithAnUnsentBodyLosesItsConnection(t *testing.T) {
	for _, framing := range []string{"Content-Length: 100", "Transfer-Encoding: chunked"} {
		synctest.Test(t, func(t *testing.T) {
			gateway := &Gateway{Logger: slog.New(slog.DiscardHandler)}
			server := gateway.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				x := newExchange(gateway, writer, request)
				x.IsAnonymous = true
				x.Status = http.StatusUnauthorized
				x.commitResponse()
			}))
			clientConn, serverConn := net.Pipe()
			defer clientConn.Close()
			_ = server.Serve(&singleListener{serverConn}) // The connection outlives the listener.

			start := time.Now()
			_, err := io.WriteString(clientConn, "PUT /name HTTP/1.1\r\nHost: localhost\r\n"+framing+"\r\n\r\n")
			testutil.RequireNoError(t, err)
			response, err := io.ReadAll(clientConn)
			testutil.RequireNoError(t, err)
			const expected = 15*time.Second - headerTimeout
			if actual := time.Since(start); actual > expected || !strings.HasPrefix(string(response), "HTTP/1.1 401") {
				t.Errorf("framing=%q: closed after %v with response %q, expected 401 within %v", framing, actual, response, expected)
			}
		})
	}
}
