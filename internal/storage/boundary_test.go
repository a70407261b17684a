package storage_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// newImitableLog returns a log of three batches. The third block of the second one is a valid batch for its position.
func newImitableLog(t *testing.T) (log *modelLog, enclosing rangeset.Range) {
	log, sample := newFilledLog(1, 1, 'a'), newFilledLog(1, 1, 'a')
	forged, _ := batch.Build(batch.Header{Log: log.id, Offset: log.length() + 2*batch.Alignment}, nil)
	payload := make([]byte, 4*batch.Alignment)
	copy(payload[forged.Offset-sample.addBlob(payload, 0).Entries[0].Location.Position:], forged.Bytes)
	enclosing = log.addBlob(payload, 0).Range()
	if actual := bytes.Index(log.data, forged.Bytes); actual != int(forged.Offset) {
		t.Fatalf("the imitation is at offset %d, expected %d", actual, forged.Offset)
	}
	log.addBlob(make([]byte, 4*batch.Alignment), 0)
	return log, enclosing
}

func allowImitations(cluster.EpochID) bool { return true }

func TestSalvageResumesOnlyBeyondAmbiguousBatches(t *testing.T) {
	log, enclosing := newImitableLog(t)
	// The imitation is followed by the rest of its payload, which is invalid too.
	for log.length() < enclosing.End+batch.MaxBytes {
		log.addBlob(make([]byte, 3<<20), 0)
	}
	last := log.addBlob([]byte("beyond the gap"), 0).Range()
	clear(log.data[enclosing.Start:][:batch.SectorBytes])
	runMachine(t, 1, func(m *machine) {
		m.config.Chain.MayHaveImitations = allowImitations
		m.start()
		fetchNoRecords := func(rangeset.Range) protocol.RecordList { return protocol.RecordList{} }
		m.check(m.SalvageGap(log.id, rangeset.Range{End: log.length()}, newFetch(log.data), fetchNoRecords))
		if actual, expected := m.State(log.id).Indexed, (rangeset.Set{{End: enclosing.Start}, last}); !slices.Equal(actual, expected) {
			t.Errorf("indexed = %v, expected %v", actual, expected)
		}
	})
}

func TestDamageOfAnIndexedBatchCoversItsImitation(t *testing.T) {
	log, enclosing := newImitableLog(t)
	runArchiveMachine(t, 1, func(m *archiveMachine) {
		m.config.Chain.MayHaveImitations = allowImitations
		m.prepareOldLog(log)
		m.disks.Overwrite(m.findFiles(`\.log$`)[0], int64(enclosing.Start), make([]byte, batch.SectorBytes))
		expectDamage := func(step string) {
			if actual := m.State(log.id).Damaged; !slices.Equal(actual, rangeset.Set{enclosing}) {
				t.Errorf("damaged after the %s = %v, expected %v", step, actual, enclosing)
			}
		}
		m.verifyLog(log)
		expectDamage("verification")
		if err := m.CheckReadable(log.id, enclosing); err != nil || !m.IsDamageProven(log.id, enclosing) {
			t.Errorf("CheckReadable = %v and is_damage_proven=%t, expected that the imitation is no intact batch", err, m.IsDamageProven(log.id, enclosing))
		}
		// The peer's copy lacks the same header.
		peerData := slices.Clone(log.data)
		clear(peerData[enclosing.Start:][:batch.SectorBytes])
		m.disks.Overwrite(m.findFiles(`\.log$`)[0], int64(enclosing.Start), make([]byte, enclosing.Length()))
		if err := m.Restore(diskqueue.Repair, log.id, enclosing, newFetch(peerData)); err == nil {
			t.Error("the restore succeeded without a copy of the header")
		}
		expectDamage("restore")
	})
}

func TestPackWithoutTheMetadataOfABatchListsNoImitation(t *testing.T) {
	log, enclosing := newImitableLog(t)
	runArchiveMachine(t, 1, func(m *archiveMachine) {
		m.config.Chain.MayHaveImitations = allowImitations
		m.prepareOldLog(log)
		m.sealLog()
		waitForBackgroundTasks()
		path := m.findFiles(`\.pack$`)[0]
		m.disks.Overwrite(path, int64(bytes.Index(m.disks.Content(path), []byte(log.batches[1].Entries[0].Name))), []byte("damage"))
		if _, end, _ := m.ListRecords(log.id, rangeset.Range{Start: enclosing.Start, End: log.length()}); end != enclosing.End {
			t.Errorf("the batch without metadata ends at %d, expected %d", end, enclosing.End)
		}
	})
}
