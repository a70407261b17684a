package rules

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// legacyLog has one batch per blob, in an epoch whose head counts as one of an earlier release.
type legacyLog struct {
	sharedBatch
	id cluster.EpochID
}

// crashWithLegacyLog kills every server, and leaves none with an index of the log.
func (s *script) crashWithLegacyLog(isSealed bool) (log legacyLog) {
	next := s.configureSuccessor()
	next.LogDiskIDs, next.StatedLogFormat = nil, 0
	s.startEpoch(next, s.a, s.b, s.c)
	log.id = s.readLatestProjection().ID()
	for number := range 4 {
		log.payloads = append(log.payloads, formatMarker(number)+strings.Repeat(".", 3*batch.Alignment))
		log.receipts = append(log.receipts, s.appendBlob(log.payloads[number]))
	}
	s.sleep(time.Second)
	if isSealed {
		s.restartAll()
		s.waitForFinalSeals()
	}
	s.killAll()
	for _, m := range s.machines {
		m.deleteCatalog()
		for _, path := range m.listLogFiles(log.id.Number, ".idx") {
			m.disks.Delete(path)
		}
	}
	return log
}

// destroyHeader zeroes the first sector of the batch of the blob number, and returns its position.
func (m *machine) destroyHeader(number int) (path string, offset int64) {
	path, offset = m.findPayload(formatMarker(number))
	offset -= offset % batch.Alignment
	m.disks.Overwrite(path, offset, make([]byte, sectorBytes))
	return path, offset
}

// exposeImitation destroys the header of blob 1 on m. The other blocks of that batch become a batch with other bytes for blob 2.
func (s *script) exposeImitation(m *machine, log legacyLog) {
	path, offset := m.destroyHeader(1)
	offset += batch.Alignment
	item := batch.Item{Payload: []byte(strings.Repeat("!", 2*batch.Alignment))}
	item.Record = record.Record{Kind: record.KindAppend, Name: log.receipts[2].File, Offset: log.receipts[2].Offset, Length: uint64(len(item.Payload))}
	item.Record.Checksum, item.BlockChecksums = record.ComputeChecksums(item.Payload)
	imitation, storage := batch.Build(batch.Header{Log: log.id, Offset: uint64(offset)}, []batch.Item{item})
	defer storage.Release()
	m.disks.Overwrite(path, offset, imitation.Bytes)
}

func runWithLegacyLog(t *testing.T, steps func(s *script, log legacyLog)) {
	for _, isSealed := range []bool{false, true} {
		t.Run(fmt.Sprint("is_sealed=", isSealed), func(t *testing.T) {
			runScript(t, func(s *script) { steps(s, s.crashWithLegacyLog(isSealed)) })
		})
	}
}

func TestPeersBatchTakesPrecedenceOverAnImitation(t *testing.T) {
	t.Parallel()
	for damagedCount := 1; damagedCount <= 2; damagedCount++ {
		t.Run(fmt.Sprint("damaged_count=", damagedCount), func(t *testing.T) {
			runWithLegacyLog(t, func(s *script, log legacyLog) {
				for _, m := range s.machines[:damagedCount] {
					s.exposeImitation(m, log)
				}
				s.startMembers(s.machines[:damagedCount]...)
				s.sleep(10 * time.Second)
				firstByte := log.receipts[2]
				firstByte.Length = 1
				s.sendRead(firstByte).expectError(protocol.Unavailable)

				for _, m := range s.machines[damagedCount:] {
					m.start()
				}
				s.waitForMembers(s.machines...)
				s.waitUntilComplete(s.a)
				s.b.kill()
				s.c.kill()
				s.waitForMembers(s.a)
				s.expectReadableExcept(log.sharedBatch)
			})
		})
	}
}

func TestLegacyBatchesAfterAHeaderThatIsLostEverywhereStayReadable(t *testing.T) {
	t.Parallel()
	runWithLegacyLog(t, func(s *script, log legacyLog) {
		for _, m := range s.machines {
			m.destroyHeader(1)
		}
		s.startMembers(s.machines...)
		s.sleep(10 * time.Second)
		s.expectReadableExcept(log.sharedBatch, 1)
		s.sendRead(log.receipts[1]).expectError(protocol.DataLost)
	})
}

func TestLegacyLogsWithDifferentLostHeadersRepairEachOther(t *testing.T) {
	t.Parallel()
	runWithLegacyLog(t, func(s *script, log legacyLog) {
		s.a.destroyHeader(1)
		s.b.destroyHeader(2)
		s.startMembers(s.a, s.b)
		s.sleep(10 * time.Second)
		s.expectReadableExcept(log.sharedBatch)
	})
}

func TestOnlyCopyOfLegacyBatchesIsAdoptedAfterTheRepairOfTheirPredecessor(t *testing.T) {
	t.Parallel()
	runWithLegacyLog(t, func(s *script, log legacyLog) {
		s.a.destroyHeader(1)
		s.b.disks.Truncate(s.b.destroyHeader(2))
		s.startMembers(s.a, s.b)
		s.sleep(10 * time.Second)
		s.expectReadableExcept(log.sharedBatch)
	})
}
