package agent

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// The compressor creates a channel on first use, which must belong to no test's bubble.
var _ = repository.CompressChunk([]byte{0})

// uploadFixture is a session with a real store. Its server holds all of buildLog for epoch 1, and has no packs.
type uploadFixture struct {
	*session
	objectstore.Store

	recordMutex sync.Mutex
	projections []*cluster.Projection
	// uploads describes each object, in the order of the uploads.
	uploads    []string
	lastReport protocol.MirrorReport
	// serverMap, unless nil, replaces map version 1. Unless isRegistryDown, the server confirms it.
	serverMap      *cluster.Map
	isRegistryDown bool
	// answers has the responses to the requests that answer does not know. The others are empty.
	answers map[protocol.Type]any
}

func (f *uploadFixture) setAnswers(answers map[protocol.Type]any) {
	f.recordMutex.Lock()
	defer f.recordMutex.Unlock()
	f.answers = answers
}

func (f *uploadFixture) Put(ctx context.Context, key string, content io.Reader) error {
	parsed, _ := layout.ParseKey(strings.SplitN(key, "/", 3)[2])
	f.recordMutex.Lock()
	if parsed.Kind == layout.KindChunk {
		f.uploads = append(f.uploads, fmt.Sprintf("batches %d to %d", parsed.Range.Start/batchBytes, parsed.Range.End/batchBytes))
	} else if parsed.Kind != layout.KindGeneration {
		f.uploads = append(f.uploads, fmt.Sprint(parsed.Kind, " ", parsed.Number+parsed.Log.Number))
	}
	f.recordMutex.Unlock()
	return f.Store.Put(ctx, key, content)
}

func (f *uploadFixture) answer(request *transport.Request) {
	f.recordMutex.Lock()
	defer f.recordMutex.Unlock()
	var fetch protocol.FetchRequest
	var history protocol.HistoryRequest
	switch request.Type {
	case protocol.TypeMirrorPosition:
		committed := protocol.ChainPosition{Epoch: f.projections[len(f.projections)-1].ID()}
		var query protocol.MirrorPositionRequest
		err := request.DecodeJSON(&query)
		if query.ConfirmsMap && f.isRegistryDown {
			err = protocol.Errorf(protocol.Unavailable, "the registry does not answer")
		}
		version := cmp.Or(f.serverMap, &cluster.Map{Version: 1}).Version
		request.ReplyJSON(protocol.MirrorPosition{ClusterID: servertest.ClusterID, Committed: committed, MapVersion: version, IsConfirmed: true, IsMapConfirmed: query.ConfirmsMap}, err)
	case protocol.TypeTopology:
		request.ReplyJSON(protocol.TopologyResponse{Map: f.serverMap}, nil)
	case protocol.TypeHistory:
		err := request.DecodeJSON(&history)
		request.ReplyJSON(protocol.HistoryResponse{Projections: f.projections[history.FromEpoch-1:]}, err)
	case protocol.TypeFetch:
		_ = request.DecodeJSON(&fetch)
		data := buildLog(fetch.Log)
		request.Reply(nil, buffer.Copy(data[min(fetch.Range.Start, 3*batchBytes):min(fetch.Range.End, 3*batchBytes)]))
	case protocol.TypeMirrorReport:
		f.lastReport = protocol.MirrorReport{}
		request.ReplyJSON(struct{}{}, request.DecodeJSON(&f.lastReport))
	default:
		request.ReplyJSON(f.answers[request.Type], nil)
	}
}

// openFixture starts the uploads of a chain in its first epoch, if mirror gives it to the default agent.
func openFixture(t *testing.T, mirror cluster.Mirror) *uploadFixture {
	f := &uploadFixture{Store: objectstore.NewDirectory(t.TempDir()), projections: []*cluster.Projection{servertest.NewProjection(nil, nil, "a")}}
	f.session = newMockSession(t, f.answer)
	generateKeys := func() repository.Keys {
		content, _ := repository.GenerateKeyFile()
		keys, err := repository.ParseKeys(content)
		testutil.RequireNoError(t, err)
		return keys
	}
	f.Name, f.Config.Store, f.Keys, f.mirror, f.clusterMap.Mirror = cluster.DefaultMirrorAgent, f, generateKeys(), &mirror, &mirror
	root := layout.Root{ClusterID: servertest.ClusterID, Generation: mirror.Generation}
	testutil.RequireNoError(t, repository.Initialize(t.Context(), f, f.Keys, generateKeys(), root, mirror.EnableID))
	testutil.RequireNoError(t, f.open(t.Context()))
	return f
}

func (f *uploadFixture) addEpoch(seals ...cluster.Seal) {
	f.recordMutex.Lock()
	defer f.recordMutex.Unlock()
	f.projections = append(f.projections, servertest.NewProjection(f.projections[len(f.projections)-1], seals, "a"))
}

func (f *uploadFixture) checkUploads(t *testing.T, expected ...string) {
	t.Helper()
	f.recordMutex.Lock()
	defer f.recordMutex.Unlock()
	if !slices.Equal(f.uploads, expected) {
		t.Fatalf("uploads = %q, expected %q", f.uploads, expected)
	}
}

