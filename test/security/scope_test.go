//go:build linux && long

package security_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// fetchPage returns the header and the body that the server at index sends for a request of the form "METHOD PATH".
func fetchPage(t *testing.T, c *deploymenttest.Cluster, index int, token, requestLine string) string {
	t.Helper()
	config, err := security.LoadClientTLS(c.CAFile())
	testutil.RequireNoError(t, err)
	method, path, _ := strings.Cut(requestLine, " ")
	server := c.Inventory.Servers[index]
	request, err := http.NewRequestWithContext(t.Context(), method, fmt.Sprintf("https://%s:%d%s", server.Address, server.Port+1, path), nil)
	testutil.RequireNoError(t, err)
	request.SetBasicAuth("", token)
	request.Header.Set("Depth", "1")
	response, err := caller{tls: config}.newHTTPClient(t).Do(request)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	testutil.RequireNoError(t, err)
	return fmt.Sprint(response.Header, string(body))
}

func TestScopedTokenSeesNoForeignName(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	for _, name := range []string{"lab1/camera", "lab1/foreign", "foreign/study"} {
		_, err := c.Client.Append(t.Context(), name, []byte{1})
		testutil.RequireNoError(t, err)
		_, err = c.Client.PutObject(t.Context(), name+"/object", strings.NewReader("stored"))
		testutil.RequireNoError(t, err)
	}
	for _, name := range []string{"lab1", "lab1/foreign", "foreign", "foreign/study", "lab1/camera"} {
		c.Run("admin", "set-quota", name, "--bytes", "1GB")
	}
	token := createToken(t, c, "camera.token", "--role=read-append", "--scope=lab1/camera")
	fetchFromAll := func(requestLine string) (pages string) {
		for index := range c.Inventory.Servers {
			pages += fetchPage(t, c, index, token, requestLine)
		}
		return pages
	}
	testutil.WaitUntilTrue(t, "the metrics have the last quota", func() bool { return strings.Contains(fetchFromAll("GET /metrics"), `prefix="lab1/camera"`) })
	for _, requestLine := range []string{
		"GET /metrics", "GET /", "GET /?chain=0", "GET /healthz", "GET /usage", "GET /v1/usage", "GET /v1/usage?prefix=lab1", "GET /v1/files", "GET /v1/files?prefix=lab1",
		"GET /v1/blobs/lab1", "GET /v1/objects", "GET /v1/objects/", "GET /v1/objects/lab1/", "PROPFIND /v1/objects/", "PROPFIND /v1/objects/lab1", "GET /v1/new-objects/lab1/",
	} {
		if actual := fetchFromAll(requestLine); strings.Contains(actual, "foreign") || strings.Contains(actual, `prefix="lab1"`) {
			t.Errorf("%s shows a name or a total outside the scope", requestLine)
		}
	}
	for _, command := range []string{"status", "epochs 0", "usage"} {
		if actual := c.Run(append(strings.Fields(command), "--json", "--token-file", "camera.token")...); strings.Contains(actual, "foreign") {
			t.Errorf("%s shows a name outside the scope: %s", command, actual)
		}
	}
}
