package clustertest

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

const recoveryTimeout = 90 * time.Second

// HTTPCluster is a running cluster with one server chosen to take HTTP requests.
type HTTPCluster struct {
	*localcluster.Cluster
	// Client has the admin role.
	Client *client.Client
	// ServerName is the server at URL. It starts as the head of chain 0.
	ServerName string
	// URL has no trailing slash.
	URL string
}

// StartHTTP starts a cluster that is stopped when the test ends.
func StartHTTP(t testing.TB, config localcluster.Config) *HTTPCluster {
	t.Helper()
	c := &HTTPCluster{Cluster: Start(t, config)}
	c.Client = OpenClient(t, c.ClientConfig())
	c.WaitForRecovery(t)
	c.ServerName = c.fetchChains(t)[0].Members[0].Name
	nodes := c.Nodes()
	address := nodes[slices.IndexFunc(nodes, func(node localcluster.Node) bool { return node.Name == c.ServerName })].HTTPAddress
	c.URL = "http://" + address
	if config.Secure {
		c.URL = "https://" + address
	}
	return c
}

// WaitForRecovery returns once every chain has all of its members and data.
func (c *HTTPCluster) WaitForRecovery(t testing.TB) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
	defer cancel()
	if err := c.WaitUntilHealthy(ctx); err != nil {
		t.Fatalf("wait for a healthy cluster: %v", err)
	}
}

// KillTails sends SIGKILL to the current tail of every chain.
func (c *HTTPCluster) KillTails(t testing.TB) {
	t.Helper()
	for _, chain := range c.fetchChains(t) {
		index := slices.IndexFunc(chain.Members, func(member client.MemberStatus) bool { return member.Role == "tail" })
		if index < 0 || chain.Members[index].Name == c.ServerName {
			t.Fatalf("chain %d has members %+v, expected a tail other than %s", chain.ID, chain.Members, c.ServerName)
		}
		if err := c.Kill(chain.Members[index].Name); err != nil {
			t.Fatal(err)
		}
	}
}

// PutObject stores an object through the Go client.
func (c *HTTPCluster) PutObject(t testing.TB, name string, content []byte) {
	t.Helper()
	if _, err := c.Client.PutObject(t.Context(), name, bytes.NewReader(content)); err != nil {
		t.Fatalf("put object %q: %v", name, err)
	}
}

// IssueToken returns a new token of a secure cluster, and its ID. It ignores an empty scope.
func (c *HTTPCluster) IssueToken(t testing.TB, role access.Role, scopes ...string) (token, id string) {
	t.Helper()
	scopes = slices.DeleteFunc(slices.Clone(scopes), func(scope string) bool { return scope == "" })
	authority, err := security.OpenAuthority(c.AuthorityDirectory())
	if err == nil {
		token, id, err = authority.IssueToken(role, scopes, 0)
	}
	if err != nil {
		t.Fatalf("issue token with role=%s scopes=%q: %v", role, scopes, err)
	}
	return token, id
}

func (c *HTTPCluster) fetchChains(t testing.TB) []client.ChainStatus {
	t.Helper()
	status, err := c.Client.Status(t.Context())
	if err != nil {
		t.Fatalf("get status: %v", err)
	}
	return status.Chains
}

// GenerateContent returns incompressible bytes that depend only on sizeBytes.
func GenerateContent(sizeBytes int) []byte {
	content := make([]byte, sizeBytes)
	seed := [32]byte{byte(sizeBytes), byte(sizeBytes >> 8), byte(sizeBytes >> 16), byte(sizeBytes >> 24)}
	_, _ = rand.NewChaCha8(seed).Read(content) // It never fails.
	return content
}
