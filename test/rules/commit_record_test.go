//go:build long

package rules

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// recordedWrite is an acknowledged write into a reservation, after which every server was killed at once.
type recordedWrite struct {
	unrecordedBlob
	// recordStart is the offset of the commit record, relative to the payload.
	recordStart int
}

// crashAfterWriteReceipt also replaces the same sector of the write's second block with zeros on every member.
func (s *script) crashAfterWriteReceipt() recordedWrite {
	s.Helper()
	payload := string(testutil.GenerateBytes(0, 3*record.BlockBytes))
	reservation := s.reserveRange(uint64(len(payload)))
	s.sleep(settleDuration)
	receipt := s.sendWrite(s.newWrite(record.KindWrite, reservation.File, reservation.Offset, payload)).expectReceipt()
	s.killAll()
	w := recordedWrite{unrecordedBlob: unrecordedBlob{payload, receipt, map[*machine]filePosition{}}}
	for _, m := range s.machines {
		path, offset := m.findPayload(payload)
		w.positions[m] = filePosition{path, offset}
		w.replaceSector(m, record.BlockBytes+5000, make([]byte, sectorBytes))
	}
	w.recordStart = w.findBatchStart(s.a) + len(payload) + batch.Alignment
	return w
}

func (w recordedWrite) removeRecord(m *machine) {
	m.disks.Truncate(w.positions[m].path, w.positions[m].offset+int64(w.recordStart))
}

func TestR1AcknowledgedWriteWithALostSectorIsNotUnwritten(t *testing.T) {
	t.Parallel()
	for name, damageRecord := range map[string]func(w recordedWrite, m *machine, index int){
		"every member has the commit record": func(recordedWrite, *machine, int) {},
		"only the middle has it": func(w recordedWrite, m *machine, index int) {
			if index != 1 {
				w.removeRecord(m)
			}
		},
		"each copy of it has other damage": func(w recordedWrite, m *machine, index int) {
			w.flipTwoBits(m, w.recordStart+30*index)
		},
		"its only copy has a flipped bit": func(w recordedWrite, m *machine, index int) {
			if index == 1 {
				w.flipBit(m, w.recordStart)
			} else {
				w.removeRecord(m)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScriptWithoutMarks(t, func(s *script) {
				w := s.crashAfterWriteReceipt()
				for index, m := range s.machines {
					damageRecord(w, m, index)
				}
				s.startMembers(s.machines...)
				for range 2 {
					s.sendRead(w.locateBlock(1)).expectError(protocol.DataLost)
					s.sendRead(w.locateBlock(0)).expectData(w.payload[:record.BlockBytes])
					s.sendWrite(s.newWrite(record.KindWrite, w.receipt.File, w.receipt.Offset, "other bytes")).expectError(protocol.Written)
					s.appendBlob("later")
					s.restartAll()
				}
			})
		})
	}
}

func TestR1DamagedCommitRecordIsFoundAfterALostHeader(t *testing.T) {
	t.Parallel()
	const logOffsetStart = 32
	for name, damageRecord := range map[string]func(w recordedWrite, m *machine, index int){
		"every copy has the same flipped bit": func(w recordedWrite, m *machine, _ int) { w.flipBit(m, w.recordStart+logOffsetStart) },
		"each copy has other damage":          func(w recordedWrite, m *machine, index int) { w.flipTwoBits(m, w.recordStart+index*logOffsetStart/2) },
	} {
		t.Run(name, func(t *testing.T) {
			runScriptWithoutMarks(t, func(s *script) {
				w := s.crashAfterWriteReceipt()
				for index, m := range s.machines {
					damageRecord(w, m, index)
					w.replaceSector(m, w.findBatchStart(m), make([]byte, sectorBytes))
				}
				s.startMembers(s.machines...)
				for range 2 {
					s.waitForFinalSeals()
					s.sendRead(w.locateBlock(1)).expectError(protocol.DataLost)
					s.sendWrite(s.newWrite(record.KindWrite, w.receipt.File, w.receipt.Offset, "other bytes")).expectError(protocol.DataLost)
					s.appendBlob("later")
					s.restartAll()
				}
			})
		})
	}
}

// blockSyncsAfterNext lets m sync one more batch of its open segment.
func (m *machine) blockSyncsAfterNext() {
	m.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
		if operation == memoryfilesystem.OperationSync && isLogPath(path) {
			m.isSyncBlocked, m.injectDiskError = true, nil
		}
		return nil
	}
}

func TestR1NoAnswerRestsOnACommitThatIsNotRecorded(t *testing.T) {
	t.Parallel()
	runPerRole(t, runScriptWithoutMarks, func(s *script, member *machine) {
		first := s.appendBlob("first")
		member.blockSyncsAfterNext()
		second, object := s.newAppend("second"), s.newWrite(record.KindObject, "object", 0, "content")
		calls := []*call{s.sendWrite(second).expectPending(), s.sendWrite(second.asRetry()).expectPending()}
		s.sendRead(first).expectData("first")
		s.sendRead(locateNext(first, "second")).expectError(protocol.Unavailable)
		read := s.sendRead(locateNext(first, "second")).expectPending()
		member.isSyncBlocked = false
		expectEqual(s, "receipt of the retry", calls[1].expectReceipt(), calls[0].expectReceipt())
		read.expectData("second")

		// A client that finds its object stored reports a successful upload.
		member.blockSyncsAfterNext()
		creation := s.sendWrite(object).expectPending()
		competitor := s.sendWrite(s.newWrite(record.KindObject, "object", 0, "content")).expectPending()
		read = s.sendObjectRead("object").expectPending()
		member.isSyncBlocked = false
		creation.expectReceipt()
		competitor.expectError(protocol.Written)
		read.expectData("content")
	})
}

func TestR1SealRecordsACommitThatHasNoRecord(t *testing.T) {
	t.Parallel()
	runScriptWithoutMarks(t, func(s *script) {
		next := locateNext(s.appendBlob("first"), "second")
		s.c.blockSyncsAfterNext()
		second := s.newAppend("second")
		pending := s.sendWrite(second).expectPending()
		s.c.kill()
		expectEqual(s, "is_unlogged", pending.expectError(protocol.WrongEpoch).IsUnlogged, false)
		s.waitForMembers(s.a, s.b)
		expectEqual(s, "offset in the retry's receipt", s.sendWrite(second.asRetry()).expectReceipt().Offset, next.Offset)
		s.sendRead(next).expectData("second")
	})
}

func TestR1IdleChainLogsOneCommitRecord(t *testing.T) {
	t.Parallel()
	runScriptWithoutMarks(t, func(s *script) {
		s.appendBlob("first")
		batchCount := s.a.countFrames(protocol.TypeBatch)
		s.appendBlob("second")
		s.sleep(time.Second)
		expectEqual(s, "batches", *batchCount, 2)
	})
}
