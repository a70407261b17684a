//go:build long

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

// writeLegacyLog stores four small blobs.
func (s *script) writeLegacyLog() (log legacyLog) {
	next := s.configureSuccessor()
	next.LogDiskIDs, next.StatedLogFormat = nil, 0
	s.startEpoch(next, s.a, s.b, s.c)
	log.id = s.readLatestProjection().ID()
	for number := range 4 {
		log.payloads = append(log.payloads, formatMarker(number)+strings.Repeat(".", 3*batch.Alignment))
		log.receipts = append(log.receipts, s.appendBlob(log.payloads[number]))
	}
	s.sleep(time.Second)
	return log
}

// crashWithLegacyLog kills every server, and leaves none with an index of the log.
func (s *script) crashWithLegacyLog(isSealed bool) legacyLog {
	log := s.writeLegacyLog()
	s.crashWithoutIndexes(log, isSealed)
	return log
}

func (s *script) crashWithoutIndexes(log legacyLog, isSealed bool) {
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
}

// destroyHeader zeroes the first sector of the batch of the blob number, and returns its position.
func (m *machine) destroyHeader(number int) (path string, offset int64) {
	path, offset = m.findPayload(formatMarker(number))
	offset -= offset % batch.Alignment
	m.disks.Overwrite(path, offset, make([]byte, sectorBytes))
	return path, offset
}

// exposeImitation destroys the header of blob 1 on m. The other blocks of that batch become a batch with other bytes for blob 2.
// It returns where that ends.
func (s *script) exposeImitation(m *machine, log legacyLog) (path string, end int64) {
	path, offset := m.destroyHeader(1)
	offset += batch.Alignment
	item := batch.Item{Payload: []byte(strings.Repeat("!", 2*batch.Alignment))}
	item.Record = record.Record{Kind: record.KindAppend, Name: log.receipts[2].File, Offset: log.receipts[2].Offset, Length: uint64(len(item.Payload))}
	item.Record.Checksum, item.BlockChecksums = record.ComputeChecksums(item.Payload)
	imitation, storage := batch.Build(batch.Header{Log: log.id, Offset: uint64(offset), Watermark: uint64(offset)}, []batch.Item{item})
	defer storage.Release()
	m.disks.Overwrite(path, offset, imitation.Bytes)
	return path, offset + int64(len(imitation.Bytes))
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
				s.readFirstByte(log).expectError(protocol.Unavailable)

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

// readFirstByte reads the byte of blob 2 that an imitation states too.
func (s *script) readFirstByte(log legacyLog) *call {
	firstByte := log.receipts[2]
	firstByte.Length = 1
	return s.sendRead(firstByte)
}

func (s *script) expectGapAfterFirstBlob(log legacyLog) {
	s.Helper()
	s.readFirstByte(log).expectError(protocol.DataLost)
	s.expectReadableExcept(log.sharedBatch, 1, 2, 3)
	for _, receipt := range log.receipts[1:4] {
		s.sendRead(receipt).expectError(protocol.DataLost)
	}
}

func TestImitationAfterAHeaderThatIsLostEverywhereStaysAGap(t *testing.T) {
	t.Parallel()
	runWithLegacyLog(t, func(s *script, log legacyLog) {
		for _, m := range s.machines {
			s.exposeImitation(m, log)
		}
		s.startMembers(s.machines...)
		s.sleep(10 * time.Second)
		s.expectGapAfterFirstBlob(log)

		s.declareCommonLosses(log.id.Number, true)
		s.expectGapAfterFirstBlob(log)
		s.restartAll()
		s.waitForFinalSeals()
		s.sleep(10 * time.Second)
		s.expectGapAfterFirstBlob(log)
	})
}

func TestLegacyBatchesBeyondTheLargestBatchStayReadable(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		log := s.writeLegacyLog()
		for range 3 {
			s.appendBlob(strings.Repeat(".", batch.MaxBytes*2/5))
		}
		log.payloads = append(log.payloads, "beyond the gap")
		log.receipts = append(log.receipts, s.appendBlob("beyond the gap"))
		s.sleep(time.Second)
		s.crashWithoutIndexes(log, false)
		for _, m := range s.machines {
			s.exposeImitation(m, log)
		}
		s.startMembers(s.machines...)
		s.sleep(10 * time.Second)
		s.expectGapAfterFirstBlob(log)
	})
}

