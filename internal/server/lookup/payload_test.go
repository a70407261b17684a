package lookup

import (
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
)

// unreadableStore fails each read of a payload with readError.
type unreadableStore struct {
	Store
	readError        error
	isDamageReported bool
}

func (s *unreadableStore) ReadPayloads(_ diskqueue.Requester, _ []storage.PayloadRead, onRead func(int, error)) {
	onRead(0, s.readError)
}

func (s *unreadableStore) ReadCopies(diskqueue.Requester, cluster.EpochID, rangeset.Range) ([]byte, error) {
	return nil, s.readError
}

func (s *unreadableStore) ReportDamage(cluster.EpochID, rangeset.Range) { s.isDamageReported = true }

func TestResourceShortageIsNotReportedAsDamage(t *testing.T) {
	for readError, expected := range map[error]bool{syscall.EIO: true, syscall.EMFILE: false, syscall.ENFILE: false, syscall.ENOMEM: false, diskqueue.ErrStalled: false} {
		store := &unreadableStore{readError: readError}
		finder := (&fakeServer{Store: store}).newFinder(servertest.NewSnapshot())
		entry := &record.Entry{Record: record.Record{Length: 1}, Location: record.Location{Batch: rangeset.Range{End: logBytes}}}
		err := finder.ReadPayload(diskqueue.Requester{}, entry, 0, make([]byte, 1))
		if err == nil || store.isDamageReported != expected {
			t.Errorf("after %v: error = %v, is_damage_reported=%t; expected an error and %t", readError, err, store.isDamageReported, expected)
		}
	}
}
