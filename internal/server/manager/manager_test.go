package manager

import (
	"errors"
	"reflect"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/handover"
	"github.com/rivenmoor/chainstore/internal/server/repair"
	"github.com/rivenmoor/chainstore/internal/server/replication"
	"github.com/rivenmoor/chainstore/internal/server/seal"
	"github.com/rivenmoor/chainstore/internal/server/stats"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const heldBytes = 4096

// fakeEpochs serves one view, and records seals and subscriptions.
type fakeEpochs struct {
	Epochs
	view            *epoch.View
	haltCause       error
	sealedThrough   uint64
	subscriberCount atomic.Int32
}

func (e *fakeEpochs) View() *epoch.View                              { return e.view }
func (e *fakeEpochs) HaltCause() error                               { return e.haltCause }
func (e *fakeEpochs) SealThrough(epoch uint64)                       { e.sealedThrough = epoch }
func (e *fakeEpochs) Unsubscribe(platform.Signal)                    { e.subscriberCount.Add(-1) }
func (*fakeEpochs) FindReplica(cluster.EpochID) *replication.Replica { return nil }
func (*fakeEpochs) SealedAt() time.Time                              { return time.Time{} }
func (*fakeEpochs) IsAdoptionFailing() bool                          { return false }
func (*fakeEpochs) RequestCatchUp()                                  {}
func (*fakeEpochs) SynchronizeWithRegistry() error                   { return errors.New("the registry is down") }

func (e *fakeEpochs) Subscribe() platform.Signal {
	e.subscriberCount.Add(1)
	return platform.System{}.NewSignal()
}

// fakeStore can read heldBytes of each log.
type fakeStore struct {
	health         storage.Health
	indexedBytes   uint64
	isDamageProven bool
	fragmentError  error
}

func (*fakeStore) UnarchivedBytes() *uint64 { return nil }
func (*fakeStore) SegmentBytes() uint64     { return 1 }

func (*fakeStore) FindFault(*storage.Health, bool) string { return "" }

func (s *fakeStore) Health() storage.Health                              { return s.health }
func (s *fakeStore) IsDamageProven(cluster.EpochID, rangeset.Range) bool { return s.isDamageProven }
func (*fakeStore) StartProbes()                                          {}
func (*fakeStore) Probe() error                                          { return nil }
func (*fakeStore) VerifyFrom(cluster.EpochID, uint64) (rangeset.Set, error) {
	return rangeset.Set{{End: heldBytes}}, nil
}

func (s *fakeStore) State(cluster.EpochID) storage.LogState {
	return storage.LogState{Indexed: rangeset.Set{{End: s.indexedBytes}}}
}

func (*fakeStore) ListInvalidRanges() []protocol.LogRange { return nil }

func (s *fakeStore) ListFragments(cluster.EpochID, rangeset.Range, rangeset.Set) ([]protocol.Fragment, error) {
	return nil, s.fragmentError
}

type fakeTopology struct {
	handover.Topology
	snapshot atomic.Pointer[topology.Snapshot]
}

func (t *fakeTopology) Snapshot() *topology.Snapshot { return t.snapshot.Load() }

func (*fakeTopology) RunWithExtendedTimeout(action func() error) error { return action() }

type fakeRepairer struct{ Repairer }

func (fakeRepairer) FindDeficit(*epoch.View) *repair.Deficit    { return &repair.Deficit{} }
func (fakeRepairer) MeasureDeficit(*epoch.View) *repair.Deficit { return &repair.Deficit{} }

// fixture is server a, which knows epoch 1 and does not serve.
type fixture struct {
	epochs   fakeEpochs
	store    fakeStore
	topology fakeTopology
	manager  *Manager
}

func newFixture(t *testing.T, memberNames []string, peers ...*topology.Peer) *fixture {
	f := &fixture{store: fakeStore{health: storage.Health{HasAllDisks: true, IsCatalogReady: true}, indexedBytes: heldBytes}}
	projection := servertest.NewProjection(nil, nil, memberNames...)
	f.epochs.view = &epoch.View{History: servertest.NewHistory(t, projection), Projection: projection}
	f.topology.snapshot.Store(servertest.NewSnapshot(peers...))
	f.manager = New(Config{
		LastAcceptTime: time.Now,
		ClusterID:      servertest.ClusterID, Name: "a", Runtime: servertest.NewTaskGroup(t), Logger: servertest.Logger,
		Store: &f.store, Topology: &f.topology, Epochs: &f.epochs, Repairer: fakeRepairer{}, LogWrites: &stats.DiskTimer{}, MarkWrites: &stats.DiskTimer{},
		ListWaiverChanges: func(*cluster.History) []cluster.Waiver { return nil },
		Handovers:         handover.NewCoordinator(handover.Config{Runtime: platform.System{}, Topology: &f.topology}),
	})
	return f
}

func TestSealFencesAndReportsWhetherItReadEverything(t *testing.T) {
	type request = protocol.SealRequest
	haltCause := errors.New("halted")
	for _, testCase := range []struct {
		name                  string
		prepare               func(f *fixture, r *request)
		expectedError         error
		expectedSealedThrough uint64
		expectsAllDisks       bool
	}{
		{"current epoch", func(*fixture, *request) {}, nil, 1, true},
		{"epoch not adopted yet", func(_ *fixture, r *request) { r.Epoch.Number = 2 }, nil, 2, true},
		{"one member", func(f *fixture, _ *request) { f.epochs.view.Projection.Members = f.epochs.view.Projection.Members[:1] }, nil, 0, true},
		{"older epoch", func(_ *fixture, r *request) { r.Epoch = cluster.EpochID{} }, protocol.WrongEpoch, 0, false},
		{"other checksum", func(_ *fixture, r *request) { r.Epoch.Checksum++ }, protocol.WrongEpoch, 0, false},
		{"other chain", func(_ *fixture, r *request) { r.Chain++ }, protocol.InvalidArgument, 0, false},
		{"other cluster", func(_ *fixture, r *request) { r.ClusterID = "other" }, protocol.InvalidArgument, 0, false},
		{"halted", func(f *fixture, _ *request) { f.epochs.haltCause = haltCause }, haltCause, 0, false},
		{"missing disk", func(f *fixture, _ *request) { f.store.health.HasAllDisks = false }, nil, 1, false},
		{"no log disk", func(f *fixture, _ *request) { f.store.health.LacksLogDisk = true }, nil, 1, false},
		{"catalog rebuild", func(f *fixture, _ *request) { f.store.health.IsCatalogReady = false }, nil, 1, false},
		{"unreadable fragments", func(f *fixture, _ *request) { f.store.fragmentError = syscall.EIO }, nil, 1, false},
		{"unread batch", func(f *fixture, _ *request) { f.store.indexedBytes *= 2 }, nil, 1, false},
		{"batch with proven damage", func(f *fixture, _ *request) { f.store.indexedBytes, f.store.isDamageProven = 2*heldBytes, true }, nil, 1, true},
	} {
		servertest.RunCase(t, testCase.name, func(t *testing.T) {
			f := newFixture(t, []string{"a", "b"})
			log := f.epochs.view.Projection.ID()
			r := request{ClusterID: servertest.ClusterID, MapFormat: cluster.LatestFormat, Epoch: log, Logs: []cluster.EpochID{log}}
			testCase.prepare(f, &r)
			response, err := f.manager.Seal(r)
			servertest.ExpectError(t, err, testCase.expectedError)
			if f.epochs.sealedThrough != testCase.expectedSealedThrough || response.HasAllDisks != testCase.expectsAllDisks {
				t.Errorf("sealed_through=%d has_all_disks=%t, expected %d and %t", f.epochs.sealedThrough, response.HasAllDisks, testCase.expectedSealedThrough, testCase.expectsAllDisks)
			}
		})
	}
}

func TestSpaceLevelIsThatOfTheFullestMember(t *testing.T) {
	for members, expected := range map[string]protocol.SpaceLevel{"a": 0, "a b": protocol.SpaceFull, "a c b": protocol.SpaceExhausted} {
		servertest.RunCase(t, members, func(t *testing.T) {
			b, c := servertest.NewPeer(t, "b", nil), servertest.NewPeer(t, "c", nil)
			b.RecordHeartbeat(&protocol.Heartbeat{Space: protocol.SpaceFull})
			c.RecordHeartbeat(&protocol.Heartbeat{Space: protocol.SpaceExhausted})
			if actual := newFixture(t, strings.Fields(members), c, b).manager.SpaceLevel(); actual != expected {
				t.Errorf("space level = %v, expected %v", actual, expected)
			}
		})
	}
}

func TestIngestLimitIsThatOfTheSlowestMember(t *testing.T) {
	for members, expected := range map[string]*uint64{"a": nil, "a b": new(uint64(5)), "a c b": new(uint64(0))} {
		servertest.RunCase(t, members, func(t *testing.T) {
			b, c := servertest.NewPeer(t, "b", nil), servertest.NewPeer(t, "c", nil)
			b.RecordHeartbeat(&protocol.Heartbeat{IngestLimit: new(uint64(5))})
			c.RecordHeartbeat(&protocol.Heartbeat{IngestLimit: new(uint64(0))})
			if actual := newFixture(t, strings.Fields(members), c, b).manager.IngestLimit(); !reflect.DeepEqual(actual, expected) {
				t.Errorf("limit = %v, expected %v", actual, expected)
			}
		})
	}
}

func TestPeerThatLeavesIsUnsubscribed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := []*topology.Peer{servertest.NewPeer(t, "b", nil), servertest.NewPeer(t, "c", nil)}
		f := newFixture(t, []string{"a", "b"})
		f.manager.Runtime.Go(f.manager.Run)
		for _, expected := range []int{2, 1, 0} {
			f.topology.snapshot.Store(servertest.NewSnapshot(peers[:expected]...))
			time.Sleep(time.Second)
			f.manager.mutex.Lock()
			signalCount := len(f.manager.heartbeatSignals)
			f.manager.mutex.Unlock()
			subscriberCount := int(f.epochs.subscriberCount.Load())
			if subscriberCount != expected || signalCount != expected {
				t.Errorf("%d subscribers and %d heartbeat signals, expected %d of each", subscriberCount, signalCount, expected)
			}
		}
	})
}

func TestHandoverNeedsFinalSeals(t *testing.T) {
	grants := []cluster.Grant{{To: 1}}
	if actual := restrictGrants(grants, seal.Resolution{Seals: []cluster.Seal{{Epoch: 1, PendingMembers: []string{"c"}}, {Epoch: 2}}}); actual != nil {
		t.Errorf("grants behind a provisional seal = %v, expected none", actual)
	}
}

func (*fakeStore) DescribeMarks(cluster.EpochID) (uint64, []string) { return 0, nil }
func (*fakeStore) HasSlowLogDisk() bool                             { return false }
