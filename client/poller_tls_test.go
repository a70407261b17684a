package client

import (
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestUntrustedServerWithASlowHandshakeIsUnauthenticated(t *testing.T) {
	server := httptest.NewUnstartedServer(nil)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			time.Sleep(5 * minHedgeDelay)
		}
	}
	server.StartTLS()
	defer server.Close()
	c, err := New(Config{Endpoints: []string{server.Listener.Addr().String()}, TLS: &tls.Config{MinVersion: tls.VersionTLS13}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()

	_, err = c.Append(t.Context(), "prefix", []byte("blob"))
	ExpectCode(t, err, ErrUnauthenticated)
}
