package topology_test

import (
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// fakeStore holds one revocation list, and fails every write before writableTime.
type fakeStore struct {
	writableTime time.Time

	mutex       sync.Mutex
	mapVersion  uint64
	encodedList []byte
}

func (s *fakeStore) applyWrite(write func()) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Now().Before(s.writableTime) {
		return syscall.ENOSPC
	}
	write()
	return nil
}

func (s *fakeStore) PutClusterMap(version uint64, _ []byte) error {
	return s.applyWrite(func() { s.mapVersion = version })
}

func (s *fakeStore) PutRevocationList(_ string, encoded []byte) error {
	return s.applyWrite(func() { s.encodedList = encoded })
}

func (s *fakeStore) LoadRevocationList(string) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.encodedList
}

func (*fakeStore) DeclareDisksLost([]string) error { return nil }

// fakeRegistry answers every read with value.
type fakeRegistry struct {
	registry.Registry
	value []byte
}

func (r fakeRegistry) Read(string, uint64, int, time.Duration) ([]registry.Entry, error) {
	return []registry.Entry{{Number: 1, Value: r.value}}, nil
}

func TestFailedStoreOfAMapAndItsListIsRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := servertest.NewMap()
		first.RevokedTokens = []string{strings.Repeat("a", 16)}
		compacted, lists := first.CompactRevocations()
		latest := compacted.Next()
		store := &fakeStore{writableTime: time.Now().Add(61 * time.Second)}
		tracker := topology.NewTracker(topology.Config{
			ClusterID: servertest.ClusterID, Name: "spare", Runtime: servertest.NewTaskGroup(t), Logger: servertest.Logger,
			Registry: fakeRegistry{value: lists[0].Encode()}, Store: store,
		})
		testutil.RequireNoError(t, tracker.InstallMap(compacted))
		testutil.RequireNoError(t, tracker.InstallMap(latest))

		time.Sleep(time.Until(store.writableTime) + 5*time.Second)
		store.mutex.Lock()
		defer store.mutex.Unlock()
		if store.mapVersion != latest.Version || store.encodedList == nil {
			t.Errorf("map_version=%d list_bytes=%d, expected version %d and its list", store.mapVersion, len(store.encodedList), latest.Version)
		}
	})
}
