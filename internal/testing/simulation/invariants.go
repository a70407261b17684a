package simulation

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/network"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// monitor holds what the invariants remember. They catch a broken rule at once,
// whereas a client notices only if the right faults follow.
type monitor struct {
	writes, arrivals frameDecoder
	// requests are the data requests that have arrived at a server and have no response yet.
	requests map[callKey]dataRequest
	seals    map[callKey]sealRequest
	// streamLogs holds the log of each replication stream, by the successor's end.
	streamLogs map[*network.Conn]cluster.EpochID
	// watermarks holds the highest one that was sent for each log.
	watermarks map[cluster.EpochID]uint64
	// packs holds the first pack of each end that passed checkNewPack.
	packs map[packStart][]intactPack
	// unfencedEpochs are the old ones in which a server answered because of a rollback or a fork.
	unfencedEpochs map[serverEpoch]bool
	// noSpaceCounts holds the number of no_space responses to writes, by name.
	noSpaceCounts map[string]int
	// appendChains holds the chains that each keyed or pinned append has reached or was forwarded to.
	appendChains map[appendIdentity][]uint32
	// destroyedBatches are those of which destroyBlock has zeroed payload bytes in every copy, in no fixed order.
	destroyedBatches []batchID
	// initialEpochCount is the number of epochs before the first fault.
	initialEpochCount int
}

func newMonitor() monitor {
	return monitor{
		writes: frameDecoder{}, arrivals: frameDecoder{},
		requests: map[callKey]dataRequest{}, seals: map[callKey]sealRequest{},
		streamLogs: map[*network.Conn]cluster.EpochID{}, watermarks: map[cluster.EpochID]uint64{}, packs: map[packStart][]intactPack{},
		unfencedEpochs: map[serverEpoch]bool{}, noSpaceCounts: map[string]int{}, appendChains: map[appendIdentity][]uint32{},
	}
}

type callKey struct {
	conn   *network.Conn
	callID uint64
}

type dataRequest struct {
	chain   uint32
	epoch   uint64
	fencing fencingState
	// write and comparison are nil for a request of another type.
	write      *protocol.WriteRequest
	comparison *protocol.CompareRequest
}

var frameEvents = map[protocol.Type]event{
	protocol.TypeBatch: eventBatch, protocol.TypePiece: eventBatch, protocol.TypeDurable: eventDurable, protocol.TypeWatermark: eventWatermark,
	protocol.TypeConfirm: eventConfirm, protocol.TypeSeal: eventSeal, protocol.TypeFill: eventFill, protocol.TypeFetch: eventFetch,
}

// findOwner returns the machine at the local end of conn, or nil for a client.
func (s *simulation) findOwner(conn *network.Conn) *machine {
	if index := slices.IndexFunc(s.machines, func(m *machine) bool { return m.host == conn.Host() }); index >= 0 {
		return s.machines[index]
	}
	return nil
}

// observeArrival notes the requests that end in data[start:end].
func (s *simulation) observeArrival(conn *network.Conn, data []byte, start, end int) {
	decoder := s.monitor.arrivals
	if end < len(data) {
		decoder = frameDecoder{conn: decoder[conn]} // The next part decodes the same write again.
	}
	for f := range decoder.decodeFrames(conn, data) {
		if frameEnd := len(data) - f.followingBytes; frameEnd <= start || frameEnd > end {
			continue
		}
		var request dataRequest
		switch f.frameType {
		case protocol.TypeWrite:
			request.write = &protocol.WriteRequest{}
			_, _ = request.write.Decode(f.body) // The client sends only valid requests.
			request.epoch = request.write.Epoch.Number
			s.observeWriteRequest(request.write)
		case protocol.TypeCompare:
			request.comparison = &protocol.CompareRequest{}
			_, _ = request.comparison.Decode(f.body)
			request.epoch = request.comparison.Epoch.Number
		case protocol.TypeRead:
			request.epoch = protocol.ReadEpoch(codec.NewDecoder(f.body)).Number
		case protocol.TypeList:
			var list protocol.ListRequest
			_ = json.Unmarshal(f.body, &list)
			request.epoch = list.Epoch.Number
		case protocol.TypeSpace:
			var id cluster.EpochID
			_ = json.Unmarshal(f.body, &id)
			request.epoch = id.Number
		case protocol.TypeReplicate:
			s.monitor.streamLogs[conn] = protocol.ReadEpoch(codec.NewDecoder(f.body))
			continue
		case protocol.TypeSeal:
			s.monitor.seals[callKey{conn, f.callID}] = s.observeSealRequest(s.findOwner(conn), f.body)
			continue
		default:
			continue
		}
		if chain := s.findChain(s.findOwner(conn)); chain != nil {
			request.chain = chain.ID
			request.fencing = s.registry.captureFencing(chain.ID, request.epoch, s.findOwner(conn).name)
			s.monitor.requests[callKey{conn, f.callID}] = request
			if request.write != nil {
				s.monitor.recordAppendChain(request.write, chain.ID)
			}
		}
	}
}

