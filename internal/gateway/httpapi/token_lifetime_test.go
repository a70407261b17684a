package httpapi

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

func TestExpiryEndsRunningDownload(t *testing.T) {
	h := newTestHandler(func(x *exchange) error {
		_, err := x.Write(make([]byte, 100_000))
		x.Principal.Expiry = time.Now().Add(-time.Second)
		_, laterError := x.Write([]byte("secret"))
		return errors.Join(err, laterError)
	})
	h.VerifyToken = verifyTestToken
	actual := sendRequest(t, startServer(t, h), "GET", "/test/a", nil, "Authorization", "Bearer read")
	if actual.bodyError == nil || strings.Contains(string(actual.body), "secret") {
		t.Errorf("read %d bytes with error %v, expected an abort", len(actual.body), actual.bodyError)
	}
}

// hookedBody calls onRead during each read, as if the read had blocked meanwhile.
type hookedBody struct {
	io.ReadCloser
	onRead func()
}

func (b hookedBody) Read(destination []byte) (int, error) {
	b.onRead()
	return b.ReadCloser.Read(destination)
}

func TestTokenThatEndsDuringLastReadStoresNothing(t *testing.T) {
	var clusterMap atomic.Pointer[cluster.Map]
	for name, endToken := range map[string]func(x *exchange){
		"expiry":     func(x *exchange) { x.Principal.Expiry = time.Now().Add(-time.Second) },
		"revocation": func(*exchange) { clusterMap.Store(&cluster.Map{RevokedTokens: []string{"append"}}) },
	} {
		clusterMap.Store(&cluster.Map{})
		h := newTestHandler(func(x *exchange) error {
			x.Request = x.Request.Clone(x.Context)
			x.Request.Body = hookedBody{x.Request.Body, func() { endToken(x) }}
			blob, err := x.readBlob()
			if err != nil {
				return err
			}
			blob.Release()
			return x.sendCreated("/test/a", nil)
		})
		h.VerifyToken = verifyTestToken
		h.ClusterMap = clusterMap.Load
		actual := sendRequest(t, startServer(t, h), "PUT", "/test/a", strings.NewReader("x"), "Authorization", "Bearer append")
		expectStatus(t, name, actual, http.StatusUnauthorized)
	}
}

func TestConnectionWithoutValidTokenIsNotKeptAlive(t *testing.T) {
	h := newAdmissionHandler()
	h.VerifyToken = verifyTestToken
	h.ClusterMap = func() *cluster.Map { return &cluster.Map{RevokedTokens: []string{"admin"}} }
	server := startServer(t, h)
	for _, testCase := range []struct {
		path, token   string
		expectedClose bool
	}{
		{"/metrics", "", true}, {"/metrics", "forged", true}, {"/metrics", "admin", true}, {"/healthz", "", true}, {"/unknown", "", true},
		{"/metrics", "read", false}, {"/metrics", "append", false},
	} {
		if actual := sendRequest(t, server, "GET", testCase.path, nil, "Authorization", "Bearer "+testCase.token); actual.Close != testCase.expectedClose {
			t.Errorf("%s with token %q: Close = %t, expected %t", testCase.path, testCase.token, actual.Close, testCase.expectedClose)
		}
	}
}
