//go:build linux

// Package security_test checks what real processes refuse, on every listener.
package security_test

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/security"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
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
	otherToken, _, err := other.IssueToken("admin", "", 0)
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
		{name: "append", tls: anonymous, token: createToken(t, c, "append", "--role=append"), allowed: appendClasses},
		{name: "read", tls: anonymous, token: createToken(t, c, "read", "--role=read"), allowed: readClasses},
		{name: "admin", tls: anonymous, token: adminToken, allowed: append(slices.Clip(dataClasses), classAdmin)},
		{name: "append lab1", tls: anonymous, token: createToken(t, c, "append-lab1", "--role=append", "--scope=lab1"), allowed: appendClasses, isScoped: true},
		{name: "read lab1", tls: anonymous, token: createToken(t, c, "read-lab1", "--role=read", "--scope=lab1"), allowed: readClasses, isScoped: true},
		{name: "admin lab1", tls: anonymous, token: createToken(t, c, "admin-lab1", "--role=admin", "--scope=lab1"), allowed: dataClasses, isScoped: true},
	}
}

// frameRequest is a request of the binary protocol.
type frameRequest struct {
	frameType      protocol.Type
	class          class
	body           []byte
	isOutsideScope bool
}

func encodeJSON(value any) []byte {
	encoded, _ := json.Marshal(value) // The values are plain structs.
	return encoded
}

// buildFrameRequests returns requests of every type. Those that would change the
// cluster have a body that an authorized caller gets an error for.
func buildFrameRequests(epoch cluster.EpochID, files map[string]string) []frameRequest {
	empty := []byte("{}")
	requests := []frameRequest{
		{protocol.TypeTopology, classDiscover, empty, false},
		{protocol.TypeSpace, classWrite, encodeJSON(epoch), false},
		{protocol.TypeStatus, classMonitor, nil, false},
		{protocol.TypeRegistryStatus, classMonitor, nil, false},
		{protocol.TypeHistory, classMonitor, empty, false},
		{protocol.TypeChangeMap, classAdmin, empty, false},
		{protocol.TypeVerify, classAdmin, empty, false},
		{protocol.TypeLosses, classAdmin, empty, false},
		{protocol.TypeFreeze, classAdmin, empty, false},
		{protocol.TypeSeal, classMember, encodeJSON(protocol.SealRequest{Epoch: epoch}), false},
		{protocol.TypeConfirm, classMember, protocol.AppendEpoch(nil, epoch), false},
		{protocol.TypeReplicate, classMember, protocol.AppendEpoch(nil, epoch), false},
	}
	for _, frameType := range []protocol.Type{protocol.TypeHeartbeat, protocol.TypeFill, protocol.TypeAdopt, protocol.TypeLookup, protocol.TypeFetch, protocol.TypeHoldings, protocol.TypePatch} {
		requests = append(requests, frameRequest{frameType, classMember, empty, false})
	}
	addListing := func(kind protocol.QueryKind, name string, isOutsideScope bool) {
		list := protocol.ListRequest{Epoch: epoch, Query: protocol.Query{Kind: kind, Name: name, Limit: 1}}
		requests = append(requests, frameRequest{protocol.TypeList, classRead, encodeJSON(list), isOutsideScope})
	}
	for _, kind := range []protocol.QueryKind{protocol.QueryFiles, protocol.QueryObjects} {
		addListing(kind, "", true)
		addListing(kind, "lab1", true) // It would also match "lab10".
	}
	for prefix, file := range files {
		isOutsideScope := prefix != "lab1"
		addListing(protocol.QueryChunks, file, isOutsideScope)
		addListing(protocol.QueryFiles, prefix+"/", isOutsideScope)
		addListing(protocol.QueryObjects, prefix+"/", isOutsideScope)
		for _, logRecord := range []record.Record{
			{Kind: record.KindAppend, Name: prefix},
			{Kind: record.KindReserve, Name: prefix},
			{Kind: record.KindWrite, Name: file},
			{Kind: record.KindObject, Name: prefix + "/object"},
			{Kind: record.KindRedirect, Name: file, Key: record.ComputeKey(prefix, "key")},
			{Kind: record.KindRedirect, Name: prefix, Key: record.ComputeKey(prefix, "forwarded")},
		} {
			logRecord.Length = 1
			logRecord.Checksum = checksum.Compute([]byte{0})
			logRecord.Request.Sequence = uint64(len(requests))
			body := (&protocol.WriteRequest{Epoch: epoch, Record: logRecord, IsForward: logRecord.Kind == record.KindRedirect && logRecord.Name == prefix}).Append(nil)
			requests = append(requests, frameRequest{protocol.TypeWrite, classWrite, append(body, make([]byte, logRecord.PayloadBytes())...), isOutsideScope})
		}
		stored := protocol.IndexRequest{Epoch: epoch, File: file, Range: rangeset.Range{End: uint64(len(storedContent))}, Checksum: checksum.Compute([]byte(storedContent))}
		requests = append(requests, frameRequest{protocol.TypeIndex, classDescribe, encodeJSON(stored), isOutsideScope})
		for compareClass, comparisons := range map[class][]protocol.CompareRequest{
			classWrite: {{Name: file, Length: 1}, {Target: protocol.CompareReadability, Name: file, Length: 1}, {Target: protocol.CompareInline, Name: prefix + "/object", Length: 1}},
			classAdmin: {{Name: file, Length: 1, IsDigestVerified: true}},
		} {
			for _, compare := range comparisons {
				compare.Epoch = epoch
				body := compare.Append(nil)
				if compare.Target != protocol.CompareReadability {
					body = append(body, 0)
				}
				requests = append(requests, frameRequest{protocol.TypeCompare, compareClass, body, isOutsideScope})
			}
		}
		for readClass, reads := range map[class][]protocol.ReadRequest{
			classRead:     {{Mode: protocol.ReadData, Name: file}, {Mode: protocol.ReadCheck, Name: file}},
			classDescribe: {{Mode: protocol.ReadManifest, Name: prefix + "/object"}},
		} {
			for _, read := range reads {
				read.Epoch = epoch
				read.Length = uint64(len(storedContent))
				requests = append(requests, frameRequest{protocol.TypeRead, readClass, read.Append(nil), isOutsideScope})
			}
		}
	}
	return requests
}

