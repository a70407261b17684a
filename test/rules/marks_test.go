//go:build long

package rules

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/mark"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// This file specifies how persist marks are written. marks_seal_test.go specifies how seals use them.

func isMarkPath(path string) bool {
	_, name, _ := strings.Cut(path, "/"+mark.Directory+"/")
	_, isValid := mark.ParseFileName(name)
	return isValid
}

func (m *machine) listMarkFiles() []string {
	return slices.DeleteFunc(m.disks.ListFiles("/"), func(path string) bool { return !isMarkPath(path) })
}

// listUsedMarkFiles omits the files that still have the mark 0, with which each log disk starts an epoch.
func (m *machine) listUsedMarkFiles() []string {
	return slices.DeleteFunc(m.listMarkFiles(), func(path string) bool {
		log, _ := mark.ParseFileName(filepath.Base(path))
		offset, _ := mark.DecodeFile(m.disks.Content(path), log) // The version is the current one.
		return offset == 0
	})
}

// readMark returns the highest mark of the latest epoch that would survive a power loss of m.
func (m *machine) readMark() (highest uint64) {
	log := m.script.readLatestProjection().ID()
	m.disks.VisitDurable(dataDirectory, func(path string, data []byte) {
		if isMarkPath(path) {
			offset, _ := mark.DecodeFile(data, log) // The version is the current one.
			highest = max(highest, offset)
		}
	})
	return highest
}

// failMarks makes operation fail on the mark files of m, at most count times.
func (m *machine) failMarks(operation memoryfilesystem.Operation, count int) {
	m.injectDiskError = func(actual memoryfilesystem.Operation, path string) error {
		if actual != operation || !isMarkPath(path) || count == 0 {
			return nil
		}
		count--
		return syscall.EIO
	}
}

func TestR1NoAnswerPrecedesTheMarkOfEveryMember(t *testing.T) {
	t.Parallel()
	runPerRole(t, runScriptWithMarks, func(s *script, member *machine) {
		first := s.appendBlob("first")
		member.isMarkBlocked = true
		second := s.newAppend("second")
		calls := []*call{s.sendWrite(second).expectPending(), s.sendWrite(second.asRetry()).expectPending()}
		for _, m := range s.machines {
			expectEqual(s, m.name+" holds the batch", m.holdsPayload("second"), true)
		}
		s.sendRead(first).expectData("first")
		s.sendRead(locateNext(first, "second")).expectError(protocol.Unwritten)
		member.isMarkBlocked = false
		expectEqual(s, "receipt of the retry", calls[1].expectReceipt(), calls[0].expectReceipt())
		s.sendRead(locateNext(first, "second")).expectData("second")

		// A client that finds its object stored reports a successful upload.
		s.sleep(settleDuration)
		member.isMarkBlocked = true
		creation := s.sendWrite(s.newWrite(record.KindObject, "object", 0, "content")).expectPending()
		competitor := s.sendWrite(s.newWrite(record.KindObject, "object", 0, "content")).expectPending()
		s.sendObjectRead("object").expectError(protocol.NotFound)
		member.isMarkBlocked = false
		creation.expectReceipt()
		competitor.expectError(protocol.Written)
		s.sendObjectRead("object").expectData("content")
	})
}

func TestR1MarkFollowsTheSyncOfItsBatch(t *testing.T) {
	t.Parallel()
	runPerRole(t, runScriptWithMarks, func(s *script, member *machine) {
		s.appendBlob("first")
		expected := member.readMark()
		member.isMarkBlocked = true
		s.sendWrite(s.newAppend("in the blocked mark")).expectPending()
		s.sendWrite(s.newAppend("in the next mark")).expectPending()
		member.isSyncBlocked = true
		s.sendWrite(s.newAppend("unsynced")).expectPending()
		expectEqual(s, "mark before its sync", member.readMark(), expected)
		member.isMarkBlocked = false
		s.sleep(settleDuration)
		expectEqual(s, "mark beside an unsynced batch", member.readMark(), expected+2*batch.Alignment)
	})
}

