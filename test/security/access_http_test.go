//go:build long

package security_test

import (
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

type httpRequest struct {
	method, path   string
	class          class
	isOutsideScope bool
}

func buildHTTPRequests(files map[string]string) []httpRequest {
	requests := []httpRequest{
		{http.MethodGet, "/healthz", classPublic, false},
		{http.MethodGet, "/", classMonitor, false},
		{http.MethodGet, "/metrics", classMonitor, false},
		{http.MethodGet, "/v1/files", classRead, true},
		{http.MethodGet, "/v1/objects", classRead, true},
		{http.MethodGet, "/v1/objects/", classRead, true},
	}
	for prefix, file := range files {
		for _, request := range []httpRequest{
			{method: http.MethodPost, path: "/v1/append/" + prefix, class: classWrite},
			{method: http.MethodPost, path: "/v1/reserve/" + prefix + "?length=1", class: classWrite},
			{method: http.MethodPut, path: "/v1/files/" + file + "?offset=0", class: classWrite},
			{method: http.MethodPut, path: "/v1/objects/" + prefix + "/http", class: classWrite},
			{method: http.MethodGet, path: "/v1/files/" + file, class: classRead},
			{method: http.MethodHead, path: "/v1/files/" + file, class: classRead},
			{method: http.MethodGet, path: "/v1/files?prefix=" + url.QueryEscape(prefix), class: classRead},
			{method: http.MethodGet, path: "/v1/objects/" + prefix + "/", class: classRead},
			{method: http.MethodGet, path: "/v1/objects/" + prefix + "/http", class: classRead},
			{method: http.MethodHead, path: "/v1/objects/" + prefix + "/http", class: classDescribe},
		} {
			request.isOutsideScope = prefix != "lab1"
			requests = append(requests, request)
		}
	}
	return requests
}

// sendHTTP returns the response's status, or 0 if there was none.
func (c caller) sendHTTP(t *testing.T, client *http.Client, method, address, path string) int {
	scheme := "https://"
	if c.tls == nil {
		scheme = "http://"
	}
	var body io.Reader
	if method == http.MethodPut || strings.Contains(path, "/append/") {
		body = strings.NewReader("x")
	}
	request, err := http.NewRequestWithContext(t.Context(), method, scheme+address+path, body)
	testutil.RequireNoError(t, err)
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	response, err := client.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body) // Only the status matters.
	if c.tls == nil && response.StatusCode == http.StatusBadRequest {
		return 0 // net/http's answer to a request without TLS.
	}
	return response.StatusCode
}

func (c caller) newHTTPClient(t *testing.T) *http.Client {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: c.tls.Clone()}, Timeout: requestTimeout}
	t.Cleanup(client.CloseIdleConnections)
	return client
}

func checkHTTPListener(t *testing.T, c caller, address string, requests []httpRequest) {
	client := c.newHTTPClient(t)
	refusals := map[int]protocol.Code{http.StatusUnauthorized: protocol.Unauthenticated, http.StatusForbidden: protocol.PermissionDenied}
	for _, request := range requests {
		status := c.sendHTTP(t, client, request.method, address, request.path)
		expected := c.predictRefusal(request.class, request.isOutsideScope)
		if (status == 0) != c.failsHandshake || status != 0 && refusals[status] != expected {
			t.Errorf("%s %s%s: status = %d, expected refusal %q", request.method, address, request.path, status, expected)
		}
	}
}
