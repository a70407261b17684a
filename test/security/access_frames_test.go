//go:build long

package security_test

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"errors"
	"go/ast"
	"go/parser"
	"go/token"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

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
		{protocol.TypeCopies, classDescribe, encodeJSON(epoch), false},
		{protocol.TypeUsage, classRead, empty, false},
		{protocol.TypeStatus, classMonitor, nil, false},
		{protocol.TypeRegistryStatus, classMonitor, nil, false},
		{protocol.TypeHistory, classMonitor, empty, false},
		{protocol.TypeChangeMap, classAdmin, empty, false},
		{protocol.TypeVerify, classAdmin, empty, false},
		{protocol.TypeLosses, classAdmin, empty, false},
		{protocol.TypeWaive, classAdmin, empty, false},
		{protocol.TypeCompactRevocations, classAdmin, empty, false},
		{protocol.TypeRevocationList, classRevocations, empty, false},
		{protocol.TypeMirrorPosition, classDiscover, empty, false},
		{protocol.TypeMirrorReport, classMirror, empty, false},
		{protocol.TypeMirrorPoll, classMirror, empty, false},
		{protocol.TypeMirrorResult, classMirror, empty, false},
		{protocol.TypeReportDamage, classMirror, empty, false},
		{protocol.TypeListRecords, classMirror, empty, false},
		{protocol.TypeListPacks, classMirror, empty, false},
		{protocol.TypeFetchPack, classMirror, empty, false},
		{protocol.TypeFetch, classMirror, encodeJSON(protocol.FetchRequest{Mode: protocol.FetchRaw}), false},
		{protocol.TypeFetch, classMember, encodeJSON(protocol.FetchRequest{Mode: protocol.FetchRaw, IsUrgent: true}), false},
		{protocol.TypeFetch, classMember, encodeJSON(protocol.FetchRequest{Mode: protocol.FetchAdopt}), false},
		{protocol.TypeFetch, classMember, encodeJSON(protocol.FetchRequest{Mode: protocol.FetchCheck}), false},
		{protocol.TypeFreeze, classAdmin, empty, false},
		{protocol.TypeSeal, classMember, encodeJSON(protocol.SealRequest{Epoch: epoch}), false},
		{protocol.TypeConfirm, classMember, protocol.AppendEpoch(nil, epoch), false},
		{protocol.TypeReplicate, classMember, protocol.AppendEpoch(nil, epoch), false},
	}
	for _, frameType := range []protocol.Type{protocol.TypeHeartbeat, protocol.TypeListPackRows, protocol.TypeListRetainedNames, protocol.TypeQuotaReport, protocol.TypeFill, protocol.TypeAdopt, protocol.TypeLookup, protocol.TypeFrozen, protocol.TypeFetch, protocol.TypeHoldings, protocol.TypePatch} {
		requests = append(requests, frameRequest{frameType, classMember, empty, false})
	}
	addListing := func(kind protocol.QueryKind, name string, isOutsideScope bool) {
		list := protocol.ListRequest{Epoch: epoch, Query: protocol.Query{Kind: kind, Name: name, Limit: 1}}
		requests = append(requests, frameRequest{protocol.TypeList, classRead, encodeJSON(list), isOutsideScope})
		if kind == protocol.QueryObjects || kind == protocol.QueryFiles && strings.HasSuffix(name, "/") {
			watch := protocol.WatchRequest{Epoch: epoch, Name: name, IsForObjects: kind == protocol.QueryObjects}
			requests = append(requests, frameRequest{protocol.TypeWatch, classRead, encodeJSON(watch), isOutsideScope})
		}
	}
	for _, kind := range []protocol.QueryKind{protocol.QueryFiles, protocol.QueryObjects} {
		addListing(kind, "", true)
		addListing(kind, "lab1", true) // It would also match "lab10".
	}
	for prefix, file := range files {
		isOutsideScope := prefix != "lab1"
		occupancy := protocol.ListRequest{Epoch: epoch, Query: protocol.NewOccupancyQuery(prefix)}
		requests = append(requests, frameRequest{protocol.TypeOccupancy, classDescribe, encodeJSON(occupancy), isOutsideScope})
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
			classWrite: {{Name: file, Length: 1}, {Target: protocol.CompareReadability, Name: file, Length: 1}, {Target: protocol.CompareInline, Name: prefix + "/object", Length: 1},
				{Target: protocol.CompareOutcome, Name: prefix + "/object/.object-blobs", Length: 1},
				{Target: protocol.CompareCorrectedBlob, Name: file, Length: 1}, {Target: protocol.CompareCorrectedManifest, Name: prefix + "/object"}},
			classAdmin: {{Name: file, Length: 1, IsDigestVerified: true}},
		} {
			for _, compare := range comparisons {
				compare.Epoch = epoch
				body := compare.Append(nil)
				if compare.Target.HasPayload() {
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
		body := make([]byte, 8)
		if frameType == protocol.TypeCancel {
			// A well-formed one has no response, and reaches only the calls of its own connection.
			body = body[:7]
		}
		_, err := server.Call(t.Context(), frameType, body, nil, requestTimeout)
		if err == nil || len(c.allowed) > 0 && !strings.Contains(err.Error(), "is not a request") {
			t.Errorf("%s: type %d: error = %v, expected that it is not a request", address, frameType, err)
		}
	}
}
