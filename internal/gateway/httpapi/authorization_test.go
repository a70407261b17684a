package httpapi

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/access"
)

const fileSuffix = "/0000.00000001.0123456789abcdef.00000000"

// verifyTestToken accepts "ROLE" and "ROLE@SCOPE". A token's ID is its text.
func verifyTestToken(token string) (access.Principal, error) {
	role, scope, _ := strings.Cut(token, "@")
	if !slices.Contains([]string{"append", "read", "admin"}, role) {
		return access.Principal{}, errors.New("bad signature")
	}
	return access.Principal{Role: access.Role(role), Scopes: strings.Fields(scope), TokenID: token}, nil
}

// newAdmissionHandler has the real routes, but answers an admitted request with its name.
func newAdmissionHandler() *handler {
	h := newTestHandler(nil)
	h.routes = slices.Clone(apiRoutes)
	for index := range h.routes {
		h.routes[index].serve = func(_ *handler, x *exchange) error { return x.SendBody("text/plain", []byte(x.Name)) }
	}
	return h
}

func TestEveryRouteChecksRoleScopeAndRevocation(t *testing.T) {
	h := newAdmissionHandler()
	h.VerifyToken = verifyTestToken
	h.ClusterMap = func() *cluster.Map { return &cluster.Map{RevokedTokens: []string{"admin@"}} }
	server := startServer(t, h)

	const writers, readers = "append append@lab10 admin", "read read@lab10 admin"
	const monitors = readers + " read@lab1"
	for _, testCase := range []struct{ method, path, allowedTokens string }{
		{"POST", "/v1/append/lab10", writers},
		{"POST", "/v1/reserve/lab10/a", writers},
		{"PUT", "/v1/files/lab10" + fileSuffix, writers},
		{"PUT", "/v1/objects/lab10/a", writers},
		{"GET", "/v1/files/lab10" + fileSuffix, readers},
		{"HEAD", "/v1/files/lab10" + fileSuffix, readers},
		{"GET", "/v1/blobs/lab10", readers},
		{"HEAD", "/v1/blobs/lab10/a", readers},
		{"HEAD", "/v1/new-objects/lab10/", readers},
		{"GET", "/v1/objects/lab10/a", readers},
		{"HEAD", "/v1/objects/lab10/a", writers + " " + readers},
		{"GET", "/v1/objects/lab10/", readers},
		{"HEAD", "/v1/objects/lab10/", readers},
		{"GET", "/v1/objects/", "read admin"},
		{"PROPFIND", "/v1/objects/lab10/a", readers},
		{"PROPFIND", "/v1/objects/lab10/", readers},
		{"PROPFIND", "/v1/objects/", "read admin"},
		{"GET", "/v1/files", monitors}, // listFiles checks the scope of its query.
		{"GET", "/metrics", monitors},
		{"GET", "/", monitors},
	} {
		for _, token := range []string{"", "forged", "admin@", "admin", "append", "append@lab1", "append@lab10", "read", "read@lab1", "read@lab10"} {
			expected := http.StatusForbidden
			if slices.Contains(strings.Fields(testCase.allowedTokens), token) {
				expected = http.StatusOK
			} else if token == "" || token == "forged" || token == "admin@" {
				expected = http.StatusUnauthorized
			}
			for _, authorization := range []string{"bearer " + token, "Basic " + base64.StdEncoding.EncodeToString([]byte("user:"+token))} {
				actual := sendRequest(t, server, testCase.method, testCase.path, nil, "Authorization", authorization)
				expectStatus(t, fmt.Sprintf("%s %s with token %q", testCase.method, testCase.path, token), actual, expected)
				if expected == http.StatusUnauthorized && !strings.HasPrefix(actual.Header.Get("Www-Authenticate"), "Basic ") {
					t.Errorf("401 has header %v, expected a Basic challenge", actual.Header)
				}
			}
		}
	}
	expectStatus(t, "/healthz without a token", sendRequest(t, server, "GET", "/healthz", nil), http.StatusOK)
}

func TestServerWithoutMapIsUnavailable(t *testing.T) {
	h := newTestHandler(nil)
	h.VerifyToken = verifyTestToken
	h.ClusterMap = func() *cluster.Map { return nil }
	server := startServer(t, h)
	for _, path := range []string{"/healthz", "/v1/objects/a"} {
		expectStatus(t, path, sendRequest(t, server, "GET", path, nil, "Authorization", "Bearer admin"), http.StatusServiceUnavailable)
	}
}

