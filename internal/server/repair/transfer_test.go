package repair

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/testing/memorycatalog"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/network"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// largePayloadBytes spans several chunks.
const largePayloadBytes = 2 << 20

var (
	testProjection = servertest.NewProjection(nil, nil, "source")
	testLog        = testProjection.ID()
)

// source is a peer that holds testLog and records what is fetched from it.
type source struct {
	batches []*batch.Batch
	data    []byte
	fetched []rangeset.Range
	// beforeReply, unless nil, returns the error of a fetch.
	beforeReply func(requested rangeset.Range) error
}

// newSource alternates between small and large batches.
func newSource(batchCount int) *source {
	s := &source{}
	for index := range batchCount {
		payload := make([]byte, []int{200 << 10, largePayloadBytes}[index%2])
		item := batch.Item{Record: record.Record{Kind: record.KindAppend, Name: fmt.Sprint("file-", index), Length: uint64(len(payload))}, Payload: payload}
		item.Record.Checksum, item.BlockChecksums = record.ComputeChecksums(payload)
		built, _ := batch.Build(batch.Header{Log: testLog, Offset: uint64(len(s.data))}, []batch.Item{item})
		s.batches, s.data = append(s.batches, built), append(s.data, built.Bytes...)
	}
	return s
}

func (s *source) listHoldings() rangeset.Set { return rangeset.Set{{End: uint64(len(s.data))}} }

func (s *source) Screen(transport.Header) (isUrgent bool, err error) { return true, nil }

func (s *source) Handle(request *transport.Request) {
	if request.Type == protocol.TypeHoldings {
		request.ReplyJSON(s.listHoldings(), nil)
		return
	}
	var fetch protocol.FetchRequest
	err := request.DecodeJSON(&fetch)
	if err == nil && s.beforeReply != nil {
		err = s.beforeReply(fetch.Range)
	}
	if err != nil {
		request.Fail(err)
		return
	}
	s.fetched = append(s.fetched, fetch.Range)
	request.Reply(nil, buffer.Copy(s.data[fetch.Range.Start:fetch.Range.End]))
}

// takeFetched returns the offsets that were fetched since the last call, and the bytes sent for them.
func (s *source) takeFetched() (offsets rangeset.Set, sentBytes uint64) {
	for _, r := range s.fetched {
		offsets, sentBytes = offsets.Add(r), sentBytes+r.Length()
	}
	s.fetched = nil
	return offsets, sentBytes
}

// target runs successive processes of a server that repairs testLog, in virtual time.
type target struct {
	*Repairer
	t         *testing.T
	source    *source
	scheduler *scheduler.Scheduler
	host      *network.Host
	disks     *memoryfilesystem.FileSystem
	process   *scheduler.Process
}

// runTarget calls steps with a target whose store is open and empty.
func runTarget(t *testing.T, s *source, steps func(*target)) {
	t.Helper()
	simulated := scheduler.New(0)
	hosts, control := network.New(simulated), simulated.NewProcess("source")
	listener, err := hosts.AddHost("source:1").Attach(control).Listen("source:1")
	testutil.RequireNoError(t, err)
	control.Go(func() {
		server := transport.NewServer(control, slog.New(slog.DiscardHandler))
		simulated.Stop(server.Serve(listener, nil, func(platform.Conn) transport.Session { return s }))
	})
	control.Go(func() {
		m := &target{t: t, source: s, scheduler: simulated, host: hosts.AddHost("target:1"), disks: memoryfilesystem.New()}
		m.disks.Hook = func(memoryfilesystem.Operation, string) error {
			simulated.Sleep(500 * time.Microsecond)
			return nil
		}
		m.start()
		steps(m)
		simulated.Stop(nil)
	})
	testutil.RequireNoError(t, simulated.Run())
}

