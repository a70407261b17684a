//go:build linux && long

// Package security_test checks what real processes refuse, on every listener.
package security_test

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

const (
	requestTimeout = 30 * time.Second
	// storedContent is in every file and object. No response may have it unless the caller may read.
	storedContent = "confidential content"
)

// class is a group of requests with the same callers. The tests state it
// independently of package access.
type class string

const (
	classPublic   class = "public"
	classDiscover class = "discover"
	classWrite    class = "write"
	classDescribe class = "describe"
	classRead     class = "read"
	classMonitor  class = "monitor"
	classAdmin    class = "admin"
	classMember   class = "member"

	classRevocations class = "revocations"
	classMirror      class = "mirror"
)

// caller is one set of credentials.
type caller struct {
	name string
	// tls is nil for a connection without encryption.
	tls   *tls.Config
	token string
	// allowed is empty if the caller is not authenticated.
	allowed []class
	// isScoped limits the caller to the prefix "lab1".
	isScoped bool
	// failsHandshake is true if the server closes the connection instead of answering.
	failsHandshake bool
	// reachesRegistry is true if the caller has a certificate of the cluster.
	reachesRegistry bool
}

// predictRefusal returns the code with which a request must be refused, or "".
func (c caller) predictRefusal(requestClass class, isOutsideScope bool) protocol.Code {
	switch {
	case requestClass == classPublic:
		return ""
	case len(c.allowed) == 0:
		return protocol.Unauthenticated
	case !slices.Contains(c.allowed, requestClass) || c.isScoped && isOutsideScope:
		return protocol.PermissionDenied
	}
	return ""
}

func createToken(t *testing.T, c *deploymenttest.Cluster, fileName string, arguments ...string) string {
	t.Helper()
	c.Run(append([]string{"admin", "token", "create", fileName}, arguments...)...)
	token, err := security.ReadTokenFile(c.JoinPath(fileName))
	testutil.RequireNoError(t, err)
	return token
}

func loadNodeTLS(t *testing.T, directory string) *tls.Config {
	t.Helper()
	credentials, err := security.LoadCredentials(directory)
	testutil.RequireNoError(t, err)
	return credentials.ClientTLS()
}

func buildCallers(t *testing.T, c *deploymenttest.Cluster) []caller {
	anonymous, err := security.LoadClientTLS(c.CAFile())
	testutil.RequireNoError(t, err)
	// The other cluster even has the same ID and node names.
	other, err := security.CreateAuthority(c.JoinPath("other"), c.Inventory.ClusterID)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, other.IssueNode(c.JoinPath("other-node"), "h0-s0", []string{"127.0.0.1"}, security.KindServer))
	otherTLS := loadNodeTLS(t, c.JoinPath("other-node"))
	otherTLS.RootCAs = anonymous.RootCAs
	otherToken, _, err := other.IssueToken("admin", nil, 0)
	testutil.RequireNoError(t, err)
	adminToken := createToken(t, c, "admin", "--role=admin")
	revokedToken := createToken(t, c, "revoked", "--role=admin")
	c.Run("admin", "token", "revoke", "revoked")

	appendClasses := []class{classDiscover, classWrite, classDescribe}
	readClasses := []class{classDiscover, classDescribe, classRead, classMonitor}
	dataClasses := slices.Concat(appendClasses, readClasses)
	return []caller{
		{name: "no encryption", token: adminToken, failsHandshake: true},
		{name: "other cluster's certificate", tls: otherTLS, failsHandshake: true},
		{name: "no credential", tls: anonymous},
		{name: "malformed token", tls: anonymous, token: "secret"},
		{name: "other cluster's token", tls: anonymous, token: otherToken},
		{name: "revoked token", tls: anonymous, token: revokedToken},
		{name: "expired token", tls: anonymous, token: createToken(t, c, "expired", "--role=admin", "--lifetime=1ms")},
		{name: "registry certificate", tls: loadNodeTLS(t, c.Directory.NodeDirectory(c.FindNode("registry-0"))), reachesRegistry: true},
		{name: "operator certificate", tls: loadNodeTLS(t, c.Directory.OperatorDirectory()), reachesRegistry: true},
		{name: "append", tls: anonymous, token: createToken(t, c, "append", "--role=append", "--all-names"), allowed: appendClasses},
		{name: "read", tls: anonymous, token: createToken(t, c, "read", "--role=read"), allowed: readClasses},
		{name: "admin", tls: anonymous, token: adminToken, allowed: append(slices.Clip(dataClasses), classAdmin, classRevocations)},
		{name: "mirror", tls: anonymous, token: createToken(t, c, "mirror", "--role=mirror"), allowed: []class{classDiscover, classMonitor, classRevocations, classMirror}},
		{name: "append lab1", tls: anonymous, token: createToken(t, c, "append-lab1", "--role=append", "--scope=lab1"), allowed: appendClasses, isScoped: true},
		{name: "read lab1", tls: anonymous, token: createToken(t, c, "read-lab1", "--role=read", "--scope=lab1"), allowed: readClasses, isScoped: true},
		{name: "read-append", tls: anonymous, token: createToken(t, c, "read-append", "--role=read-append"), allowed: dataClasses},
		{
			name: "read-append with several scopes", tls: anonymous, allowed: dataClasses, isScoped: true,
			token: createToken(t, c, "several", "--role=read-append", "--scope=analysis", "--scope=lab1", "--scope=lab10,lab2"),
		},
		{name: "admin lab1", tls: anonymous, token: createToken(t, c, "admin-lab1", "--role=admin", "--scope=lab1"), allowed: dataClasses, isScoped: true},
	}
}

