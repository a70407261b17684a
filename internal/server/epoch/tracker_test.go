package epoch

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// fakeStore starts empty, and fails to store a projection with putError.
type fakeStore struct {
	Store
	putError error
}

func (*fakeStore) LoadProjections() (bundles, entries [][]byte)     { return nil, nil }
func (*fakeStore) LoadProjectionFile(uint64) (bundle, entry []byte) { return nil, nil }
func (*fakeStore) CloseSegments(cluster.EpochID)                    {}
func (*fakeStore) CreateMarkFiles(cluster.EpochID)                  {}
func (*fakeStore) RemoveFinalMarks(func(cluster.EpochID) bool)      {}
func (*fakeStore) WakeArchiver()                                    {}
func (s *fakeStore) PutProjection(uint64, []byte) error             { return s.putError }

type fakeTopology struct {
	Topology
	snapshot *topology.Snapshot
}

func (t fakeTopology) Snapshot() *topology.Snapshot { return t.snapshot }

// fakeRegistry answers every read with projections, and is down if there are none.
type fakeRegistry struct {
	registry.Registry
	projections []*cluster.Projection
}

func (r fakeRegistry) Read(string, uint64, int, time.Duration) (entries []registry.Entry, err error) {
	for _, projection := range r.projections {
		entries = append(entries, registry.Entry{Number: projection.Epoch, Value: projection.Encoded()})
	}
	if len(entries) == 0 {
		return nil, errors.New("the registry is down")
	}
	return entries, nil
}

var (
	firstEpoch  = servertest.NewProjection(nil, nil, "a", "b", "c")
	secondEpoch = servertest.NewProjection(firstEpoch, []cluster.Seal{{Epoch: 1}}, "a", "b", "c")
	thirdEpoch  = servertest.NewProjection(secondEpoch, []cluster.Seal{{Epoch: 2}}, "a", "b")
	// otherSecondEpoch contradicts secondEpoch.
	otherSecondEpoch = servertest.NewProjection(firstEpoch, []cluster.Seal{{Epoch: 1}}, "a", "c")
)

// openTracker returns the tracker of server a, which serves in secondEpoch.
func openTracker(t *testing.T, peers ...*topology.Peer) *Tracker {
	tracker, err := Open(Config{
		ClusterID: servertest.ClusterID, Name: "a", Incarnation: servertest.Incarnation,
		Runtime: servertest.NewTaskGroup(t), Network: servertest.RefusingNetwork{}, Logger: servertest.Logger,
		Registry: fakeRegistry{}, Store: &fakeStore{}, Topology: fakeTopology{snapshot: servertest.NewSnapshot(peers...)},
	})
	testutil.RequireNoError(t, err)
	t.Cleanup(tracker.Close)
	testutil.RequireNoError(t, tracker.Adopt([]*cluster.Projection{firstEpoch, secondEpoch}))
	return tracker
}

func newConfirmingPeer(t *testing.T, name string, answer protocol.ConfirmResponse) *topology.Peer {
	return servertest.NewPeer(t, name, func(request *transport.Request) { request.Reply([]byte{byte(answer)}, nil) })
}

func TestAdoptionStopsFailingIfARollbackRemovesTheEpoch(t *testing.T) {
	tracker := openTracker(t)
	tracker.Store.(*fakeStore).putError = errors.New("the disk is full")
	tracker.Topology = refreshingTopology{tracker.Topology}
	for _, step := range []struct {
		latest   *cluster.Projection
		expected bool
	}{{thirdEpoch, true}, {secondEpoch, false}} {
		tracker.Registry = fakeRegistry{projections: []*cluster.Projection{step.latest}}
		err := tracker.SynchronizeWithRegistry()
		if actual := tracker.IsAdoptionFailing(); actual != step.expected || (err != nil) != step.expected {
			t.Errorf("registry at epoch %d: IsAdoptionFailing = %t, error = %v; expected %t", step.latest.Epoch, actual, err, step.expected)
		}
	}
}

// refreshingTopology always has the registry's map.
type refreshingTopology struct{ Topology }

func (refreshingTopology) RefreshMap() error { return nil }

func (refreshingTopology) SelectRegistryTimeout() time.Duration { return topology.RegistryTimeout }

func TestAdmitWedgesOnAnUnknownEpochUntilAConfirmation(t *testing.T) {
	for _, testCase := range []struct {
		name               string
		requested          cluster.EpochID
		canConfirm         bool
		expectedError      error
		expectedWedgeCount uint64
		expectsWedged      bool
	}{
		{"current epoch", secondEpoch.ID(), false, nil, 0, false},
		{"current number without a checksum", cluster.EpochID{Number: 2}, false, nil, 0, false},
		{"older epoch", firstEpoch.ID(), false, protocol.WrongEpoch, 0, false},
		{"other checksum", otherSecondEpoch.ID(), false, protocol.WrongEpoch, 1, true},
		{"newer epoch", thirdEpoch.ID(), false, protocol.WrongEpoch, 1, true},
		{"newer epoch that no member knows", thirdEpoch.ID(), true, protocol.WrongEpoch, 1, false},
	} {
		servertest.RunCase(t, testCase.name, func(t *testing.T) {
			var peers []*topology.Peer
			if testCase.canConfirm {
				peers = append(peers, newConfirmingPeer(t, "b", protocol.ConfirmServing), newConfirmingPeer(t, "c", protocol.ConfirmServing))
			}
			tracker := openTracker(t, peers...)
			_, err := tracker.Admit(testCase.requested)
			servertest.ExpectError(t, err, testCase.expectedError)
			isWedged := tracker.TryAdmit(secondEpoch.ID()) == nil
			if isWedged != testCase.expectsWedged || tracker.WedgeCount() != testCase.expectedWedgeCount {
				t.Errorf("wedged=%t count=%d, expected wedged=%t count=%d", isWedged, tracker.WedgeCount(), testCase.expectsWedged, testCase.expectedWedgeCount)
			}
		})
	}
}

