package lookup

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const logBytes = 8192

// fakeServer is the Store and the Topology of a server that may lack part of the log of epoch 1.
type fakeServer struct {
	Store
	snapshot                               *topology.Snapshot
	missing                                rangeset.Range
	partialPacks                           []storage.PartialPack
	entryLog                               cluster.EpochID
	hasEntry, lacksDisk, isDown, isStalled bool
	hasLostRun, isEntryUnreadable          bool
}

func (s *fakeServer) Snapshot() *topology.Snapshot { return s.snapshot }
func (s *fakeServer) Health() storage.Health       { return storage.Health{HasAllDisks: !s.lacksDisk} }

func (s *fakeServer) RegressionCount() uint64 { return 0 }

func (s *fakeServer) State(cluster.EpochID) storage.LogState {
	return storage.LogState{Indexed: rangeset.Set{{End: logBytes}}.Subtract(rangeset.Set{}.Add(s.missing)), PartialPacks: s.partialPacks}
}

func (s *fakeServer) Lookup(diskqueue.Requester, protocol.Query, func(cluster.EpochID) uint64) ([]record.Entry, error) {
	if s.isStalled {
		return nil, diskqueue.ErrStalled
	}
	if s.hasLostRun {
		return nil, &storage.LostRunError{}
	}
	if !s.hasEntry {
		return nil, nil
	}
	entry := record.Entry{Record: record.Record{Kind: record.KindObject, Name: "object", Length: 1}, Location: record.Location{Log: s.entryLog, Batch: rangeset.Range{End: 1}}}
	if s.isEntryUnreadable {
		entry.Length = 0
	}
	return []record.Entry{entry}, nil
}

func (s *fakeServer) newFinder(snapshot *topology.Snapshot) *Finder {
	s.snapshot = snapshot
	return New(Config{Runtime: platform.System{}, Logger: servertest.Logger, Store: s, Topology: s})
}

func (s *fakeServer) newPeer(t *testing.T, history *cluster.History) *topology.Peer {
	if s.isDown {
		return servertest.NewPeer(t, "b", nil)
	}
	finder := s.newFinder(servertest.NewSnapshot())
	return servertest.NewPeer(t, "b", func(request *transport.Request) {
		var lookup protocol.LookupRequest
		if err := request.DecodeJSON(&lookup); err != nil {
			t.Error(err)
		}
		request.ReplyJSON(finder.Answer(diskqueue.Requester{}, history, lookup))
	})
}

func TestFindReportsAbsenceOnlyWithProof(t *testing.T) {
	firstHalf, secondHalf := rangeset.Range{End: logBytes / 2}, rangeset.Range{Start: logBytes / 2, End: logBytes}
	incomplete := fakeServer{missing: firstHalf}
	partial := fakeServer{partialPacks: []storage.PartialPack{{Range: firstHalf, Digest: &cluster.RowDigest{}}}}
	unconfirmed := fakeServer{partialPacks: []storage.PartialPack{{Range: firstHalf}}}
	for _, testCase := range []struct {
		name          string
		local, peer   fakeServer
		isProvisional bool
		fromEpoch     uint64
		lostRanges    []cluster.LostRange
		expectedCount int
		expectedError error
	}{
		{name: "local entry", local: fakeServer{hasEntry: true, missing: firstHalf}, isProvisional: true, expectedCount: 1},
		{name: "entry on the peer", local: incomplete, peer: fakeServer{hasEntry: true, missing: secondHalf}, expectedCount: 1},
		{name: "complete local index", peer: fakeServer{isDown: true}},
		{name: "complete index on the peer", local: incomplete},
		{name: "provisional seal", isProvisional: true, expectedError: protocol.Unavailable},
		{name: "provisional seal before the first epoch searched", isProvisional: true, fromEpoch: 2},
		{name: "gap before the first epoch searched", local: incomplete, peer: incomplete, fromEpoch: 2},
		{name: "gap while the peer is down", local: incomplete, peer: fakeServer{isDown: true}, expectedError: protocol.Unavailable},
		{name: "stalled disk", local: fakeServer{isStalled: true}, peer: fakeServer{hasEntry: true}, expectedCount: 1},
		{name: "stalled disk while the peer is down", local: fakeServer{isStalled: true}, peer: fakeServer{isDown: true}, expectedError: diskqueue.ErrStalled},
		{name: "different gaps", local: incomplete, peer: fakeServer{missing: secondHalf}, expectedError: protocol.Unavailable},
		{name: "common gap", local: incomplete, peer: incomplete, expectedError: protocol.DataLost},
		{name: "common gap while a disk is missing", local: incomplete, peer: fakeServer{missing: firstHalf, lacksDisk: true}, expectedError: protocol.Unavailable},
		{name: "gap declared lost", local: incomplete, peer: incomplete, lostRanges: []cluster.LostRange{{Epoch: 1, Range: firstHalf}}, expectedError: protocol.DataLost},
		{name: "gap with a waiver of 2f5e6884", local: incomplete, peer: incomplete, lostRanges: []cluster.LostRange{{Epoch: 1, Range: firstHalf, WaiveProof: true}}, expectedError: protocol.DataLost},
		{name: "partial pack", local: partial, peer: incomplete, expectedError: protocol.DataLost},
		{name: "unconfirmed partial pack", local: unconfirmed, peer: incomplete, expectedError: protocol.Unavailable},
	} {
		servertest.RunCase(t, testCase.name, func(t *testing.T) {
			seal := cluster.Seal{Epoch: 1, Length: logBytes}
			if testCase.isProvisional {
				seal.PendingMembers = []string{"c"}
			}
			first := servertest.NewProjection(nil, nil, "a", "b", "c")
			second := servertest.NewProjection(first, []cluster.Seal{seal}, "a", "b")
			view := &epoch.View{History: servertest.NewHistory(t, first, second), Projection: second, Replica: servertest.StartReplica(t, second, "a")}
			snapshot := servertest.NewSnapshot(testCase.peer.newPeer(t, view.History))
			snapshot.Chain.LostRanges = testCase.lostRanges

			entries, err := testCase.local.newFinder(snapshot).Find(view, Search{FromEpoch: testCase.fromEpoch, IsSufficient: HasEntry})
			servertest.ExpectError(t, err, testCase.expectedError)
			if len(entries) != testCase.expectedCount {
				t.Errorf("entries = %v, expected %d", entries, testCase.expectedCount)
			}
		})
	}
}