func (s *simulation) observeWrite(conn *network.Conn, data []byte) {
	sender := s.findOwner(conn)
	if sender == nil {
		return
	}
	for f := range s.monitor.writes.decodeFrames(conn, data) {
		if e, exists := frameEvents[f.frameType]; exists {
			s.notifyEvent(e, sender)
		}
		if f.frameType == protocol.TypeWatermark {
			log := s.monitor.streamLogs[conn]
			watermark, _ := protocol.DecodeOffset(f.body) // Servers send only valid frames.
			s.monitor.watermarks[log] = max(s.monitor.watermarks[log], watermark)
			sender.replicatedLogs[log] = true
			if err := s.checkMarks(log, watermark); err != nil {
				s.failf("watermark of %s: %w", sender.name, err)
			}
		}
		if f.frameType == protocol.TypeReplicate {
			sender.replicatedLogs[protocol.ReadEpoch(codec.NewDecoder(f.body))] = true
		}
		key := callKey{conn, f.callID}
		if request, exists := s.monitor.seals[key]; exists {
			delete(s.monitor.seals, key)
			if err := s.checkSealReport(sender, request, f); err != nil {
				s.failf("report of %s on logs %v: %w", sender.name, request.logs, err)
			}
		}
		if request, exists := s.monitor.requests[key]; exists {
			delete(s.monitor.requests, key)
			if err := s.checkResponse(sender, request, f); err != nil {
				s.failf("response of %s to a request in epoch %d: %w", sender.name, request.epoch, err)
			}
		}
	}
}

func (s *simulation) checkResponse(sender *machine, request dataRequest, response frame) error {
	isServed := response.frameType == protocol.TypeReply
	var refusal protocol.Error
	if !isServed {
		_ = json.Unmarshal(response.body, &refusal) // Servers send only valid frames.
	}
	if refusal.NextChain != nil && refusal.BoundBlob == nil {
		s.counters[fmt.Sprintf("protocol: key forwarded at hop %d", min(request.write.Hop, 2))]++
	}
	if refusal.NextChain != nil {
		s.monitor.recordAppendChain(request.write, *refusal.NextChain)
	}
	if refusal.Code == protocol.NoSpace && request.write != nil {
		s.monitor.noSpaceCounts[request.write.Name]++
	}
	if refusal.SlotChain != nil {
		s.counters["protocol: referral to another chain"]++
	}
	isAnswered := isServed || refusal.NextChain != nil || refusal.Code == protocol.Unwritten || refusal.Code == protocol.Written || refusal.Code == protocol.NotFound
	if err := s.checkFencing(sender, request, isAnswered); err != nil {
		return err
	}
	if !isServed || request.write == nil && request.comparison == nil {
		return nil
	}
	var receipt protocol.Receipt
	if err := receipt.Decode(response.body); err != nil {
		return err
	}
	if request.comparison != nil {
		s.counters[fmt.Sprintf("protocol: copies checked for compare target %d", request.comparison.Target)]++
		return s.checkCopies(request, receipt)
	}
	s.notifyEvent(eventReceipt, sender)
	if file, err := protocol.ParseFileName(receipt.File); err == nil && file.Epoch.Number < request.epoch {
		s.counters[fmt.Sprintf("protocol: receipt for a file of an earlier epoch, %s", describeWrite(request.write))]++
	}
	return errors.Join(s.checkCopies(request, receipt), s.checkReceiptMarks(request, receipt))
}

func describeWrite(write *protocol.WriteRequest) string {
	switch {
	case write.Kind == record.KindWrite:
		return "positional write"
	case write.Key != record.Digest{}:
		return "repeated key"
	}
	return "deduplicated retry"
}

// checkCopies verifies that the record of a receipt is synced on as many servers as it claims.
func (s *simulation) checkCopies(request dataRequest, receipt protocol.Receipt) error {
	key := receiptKey{receipt.File, receipt.Offset, receipt.Length, receipt.Checksum}
	candidates, expectedCount := []receiptKey{key}, max(receipt.Copies, 2)
	if request.comparison != nil {
		candidates = s.records.byComparison[key]
		// No client makes a receipt of these responses, so they may claim fewer than 2 copies.
		if target := request.comparison.Target; target == protocol.CompareReadability || target == protocol.CompareInline {
			expectedCount = receipt.Copies
		}
	}
	var holders []string
	for _, candidate := range candidates {
		if holders = s.listHolders(request, candidate); len(holders) >= expectedCount {
			return nil
		}
	}
	return fmt.Errorf("R1, R2: the record of receipt %+v is synced only on %v", receipt, holders)
}

// listHolders returns the servers that count as a copy of the record key in a response to request.
func (s *simulation) listHolders(request dataRequest, key receiptKey) (holders []string) {
	batches := s.records.byReceipt[key]
	for _, m := range s.machines {
		isHeld := func(id batchID) bool {
			return s.registry.projections[id.log].Chain == request.chain &&
				(holdsBatch(m, id) || m.ledger.isLost(id, request.epoch) || holdsSalvagedRecord(m, id, key) || canReproduceBatch(m, id, "") ||
					s.holdsPackedRecord(m, id, key) || s.holdsIndexedRecord(m, id, key))
		}
		if slices.ContainsFunc(batches, isHeld) {
			holders = append(holders, m.name)
		}
	}
	return holders
}