func TestConfirmNeedsEveryMemberOrTheRegistryAndAPeer(t *testing.T) {
	type answers = []protocol.ConfirmResponse
	current, superseded := []*cluster.Projection{secondEpoch}, []*cluster.Projection{secondEpoch, thirdEpoch}
	for _, testCase := range []struct {
		name string
		// answers are those of b and c. A peer without one is down.
		answers  answers
		registry []*cluster.Projection
		expected error
	}{
		{"every member", answers{protocol.ConfirmServing, protocol.ConfirmServing}, nil, nil},
		{"a majority", answers{protocol.ConfirmServing}, nil, protocol.WrongEpoch},
		{"the registry and a serving peer", answers{protocol.ConfirmServing}, current, nil},
		{"the registry and an unsealed peer", answers{protocol.ConfirmNotSealed}, current, nil},
		{"the registry alone", nil, current, protocol.WrongEpoch},
		{"the registry and a sealed peer", answers{protocol.ConfirmSuperseded}, current, protocol.WrongEpoch},
		{"a newer epoch in the registry", answers{protocol.ConfirmServing}, superseded, protocol.WrongEpoch},
		{"another epoch in the registry", answers{protocol.ConfirmServing}, []*cluster.Projection{otherSecondEpoch}, protocol.WrongEpoch},
	} {
		servertest.RunCase(t, testCase.name, func(t *testing.T) {
			peers := []*topology.Peer{servertest.NewPeer(t, "b", nil), servertest.NewPeer(t, "c", nil)}
			for index, answer := range testCase.answers {
				peers[index] = newConfirmingPeer(t, peers[index].Name, answer)
			}
			tracker := openTracker(t, peers...)
			tracker.Registry = fakeRegistry{projections: testCase.registry}
			previousCount := tracker.CountConfirmations()
			servertest.ExpectError(t, tracker.Confirm(tracker.View()), testCase.expected)
			if tracker.CountConfirmations() == previousCount {
				t.Errorf("CountConfirmations = %d after a confirmation, expected more", previousCount)
			}
		})
	}
}

func TestAdoptDecidesWhetherTheProcessServes(t *testing.T) {
	diskError := errors.New("disk failed")
	for _, testCase := range []struct {
		name          string
		prepare       func(tracker *Tracker)
		next          *cluster.Projection
		expectedError error
		// expected is the answer to a peer that confirms next.
		expected protocol.ConfirmResponse
	}{
		{"member", func(*Tracker) {}, thirdEpoch, nil, protocol.ConfirmServing},
		{"sealed in the previous epoch", func(tracker *Tracker) { tracker.SealThrough(2) }, thirdEpoch, nil, protocol.ConfirmServing},
		{"sealed before the adoption", func(tracker *Tracker) { tracker.SealThrough(3) }, thirdEpoch, nil, protocol.ConfirmSuperseded},
		{"another process is the member", func(tracker *Tracker) { tracker.Incarnation++ }, thirdEpoch, nil, protocol.ConfirmNotSealed},
		{"projection not stored", func(tracker *Tracker) { tracker.Store = &fakeStore{putError: diskError} }, thirdEpoch, diskError, protocol.ConfirmNotSealed},
		{"conflict", func(*Tracker) {}, otherSecondEpoch, cluster.ErrConflict, protocol.ConfirmSuperseded},
		{"conflict cleared", func(tracker *Tracker) { tracker.Halt(cluster.ErrConflict); tracker.ClearConflict(2) }, thirdEpoch, nil, protocol.ConfirmServing},
		{"conflict cleared after Close", func(tracker *Tracker) { tracker.Halt(cluster.ErrConflict); tracker.Close(); tracker.ClearConflict(2) }, thirdEpoch, nil, protocol.ConfirmSuperseded},
	} {
		servertest.RunCase(t, testCase.name, func(t *testing.T) {
			tracker := openTracker(t)
			previous := tracker.View()
			testCase.prepare(tracker)
			servertest.ExpectError(t, tracker.Adopt([]*cluster.Projection{testCase.next}), testCase.expectedError)
			if previous.IsServing() {
				t.Error("the previous epoch is not sealed")
			}
			actual, isServing := tracker.AnswerConfirmation(testCase.next.ID()), tracker.View().IsServing()
			if actual != testCase.expected || isServing != (actual == protocol.ConfirmServing) {
				t.Errorf("answer = %v with serving=%t, expected %v", actual, isServing, testCase.expected)
			}
		})
	}
}

func TestUnsubscribeEndsOnlyItsNotifications(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker := openTracker(t)
		// The replica reaches no successor, and notifies the subscribers of that until it is sealed.
		tracker.SealThrough(secondEpoch.Epoch)
		synctest.Wait()
		removed, kept := tracker.Subscribe(), tracker.Subscribe()
		tracker.Unsubscribe(removed)
		tracker.NotifySubscribers()
		if removed.Wait(t.Context(), time.Second) || !kept.Wait(t.Context(), time.Second) {
			t.Error("expected a notification of only the signal that is still subscribed")
		}
	})
}