func TestWaiverCoversOnlyTheUnknownNamesOfItsLoss(t *testing.T) {
	lostRange := rangeset.Range{End: logBytes / 2}
	gap := fakeServer{missing: lostRange}
	newPartial := func(digest *cluster.RowDigest, hasEntry bool) fakeServer {
		return fakeServer{partialPacks: []storage.PartialPack{{Range: lostRange, Digest: digest}}, hasEntry: hasEntry}
	}
	digest := cluster.RowDigest{RowCount: 2, SHA256: "ab"}
	partial, fewer := newPartial(&digest, false), newPartial(&cluster.RowDigest{RowCount: 1, SHA256: "cd"}, false)
	gapWaiver := cluster.Waiver{UnidentifiedLoss: cluster.UnidentifiedLoss{Epoch: 1, Range: lostRange}}
	packWaiver := cluster.Waiver{UnidentifiedLoss: cluster.UnidentifiedLoss{Epoch: 1, Range: lostRange, Digest: digest}}
	endWaiver := cluster.Waiver{UnidentifiedLoss: cluster.UnidentifiedLoss{Epoch: 1, Range: rangeset.Range{Start: logBytes, End: cluster.UnknownEnd}}}
	down := fakeServer{isDown: true}
	// A server of v0.5 reports no gap for a range that the map waives, like a complete one.
	earlierRelease := fakeServer{}
	for _, testCase := range []struct {
		name        string
		local, peer fakeServer
		waiver      cluster.Waiver
		chain       cluster.Chain
		// expectedNameError is that of a search for an object, and expectedByteError that of one for chunks.
		expectedNameError, expectedByteError error
		expectedCount                        int
	}{
		{name: "gap", local: gap, peer: down, waiver: gapWaiver, expectedByteError: protocol.DataLost},
		{name: "partial pack", local: partial, peer: down, waiver: packWaiver, expectedByteError: protocol.DataLost},
		{name: "waiver that only the peer applies", local: fewer, peer: partial, waiver: packWaiver, expectedByteError: protocol.DataLost},
		{name: "end of a log", waiver: endWaiver, expectedByteError: protocol.DataLost},
		{name: "end of a log in the map", chain: cluster.Chain{WaivedEpochs: []uint64{1}}, expectedByteError: protocol.DataLost},
		{name: "peer of 2f5e6884", local: gap, peer: earlierRelease, chain: cluster.Chain{LostRanges: []cluster.LostRange{{Epoch: 1, Range: lostRange, WaiveProof: true}}}, expectedByteError: protocol.DataLost},
		{name: "larger gap", local: fakeServer{missing: rangeset.Range{End: logBytes}}, peer: down, waiver: gapWaiver, expectedNameError: protocol.Unavailable, expectedByteError: protocol.Unavailable},
		{name: "fewer rows", local: fewer, peer: fewer, waiver: packWaiver, expectedNameError: protocol.DataLost, expectedByteError: protocol.DataLost},
		{name: "pack that became a gap", local: gap, peer: gap, waiver: packWaiver, expectedNameError: protocol.DataLost, expectedByteError: protocol.DataLost},
		{name: "ended waiver", local: gap, peer: gap, waiver: cluster.Waiver{UnidentifiedLoss: gapWaiver.UnidentifiedLoss, IsEnded: true}, expectedNameError: protocol.DataLost, expectedByteError: protocol.DataLost},
		{name: "row of a lost run", local: fakeServer{hasLostRun: true}, peer: gap, waiver: gapWaiver, expectedNameError: protocol.Unavailable, expectedByteError: protocol.Unavailable},
		{name: "known record", local: newPartial(&digest, true), peer: down, waiver: packWaiver, expectedCount: 1},
		{name: "no record before the digest", local: newPartial(nil, false), peer: gap, waiver: packWaiver, expectedNameError: protocol.Unavailable, expectedByteError: protocol.Unavailable},
		{name: "record before the digest", local: newPartial(nil, true), peer: down, waiver: packWaiver, expectedNameError: protocol.Unavailable, expectedCount: 1},
		{name: "restored record", local: fakeServer{hasEntry: true}, peer: down, waiver: gapWaiver, expectedNameError: protocol.Unavailable, expectedCount: 1},
	} {
		servertest.RunCase(t, testCase.name, func(t *testing.T) {
			first := servertest.NewProjection(nil, nil, "a", "b")
			configuration := servertest.NewProjection(first, []cluster.Seal{{Epoch: 1, Length: logBytes}}, "a", "b").Configuration
			if testCase.waiver.Epoch > 0 {
				configuration.Waivers = []cluster.Waiver{testCase.waiver}
			}
			second := cluster.NewProjection(configuration)
			view := &epoch.View{History: servertest.NewHistory(t, first, second), Projection: second, Replica: servertest.StartReplica(t, second, "a")}
			snapshot := servertest.NewSnapshot(testCase.peer.newPeer(t, view.History))
			snapshot.Chain = &testCase.chain
			testCase.local.entryLog = first.ID()
			finder := testCase.local.newFinder(snapshot)

			result, err := finder.FindResult(view, NewObjectSearch("object"))
			servertest.ExpectError(t, err, testCase.expectedNameError)
			if err == nil && (len(result.Entries) != testCase.expectedCount || result.HasUnidentifiedLoss != (testCase.expectedCount == 0)) {
				t.Errorf("result = %+v, expected %d entries, or else the flag", result, testCase.expectedCount)
			}
			_, err = finder.Find(view, Search{Query: protocol.Query{Kind: protocol.QueryChunks}, FromEpoch: 1, IsSufficient: HasEntry})
			servertest.ExpectError(t, err, testCase.expectedByteError)
		})
	}
}