// listFrameTypes reads the declarations, so that a new type cannot go untested.
func listFrameTypes(t *testing.T) (frameTypes []protocol.Type) {
	file, err := parser.ParseFile(token.NewFileSet(), "../../internal/wire/protocol/types.go", nil, 0)
	testutil.RequireNoError(t, err)
	for node := range ast.Preorder(file) {
		if literal, isLiteral := node.(*ast.BasicLit); isLiteral {
			number, err := strconv.ParseUint(literal.Value, 0, 8)
			testutil.RequireNoError(t, err)
			frameTypes = append(frameTypes, protocol.Type(number))
		}
	}
	return frameTypes
}

// expectEveryReadMode fails if the protocol accepts a read mode that requests lack.
func expectEveryReadMode(t *testing.T, requests []frameRequest) {
	testedModes := map[protocol.ReadMode]bool{}
	for _, request := range requests {
		if read := (&protocol.ReadRequest{}); request.frameType == protocol.TypeRead && read.Decode(request.body) == nil {
			testedModes[read.Mode] = true
		}
	}
	for mode := range math.MaxUint8 + 1 {
		read := &protocol.ReadRequest{Mode: protocol.ReadMode(mode), Name: "a", Length: 1}
		if read.Decode(read.Append(nil)) == nil && !testedModes[read.Mode] {
			t.Errorf("buildFrameRequests lacks read mode %d", mode)
		}
	}
}

func (c caller) connect(address string) *transport.Client {
	var network platform.Network = platform.TCP{}
	if c.tls != nil {
		network = platform.TLS{Client: func() *tls.Config { return c.tls }}
	}
	return transport.NewClient(platform.System{}, network, address, c.token)
}

// classifyRefusal returns the code of err if it is a refusal of the caller, and otherwise "".
func classifyRefusal(err error) protocol.Code {
	if code, _ := errors.AsType[protocol.Code](err); code == protocol.Unauthenticated || code == protocol.PermissionDenied {
		return code
	}
	return ""
}

func checkBinaryListener(t *testing.T, c caller, address string, requests []frameRequest) {
	server := c.connect(address)
	defer server.Disconnect()
	// The requests are pipelined, because a spare delays its answer to each authorized one.
	var group sync.WaitGroup
	for _, request := range requests {
		group.Go(func() {
			body, err := server.Call(t.Context(), request.frameType, request.body, nil, requestTimeout)
			if body != nil && bytes.Contains(body.Bytes, []byte(storedContent)) && c.predictRefusal(classRead, request.isOutsideScope) != "" {
				t.Errorf("%s: type %d with body %q: the response has stored content, which the caller may not read", address, request.frameType, request.body)
			}
			body.Release()
			_, isAnswer := errors.AsType[*protocol.Error](err)
			isAnswer = isAnswer || err == nil
			expected := c.predictRefusal(request.class, request.isOutsideScope)
			if isAnswer == c.failsHandshake || isAnswer && classifyRefusal(err) != expected {
				t.Errorf("%s: type %d with body %q: error = %v, expected refusal %q", address, request.frameType, request.body, err, expected)
			}
		})
	}
	group.Wait()
	// The other types are no requests: a client cannot send replication frames without a stream.
	for _, frameType := range listFrameTypes(t) {
		if frameType == protocol.TypeHello || slices.ContainsFunc(requests, func(r frameRequest) bool { return r.frameType == frameType }) {
			continue
		}
		_, err := server.Call(t.Context(), frameType, make([]byte, 8), nil, requestTimeout)
		if err == nil || len(c.allowed) > 0 && !strings.Contains(err.Error(), "is not a request") {
			t.Errorf("%s: type %d: error = %v, expected that it is not a request", address, frameType, err)
		}
	}
}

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
	file, err := protocol.ParseFileName(files["lab1"])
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