func TestRevocationEndsRunningDownload(t *testing.T) {
	var clusterMap atomic.Pointer[cluster.Map]
	clusterMap.Store(&cluster.Map{})
	h := newTestHandler(func(x *exchange) error {
		_, err := x.Write(make([]byte, 100_000))
		clusterMap.Store(&cluster.Map{RevokedTokens: []string{"read"}})
		_, laterError := x.Write([]byte("secret"))
		return errors.Join(err, laterError)
	})
	h.VerifyToken = verifyTestToken
	h.ClusterMap = clusterMap.Load
	actual := sendRequest(t, startServer(t, h), "GET", "/test/a", nil, "Authorization", "Bearer read")
	if actual.bodyError == nil || strings.Contains(string(actual.body), "secret") {
		t.Errorf("read %d bytes with error %v, expected an abort", len(actual.body), actual.bodyError)
	}
}

func TestOtherOriginsCannotWriteToOpenCluster(t *testing.T) {
	server := startServer(t, newAdmissionHandler())
	for _, testCase := range []struct {
		headers  []string
		expected int
	}{
		{nil, http.StatusOK},
		{[]string{"Origin", server.URL, "Sec-Fetch-Site", "same-origin"}, http.StatusOK},
		{[]string{"Origin", "http://localhost:1", "Host", "localhost:1"}, http.StatusOK},
		{[]string{"Origin", "https://other.example", "Sec-Fetch-Site", "cross-site"}, http.StatusForbidden},
		{[]string{"Origin", "http://127.0.0.1:1", "Sec-Fetch-Site", "same-site"}, http.StatusForbidden},
		{[]string{"Origin", "null"}, http.StatusForbidden},
		{[]string{"Origin", "http://rebound.example", "Host", "rebound.example"}, http.StatusForbidden},
	} {
		expectStatus(t, fmt.Sprint(testCase.headers), sendRequest(t, server, "POST", "/v1/append/a", nil, testCase.headers...), testCase.expected)
	}
}

func TestOpenClusterRefusesPublicHostNamesOnLoopback(t *testing.T) {
	server := startServer(t, newAdmissionHandler())
	for host, expected := range map[string]int{
		"localhost:1": http.StatusOK, "[::1]:1": http.StatusOK, "10.0.0.1": http.StatusOK, "store1": http.StatusOK, "Store.Localhost": http.StatusOK,
		"host.docker.internal": http.StatusOK, "rebound.example:1": http.StatusForbidden, "localhost.example": http.StatusForbidden,
	} {
		expectStatus(t, host, sendRequest(t, server, "GET", objectsPath+"a", nil, "Host", host), expected)
	}
}

func TestNamesAreNeverRewritten(t *testing.T) {
	server := startServer(t, newAdmissionHandler())
	for _, expected := range []string{"a b/é+%41?#;<b>", "a./...", `a\b`, strings.Repeat("é", record.MaxNameBytes/2)} {
		if actual := sendRequest(t, server, "GET", objectsPath+frontend.EscapePath(expected), nil); string(actual.body) != expected {
			t.Errorf("name = %q, expected %q", actual.body, expected)
		}
	}
	for _, path := range []string{
		"/v1/objects/a//b", "/v1/objects//a", "/v1/objects//", "/v1/objects/a//", "/v1/objects/a/../b", "/v1/objects/a/%2E%2E/", "/v1/objects/./a",
		"/v1/objects/a%00", "/v1/objects/a%0D%0Ab", "/v1/objects/%FF", "/v1/objects/" + strings.Repeat("a", record.MaxNameBytes+1),
		"/v1/files/", "/v1/files/a/.." + fileSuffix, "//v1/objects/a", "/v1/object/a", "/v1/files?prefix=%zz",
	} {
		expectStatus(t, path, sendRequest(t, server, "GET", path, nil), http.StatusBadRequest)
	}
}

func TestColonGuardIsAcceptedOnlyInReads(t *testing.T) {
	server := startServer(t, newAdmissionHandler())
	if actual, expected := sendRequest(t, server, "GET", "/v1/objects/a/./15:04/b", nil), "a/15:04/b"; string(actual.body) != expected {
		t.Errorf("name = %q, expected %q", actual.body, expected)
	}
	expectStatus(t, "PUT", sendRequest(t, server, "PUT", "/v1/objects/a/./15:04/b", nil), http.StatusBadRequest)
	expectStatus(t, "two dots", sendRequest(t, server, "GET", "/v1/objects/a/../15:04", nil), http.StatusBadRequest)
}

func TestWrongMethodListsAllowedOnes(t *testing.T) {
	server := startServer(t, newAdmissionHandler())
	for path, expected := range map[string]string{"/v1/objects/a": "GET, HEAD, PROPFIND, PUT", "/v1/append/a": "POST", "/metrics": "GET, HEAD"} {
		actual := sendRequest(t, server, "DELETE", path, nil)
		if actual.StatusCode != http.StatusMethodNotAllowed || actual.Header.Get("Allow") != expected {
			t.Errorf("DELETE %s: %d with Allow %q, expected 405 with %q", path, actual.StatusCode, actual.Header.Get("Allow"), expected)
		}
	}
}
