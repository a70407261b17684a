//go:build long

package registry_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// startNamedNode starts a node that listens on 127.0.0.1, and whose --peers have peerHost as their host.
func (g *nodeGroup) startNamedNode(index int, peerHost string, environment []string, flags ...string) {
	command := slices.Concat([]string{"env"}, environment, []string{
		clustertest.BuildExecutable(g.t), "registry", "--name", formatNodeName(index), "--bootstrap", "--data-dir", g.formatDataPath(index),
		"--listen", g.formatClientAddress(index), "--peer-listen", formatAddress(g.basePort + 2*index + 1),
	}, flags)
	for peer := range g.processes {
		command = append(command, "--peers", fmt.Sprintf("%s=%s:%d", formatNodeName(peer), peerHost, g.basePort+2*peer+1))
	}
	g.processes[index] = startCommand(g.t, command, g.formatLogPath(index))
}

// issueNodeCredentials returns the directory of a certificate that names only host.
func issueNodeCredentials(t *testing.T, host string) (directory string) {
	authority, err := security.CreateAuthority(t.TempDir(), "test")
	testutil.RequireNoError(t, err)
	directory = filepath.Join(t.TempDir(), "node")
	testutil.RequireNoError(t, authority.IssueNode(directory, "node", []string{host}, security.KindRegistry))
	return directory
}

func TestNodesIgnoreProxyVariables(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		response.WriteHeader(http.StatusBadGateway)
	}))
	defer proxy.Close()
	environment := []string{"HTTP_PROXY=" + proxy.URL, "HTTPS_PROXY=" + proxy.URL, "http_proxy=" + proxy.URL, "https_proxy=" + proxy.URL, "NO_PROXY=", "no_proxy="}
	g := newNodeGroup(t, 3)
	for index := range 3 {
		// Go exempts loopback addresses and the lowercase "localhost" from proxies.
		g.startNamedNode(index, "LOCALHOST", environment)
	}
	waitForVoters(t, g.client)
	g.appendEntries()
	g.checkEntries()
	if actual := requestCount.Load(); actual != 0 {
		t.Errorf("the proxy got %d requests, expected 0", actual)
	}
}

func TestNodesListenOnAnAddressThatTheirCertificateLacks(t *testing.T) {
	t.Parallel()
	g := newNodeGroup(t, 3)
	directory := issueNodeCredentials(t, "localhost")
	credentials, err := security.LoadCredentials(directory)
	testutil.RequireNoError(t, err)
	config := etcdregistry.Config{ClusterID: "test", TLS: credentials.ClientTLS()}
	for index := range 3 {
		g.startNamedNode(index, "localhost", nil, "--credentials", directory)
		config.Endpoints = append(config.Endpoints, fmt.Sprintf("localhost:%d", g.basePort+2*index))
	}
	g.client = openRegistry(t, config)
	waitForVoters(t, g.client)
	g.appendEntries()
}

func TestWaitingNodeLogsWhyItsProbeFailed(t *testing.T) {
	t.Parallel()
	g := newNodeGroup(t, 3)
	directory := issueNodeCredentials(t, "127.0.0.1")
	for index := range 3 {
		g.startNamedNode(index, "localhost", nil, "--credentials", directory)
	}
	waitForLog(t, g.formatLogPath(0), "failed to verify certificate")
}

func TestNodeWithoutALeaderLogsAWarning(t *testing.T) {
	t.Parallel()
	g := startNodeGroup(t, 3)
	g.kill(1, 2)
	waitForLog(t, g.formatLogPath(0), "registry node has no leader")
}
