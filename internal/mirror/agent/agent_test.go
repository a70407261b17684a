package agent

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const serverAddress = "a:1"

// newMockSession returns a session without a store, whose only server is handler.
func newMockSession(t *testing.T, handler servertest.Handler) *session {
	config := Config{Runtime: platform.System{}, Logger: servertest.Logger}
	servers, client := newServerPool(config), servertest.Connect(t, handler)
	servers.clients[serverAddress] = [laneCount]*transport.Client(slices.Repeat([]*transport.Client{client}, int(laneCount)))
	m := cluster.NewMap(servertest.ClusterID, [][]cluster.Server{{{Name: "a", Address: serverAddress}}})
	m.Mirror = &cluster.Mirror{Generation: 1}
	s := newSession(config, servers, m)
	s.storeCheckTime = time.Now()
	t.Cleanup(s.close)
	return s
}

func TestPollDetectsARollback(t *testing.T) {
	first := servertest.NewProjection(nil, nil, "a")
	newSecond := func(seal cluster.Seal) *cluster.Projection {
		return servertest.NewProjection(first, []cluster.Seal{seal}, "a")
	}
	second, shortened := newSecond(cluster.Seal{Epoch: 1, Length: 8192}), newSecond(cluster.Seal{Epoch: 1, Length: 4096})
	for _, testCase := range []struct {
		name string
		// The mirror has 8,192 bytes of the first log, and stored unless that is nil. The server has latest.
		stored, latest           *cluster.Projection
		committedBytes           uint64
		isUnconfirmed, hasWaiver bool
		expectsRollback          bool
	}{
		{name: "same log", latest: first, committedBytes: 8192},
		{name: "shorter live log", latest: first, committedBytes: 4096, expectsRollback: true},
		{name: "shorter live log of a stale server", latest: first, committedBytes: 4096, isUnconfirmed: true},
		{name: "equal seal", latest: second},
		{name: "shorter final seal", latest: shortened, expectsRollback: true},
		{name: "shorter waived seal", latest: shortened, hasWaiver: true},
		{name: "shorter provisional seal", latest: newSecond(cluster.Seal{Epoch: 1, Length: 4096, PendingMembers: []string{"b"}})},
		{name: "missing epoch", stored: second, latest: first, committedBytes: 8192, expectsRollback: true},
		{name: "missing epoch of a stale server", stored: second, latest: first, committedBytes: 8192, isUnconfirmed: true},
		{name: "other epoch", stored: second, latest: newSecond(cluster.Seal{Epoch: 1, Length: 12288}), expectsRollback: true},
		{name: "other epoch of a stale server", stored: second, latest: newSecond(cluster.Seal{Epoch: 1, Length: 12288}), isUnconfirmed: true},
	} {
		servertest.RunCase(t, testCase.name, func(t *testing.T) {
			s := newMockSession(t, func(request *transport.Request) {
				if request.Type == protocol.TypeHistory {
					request.ReplyJSON(protocol.HistoryResponse{Projections: []*cluster.Projection{first, testCase.latest}}, nil)
					return
				}
				committed := protocol.ChainPosition{Epoch: testCase.latest.ID(), Bytes: testCase.committedBytes}
				request.ReplyJSON(protocol.MirrorPosition{ClusterID: servertest.ClusterID, Committed: committed, MapVersion: 1, IsConfirmed: !testCase.isUnconfirmed}, nil)
			})
			if testCase.hasWaiver {
				s.clusterMap.Chains[0].WaivedEpochs = []uint64{1}
			}
			c := newChain(s.tasks, 0, true)
			c.evidence.AddKey(layout.Key{Kind: layout.KindChunk, Log: first.ID(), Range: rangeset.Range{End: 8192}})
			c.evidence.AddPosition(protocol.ChainPosition{Epoch: first.ID()})
			if testCase.stored != nil {
				c.evidence.AddPosition(protocol.ChainPosition{Epoch: testCase.stored.ID()})
			}
			s.chains = []*chain{c}
			for range 2 {
				s.runRound(time.Minute)
			}
			if actual := s.rollback != nil; actual != testCase.expectsRollback {
				t.Errorf("rollback = %v, expected is_rollback=%t", s.rollback, testCase.expectsRollback)
			}
			c.published = &protocol.MirrorCoverage{}
			// A stale server's shorter live log contradicts nothing.
			expectsCoverage := !testCase.expectsRollback && testCase.stored == nil
			if actual := s.describeChain(c).Coverage != nil; actual != expectsCoverage {
				t.Errorf("has_coverage = %t, expected %t", actual, expectsCoverage)
			}
			if testCase.expectsRollback && c.released != nil && c.released.history.Length() > 1 {
				t.Error("the new epoch was released for upload")
			}
		})
	}
}