// mirrorLatestEpoch runs a round, and returns the coverage once the chain's tasks have nothing left to do.
func (f *uploadFixture) mirrorLatestEpoch() (coverage *protocol.MirrorCoverage) {
	f.runRound(time.Minute)
	time.Sleep(time.Minute)
	f.withMutex(func() { coverage = f.chains[0].describeCoverage() })
	return coverage
}

func TestChunksFollowTheirMetadataAndASealThatGrows(t *testing.T) { synctest.Test(t, testGrowingSeal) }

func testGrowingSeal(t *testing.T) {
	f := openFixture(t, cluster.Mirror{Generation: 1})
	f.addEpoch(cluster.Seal{Epoch: 1, Length: batchBytes, PendingMembers: []string{"b"}})
	coverage := f.mirrorLatestEpoch()
	f.checkUploads(t, "projections 1", "projections 1", "projections 2", "projections 2", "maps 1", "maps 1", "batches 0 to 1")
	if actual := coverage.FindLog(1).PrefixBytes; actual != batchBytes {
		t.Errorf("reported prefix of the provisionally sealed log = %d, expected %d", actual, batchBytes)
	}
	f.addEpoch(cluster.Seal{Epoch: 1, Length: 2 * batchBytes}, cluster.Seal{Epoch: 2})
	coverage = f.mirrorLatestEpoch()
	f.checkUploads(t, "projections 1", "projections 1", "projections 2", "projections 2", "maps 1", "maps 1", "batches 0 to 1", "projections 3", "projections 3", "batches 1 to 2")
	if expected := []protocol.MirroredLog{{Epoch: 3}}; !slices.Equal(coverage.Logs, expected) {
		t.Errorf("reported logs = %+v, expected %+v", coverage.Logs, expected)
	}
}

func TestMapFollowsTheHandoverOfAnotherAgentsChain(t *testing.T) { synctest.Test(t, testHandover) }

func testHandover(t *testing.T) {
	f := openFixture(t, cluster.Mirror{Generation: 1, Agents: []cluster.MirrorAgent{{Name: "second", Chains: []uint32{0}}}})
	f.clusterMap.Handovers = []cluster.Handover{{Epoch: cluster.EpochID{Number: 2}}}
	if err := f.storeMap(1); err == nil {
		t.Error("the map was stored before any server had the epoch of its handover")
	}
	f.addEpoch(cluster.Seal{Epoch: 1, Length: batchBytes})
	testutil.RequireNoError(t, f.storeMap(1))
	f.checkUploads(t, "projections 1", "projections 1", "projections 2", "projections 2", "maps 1", "maps 1")
}

func TestChunkNeedsACoveringPackThatThisProcessHasRead(t *testing.T) {
	for _, testCase := range []struct {
		name                       string
		packBytes                  uint64
		isDamaged, expectsDeletion bool
	}{
		{"intact pack", 2 * batchBytes, false, true},
		{"damaged pack", 2 * batchBytes, true, false},
		{"shorter pack", batchBytes, false, false},
	} {
		servertest.RunCase(t, testCase.name, func(t *testing.T) {
			f, ctx := openFixture(t, cluster.Mirror{Generation: 1}), t.Context()
			f.addEpoch(cluster.Seal{Epoch: 1, Length: 2 * batchBytes})
			f.mirrorLatestEpoch()
			original, err := f.repository.ListAll(ctx, layout.KindChunk.Prefix())
			if len(original) != 1 {
				t.Fatalf("chunks = %v, %v; expected 1", original, err)
			}
			// Another process stores a pack and its record.
			key := layout.Key{Kind: layout.KindPack, Log: f.projections[0].ID(), Range: rangeset.Range{End: testCase.packBytes}}
			record, err := f.repository.WritePack(ctx, key, strings.NewReader("pack"), 4)
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, f.repository.WriteJSON(ctx, key.LocateRecord(layout.KindVerified, record.EncryptedBytes), record))
			if testCase.isDamaged {
				testutil.RequireNoError(t, f.Store.Put(ctx, f.repository.Root.Prefix()+key.String(), strings.NewReader(strings.Repeat("x", int(record.EncryptedBytes)))))
			}
			testutil.RequireNoError(t, f.loadChain(ctx, f.chains[0]))
			if testCase.packBytes == batchBytes {
				// The agent would have no reason to read this pack.
				f.withMutex(func() { f.chains[0].findLog(key.Log).readBack = rangeset.Set{key.Range} })
			}
			f.mirrorLatestEpoch()
			chunks, err := f.repository.ListAll(ctx, layout.KindChunk.Prefix())
			testutil.RequireNoError(t, err)
			// Each upload has its own key. A damaged pack may cause a second one, although the first remains.
			isDeleted := !slices.Contains(chunks, original[0])
			if isDeleted != testCase.expectsDeletion || isDeleted && len(chunks) > 0 || slices.ContainsFunc(f.uploads, isDamageRecord) != testCase.isDamaged {
				t.Errorf("chunks = %v after the uploads %q, expected is_deleted=%t", chunks, f.uploads, testCase.expectsDeletion)
			}
		})
	}
}

