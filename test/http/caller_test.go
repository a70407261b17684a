//go:build long

// Package http_test tests the HTTP interface of a cluster of real processes.
package http_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
)

// caller sends requests to a cluster's gateway. It follows no redirects.
type caller struct {
	*clustertest.HTTPCluster
	t         testing.TB
	transport *http.Transport
	token     string
}

func newCaller(t testing.TB, cluster *clustertest.HTTPCluster) caller {
	config := cluster.ClientConfig()
	transport := &http.Transport{TLSClientConfig: config.TLS, MaxIdleConnsPerHost: 256}
	t.Cleanup(transport.CloseIdleConnections)
	return caller{cluster, t, transport, config.Token}
}

type response struct {
	*http.Response
	body []byte
}

// formatPath joins a route and a name that may need escaping.
func formatPath(route, name string) string { return (&url.URL{Path: route + name}).EscapedPath() }

// openRequest returns a response with an unread body. headers are pairs of a name and a value.
func (c caller) openRequest(method, path string, body []byte, headers ...string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.URL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	return c.transport.RoundTrip(request)
}

func (c caller) sendRequest(method, path string, body []byte, headers ...string) (response, error) {
	received, err := c.openRequest(method, path, body, headers...)
	if err != nil {
		return response{}, err
	}
	defer received.Body.Close()
	content, err := io.ReadAll(received.Body)
	return response{received, content}, err
}

// expectStatus sends a request, and ends the test unless it has the expected status.
func (c caller) expectStatus(expected int, method, path string, body []byte, headers ...string) response {
	c.t.Helper()
	actual, err := c.sendRequest(method, path, body, headers...)
	if err != nil {
		c.t.Fatalf("%s %s %q: %v", method, path, headers, err)
	}
	if actual.StatusCode != expected {
		c.t.Fatalf("%s %s %q: status = %d (%.300q), expected %d", method, path, headers, actual.StatusCode, actual.body, expected)
	}
	return actual
}

func (c caller) expectError(expectedStatus int, expectedCode, method, path string, body []byte, headers ...string) response {
	c.t.Helper()
	actual := c.expectStatus(expectedStatus, method, path, body, headers...)
	if failure := decodeJSON[map[string]string](c.t, actual.body); failure["error"] != expectedCode || failure["message"] == "" {
		c.t.Errorf("%s %s %q: body = %s, expected error %q and a message", method, path, headers, actual.body, expectedCode)
	}
	return actual
}

// expectContent reads path, or a range of it unless rangeHeader is empty.
func (c caller) expectContent(expected []byte, path, rangeHeader string) response {
	c.t.Helper()
	expectedStatus := http.StatusOK
	if rangeHeader != "" {
		expectedStatus = http.StatusPartialContent
	}
	actual := c.expectStatus(expectedStatus, "GET", path, nil, "Range", rangeHeader)
	if !bytes.Equal(actual.body, expected) || actual.ContentLength != int64(len(expected)) {
		c.t.Errorf("GET %s %q: %d bytes with Content-Length %d differ from the %d expected", path, rangeHeader, len(actual.body), actual.ContentLength, len(expected))
	}
	return actual
}

func (c caller) expectReceipt(method, path string, body []byte, headers ...string) client.Receipt {
	c.t.Helper()
	return decodeJSON[client.Receipt](c.t, c.expectStatus(http.StatusCreated, method, path, body, headers...).body)
}

func (c caller) expectHeader(actual response, name, expected string) {
	c.t.Helper()
	if value := actual.Header.Get(name); value != expected {
		c.t.Errorf("%s %s: %s = %q, expected %q", actual.Request.Method, actual.Request.URL.Path, name, value, expected)
	}
}

func decodeJSON[T any](t testing.TB, encoded []byte) (value T) {
	t.Helper()
	if err := json.Unmarshal(encoded, &value); err != nil {
		t.Fatalf("decode %.300q: %v", encoded, err)
	}
	return value
}