func TestObjectIsListedAsUnreadableOnlyIfNoServerCanHaveItsIndex(t *testing.T) {
	firstHalf, secondHalf := rangeset.Range{End: logBytes / 2}, rangeset.Range{Start: logBytes / 2, End: logBytes}
	declared := []cluster.LostRange{{Epoch: 1, Range: rangeset.Range{End: logBytes}}}
	for _, testCase := range []struct {
		name             string
		peer             fakeServer
		lostRanges       []cluster.LostRange
		expectedError    error
		expectedReadable bool
	}{
		{name: "index on the peer", peer: fakeServer{hasEntry: true}, expectedReadable: true},
		{name: "no index on the peer", peer: fakeServer{hasEntry: true, isEntryUnreadable: true}},
		{name: "peer that skips the run", peer: fakeServer{}},
		{name: "peer has lost the batch", peer: fakeServer{missing: firstHalf}},
		{name: "peer may find the batch", peer: fakeServer{missing: firstHalf, lacksDisk: true}, expectedError: protocol.Unavailable},
		{name: "peer may find the batch after a declaration", peer: fakeServer{missing: firstHalf, lacksDisk: true}, lostRanges: declared},
		{name: "peer may find other batches", peer: fakeServer{missing: secondHalf, lacksDisk: true}},
		{name: "peer is down", peer: fakeServer{isDown: true}, expectedError: protocol.Unavailable},
		{name: "peer is down after a declaration", peer: fakeServer{isDown: true}, lostRanges: declared},
	} {
		servertest.RunCase(t, testCase.name, func(t *testing.T) {
			first := servertest.NewProjection(nil, nil, "a", "b")
			second := servertest.NewProjection(first, []cluster.Seal{{Epoch: 1, Length: logBytes}}, "a", "b")
			view := &epoch.View{History: servertest.NewHistory(t, first, second), Projection: second, Replica: servertest.StartReplica(t, second, "a")}
			snapshot := servertest.NewSnapshot(testCase.peer.newPeer(t, view.History))
			snapshot.Chain.LostRanges = testCase.lostRanges
			local := fakeServer{hasEntry: true, isEntryUnreadable: true, entryLog: first.ID()}

			entries, err := local.newFinder(snapshot).Find(view, Search{Query: protocol.Query{Kind: protocol.QueryObjects}, FromEpoch: 1})
			servertest.ExpectError(t, err, testCase.expectedError)
			if err == nil && (len(entries) != 1 || entries[0].IsUnreadable() == testCase.expectedReadable) {
				t.Errorf("entries = %+v, expected one with is_readable=%t", entries, testCase.expectedReadable)
			}
		})
	}
}