func (m *target) start() {
	m.process = m.scheduler.NewProcess("target")
	runtime, logger := platform.NewTaskGroup(m.process), slog.New(slog.DiscardHandler)
	store, err := storage.Open(storage.Config{
		ClusterID: "cluster", ServerName: "target", Directories: []string{"/data"}, FormatEmpty: true, ReserveBytes: 64 << 10,
		Runtime: m.process, FileSystem: m.disks, OpenCatalog: memorycatalog.NewOpener(m.process, m.disks),
	})
	testutil.RequireNoError(m.t, err)
	peers := topology.NewTracker(topology.Config{ClusterID: "cluster", Name: "target", Runtime: runtime, Network: m.host.Attach(m.process), Logger: logger, Store: store})
	epochs, err := epoch.Open(epoch.Config{Runtime: runtime, Store: store})
	testutil.RequireNoError(m.t, err)
	store.Recover(epochs.View().History.FinalLengths())
	servers := []cluster.Server{{Name: "source", Address: "source:1"}, {Name: "target", Address: m.host.Address}}
	testutil.RequireNoError(m.t, peers.InstallMap(cluster.NewMap("cluster", [][]cluster.Server{servers})))
	m.Repairer = New(Config{
		Name: "target", Runtime: runtime, Logger: logger, Topology: peers, Epochs: epochs,
		Inventory: store, Reader: store, Writer: store, Restorer: store, Salvager: store, LossRecords: store, Scrubber: store,
	})
}

func (m *target) kill() {
	m.process.Kill()
	m.host.CloseSockets()
	m.disks.Crash(nil)
}

func (m *target) repairLog() {
	testutil.RequireNoError(m.t, m.fillRanges(testLog, m.source.listHoldings(), fillMode{class: diskqueue.Repair, pacer: m.pacer}))
}

// expectRepair repairs the log, which must fetch each offset of expected once and no other.
func (m *target) expectRepair(expected rangeset.Set) {
	m.t.Helper()
	m.repairLog()
	if actual, sentBytes := m.source.takeFetched(); !slices.Equal(actual, expected) || sentBytes != expected.Length() {
		m.t.Errorf("fetched %v in %d bytes, expected %v in %d", actual, sentBytes, expected, expected.Length())
	}
	if actual := m.RepairedBytes(); actual != expected.Length() {
		m.t.Errorf("repaired_bytes = %d, expected %d", actual, expected.Length())
	}
	if actual := m.Held(testLog); !slices.Equal(actual, m.source.listHoldings()) {
		m.t.Errorf("held ranges = %v, expected %v", actual, m.source.listHoldings())
	}
}

func TestKillCostsOnlyTheUnfinishedBatchAndTheChunksInFlight(t *testing.T) {
	s := newSource(6)
	for delay, isComplete := time.Duration(0), false; !isComplete && !t.Failed(); delay += 2 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			runTarget(t, s, func(m *target) {
				m.process.Go(func() {
					m.repairLog()
					isComplete = true
				})
				m.scheduler.Sleep(delay)
				m.kill()
				countedBytes := m.RepairedBytes()
				m.start()
				_, sentBytes := s.takeFetched()
				held := m.Held(testLog)
				if countedBytes > held.Length() {
					t.Errorf("repaired_bytes = %d before the kill, expected at most the %d that are held after it", countedBytes, held.Length())
				}
				chunkBytes := computeChunkBytes(initialRate)
				if actual, limit := sentBytes-held.Length(), largePayloadBytes+fetchDepth*chunkBytes; actual > limit {
					t.Errorf("the kill discarded %d fetched bytes, expected at most %d", actual, limit)
				}
				m.expectRepair(s.listHoldings().Subtract(held))
			})
		})
	}
}

func TestTransferSkipsABatchThatAnotherTaskStores(t *testing.T) {
	s := newSource(10)
	runTarget(t, s, func(m *target) {
		filled := s.batches[7]
		s.beforeReply = func(rangeset.Range) error { return m.Writer.WriteInBackground([]*batch.Batch{filled}) }
		m.expectRepair(s.listHoldings().Subtract(rangeset.Set{filled.Range()}))
	})
}

func TestTransferContinuesWhenAnotherTaskStoresItsUnfinishedBatch(t *testing.T) {
	s := newSource(10)
	for index, filled := range s.batches {
		s.fetched = nil
		runTarget(t, s, func(m *target) {
			s.beforeReply = func(requested rangeset.Range) error {
				if !requested.Overlaps(filled.Range()) {
					return nil
				}
				return m.Writer.WriteInBackground([]*batch.Batch{filled})
			}
			m.repairLog()
			offsets, sentBytes := s.takeFetched()
			if held := m.Held(testLog); !slices.Equal(held, s.listHoldings()) || sentBytes != offsets.Length() {
				t.Errorf("batch %d: held ranges = %v after fetching %v in %d bytes, expected the whole log and no offset twice", index, held, offsets, sentBytes)
			}
			if actual := m.RepairedBytes(); actual != sentBytes {
				t.Errorf("batch %d: repaired_bytes = %d, expected %d", index, actual, sentBytes)
			}
		})
	}
}

