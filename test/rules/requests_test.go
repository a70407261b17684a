//go:build long

package rules

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/seal"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// responseTimeout exceeds the timeouts of a server's calls to its peers.
const responseTimeout = 8 * time.Second

// call is one request on its own connection. It is never retried.
type call struct {
	// isObjectRead makes expectData compare the manifest's inline content.
	isObjectRead bool

	script  *script
	pending *transport.Call
	done    platform.Signal
}

func (s *script) send(m *machine, requestType protocol.Type, body []byte) *call {
	done := s.control.NewSignal()
	return &call{script: s, pending: transport.NewClient(s.control, s.sockets, m.host.Address, "").Start(requestType, body, nil, done), done: done}
}

func (s *script) sendJSON(m *machine, requestType protocol.Type, request any) *call {
	return s.send(m, requestType, transport.EncodeJSON(request))
}

func (c *call) waitForResponse() ([]byte, error) {
	c.done.Wait(context.Background(), responseTimeout)
	body, err := c.pending.Finish()
	if err != nil {
		return nil, err
	}
	return body.Bytes, nil
}

func (c *call) expectPending() *call {
	c.script.Helper()
	c.script.sleep(settleDuration)
	if c.pending.IsDone() {
		body, err := c.waitForResponse()
		c.script.Fatalf("response = %q, %v; expected none yet", body, err)
	}
	return c
}

func (c *call) expectReply() []byte {
	c.script.Helper()
	body, err := c.waitForResponse()
	if err != nil {
		c.script.Fatalf("error = %v, expected a reply", err)
	}
	return body
}

// expectError returns the error by value, so that it is not itself an error to check.
func (c *call) expectError(expected error) protocol.Error {
	c.script.Helper()
	body, err := c.waitForResponse()
	if !errors.Is(err, expected) {
		c.script.Fatalf("response = %q, %v; expected the error %q", body, err, expected)
	}
	return *protocol.AsError(err)
}

func (c *call) expectReceipt() (receipt protocol.Receipt) {
	c.script.Helper()
	c.script.requireNoError(receipt.Decode(c.expectReply()))
	return receipt
}

func (c *call) expectNextChain(expected uint32) {
	c.script.Helper()
	if refusal := c.expectError(protocol.NoSpace); refusal.NextChain == nil || *refusal.NextChain != expected {
		c.script.Fatalf("refusal = %+v, expected a forward to chain %d", refusal, expected)
	}
}

func (c *call) expectData(expected string) {
	c.script.Helper()
	data := c.expectReply()[protocol.ReadChecksumBytes:]
	if c.isObjectRead {
		object, err := manifest.Decode(data)
		c.script.requireNoError(err)
		data = object.Inline
	}
	expectEqual(c.script, "data", string(data), expected)
}

func (c *call) expectReport() (report protocol.SealResponse) {
	c.script.Helper()
	c.script.requireNoError(json.Unmarshal(c.expectReply(), &report))
	return report
}

// write is a request that gets its epoch when it is sent.
type write struct {
	protocol.WriteRequest
	payload string
}

// newWrite gives an object payload as its inline content.
func (s *script) newWrite(kind record.Kind, name string, offset uint64, payload string) write {
	s.lastSequence++
	var attributes []byte
	if kind == record.KindObject {
		content := []byte(payload)
		object := manifest.Manifest{Summary: manifest.Summary{Size: uint64(len(content)), Checksum: checksum.Compute(content)}, Inline: content}
		attributes, payload = object.Append(nil), string(object.Encode())
	}
	logRecord := record.Record{
		Kind: kind, Name: name, Offset: offset, Length: uint64(len(payload)), Checksum: checksum.Compute([]byte(payload)),
		Request: record.RequestID{Writer: record.Digest{1}, Sequence: s.lastSequence}, Attributes: attributes,
	}
	return write{protocol.WriteRequest{Record: logRecord}, payload}
}

func (s *script) newAppend(payload string) write {
	return s.newWrite(record.KindAppend, "prefix", 0, payload)
}

