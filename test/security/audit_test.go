//go:build linux && long

package security_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

func TestAuditLogNamesCallersButNoSecret(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	auditFile := c.JoinPath("logs", "audit.jsonl")
	readLogs := func() string {
		paths, _ := filepath.Glob(c.JoinPath("logs", "*"))
		var logs strings.Builder
		for _, path := range append(paths, filepath.Join(string(c.Directory), "audit.jsonl")) {
			content, _ := os.ReadFile(path)
			logs.Write(content)
		}
		return logs.String()
	}
	waitForRecord := func(pattern string, arguments ...any) {
		t.Helper()
		expected := regexp.MustCompile(fmt.Sprintf(pattern, arguments...))
		testutil.WaitUntilTrue(t, "a record matches "+expected.String(), func() bool { return expected.MatchString(readLogs()) })
	}
	findID := func(token string) string {
		claims, err := security.ParseClaims(token)
		testutil.RequireNoError(t, err)
		return claims.ID
	}
	token := createToken(t, c, "lab1", "--role=read-append", "--scope=lab1")
	expiredToken := createToken(t, c, "expired", "--role=read", "--lifetime=1ms")
	adminToken, err := security.ReadTokenFile(c.Directory.AdminTokenFile())
	testutil.RequireNoError(t, err)
	config, err := security.LoadClientTLS(c.CAFile())
	testutil.RequireNoError(t, err)
	httpClient := caller{tls: config}.newHTTPClient(t)
	sendRequest := func(token, method, path string, expectedStatus int) {
		t.Helper()
		request, err := http.NewRequestWithContext(t.Context(), method, fmt.Sprintf("https://%s:%d%s", c.Inventory.Servers[0].Address, c.Inventory.Servers[0].Port+1, path), strings.NewReader("data"))
		testutil.RequireNoError(t, err)
		request.SetBasicAuth("", token)
		response, err := httpClient.Do(request)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, response.Body.Close())
		if response.StatusCode != expectedStatus {
			t.Fatalf("%s %.40s: status = %d, expected %d", method, path, response.StatusCode, expectedStatus)
		}
	}
	appendBlob := func(prefix string, isAllowed bool) {
		t.Helper()
		if _, err := c.NewClient(c.JoinPath("lab1")).Append(t.Context(), prefix, []byte("data")); (err == nil) != isAllowed {
			t.Fatalf("append to %q: error = %v", prefix, err)
		}
	}
	const peer = `peer=127\.0\.0\.\d+:\d+`

	appendBlob("lab1/unrecorded", true)
	appendBlob(`lab2/a outcome="accepted"`, false)
	waitForRecord(`class=refusal protocol=binary operation=append name="lab2/a outcome=\\"accepted\\"" token_id=%s %s outcome=permission_denied`, findID(token), peer)
	sendRequest(token, http.MethodPut, "/v1/objects/lab2/"+token, http.StatusForbidden)
	waitForRecord(`class=refusal protocol=http operation=put_object name="lab2/\[redacted token\]" token_id=%s %s`, findID(token), peer)
	sendRequest(expiredToken, http.MethodGet, "/v1/objects/a%0Ab", http.StatusUnauthorized)
	waitForRecord(`operation=get_object name="a\\nb" token_id=%s %s outcome=unauthenticated`, findID(expiredToken), peer)
	c.ExpectFailure("permission denied", "verify", "--token-file=lab1")
	waitForRecord(`class=refusal protocol=binary operation=verify token_id=%s`, findID(token))

	c.Run("admin", "token", "revoke", "expired")
	waitForRecord(`class=administration protocol=binary operation=change_map token_id=%s %s outcome=accepted detail="\+revoked_tokens=%s \+version=2 -version=1"`,
		findID(adminToken), peer, findID(expiredToken))
	waitForRecord(`class=administration protocol=registry operation=put name=\S+ identity=operator %s outcome=accepted`, peer)
	waitForRecord(`"protocol":"command","operation":"admin init-registry","identity":".+@.+","outcome":"accepted"`)
	waitForRecord(`"operation":"admin token create".*"detail":"admin token create lab1 --role=read-append --scope=lab1"`)

	for _, server := range c.Inventory.Servers {
		c.Restart(server.Name, "--audit-access", "--audit-log", auditFile)
	}
	c.WaitUntilHealthy()
	appendBlob("lab1/binary", true)
	sendRequest(token, http.MethodPost, "/v1/append/lab1/http", http.StatusCreated)
	for _, protocol := range []string{"binary", "http"} {
		waitForRecord(`"class":"access","protocol":"%s","operation":"append","name":"lab1/%[1]s","token_id":"%s","peer":"127`, protocol, findID(token))
	}

	logs := readLogs()
	if strings.Contains(logs, "lab1/unrecorded") || strings.Count(logs, "lab1/http") != 1 {
		t.Errorf("expected no access before --audit-access, and one record of the HTTP request, in:\n%s", logs)
	}
	for _, secret := range []string{token, expiredToken, adminToken} {
		if strings.Contains(logs, secret[strings.LastIndexByte(secret, '.'):]) {
			t.Errorf("the logs contain the signature of token %s", findID(secret))
		}
	}
}