func TestTransferLeavesASourceWhoseBatchOverlapsAStoredOne(t *testing.T) {
	s := newSource(4)
	const lengthOffset = 60
	binary.LittleEndian.PutUint32(s.data[lengthOffset:], uint32(s.batches[1].Range().End))
	runTarget(t, s, func(m *target) {
		testutil.RequireNoError(t, m.Writer.WriteInBackground(s.batches[1:2]))
		s.beforeReply = func(rangeset.Range) error {
			if len(s.fetched) > 100 {
				return protocol.Errorf(protocol.Unavailable, "too many fetches")
			}
			return nil
		}
		err := m.copyRange(m.listPeerSources()[0], protocol.LogRange{Log: testLog, Range: s.listHoldings()[0]}, fillMode{class: diskqueue.Repair})
		if _, sentBytes := s.takeFetched(); !errors.Is(err, errSourceFailed) || sentBytes != s.batches[0].Range().Length() {
			t.Errorf("error = %v after %d bytes, expected a failed source after one copy of the first batch", err, sentBytes)
		}
	})
}

func TestRepairedBytesIncludeABatchThatAFailedSourceLeftUnfinished(t *testing.T) {
	s := newSource(2)
	s.beforeReply = func(requested rangeset.Range) error {
		if requested.Start >= largePayloadBytes/2 {
			return protocol.Errorf(protocol.Unavailable, "injected failure")
		}
		return nil
	}
	runTarget(t, s, func(m *target) {
		m.repairLog()
		_, expected := s.takeFetched()
		if actual := m.RepairedBytes(); actual != expected || expected <= m.Held(testLog).Length() {
			t.Errorf("repaired_bytes = %d with %v held, expected %d", actual, m.Held(testLog), expected)
		}
	})
}

// countingWriter reports every disk as a hard disk, and records the size of each write.
type countingWriter struct {
	LogWriter
	Inventory
	hasLiveWrites bool
	writtenBytes  []uint64
}

func (w *countingWriter) DescribeDiskAt(cluster.EpochID, uint64) diskqueue.Status {
	return diskqueue.Status{IsSeekLimited: true, HasLiveWrites: w.hasLiveWrites}
}

func (w *countingWriter) WriteInBackground(batches []*batch.Batch) error {
	w.writtenBytes = append(w.writtenBytes, batches[len(batches)-1].Range().End-batches[0].Offset)
	return w.LogWriter.WriteInBackground(batches)
}

func (m *target) useHardDisk(hasLiveWrites bool) *countingWriter {
	w := &countingWriter{LogWriter: m.Writer, Inventory: m.Inventory, hasLiveWrites: hasLiveWrites}
	m.Writer, m.Inventory = w, w
	m.firstTransferTime.Store(new(m.Runtime.Now().Add(-time.Minute)))
	return w
}

func TestOnlyAHardDiskWithoutAppendsGetsLongWrites(t *testing.T) {
	s := newSource(48)
	for _, hasLiveWrites := range []bool{false, true} {
		runTarget(t, s, func(m *target) {
			w := m.useHardDisk(hasLiveWrites)
			m.expectRepair(s.listHoldings())
			if actual := slices.Max(w.writtenBytes); hasLiveWrites != (actual <= hardDiskChunkBytes+2*largePayloadBytes) {
				t.Errorf("has_live_writes=%t: the longest write has %d bytes", hasLiveWrites, actual)
			}
		})
	}
}

func TestFailedSourceCostsNoVerifiedBatchOfALongWrite(t *testing.T) {
	s := newSource(48)
	failingOffset := s.batches[30].Offset
	s.beforeReply = func(requested rangeset.Range) error {
		if requested.Start >= failingOffset {
			return protocol.Errorf(protocol.Unavailable, "injected failure")
		}
		return nil
	}
	runTarget(t, s, func(m *target) {
		m.useHardDisk(false)
		m.repairLog()
		if _, sentBytes := s.takeFetched(); !m.Held(testLog).Contains(rangeset.Range{End: failingOffset}) || m.RepairedBytes() != sentBytes {
			t.Errorf("held ranges = %v and repaired_bytes = %d, expected at least [0, %d) and %d", m.Held(testLog), m.RepairedBytes(), failingOffset, sentBytes)
		}
	})
}