func (s *script) newKeyedAppend(key, payload string) write {
	w := s.newAppend(payload)
	w.Key = record.ComputeKey(w.Name, key)
	return w
}

func (w write) asForward(chain uint64) write {
	w.Kind = record.KindRedirect
	w.IsForward = true
	w.Offset = chain
	w.payload = ""
	return w
}

// asRedirect returns the record that binds the key of w to a blob on chain.
func (w write) asRedirect(chain uint32) write {
	w.Kind = record.KindRedirect
	w.Name = record.FileName{Prefix: "prefix", Chain: chain}.String()
	w.payload = ""
	return w
}

func (w write) asRetry() write {
	w.IsRetry = true
	return w
}

func (s *script) sendWriteTo(m *machine, epoch cluster.EpochID, w write) *call {
	w.Epoch = epoch
	return s.send(m, protocol.TypeWrite, append(w.Append(nil), w.payload...))
}

// sendWrite sends w to the head of the registry's latest epoch.
func (s *script) sendWrite(w write) *call {
	return s.sendWriteTo(s.findHead(), s.readLatestProjection().ID(), w)
}

// appendBlob returns once the blob and the batch that records its watermark are committed.
func (s *script) appendBlob(payload string) protocol.Receipt {
	s.Helper()
	defer s.sleep(settleDuration)
	return s.sendWrite(s.newAppend(payload)).expectReceipt()
}

func (s *script) reserveRange(length uint64) protocol.Receipt {
	s.Helper()
	reservation := s.newWrite(record.KindReserve, "prefix", 0, "")
	reservation.Length = length
	return s.sendWrite(reservation).expectReceipt()
}

// locateNext returns the range that payload gets if it is the next append after previous.
func locateNext(previous protocol.Receipt, payload string) protocol.Receipt {
	return protocol.Receipt{File: previous.File, Offset: previous.Offset + previous.Length, Length: uint64(len(payload))}
}

func (s *script) sendReadTo(m *machine, epoch cluster.EpochID, receipt protocol.Receipt) *call {
	request := protocol.ReadRequest{Epoch: epoch, Name: receipt.File, Offset: receipt.Offset, Length: receipt.Length}
	return s.send(m, protocol.TypeRead, request.Append(nil))
}

// sendRead reads receipt's range from the tail of the registry's latest epoch.
func (s *script) sendRead(receipt protocol.Receipt) *call {
	return s.sendReadTo(s.findTail(), s.readLatestProjection().ID(), receipt)
}

func (s *script) sendObjectRead(name string) *call { return s.sendObjectReadTo(s.findTail(), name) }

func (s *script) sendObjectReadTo(m *machine, name string) *call {
	request := protocol.ReadRequest{Epoch: s.readLatestProjection().ID(), Mode: protocol.ReadManifest, Name: name}
	read := s.send(m, protocol.TypeRead, request.Append(nil))
	read.isObjectRead = true
	return read
}

func (s *script) sendListingTo(m *machine, epoch cluster.EpochID, mapVersion uint64) *call {
	query := protocol.Query{Kind: protocol.QueryFiles, Limit: protocol.MaxQueryLimit}
	return s.sendJSON(m, protocol.TypeList, protocol.ListRequest{Epoch: epoch, MapVersion: mapVersion, AcceptsUnidentifiedLoss: true, Query: query})
}

func (s *script) sendListing() *call {
	return s.sendListingTo(s.findTail(), s.readLatestProjection().ID(), s.readMap().Version)
}

// sendSeal asks m to seal the registry's latest epoch, as a proposer does.
func (s *script) sendSeal(m *machine) *call {
	history := s.readHistory()
	request := protocol.SealRequest{ClusterID: clusterID, MapFormat: cluster.LatestFormat, Epoch: history.Latest().ID()}
	for _, open := range seal.ListOpenSeals(history) {
		request.Logs = append(request.Logs, history.Find(open.Epoch).ID())
	}
	return s.sendJSON(m, protocol.TypeSeal, request)
}

func (s *script) sealServer(m *machine) protocol.SealResponse {
	s.Helper()
	return s.sendSeal(m).expectReport()
}