// checkRegistryListeners expects that only a certificate of the cluster gets any answer.
func checkRegistryListeners(t *testing.T, c caller, clusterID string, clientPort int) {
	client := c.newHTTPClient(t)
	for port, paths := range map[int][]string{
		clientPort:     {"/version", "/health", "/metrics", "/debug/vars", "/v3/kv/range"},
		clientPort + 1: {"/version", "/members", "/raft/probing", "/raft/stream/message/1", "/raft", "/raft/snapshot"},
	} {
		for _, path := range paths {
			// The client port serves only gRPC, which is checked below.
			expectsAnswer := c.reachesRegistry && port != clientPort
			if status := c.sendHTTP(t, client, http.MethodGet, fmt.Sprint("127.0.0.1:", port), path); (status != 0) != expectsAnswer {
				t.Errorf("registry port %d, path %s: status = %d, expected an answer: %t", port, path, status, expectsAnswer)
			}
		}
	}
	store, err := etcdregistry.New(etcdregistry.Config{Endpoints: []string{fmt.Sprint("127.0.0.1:", clientPort)}, ClusterID: clusterID, TLS: c.tls})
	testutil.RequireNoError(t, err)
	defer store.Close()
	// A refused call retries until its timeout.
	timeout := 200 * time.Millisecond
	if c.reachesRegistry {
		timeout = requestTimeout
	}
	_, readErr := store.LatestNumber(registry.MapStream, timeout)
	_, writeErr := store.Append("test", registry.Entry{Number: 1, Value: []byte("x")}, timeout)
	if (readErr == nil) != c.reachesRegistry || (writeErr == nil) != c.reachesRegistry {
		t.Errorf("registry: read error = %v, write error = %v; expected success: %t", readErr, writeErr, c.reachesRegistry)
	}
}

func TestEveryListenerRefusesEveryUnauthorizedRequest(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{HostCount: 4, SpareCount: 1})
	files := map[string]string{}
	for _, prefix := range []string{"lab1", "lab10", "lab", "lab2/lab1"} {
		receipt, err := c.Client.Append(t.Context(), prefix, []byte(storedContent))
		testutil.RequireNoError(t, err)
		_, err = c.Client.PutObject(t.Context(), prefix+"/object", strings.NewReader(storedContent))
		testutil.RequireNoError(t, err)
		files[prefix] = receipt.File
	}
	file, err := record.ParseFileName(files["lab1"])
	testutil.RequireNoError(t, err)
	expectEveryReadMode(t, buildFrameRequests(file.Epoch, files))
	for _, caller := range buildCallers(t, c) {
		t.Run(caller.name, func(t *testing.T) {
			for _, server := range c.Inventory.Servers {
				checkBinaryListener(t, caller, server.FormatAddress(), buildFrameRequests(file.Epoch, files))
				checkHTTPListener(t, caller, fmt.Sprint("127.0.0.1:", server.Port+1), buildHTTPRequests(files))
			}
			checkRegistryListeners(t, caller, c.Inventory.ClusterID, c.FindNode("registry-0").Port)
		})
	}
	expectNoSecretInLogs(t, c)
}