func TestR1NextBatchIsSyncedDuringAMark(t *testing.T) {
	t.Parallel()
	runPerRole(t, runScriptWithMarks, func(s *script, member *machine) {
		s.appendBlob("first")
		member.isMarkBlocked = true
		writeCount := 0
		member.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
			if operation == memoryfilesystem.OperationWrite && isMarkPath(path) {
				writeCount++
			}
			return nil
		}
		calls := []*call{s.sendWrite(s.newAppend("second")).expectPending(), s.sendWrite(s.newAppend("third")).expectPending()}
		expectEqual(s, "the next batch is synced", member.holdsPayload("third"), true)
		expectEqual(s, "marks in flight", writeCount, 1)
		member.isMarkBlocked = false
		s.waitForReceipts(calls...)
	})
}

func TestR1ReceiptNeedsNoSecondBatchAndAnIdleChainLogsOne(t *testing.T) {
	t.Parallel()
	runScriptWithMarks(t, func(s *script) {
		s.appendBlob("first")
		batchCount := s.a.countFrames(protocol.TypeBatch)
		s.sendWrite(s.newAppend("second")).expectReceipt()
		expectEqual(s, "batches before the receipt", *batchCount, 1)
		s.sleep(time.Second)
		expectEqual(s, "batches", *batchCount, 2)
	})
}

func TestR1SealRecordsABatchThatLacksAMark(t *testing.T) {
	t.Parallel()
	runScriptWithMarks(t, func(s *script) {
		next := locateNext(s.appendBlob("first"), "second")
		s.c.isMarkBlocked = true
		second := s.newAppend("second")
		pending := s.sendWrite(second).expectPending()
		s.c.kill()
		expectEqual(s, "is_unlogged", pending.expectError(protocol.WrongEpoch).IsUnlogged, false)
		s.waitForMembers(s.a, s.b)
		expectEqual(s, "offset in the retry's receipt", s.sendWrite(second.asRetry()).expectReceipt().Offset, next.Offset)
		s.sendRead(next).expectData("second")
	})
}

func TestR1MarkIsOnTheDiskOfItsSegment(t *testing.T) {
	t.Parallel()
	runPerRole(t, runScriptWithMarks, func(s *script, member *machine) {
		payloads := s.appendOnEachDisk(member)
		expected := member.readMark()
		for index, directory := range diskDirectories {
			hasMarkFile := slices.ContainsFunc(member.listUsedMarkFiles(), func(path string) bool { return strings.HasPrefix(path, directory) })
			expectEqual(s, "the disk of "+payloads[index]+" has a mark file", hasMarkFile, true)
		}
		s.killAll()
		member.start()
		s.waitForMembers(member)
		expectEqual(s, "reported mark", s.sealServer(member).Logs[0].Mark, expected)
	})
}

func TestR5MarkMovesToANewFileAfterAnError(t *testing.T) {
	t.Parallel()
	for _, operation := range []memoryfilesystem.Operation{memoryfilesystem.OperationWrite, memoryfilesystem.OperationSync} {
		runPerRole(t, runScriptWithMarks, func(s *script, member *machine) {
			s.appendBlob("first")
			failedPath := member.listUsedMarkFiles()[0]
			member.failMarks(operation, 1)
			expectEqual(s, "copies", s.appendBlob("second").Copies, 3)
			expected := string(member.disks.Content(failedPath))
			s.appendBlob("third")
			expectEqual(s, "the failed file is unchanged", string(member.disks.Content(failedPath)) == expected, true)
			expectEqual(s, "epoch", s.readLatestProjection().Epoch, 1)
			expectEqual(s, "mark", member.readMark(), s.listOthers(member)[0].readMark())
		})
	}
}

func TestR5MemberThatCannotWriteMarksAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		operation   memoryfilesystem.Operation
		startsEpoch bool
	}{{memoryfilesystem.OperationCreate, true}, {memoryfilesystem.OperationSync, true}, {memoryfilesystem.OperationSync, false}} {
		runPerRole(t, runScriptWithMarks, func(s *script, member *machine) {
			member.failMarks(testCase.operation, -1)
			if testCase.startsEpoch {
				s.reorderMembers(s.machines...) // A member creates its files when an epoch starts.
			}
			s.sendWrite(s.newAppend("first")).expectError(protocol.WrongEpoch)
			s.waitForMembers(s.listOthers(member)...)
			expectEqual(s, "copies", s.appendBlob("second").Copies, 2)
		})
	}
}

func TestP5MemberWhoseMarkHangsIsRemoved(t *testing.T) {
	t.Parallel()
	runPerRole(t, runScriptWithMarks, func(s *script, member *machine) {
		const detectionLimit = 7 * time.Second
		s.appendBlob("first")
		member.isMarkBlocked = true
		start := s.scheduler.Elapsed()
		// The batches of the later appends are still synced.
		for s.readLatestProjection().Epoch == 1 && s.scheduler.Elapsed()-start < detectionLimit {
			s.sendWrite(s.newAppend("waiting"))
			s.sleep(time.Second)
		}
		expectEqual(s, "the member is in the latest epoch", s.readLatestProjection().FindMember(member.name) >= 0, false)
		s.expectRecovery(s.listOthers(member)...)
	})
}

func TestR20MirrorPositionLiesBelowEveryMark(t *testing.T) {
	t.Parallel()
	runPerRole(t, runScriptWithMarks, func(s *script, member *machine) {
		s.appendBlob("first")
		member.isMarkBlocked = true
		s.sendWrite(s.newAppend("second")).expectPending()
		for _, m := range s.machines {
			var position protocol.MirrorPosition
			s.requireNoError(json.Unmarshal(s.sendJSON(m, protocol.TypeMirrorPosition, protocol.MirrorPositionRequest{}).expectReply(), &position))
			expectEqual(s, "committed length on "+m.name, position.Committed.Bytes, member.readMark())
		}
	})
}

func TestR1MarksStartOnceTheUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	runScriptBeforeUpgrade(t, func(s *script) {
		earlier := s.appendBlob("earlier")
		expectEqual(s, "log format", s.readLatestProjection().LogFormat(), cluster.UnambiguousLog)
		expectEqual(s, "mark files", len(s.a.listMarkFiles()), 0)
		next := s.readMap().Next()
		next.MinimumFormat = cluster.LatestFormat
		s.sendJSON(s.b, protocol.TypeChangeMap, next).expectReply()
		s.sleep(observationDuration)
		latest := s.waitForMembers(s.machines...)
		expectEqual(s, "epoch", latest.Epoch, 2)
		expectEqual(s, "log format", latest.LogFormat(), cluster.MarkedLog)
		later := s.appendBlob("later")
		expectEqual(s, "mark files", len(s.a.listUsedMarkFiles()), 1)
		s.restartAll()
		s.sendRead(earlier).expectData("earlier")
		s.sendRead(later).expectData("later")
	})
}

func TestR1EpochWithASlowLogDiskHasCommitRecords(t *testing.T) {
	t.Parallel()
	runPerRole(t, runScriptWithMarks, func(s *script, member *machine) {
		member.kill()
		expectEqual(s, "log format without the member", s.waitForMembers(s.listOthers(member)...).LogFormat(), cluster.MarkedLog)
		member.hasSlowLogDisk = true
		member.start()
		s.waitForMembers(s.machines...)
		s.sleep(observationDuration)
		expected := s.readLatestProjection()
		expectEqual(s, "log format", expected.LogFormat(), cluster.UnambiguousLog)
		s.appendBlob("first")
		s.sleep(observationDuration)
		expectEqual(s, "latest epoch", s.readLatestProjection().ID(), expected.ID())
	})
}