func TestFullPageOfOtherRecordsProvesNoAbsence(t *testing.T) {
	servertest.RunCase(t, "index that ignores the name", func(t *testing.T) {
		first := servertest.NewProjection(nil, nil, "a", "b")
		view := &epoch.View{History: servertest.NewHistory(t, first), Projection: first, Replica: servertest.StartReplica(t, first, "a")}
		local := fakeServer{hasEntry: true}
		search := NewKeySearch("prefix", record.Digest{1})
		for limit, expected := range map[int]error{1: protocol.Unavailable, 2: nil} {
			search.Limit = limit
			_, err := local.newFinder(servertest.NewSnapshot()).Find(view, search)
			servertest.ExpectError(t, err, expected)
		}
	})
}

func TestCountUnattestedBytes(t *testing.T) {
	for _, testCase := range []struct {
		copies   string
		expected int
	}{{"", 6}, {"abXdef", 1}, {"aXcdXf", 4}, {"abcXXX XXXdef", 0}, {"abXXXX XXXXef", 2}} {
		if actual := countUnattestedBytes([]byte("abcdef"), bytes.Fields([]byte(testCase.copies))); actual != testCase.expected {
			t.Errorf("copies %q leave %d bytes unattested, expected %d", testCase.copies, actual, testCase.expected)
		}
	}
}

func TestSearchEndsAtTheFreeze(t *testing.T) {
	servertest.RunCase(t, "entry, gap and provisional seal in epoch 2", func(t *testing.T) {
		first := servertest.NewProjection(nil, nil, "a", "b")
		freeze := servertest.NewProjection(first, []cluster.Seal{{Epoch: 1}}, "a", "b")
		third := servertest.NewProjection(freeze, []cluster.Seal{{Epoch: 2, Length: logBytes, PendingMembers: []string{"b"}}}, "a")
		view := &epoch.View{History: servertest.NewHistory(t, first, freeze, third), Projection: third}
		local := fakeServer{hasEntry: true, entryLog: freeze.ID(), missing: rangeset.Range{End: logBytes}}
		if entries, err := local.newFinder(servertest.NewSnapshot()).Find(view, NewObjectSearch("object").Before(2)); len(entries) > 0 || err != nil {
			t.Errorf("Find = %v, %v; expected a proven absence", entries, err)
		}
		page := NewObjectSearch("").Before(2)
		page.Kind = protocol.QueryObjects
		if entries, err := local.newFinder(servertest.NewSnapshot()).Find(view, page); len(entries) != 1 {
			t.Errorf("page = %v, %v; expected the later entry, which may hide an earlier one", entries, err)
		}
	})
}

func TestLookupThatTimesOutReplacesASilentConnection(t *testing.T) {
	servertest.RunCase(t, "silent peer", func(t *testing.T) {
		peer := servertest.NewPeer(t, "b", func(request *transport.Request) {
			time.AfterFunc(time.Minute, func() { request.Fail(transport.ErrTimeout) })
		})
		defer time.Sleep(2 * time.Minute)
		otherCall := peer.Reads.Start(protocol.TypeStatus, nil, nil, platform.System{}.NewSignal())
		synctest.Wait()
		finder := new(fakeServer).newFinder(servertest.NewSnapshot(peer))
		for response, err := range finder.queryServers(protocol.LookupResponse{}, diskqueue.ErrStalled, protocol.LookupRequest{}) {
			t.Errorf("response = %+v, %v; expected none", response, err)
		}
		if !otherCall.IsDone() {
			t.Error("the silent connection is still in use")
		}
	})
}
