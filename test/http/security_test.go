//go:build long

package http_test

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/wire/access"
)

func TestTokensLimitCallers(t *testing.T) {
	t.Parallel()
	admin := newCaller(t, clustertest.StartHTTP(t, localcluster.Config{Chains: 1, RegistryNodes: 1, Secure: true}))
	anonymous, instrument, analyst := admin, admin, admin
	var analystTokenID string
	anonymous.token = ""
	instrument.token, _ = admin.IssueToken(t, access.RoleAppend, "lab1")
	analyst.token, analystTokenID = admin.IssueToken(t, access.RoleRead, "lab1")
	content := []byte("abc")

	anonymous.expectStatus(200, "GET", "/healthz", nil)
	anonymous.expectError(401, "unauthenticated", "GET", "/metrics", nil)

	file := formatPath("/v1/files/", instrument.expectReceipt("POST", "/v1/append/lab1", content).File)
	instrument.expectStatus(201, "PUT", "/v1/objects/lab1/run/a", content)
	instrument.expectStatus(200, "HEAD", "/v1/objects/lab1/run/a", nil)
	instrument.expectStatus(404, "HEAD", "/v1/objects/lab1/run", nil)
	instrument.expectError(403, "permission_denied", "POST", "/v1/append/lab10", content)
	instrument.expectError(403, "permission_denied", "GET", file, nil)

	analyst.expectContent(content, file, "")
	analyst.expectStatus(307, "GET", "/v1/objects/lab1", nil)
	analyst.expectStatus(200, "GET", "/v1/files?prefix=lab1", nil)
	analyst.expectError(403, "permission_denied", "PUT", "/v1/objects/lab1/run/b", content)
	for _, path := range []string{"/v1/files", "/v1/files?prefix=lab", "/v1/files?prefix=lab10", "/v1/objects/", "/v1/objects/lab10/"} {
		analyst.expectError(403, "permission_denied", "GET", path, nil)
	}
	if metrics := analyst.expectStatus(200, "GET", "/metrics", nil).body; !bytes.Contains(metrics, []byte("\nchainstore_certificate_expiry_timestamp_seconds{")) {
		t.Error("the metrics lack the certificate's expiry")
	}

	revokeToken(t, admin, analystTokenID)
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		actual, err := analyst.sendRequest("GET", file, nil)
		if err == nil && actual.StatusCode == http.StatusUnauthorized {
			break
		}
		if time.Now().After(deadline) {
			t.Fatalf("revoked token: %v, %v; expected 401", actual.Response, err)
		}
	}
}

func revokeToken(t *testing.T, admin caller, id string) {
	t.Helper()
	current, err := admin.Client.ClusterMap(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	next := current.Next()
	next.RevokedTokens = append(next.RevokedTokens, id)
	if err := admin.Client.ChangeClusterMap(t.Context(), next); err != nil {
		t.Fatal(err)
	}
}
