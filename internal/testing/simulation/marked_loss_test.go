//go:build long

package simulation

import (
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

var lostBatch = batchID{cluster.EpochID{Number: 1}, rangeset.Range{End: batch.Alignment}}

// newSimulationWithLoss returns a simulation whose only chain has lost lostBatch.
func newSimulationWithLoss() *simulation {
	s := &simulation{Scheduler: scheduler.New(0), records: newRecordIndex(), counters: map[string]int{}, markedLosses: map[uint32]*markedLoss{}}
	s.control = s.NewProcess("control")
	s.registry = &registryStore{projections: map[cluster.EpochID]*cluster.Projection{lostBatch.log: {}}, clusterMap: &cluster.Map{Chains: make([]cluster.Chain, 1)}}
	s.recordMarkedLoss(cluster.NewProjection(cluster.Configuration{Epoch: lostBatch.log.Number}), rangeset.Set{lostBatch.logRange})
	return s
}

func TestOnlyALostKeyWithoutAReceiptMayBeRefused(t *testing.T) {
	s := newSimulationWithLoss()
	intactBatch := batchID{lostBatch.log, rangeset.Range{Start: batch.Alignment, End: 2 * batch.Alignment}}
	for key, id := range map[string]batchID{"lost": lostBatch, "acknowledged": lostBatch, "intact": intactBatch} {
		s.records.byIdentity[recordIdentity{key: record.ComputeKey("prefix", key)}] = []loggedRecord{{batch: id}}
	}
	s.operations = []history.Operation{{Kind: history.KindAppend, Name: "prefix", Key: "acknowledged"}}
	for key, expected := range map[string]bool{"lost": true, "acknowledged": false, "intact": false, "new": false} {
		if actual := s.needsLostRecord(&history.Operation{Kind: history.KindAppend, Name: "prefix", Key: key, Start: 1}); actual != expected {
			t.Errorf("key=%s: needsLostRecord = %t, expected %t", key, actual, expected)
		}
	}
}

func TestOnlyALostObjectMayBeListedWithoutADescription(t *testing.T) {
	summary := manifest.Summary{Size: 7, Checksum: 9}
	for name, testCase := range map[string]struct {
		logRange rangeset.Range
		putBytes uint64
		expected bool
	}{
		"lost record":               {lostBatch.logRange, summary.Size, true},
		"intact record":             {rangeset.Range{Start: batch.Alignment, End: 2 * batch.Alignment}, summary.Size, false},
		"lost record without a put": {lostBatch.logRange, summary.Size + 1, false},
	} {
		s := newSimulationWithLoss()
		s.records.objects["object"] = []loggedRecord{{record.Record{Attributes: summary.Append(nil)}, batchID{lostBatch.log, testCase.logRange}}}
		err := history.Check(s.translateMarkedLosses([]history.Operation{
			{Kind: history.KindPutObject, Name: "object", Length: testCase.putBytes, Checksum: summary.Checksum, Error: protocol.Unavailable},
			{Kind: history.KindListObjects, Start: 1, End: 2, Entries: []history.Descriptor{{Name: "object"}}},
		}), 0).Err()
		if actual := err == nil; actual != testCase.expected {
			t.Errorf("%s: Check = %v, expected success = %t", name, err, testCase.expected)
		}
	}
}

func TestLossEndsOnlyIfEveryServerHasTheBatch(t *testing.T) {
	b, storage := batch.Build(batch.Header{Log: lostBatch.log}, []batch.Item{{Record: record.Record{Kind: record.KindReserve, Name: "prefix/file", Length: 1}}})
	defer storage.Release()
	corrupt := slices.Clone(b.Bytes)
	corrupt[batch.HeaderBytes] ^= 1
	for isIntact, secondCopy := range map[bool][]byte{true: b.Bytes, false: corrupt} {
		s := newSimulationWithLoss()
		for name, data := range map[string][]byte{"first": b.Bytes, "second": secondCopy} {
			s.addMachineWithSegment(t, b.Log, data).name = name
			s.registry.clusterMap.Chains[0].Servers = append(s.registry.clusterMap.Chains[0].Servers, cluster.Server{Name: name})
		}
		earlier := s.control.Now().UnixNano() - 1
		s.removeRestoredBatches(0)
		now := s.control.Now().UnixNano()
		if actual := s.wasLostAt(lostBatch, now); actual == isIntact || !s.wasLostAt(lostBatch, earlier) {
			t.Errorf("is_intact=%t: wasLostAt = %t now and %t earlier", isIntact, actual, s.wasLostAt(lostBatch, earlier))
		}
	}
}
