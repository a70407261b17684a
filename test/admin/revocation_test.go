//go:build linux && long

package admin_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/ops/admin"
	"github.com/rivenmoor/chainstore/internal/ops/deployment"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// createTokens issues tokens into the file "tokens", and copies the first and last into their own files.
func createTokens(t *testing.T, c *deploymenttest.Cluster, tokenCount int) (lines []string) {
	scopes := "\ufeff"
	for number := range tokenCount {
		scopes += fmt.Sprintf("lab/instrument %d\r\n\r\n", number)
	}
	testutil.RequireNoError(t, os.WriteFile(c.JoinPath("scopes"), []byte(scopes), 0o600))
	c.Run("admin", "token", "create", "tokens", "--role=append", "--scopes-from=scopes")
	content, err := os.ReadFile(c.JoinPath("tokens"))
	testutil.RequireNoError(t, err)
	lines = strings.Split(strings.TrimSpace(string(content)), "\n")
	for name, number := range map[string]int{"first": 0, "last": tokenCount - 1} {
		var issued deployment.IssuedToken
		testutil.RequireNoError(t, json.Unmarshal([]byte(lines[number]), &issued))
		if expected := fmt.Sprint("lab/instrument ", number); issued.Scope != expected {
			t.Fatalf("scope = %q, expected %q", issued.Scope, expected)
		}
		testutil.RequireNoError(t, os.WriteFile(c.JoinPath(name), []byte(issued.Token), 0o600))
	}
	return lines
}

func TestCompactedRevocationsSurviveEveryLoss(t *testing.T) {
	t.Parallel()
	const tokenCount = 2 * cluster.MaxRecentRevocations
	c := deploymenttest.Start(t, deploymenttest.Config{RegistryCount: 1})
	lines := createTokens(t, c, tokenCount)
	testutil.RequireNoError(t, os.WriteFile(c.JoinPath("retired"), []byte(strings.Join(lines[:tokenCount-1], "\n")), 0o600))
	c.Run("admin", "token", "revoke", "--from=retired")

	checkTokens := func() {
		t.Helper()
		c.WaitUntilHealthy()
		if _, err := c.NewClient(c.JoinPath("first")).Append(t.Context(), "lab/instrument 0", []byte("x")); !errors.Is(err, client.ErrUnauthenticated) {
			t.Fatalf("revoked token: error = %v, expected unauthenticated", err)
		}
		valid := c.NewClient(c.JoinPath("last"))
		_, err := valid.Append(t.Context(), fmt.Sprint("lab/instrument ", tokenCount-1), []byte("x"))
		testutil.RequireNoError(t, err)
		if m, err := valid.ClusterMap(t.Context()); err != nil || len(m.RevokedTokens)+len(m.RevocationLists) > 0 {
			t.Fatalf("map of an append token = %+v, %v; expected no revocations", m, err)
		}
	}
	restartWithoutLists := func() {
		c.Kill(firstServers...)
		for _, name := range firstServers {
			for _, directory := range c.FindNode(name).ListDataDirectories() {
				testutil.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "revocations")))
			}
			c.Restart(name)
		}
	}
	c.WaitUntil(func() error {
		if m := c.FetchClusterMap(); len(m.RevokedTokens) > 0 || len(m.RevocationLists) != 1 {
			return fmt.Errorf("map has %d recent revocations and %d lists, expected 0 and 1", len(m.RevokedTokens), len(m.RevocationLists))
		}
		return nil
	})
	checkTokens()

	t.Log("The servers lose their lists, and read them from the registry.")
	restartWithoutLists()
	checkTokens()

	t.Log("The registry is rebuilt from the servers, which then lose their lists again.")
	replaceRegistry(t, c)
	c.Run("admin", "rebuild-registry")
	restartWithoutLists()
	checkTokens()
}

func TestRevocationWaitsForASilentServerOnlyOnce(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{HostCount: 4, SpareCount: 1})
	spareName := c.FetchClusterMap().Spares[0].Name
	c.Kill(spareName)
	session, err := admin.NewSession(c.BuildClientConfig(c.Directory.AdminTokenFile()))
	testutil.RequireNoError(t, err)
	defer session.Close()
	tokenIDs := make([]string, 10_001)
	for index := range tokenIDs {
		tokenIDs[index] = fmt.Sprintf("%016x", index)
	}
	snapshotCount := 0
	_, err = session.Revoke(t.Context(), tokenIDs, false, func(s admin.Snapshot) error {
		if snapshotCount++; snapshotCount == 1 {
			// The spare runs from here on, so a later snapshot has its status if it was asked.
			c.Restart(spareName)
			c.WaitForStatus(spareName, "a cluster map", func(status protocol.ServerStatus) bool { return status.MapVersion > 0 })
		}
		if s.Statuses[spareName] != nil {
			return fmt.Errorf("snapshot %d has asked %s again", snapshotCount, spareName)
		}
		return nil
	})
	if err != nil || snapshotCount < 2 {
		t.Fatalf("Revoke = %v after %d snapshots, expected success after at least 2", err, snapshotCount)
	}
}

func TestBadTokenListIsRefused(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{RegistryCount: 1})
	for content, expected := range map[string]string{"lab/a\nlab//b\n": "line 2", "\n": "is empty", "lab/\xe9\n": "not UTF-8", "\xff\xfel\x00\n\x00/\x00": "line 2"} {
		testutil.RequireNoError(t, os.WriteFile(c.JoinPath("list"), []byte(content), 0o600))
		c.ExpectFailure(expected, "admin", "token", "create", "tokens", "--role=append", "--scopes-from=list")
	}
	testutil.RequireNoError(t, os.WriteFile(c.JoinPath("list"), []byte("0123456789ABCDEF\n0123\n"), 0o600))
	c.ExpectFailure("line 2", "admin", "token", "revoke", "--from=list")
	if m := c.FetchClusterMap(); len(m.RevokedTokens) > 0 {
		t.Errorf("revoked tokens = %q, expected none", m.RevokedTokens)
	}
}

func TestRevocationFailsWhileAServerIsSilent(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{RegistryCount: 1})
	c.ExpectFailure("--all-names", "admin", "token", "create", "token", "--role=append")
	c.Run("admin", "token", "create", "token", "--role=append", "--all-names")
	c.Kill(firstServers[1])
	c.ExpectFailure(fmt.Sprintf("silent servers [%q]", firstServers[1]), "admin", "token", "revoke", "token")
	if _, err := c.NewClient(c.JoinPath("token")).Append(t.Context(), "lab", []byte("x")); !errors.Is(err, client.ErrUnauthenticated) {
		t.Errorf("append through the other servers: error = %v, expected unauthenticated", err)
	}
	c.Restart(firstServers[1])
	c.WaitUntilHealthy()
	c.Run("admin", "token", "revoke", "token")
}
