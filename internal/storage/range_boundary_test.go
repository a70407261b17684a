package storage_test

import (
	"bytes"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

// writeBlobs stores count batches of one blob each, and waits for their index.
func (m *machine) writeBlobs(count, sizeBytes int) (batches []*batch.Batch) {
	log := cluster.EpochID{Number: 1, Checksum: 1}
	var offset uint64
	for number := range count {
		item := batch.Item{
			Record:  record.Record{Kind: record.KindAppend, Name: "file", Offset: uint64(number * sizeBytes), Length: uint64(sizeBytes)},
			Payload: bytes.Repeat([]byte{byte(number + 1)}, sizeBytes),
		}
		item.Record.Checksum, item.BlockChecksums = record.ComputeChecksums(item.Payload)
		b, _ := batch.Build(batch.Header{Log: log, Offset: offset}, []batch.Item{item})
		m.check(m.Write([]*batch.Batch{b}))
		batches = append(batches, b)
		offset = b.Range().End
	}
	m.CloseSegments(log)
	waitForBackgroundTasks()
	return batches
}

func TestSegmentOfAnEarlierSizeLimitCountsAsACopy(t *testing.T) {
	for _, isCataloged := range []bool{true, false} {
		runMachine(t, 1, func(m *machine) {
			m.config.SegmentBytes = 64 << 20
			m.start()
			last := m.writeBlobs(4, 4<<20)[3]
			m.kill()
			if !isCataloged {
				for _, path := range m.findFiles(`\.idx$|rows$`) {
					m.disks.Delete(path)
				}
			}
			m.config.SegmentBytes = segmentBytes
			m.start()
			copies, err := m.ReadCopies(diskqueue.Requester{Class: diskqueue.SmallRead}, last.Log, last.Range())
			if err != nil || !bytes.Equal(copies, last.Bytes) {
				m.t.Errorf("is_cataloged=%t: ReadCopies returned %d bytes and %v, expected the %d of the batch", isCataloged, len(copies), err, len(last.Bytes))
			}
		})
	}
}

func TestCursorInsideABatchMarksNoDamage(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		m.start()
		b := m.writeBlobs(2, 5*batch.Alignment)[0]
		next, err := m.Verify(diskqueue.Scrub, b.Log, rangeset.Range{Start: 2 * batch.Alignment, End: b.Range().End})
		if damaged := m.State(b.Log).Damaged; err != nil || next != b.Range().End || len(damaged) > 0 {
			m.t.Errorf("Verify = %d, %v with damaged ranges %v, expected %d and none", next, err, damaged, b.Range().End)
		}
	})
}

func TestDamageThatStartsInsideAnIntactBatchIsCleared(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		m.start()
		b := m.writeBlobs(2, 5*batch.Alignment)[0]
		damaged := rangeset.Range{Start: 2 * batch.Alignment, End: b.Range().End}
		m.ReportDamage(b.Log, damaged)
		m.check(m.Restore(diskqueue.Repair, b.Log, damaged, newFetch()))
	})
}