// The damage of the second pack causes a listing, which forgets the read of the first, as an audit does.
func TestChunkIsDeletedBeforeTheNextPackIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, ctx := openFixture(t, cluster.Mirror{Generation: 1}), t.Context()
		key := layout.Key{Log: f.projections[0].ID()}
		for index := range uint64(2) {
			key.Kind, key.Range = layout.KindChunk, rangeset.Range{Start: index * batchBytes, End: (index + 1) * batchBytes}
			testutil.RequireNoError(t, f.repository.Write(ctx, key, nil))
			key.Kind = layout.KindPack
			record, err := f.repository.WritePack(ctx, key, strings.NewReader("pack"), 4)
			testutil.RequireNoError(t, err)
			if index == 1 {
				record.SHA256 = "another"
			}
			testutil.RequireNoError(t, f.repository.WriteJSON(ctx, key.LocateRecord(layout.KindVerified, record.EncryptedBytes), record))
		}
		testutil.RequireNoError(t, f.loadChain(ctx, f.chains[0]))
		var log *logState
		f.withMutex(func() {
			log = f.chains[0].findLog(key.Log)
			slices.SortFunc(log.unreadPacks, func(a, b repository.Entry) int { return cmp.Compare(a.Range.Start, b.Range.Start) })
		})
		testutil.RequireNoError(t, f.deleteCoveredChunks(f.chains[0], log))
		if chunks, err := f.repository.ListAll(ctx, layout.KindChunk.Prefix()); len(chunks) != 1 || chunks[0].Range != key.Range {
			t.Errorf("chunks = %v, %v; expected only that of the damaged pack", chunks, err)
		}
	})
}

func isDamageRecord(upload string) bool { return strings.HasPrefix(upload, string(layout.KindDamaged)) }

func TestPackCountsOnlyWithItsRecord(t *testing.T) { synctest.Test(t, testPackRecord) }

func testPackRecord(t *testing.T) {
	f, ctx := openFixture(t, cluster.Mirror{Generation: 1}), t.Context()
	key := layout.Key{Kind: layout.KindPack, Log: f.projections[0].ID(), Range: rangeset.Range{End: batchBytes}, Attempt: 1}
	checkCoverage := func(step string, expectedBytes uint64) {
		err := f.loadChain(ctx, f.chains[0])
		f.withMutex(func() {
			if actual := f.chains[0].findLog(key.Log).covered.Length(); err != nil || actual != expectedBytes {
				t.Errorf("%s: covered bytes = %d, %v; expected %d", step, actual, err, expectedBytes)
			}
		})
	}
	record, err := f.repository.WritePack(ctx, key, strings.NewReader("pack"), 4)
	testutil.RequireNoError(t, err)
	checkCoverage("without a record", 0)
	testutil.RequireNoError(t, f.repository.WriteJSON(ctx, key.LocateRecord(layout.KindVerified, record.EncryptedBytes), record))
	checkCoverage("with its record", batchBytes)
	truncated := key
	truncated.Range, truncated.Attempt = rangeset.Range{End: 2 * batchBytes}, 3
	testutil.RequireNoError(t, f.Store.Put(ctx, f.repository.Root.Prefix()+truncated.String(), strings.NewReader("")))
	testutil.RequireNoError(t, f.repository.WriteJSON(ctx, truncated.LocateRecord(layout.KindVerified, record.EncryptedBytes), record))
	checkCoverage("beside a truncated pack", batchBytes)
	damageKey := layout.Key{Kind: layout.KindDamaged, Log: key.Log, Range: key.Range, Number: key.Attempt, Attempt: 2}
	testutil.RequireNoError(t, f.repository.WriteJSON(ctx, damageKey, layout.DamageRecord{Key: key.String()}))
	checkCoverage("after another process has found it damaged", 0)
}

// hungStore answers no read until its context ends.
type hungStore struct {
	objectstore.Store
	isHung *atomic.Bool
}

func (s hungStore) Get(ctx context.Context, key string, offset, lengthBytes int64) (io.ReadCloser, error) {
	if s.isHung.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return s.Store.Get(ctx, key, offset, lengthBytes)
}

func TestReportsNameAHungStore(t *testing.T) { synctest.Test(t, testHungStore) }

func testHungStore(t *testing.T) {
	f, isHung := openFixture(t, cluster.Mirror{Generation: 1}), &atomic.Bool{}
	f.Store = hungStore{f.Store, isHung}
	f.tasks.Go(f.runPublications)
	f.tasks.Go(f.runReports)
	f.mirrorLatestEpoch()
	isHung.Store(true)
	time.Sleep(2 * outageDelay)
	f.recordMutex.Lock()
	defer f.recordMutex.Unlock()
	if !strings.Contains(f.lastReport.Problem, "has not answered") || f.lastReport.Coverage == nil {
		t.Errorf("last report = %+v, expected the earlier coverage and that the store has not answered", f.lastReport)
	}
}
