package accounting

import (
	"encoding/hex"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/usage"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// fakeServer has one epoch, in which each byte of the log is a byte of the object "lab/camera/a".
type fakeServer struct {
	mutex      sync.Mutex
	logs       Logs
	indexed    rangeset.Set
	readError  error
	readBytes  uint64
	checkpoint []byte
}

func (s *fakeServer) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

func (s *fakeServer) State(cluster.EpochID) (state storage.LogState) {
	s.update(func() { state.Indexed = s.indexed })
	return state
}

func (s *fakeServer) ReadWrites(_ cluster.EpochID, r rangeset.Range) (_ storage.WriteSource, end uint64, err error) {
	r.End = min(r.End, r.Start+30)
	s.update(func() { s.readBytes, err = s.readBytes+r.Length(), s.readError })
	return func(visit func(usage.Write)) {
		visit(usage.Write{Name: "lab/camera/a", IsObject: true, Bytes: r.Length(), LastUnixNanos: int64(r.End)})
	}, r.End, err
}

func (s *fakeServer) LoadUsageCheckpoint() []byte { return s.checkpoint }

func (s *fakeServer) SaveUsageCheckpoint(_ uint64, checkpoint []byte) error {
	s.update(func() { s.checkpoint = checkpoint })
	return nil
}

func newHistory(t *testing.T, reason string) *cluster.History {
	projection := cluster.NewProjection(cluster.Configuration{ClusterID: "test", Epoch: 1, Reason: reason, Members: []cluster.Member{{Name: "a", Address: "a:1", Incarnation: 1}}})
	history, err := (&cluster.History{}).Extend([]*cluster.Projection{projection})
	testutil.RequireNoError(t, err)
	return history
}

// startCounter returns a function that checks the counter's answer, and one that stops it.
func (s *fakeServer) startCounter(t *testing.T) (expectBytes func(counted, uncounted uint64), stop func()) {
	tasks := platform.NewTaskGroup(platform.System{})
	counter := New(Config{Runtime: tasks, Logger: slog.New(slog.DiscardHandler), Store: s, ListLogs: func() (logs Logs) {
		s.update(func() { logs = s.logs })
		return logs
	}})
	tasks.Go(counter.Run)
	expectBytes = func(counted, uncounted uint64) {
		t.Helper()
		var actual protocol.UsageResponse
		testutil.RequireNoError(t, actual.Decode(counter.EncodeResponse(nil)))
		if actual.Table.Root.Bytes != counted || actual.UncountedBytes != uncounted {
			t.Errorf("counted = %d, uncounted = %d; expected %d and %d", actual.Table.Root.Bytes, actual.UncountedBytes, counted, uncounted)
		}
	}
	return expectBytes, func() {
		tasks.Stop()
		tasks.Wait()
	}
}

func TestOnlyCommittedBytesCountAndEachOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &fakeServer{logs: Logs{History: newHistory(t, ""), Watermark: 100}, indexed: rangeset.Set{{Start: 40, End: 500}}}
		expectBytes, stop := s.startCounter(t)
		defer stop()
		expectBytes(60, 40)
		s.update(func() { s.logs.LostRanges = []cluster.LostRange{{Epoch: 1, Range: rangeset.Range{End: 10}}} })
		expectBytes(60, 30)
		s.update(func() { s.indexed = rangeset.Set{{Start: 10, End: 500}} })
		expectBytes(90, 0)
		s.update(func() { s.logs.Watermark, s.readError = 200, errors.New("disk failed") })
		expectBytes(90, 100)
		s.update(func() { s.readError = nil })
		time.Sleep(checkpointInterval + passInterval)
		expectBytes(190, 0)
	})
}

func TestRestoredRangeIsCountedOrReportedAsUncounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &fakeServer{logs: Logs{History: newHistory(t, ""), Watermark: 100, LostRanges: []cluster.LostRange{{Epoch: 1, Range: rangeset.Range{End: 100}}}}}
		expectBytes, stop := s.startCounter(t)
		defer stop()
		expectBytes(0, 0)
		s.update(func() { s.indexed, s.readError = rangeset.Set{{End: 100}}, errors.New("the index is missing") })
		expectBytes(0, 100)
		s.update(func() { s.readError = nil })
		expectBytes(100, 0)
	})
}

