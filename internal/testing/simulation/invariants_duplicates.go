package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// A head never stores a key or a pinned request a second time, and another request only if it could not find the
// first record. This file decides that from the registry, the disks and the injected faults.

// recordIndex holds every record that a server has written to a segment.
type recordIndex struct {
	// batches holds the checksum of each batch.
	batches map[batchID]checksum.Sum
	// byIdentity holds the appends, reservations, redirects and forwards.
	byIdentity map[recordIdentity][]loggedRecord
	// byReceipt holds the batches of the records that a receipt can describe.
	byReceipt map[receiptKey][]batchID
	// positions holds the log offset of each record's payload.
	positions map[batchRecord]uint64
	// objects holds the records of each object name.
	objects map[string][]loggedRecord
	// byComparison holds the keys of the records with a payload, by that key without its checksum, which a comparison omits.
	byComparison map[receiptKey][]receiptKey
	// arrivals holds the time at which a request first reached a server in an epoch.
	arrivals map[attemptID]time.Duration
	// forwardedKeys maps the digest of a forward to its idempotency key.
	forwardedKeys map[record.Digest]record.Digest
	// pinnedRequests holds the requests that were sent as pinned.
	pinnedRequests map[record.RequestID]bool
	// receiptCounts holds the highest acknowledged sequence that each stream writer has sent.
	receiptCounts map[record.Digest]uint64
}

func newRecordIndex() recordIndex {
	return recordIndex{
		batches: map[batchID]checksum.Sum{}, byIdentity: map[recordIdentity][]loggedRecord{}, byReceipt: map[receiptKey][]batchID{},
		arrivals: map[attemptID]time.Duration{}, forwardedKeys: map[record.Digest]record.Digest{},
		pinnedRequests: map[record.RequestID]bool{}, byComparison: map[receiptKey][]receiptKey{}, receiptCounts: map[record.Digest]uint64{},
		positions: map[batchRecord]uint64{}, objects: map[string][]loggedRecord{},
	}
}

// receiptKey is what a receipt states about its record. Only checksum distinguishes a
// reservation from a write of its whole range.
type receiptKey struct {
	name           string
	offset, length uint64
	checksum       checksum.Sum
}

func newReceiptKey(r *record.Record) receiptKey {
	return receiptKey{r.Name, r.Offset, r.Length, r.Checksum}
}

// batchRecord identifies a record within one batch.
type batchRecord struct {
	batch batchID
	key   receiptKey
}

// recordIdentity is equal for the records of one key on one chain, or else of one request.
type recordIdentity struct {
	chain   uint32
	key     record.Digest
	request record.RequestID
}

type attemptID struct {
	request record.RequestID
	epoch   uint64
}

type loggedRecord struct {
	record.Record
	batch batchID
}

func (s *simulation) observeWriteRequest(write *protocol.WriteRequest) {
	attempt := attemptID{write.Request, write.Epoch.Number}
	if _, exists := s.records.arrivals[attempt]; !exists {
		s.records.arrivals[attempt] = s.Now()
	}
	if write.IsStreamPart() {
		s.records.receiptCounts[write.Request.Writer] = max(s.records.receiptCounts[write.Request.Writer], write.Acknowledged)
	}
	if write.IsPinned {
		s.records.pinnedRequests[write.Request] = true
	}
	if write.Key != (record.Digest{}) {
		s.records.forwardedKeys[record.ComputeForwardKey(write.Key, write.Hop)] = write.Key
	}
}

