//go:build long

package simulation

import (
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestLateAppendIsExcusedOnlyByItsOwnChain(t *testing.T) {
	const healthyChain, provisionalChain, haltedChain, deadline = 0, 1, 2, 100
	testCases := []struct {
		name      string
		operation history.Operation
		chain     uint32
		expected  bool
	}{
		{"pinned to a healthy chain", history.Operation{IsPinned: true, End: deadline}, healthyChain, false},
		{"keyed on a healthy chain", history.Operation{Key: "key", End: deadline}, healthyChain, false},
		{"pinned under the seal", history.Operation{IsPinned: true, End: deadline}, provisionalChain, true},
		{"keyed under the seal", history.Operation{Key: "key", End: deadline}, provisionalChain, true},
		{"keyed after the deadline", history.Operation{Key: "key", End: deadline + 1}, provisionalChain, false},
		{"plain under the seal", history.Operation{End: deadline}, provisionalChain, false},
		{"keyed on a halted chain", history.Operation{Key: "key", End: deadline + 1}, haltedChain, true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			s := &simulation{monitor: newMonitor(), proofDeadlines: map[uint32]int64{provisionalChain: deadline}}
			s.registry = &registryStore{clusterMap: &cluster.Map{Chains: make([]cluster.Chain, 3)}, haltedChains: map[uint32]bool{haltedChain: true}}
			o := &testCase.operation
			write := &protocol.WriteRequest{IsPinned: o.IsPinned}
			if o.Key != "" {
				write.Key = record.ComputeKey(o.Name, o.Key)
			}
			s.monitor.recordAppendChain(write, testCase.chain)
			if actual := s.mayViolateRecovery(o); actual != testCase.expected {
				t.Errorf("mayViolateRecovery = %t, expected %t", actual, testCase.expected)
			}
		})
	}
}

func TestSlotOwnershipIsCheckedInEachBranchOfAFork(t *testing.T) {
	root := cluster.NewProjection(cluster.Configuration{Epoch: 1})
	grants := []cluster.Grant{{SlotRange: cluster.SlotRange{End: cluster.SlotCount}, To: 1}}
	discardedFreeze := cluster.NewProjection(cluster.Configuration{Epoch: 2, Parent: root.ID(), Grants: grants})
	fork := cluster.NewProjection(cluster.Configuration{Epoch: 2, Parent: root.ID()})
	recipient := cluster.NewProjection(cluster.Configuration{Chain: 1, Epoch: 1})
	s := &simulation{monitor: newMonitor(), registry: &registryStore{
		clusterMap: cluster.NewMap(clusterID, make([][]cluster.Server, 1)), forkedChains: map[uint32]bool{0: true},
		projections: map[cluster.EpochID]*cluster.Projection{root.ID(): root, discardedFreeze.ID(): discardedFreeze, fork.ID(): fork, recipient.ID(): recipient},
	}}
	for projection, expected := range map[*cluster.Projection]bool{fork: true, discardedFreeze: false, recipient: false} {
		s.slots = slotLedger{initial: s.registry.clusterMap.Chains, owned: map[ownedIdentity][]batchID{}}
		err := s.checkOwnedRecord(&record.Record{Kind: record.KindObject, Name: "object"}, batchID{log: projection.ID()})
		if actual := err == nil; actual != expected {
			t.Errorf("chain=%d epoch=%v: checkOwnedRecord = %v, expected success = %t", projection.Chain, projection.ID(), err, expected)
		}
	}
}

func TestProjectionsAreCheckedAfterAFork(t *testing.T) {
	root := cluster.NewProjection(cluster.Configuration{Epoch: 1})
	second := cluster.NewProjection(cluster.Configuration{Epoch: 2, Parent: root.ID()})
	for _, epoch := range []uint64{2, 3} {
		s := &simulation{counters: map[string]int{}}
		s.registry = &registryStore{simulation: s, forkedChains: map[uint32]bool{0: true}, histories: map[uint32][]*cluster.Projection{0: {root, second}}}
		orphan := cluster.NewProjection(cluster.Configuration{Epoch: epoch, Parent: cluster.EpochID{Number: epoch - 1}})
		if err := s.registry.extendHistory(orphan, false); err == nil || !strings.Contains(err.Error(), "R11") {
			t.Errorf("epoch=%d with an unknown parent: error = %v, expected a violation of R11", epoch, err)
		}
	}
}

func TestPackMayEndEarlyOnlyAtADeclaredLoss(t *testing.T) {
	log := cluster.EpochID{Number: 1}
	lost := rangeset.Range{Start: 0x4000, End: 0x5000}
	m := &machine{ledger: newLedger()}
	m.ledger.syncedLengths[formatLogPath("/disk-0", log)+"/0000000000001000-0000000000000001.log"] = 0x1000
	m.ledger.syncedLengths[formatLogPath("/disk-0", log)+"/0000000000002000-0000000000000001.log"] = 0x4000
	s := &simulation{monitor: newMonitor(), machines: []*machine{m}, registry: &registryStore{
		projections: map[cluster.EpochID]*cluster.Projection{log: {}},
		clusterMap:  &cluster.Map{Chains: make([]cluster.Chain, 1)},
	}}
	s.monitor.destroyedBatches = []batchID{{log, lost}}
	for _, testCase := range []struct {
		declared rangeset.Range
		expected []uint64
	}{
		{lost, []uint64{0x2000, lost.Start}},
		{rangeset.Range{Start: 0x3000, End: 0x7000}, []uint64{0x2000, 0x3000, lost.Start, 0x5000, 0x6000}},
		{rangeset.Range{Start: 0x5000, End: 0x7000}, nil}, // No batch in it was destroyed.
	} {
		s.registry.clusterMap.Chains[0].LostRanges = []cluster.LostRange{{Epoch: log.Number, Range: testCase.declared}}
		var actual []uint64
		for end := uint64(0x1000); end <= 0x8000; end += 0x1000 {
			if s.mayEndEarly(log, end) {
				actual = append(actual, end)
			}
		}
		if !slices.Equal(actual, testCase.expected) {
			t.Errorf("declared=%v: permitted ends = %#x, expected %#x", testCase.declared, actual, testCase.expected)
		}
	}
}