const batchBytes = 2 * batch.Alignment

// buildLog returns three batches of batchBytes.
func buildLog(log cluster.EpochID) (data []byte) {
	for range 3 {
		payload := bytes.Repeat([]byte{1}, 5000)
		sum, _ := record.ComputeChecksums(payload)
		item := batch.Item{Record: record.Record{Kind: record.KindAppend, Name: "file", Length: 5000, Checksum: sum}, Payload: payload}
		built, _ := batch.Build(batch.Header{Log: log, Offset: uint64(len(data))}, []batch.Item{item})
		data = append(data, built.Bytes...)
	}
	return data
}

func TestFetchBatchesKeepsTheValidPrefix(t *testing.T) {
	log := cluster.EpochID{Number: 1}
	data := buildLog(log)
	for _, testCase := range []struct {
		name                         string
		suppliedBytes, damagedOffset int
		expectedBytes                int
	}{
		{"all", 3 * batchBytes, -1, 3 * batchBytes},
		{"partial batch", 2*batchBytes + batch.Alignment, -1, 2 * batchBytes},
		{"damaged header", 3 * batchBytes, batchBytes + 20, batchBytes},
		{"damaged payload", 3 * batchBytes, batchBytes + 3000, batchBytes},
		{"damaged first batch", 3 * batchBytes, 3000, 0},
	} {
		servertest.RunCase(t, testCase.name, func(t *testing.T) {
			s := newMockSession(t, func(request *transport.Request) {
				response := buffer.Copy(data[:testCase.suppliedBytes])
				if testCase.damagedOffset >= 0 {
					response.Bytes[testCase.damagedOffset] ^= 1
				}
				request.Reply(nil, response)
			})
			actual, err := s.fetchBatches(serverAddress, chunkFetch{protocol.FetchRequest{LogRange: protocol.LogRange{Log: log, Range: rangeset.Range{End: 3 * batchBytes}}}, 3 * batchBytes})
			if testCase.expectedBytes == 0 {
				if damaged, _ := errors.AsType[*damagedBatchError](err); damaged == nil || damaged.batch.End != batchBytes {
					t.Errorf("error = %v, expected one that gives the end of the damaged batch", err)
				}
			} else if err != nil || !bytes.Equal(actual.Bytes, data[:testCase.expectedBytes]) {
				t.Errorf("error = %v, or the result is not the first %d bytes", err, testCase.expectedBytes)
			}
		})
	}
}

func TestRateLimiterGivesChunksPrecedence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := &rateLimiter{tasks: servertest.NewTaskGroup(t), bytesPerSecond: 1000}
		start := time.Now()
		limiter.waitForTurn(lanePacks, 1000)
		packDelay := make(chan time.Duration)
		go func() {
			limiter.waitForTurn(lanePacks, 1000)
			packDelay <- time.Since(start)
		}()
		synctest.Wait()
		limiter.waitForTurn(laneChunks, 2000)
		if chunkDelay, packDelay := time.Since(start), <-packDelay; chunkDelay != time.Second || packDelay != 3*time.Second {
			t.Errorf("the chunk started after %v and the pack after %v, expected 1s and 3s", chunkDelay, packDelay)
		}
	})
}

func TestPackWithoutAHeaderIsAwaitedAfterItsLossIsDeclared(t *testing.T) {
	r := rangeset.Range{End: batchBytes}
	log := &logState{length: r.End}
	for attempt := range 3 * maxHeaderFailureCount {
		if !log.acceptsPack(r) {
			t.Fatalf("the pack is skipped after %d attempts", attempt)
		}
		if attempt == 2*maxHeaderFailureCount {
			log.lost = rangeset.Set{r}
		}
		log.recordMissingHeader(r)
	}
	if log.acceptsPack(r) {
		t.Error("the pack is awaited forever, although no substitute appears")
	}
}
