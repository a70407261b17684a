package frontend

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/rivenmoor/chainstore/internal/monitoring/metrics"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestNewOriginPolicyRefusesInvalidOrigins(t *testing.T) {
	for _, origin := range []string{"", "*", "null", "igv.org", "https://igv.org/", "https://igv.org/app", "file://"} {
		if _, err := NewOriginPolicy([]string{origin}, false); err == nil {
			t.Errorf("NewOriginPolicy(%q) succeeded, expected an error", origin)
		}
	}
	_, err := NewOriginPolicy([]string{"*"}, true)
	testutil.RequireNoError(t, err)
}

func TestPreflightKeepsOnlyAnAuthorizedConnection(t *testing.T) {
	const origin = "https://viewer.example.org"
	policy, err := NewOriginPolicy([]string{"https://*.example.org"}, true)
	testutil.RequireNoError(t, err)
	gateway := &Gateway{Origins: policy, Metrics: metrics.NewRequests(), Logger: slog.Default()}
	server := httptest.NewUnstartedServer(nil)
	server.Config = gateway.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		gateway.Serve(writer, request, func(x *Exchange) (string, error) { return "read", x.AuthorizeEveryone() }, func(*Exchange, error) {})
	}))
	server.Start()
	defer server.Close()
	for index, step := range []struct {
		method         string
		expectedStatus int
		expectedClose  bool
	}{{http.MethodOptions, http.StatusNoContent, true}, {http.MethodGet, http.StatusOK, false}, {http.MethodOptions, http.StatusNoContent, false}} {
		request, err := http.NewRequestWithContext(t.Context(), step.method, server.URL, nil)
		testutil.RequireNoError(t, err)
		request.Header = http.Header{"Origin": {origin}, "Access-Control-Request-Method": {http.MethodGet}}
		response, err := server.Client().Do(request)
		testutil.RequireNoError(t, err)
		response.Body.Close()
		if allowed := response.Header.Get("Access-Control-Allow-Origin"); response.StatusCode != step.expectedStatus || response.Close != step.expectedClose || allowed != origin {
			t.Errorf("request %d: status=%d close=%t origin=%q, expected %+v and %q", index, response.StatusCode, response.Close, allowed, step, origin)
		}
	}
}