// The fake server holds the same ranges of both logs: 1,000 bytes from the mirror, and a later log.
func TestQuotaCountsTheMirroredBytesOnceDuringARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := newHistory(t, "")
		configuration := first.Latest().Configuration
		configuration.Epoch, configuration.Parent, configuration.Seals = 2, first.Latest().ID(), []cluster.Seal{{Epoch: 1, Length: 1000}}
		history, err := first.Extend([]*cluster.Projection{cluster.NewProjection(configuration)})
		testutil.RequireNoError(t, err)
		s := &fakeServer{logs: Logs{History: history, Watermark: 100, RestoredEpoch: 1, RestoredBytes: map[string]uint64{"lab": 990}}}
		tasks := platform.NewTaskGroup(platform.System{})
		defer tasks.Wait()
		defer tasks.Stop()
		counter := New(Config{Runtime: tasks, Logger: slog.New(slog.DiscardHandler), Store: s, ListLogs: func() Logs { return s.logs }})
		tasks.Go(counter.Run)
		for _, step := range []struct{ indexedBytes, expected uint64 }{{100, 1090}, {600, 1090}, {1000, 1100}} {
			s.update(func() { s.indexed = rangeset.Set{{End: step.indexedBytes}} })
			if actual := counter.CountNames([]string{"lab"})[0]; actual.Bytes != step.expected || actual.IsLowerBound != (step.indexedBytes < 1000) {
				t.Errorf("indexed_bytes=%d: usage = %+v, expected %d bytes", step.indexedBytes, actual, step.expected)
			}
		}
	})
}

func TestRestartReadsOnlyWhatFollowsTheCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &fakeServer{logs: Logs{History: newHistory(t, ""), Watermark: 100}, indexed: rangeset.Set{{End: 500}}}
		expectBytes, stop := s.startCounter(t)
		time.Sleep(checkpointInterval + passInterval)
		s.update(func() { s.logs.Watermark = 150 })
		expectBytes(150, 0)
		stop()
		for _, expectedReadBytes := range []uint64{50, 150} {
			s.readBytes = 0
			expectBytes, stop = s.startCounter(t)
			expectBytes(150, 0)
			stop()
			if s.readBytes != expectedReadBytes {
				t.Errorf("the restart read %d bytes, expected %d", s.readBytes, expectedReadBytes)
			}
			s.checkpoint = s.checkpoint[:len(s.checkpoint)-1]
		}
	})
}

func TestCheckpointThatLacksARetainedNameIsCountedAgain(t *testing.T) {
	for name, truncate := range map[string]func(*usage.Table){
		"top-level prefix": func(table *usage.Table) { table.Root.IsTruncated = true },
		"quota":            func(table *usage.Table) { table.Root.Children["lab"].IsTruncated = true },
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &fakeServer{logs: Logs{History: newHistory(t, ""), Watermark: 100}, indexed: rangeset.Set{{End: 500}}}
			if name == "quota" {
				s.logs.QuotaNames = []string{"lab/camera"}
			}
			stored := newTally()
			stored.table.Add(usage.Write{Name: "lab/a", IsObject: true, Bytes: 100})
			stored.counted[s.logs.History.FindID(1)] = rangeset.Set{{End: 100}}
			truncate(stored.table)
			s.checkpoint = stored.encode()
			expectBytes, stop := s.startCounter(t)
			time.Sleep(3 * passInterval)
			expectBytes(100, 0)
			stop()
			if s.readBytes != 100 {
				t.Errorf("%s: read_bytes = %d, expected one recount of 100", name, s.readBytes)
			}
		})
	}
}

func TestAbandonedHistoryIsCountedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &fakeServer{logs: Logs{History: newHistory(t, "first"), Watermark: 100}, indexed: rangeset.Set{{End: 500}}}
		expectBytes, stop := s.startCounter(t)
		defer stop()
		expectBytes(100, 0)
		s.update(func() { s.logs = Logs{History: newHistory(t, "rebuilt"), Watermark: 20} })
		expectBytes(20, 0)
	})
}

func TestCheckpointOfVersion1IsRead(t *testing.T) {
	const fixture = "01" + "64070001" + "036c6162" + "64070001" + "0161" + "64070000" + "0200000000000000" + "0300000000000000" + "01" + "008020"
	encoded, _ := hex.DecodeString(fixture)
	actual, err := decodeTally(encoded)
	testutil.RequireNoError(t, err)
	instrument := actual.table.Root.Children["lab"].Children["a"]
	if instrument.Bytes != 100 || instrument.LastUnixNanos != 7 || actual.counted[cluster.EpochID{Number: 2, Checksum: 3}].Length() != 4096 || hex.EncodeToString(actual.encode()) != fixture {
		t.Errorf("instrument = %+v, counted = %v, encoding = %x", instrument, actual.counted, actual.encode())
	}
}