// Releases up to v0.4 sent a receipt before any header stated its commit.
func TestFinalSealExtendsAcrossAmbiguousBatchesWithoutACommitRecord(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		log := s.crashWithLegacyLog(false)
		var lastBatchEnd int64
		for _, m := range s.machines {
			s.exposeImitation(m, log)
			path, offset := m.findBatchHeader(3)
			lastBatchEnd = offset + 4*batch.Alignment
			m.disks.Truncate(path, lastBatchEnd)
		}
		s.startMembers(s.machines...)
		s.waitForFinalSeals()
		expectEqual(s, "sealed length", s.readHistory().FindSeal(log.id.Number).Bytes, uint64(lastBatchEnd))
		s.sleep(10 * time.Second)
		s.expectGapAfterFirstBlob(log)
	})
}

// The imitation's watermark is the highest one, so every report starts at the imitation.
func TestSealThatStartsAtAnImitationDoesNotAdoptIt(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		log := s.crashWithLegacyLog(false)
		for _, m := range s.machines {
			path, end := s.exposeImitation(m, log)
			m.disks.Truncate(path, end)
		}
		s.startMembers(s.machines...)
		s.sleep(10 * time.Second)
		s.readFirstByte(log).expectError(protocol.DataLost)
	})
}

// Only b has the header of blob 1, but behind a lost one, so it cannot offer that batch.
func TestHeaderThatAPeerCannotOfferIsNotTakenForAbsent(t *testing.T) {
	t.Parallel()
	runWithLegacyLog(t, func(s *script, log legacyLog) {
		for _, m := range s.machines {
			if m != s.b {
				s.exposeImitation(m, log)
			}
			m.destroyHeader(0)
		}
		s.startMembers(s.machines...)
		s.sleep(10 * time.Second)
		s.readFirstByte(log).expectError(protocol.DataLost)
	})
}

func TestHeaderOnAPeersMissingDiskIsNotTakenForAbsent(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		log := s.crashWithLegacyLog(true)
		s.exposeImitation(s.a, log)
		s.exposeImitation(s.c, log)
		path, _ := s.b.findPayload(formatMarker(1))
		directory, _, _ := strings.Cut(path, "/logs/")
		unmounted := s.b.disks.Snapshot(directory)
		s.b.unmountDisk(formatMarker(1))
		s.startMembers(s.machines...)
		s.sleep(10 * time.Second)
		s.readFirstByte(log).expectError(protocol.Unavailable)

		s.b.kill()
		s.b.disks.Restore(directory, unmounted)
		s.b.start()
		s.waitForMembers(s.machines...)
		s.waitUntilComplete(s.a)
		s.expectReadableExcept(log.sharedBatch)
	})
}

func TestAmbiguousBatchesAreNotLostWhileTheirHeaderAwaitsItsCopy(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		log := s.crashWithLegacyLog(true)
		s.a.destroyHeader(1)
		var restores []func()
		for _, m := range s.machines {
			if m != s.a {
				m.disks.Truncate(m.destroyHeader(2))
			}
			restores = append(restores, m.dropFrames(protocol.TypeFetch))
		}
		s.startMembers(s.machines...)
		s.sleep(10 * time.Second)
		s.readFirstByte(log).expectError(protocol.Unavailable)
		for _, restore := range restores {
			restore()
		}
		s.waitUntilComplete(s.a)
		s.expectReadableExcept(log.sharedBatch)
	})
}

// An index keeps its own server from using the imitation. That server must not offer it as a batch either.
func TestImitationInAnIndexedBatchIsNotCopiedToANewServer(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		log := s.writeLegacyLog()
		s.restartAll()
		s.waitForFinalSeals()
		s.sleep(time.Second)
		s.killAll()
		for _, m := range s.machines {
			s.exposeImitation(m, log)
		}
		s.startMembers(s.machines...)
		for _, m := range s.machines {
			m.verifyReplica()
		}
		s.c.kill()
		s.c.disks.Delete(dataDirectory)
		s.c.startWithFormat()
		s.sleep(20 * time.Second)
		s.a.kill()
		s.b.kill()
		s.waitForMembers(s.c)
		s.readFirstByte(log).expectData(log.payloads[2][:1])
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