// observeBatch checks the records of b when the first server writes it.
func (s *simulation) observeBatch(b *batch.Batch) {
	id := batchID{b.Log, b.Range()}
	if _, exists := s.records.batches[id]; exists {
		return
	}
	s.records.batches[id] = checksum.Compute(b.Bytes)
	s.imitation.observeBatch(b)
	for _, entry := range b.Entries {
		receipt := newReceiptKey(&entry.Record)
		s.records.byReceipt[receipt] = append(s.records.byReceipt[receipt], id)
		if entry.Kind == record.KindObject {
			object := loggedRecord{entry.Record, id}
			object.Attributes = slices.Clone(object.Attributes)
			s.records.objects[entry.Name] = append(s.records.objects[entry.Name], object)
		}
		if entry.Kind.HasPayload() {
			s.records.positions[batchRecord{id, receipt}] = entry.Location.Position
			compared := receiptKey{name: entry.Name, offset: entry.Offset, length: entry.Length}
			s.records.byComparison[compared] = append(s.records.byComparison[compared], receipt)
		}
		if err := s.checkOwnedRecord(&entry.Record, id); err != nil {
			s.failf("%w", err)
		}
		if entry.Kind == record.KindWrite || entry.Kind == record.KindObject {
			continue
		}
		identity := recordIdentity{chain: s.registry.projections[b.Log].Chain, key: cmp.Or(s.records.forwardedKeys[entry.Key], entry.Key)}
		if identity.key == (record.Digest{}) {
			identity.request = entry.Request
		}
		logRecord := loggedRecord{entry.Record, id}
		for _, other := range s.records.byIdentity[identity] {
			if other.batch.log.Number > b.Log.Number {
				s.checkRepetition(identity, logRecord, other)
			} else {
				s.checkRepetition(identity, other, logRecord)
			}
		}
		s.records.byIdentity[identity] = append(s.records.byIdentity[identity], logRecord)
	}
}

// checkRepetition fails the run if second repeats first although it is keyed or pinned, or its head could find first.
// Records of one key with different digests are the steps of a forward, which the history checks.
func (s *simulation) checkRepetition(identity recordIdentity, first, second loggedRecord) {
	projection := s.registry.projections[second.batch.log]
	seal, isAncestor := s.registry.findSealAt(projection, first.batch.log)
	isBeyondSeal := first.batch.log != second.batch.log && first.batch.logRange.End > seal.Length
	needsProof := identity.key != record.Digest{} || s.records.pinnedRequests[identity.request]
	var cause string
	switch {
	case !isAncestor:
		cause = "a forked history"
	case isBeyondSeal && seal.IsFinal(), !isBeyondSeal && first.Key != second.Key:
		return
	case s.isMarkedLoss(first.batch) && s.isDeclaredLost(first.batch):
		cause = "the waiver of its loss"
	case needsProof:
		s.failf("R4: epoch %d stores the keyed or pinned %+v, without a proof that %+v is absent", projection.Epoch, second, first)
		return
	case second.Request.Sequence <= s.records.receiptCounts[second.Request.Writer]:
		cause = "its acknowledgment" // The index forgets such a part, and a restarted writer needs a receipt for it (R32).
	case second.IsStreamPart() && slices.ContainsFunc(s.records.byIdentity[identity], func(r loggedRecord) bool { return s.isMarkedLoss(r.batch) }):
		cause = "the loss of a part"
	case isBeyondSeal:
		cause = "a provisional seal"
	case !s.canFindBatch(projection, first.batch, s.records.arrivals[attemptID{second.Request, projection.Epoch}]):
		cause = "faults of the head and its peers"
	default:
		s.failf("R4: epoch %d stores %+v, although its head could find %+v", projection.Epoch, second, first)
		return
	}
	s.counters["duplicate: first record hidden by "+cause]++
	s.tracef("%+v is hidden from %+v by %s", first, second, cause)
}

// canFindBatch reports whether the head of projection, or a member that it could reach, had
// an indexed and intact copy of id from start until now.
func (s *simulation) canFindBatch(projection *cluster.Projection, id batchID, start time.Duration) bool {
	hasCopy := func(member cluster.Member) bool {
		m := s.findMachine(member.Name)
		return m.hasIndexedCopy(id, start) && holdsBatch(m, id)
	}
	head := projection.Members[0]
	if id.log == projection.ID() && !s.findMachine(head.Name).storageFaults.affects(start) || hasCopy(head) {
		return true
	}
	// A peer answers only in the epoch that it has adopted.
	if s.injection.networkFaults.affects(start) || s.registry.findLatestProjection(projection.Chain) != projection {
		return false
	}
	isResponsive := func(member cluster.Member) bool {
		m := s.findMachine(member.Name)
		return !m.pauses.affects(start) && !m.outages.affects(start)
	}
	return isResponsive(head) && slices.ContainsFunc(projection.Members[1:], func(member cluster.Member) bool { return isResponsive(member) && hasCopy(member) })
}
