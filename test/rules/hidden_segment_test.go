//go:build long

package rules

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// restoreSegmentsUnderTruncatedPack truncates every copy of a pack, and gives b the segments
// of the start of its range. It returns their paths, and the receipt of a blob in them.
func (s *script) restoreSegmentsUnderTruncatedPack(losesCatalogs bool) (paths []string, receipt protocol.Receipt) {
	s.addArchiveDisks(testPackBytes, s.machines...)
	epoch := s.readLatestProjection().Epoch
	s.sendWrite(s.newWrite(record.KindObject, "saved", 0, "the manifest")).expectReceipt()
	// A pack sorts its runs by name, so the truncation removes this one.
	w := s.newAppend("blob in the backup")
	w.Name = "z"
	receipt = s.sendWrite(w).expectReceipt()
	s.sleep(settleDuration)
	backup := map[string]memoryfilesystem.Snapshot{}
	for _, path := range s.b.listLogFiles(epoch, ".log") {
		backup[path] = s.b.disks.Snapshot(path)
	}
	s.appendNumbered(1, 3)
	s.archiveEverything()
	s.killAll()
	for _, m := range s.machines {
		for _, path := range slices.Concat(m.listLogFiles(epoch, ".log"), m.listLogFiles(epoch, ".idx")) {
			m.disks.Delete(path)
		}
		path := m.listLogFiles(epoch, ".pack")[0]
		m.disks.Truncate(path, 4*pack.BlockBytes)
		if losesCatalogs {
			m.deleteCatalog()
		}
	}
	for _, path := range slices.Sorted(maps.Keys(backup)) {
		s.b.disks.Restore(path, backup[path])
	}
	s.startMembers(s.machines...)
	s.sleep(5 * time.Second)
	return slices.Sorted(maps.Keys(backup)), receipt
}

func TestR14LossIsNotListedWhileAPartialPackHidesAnIntactSegment(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		paths, _ := s.restoreSegmentsUnderTruncatedPack(true)
		refusal := s.sendJSON(s.b, protocol.TypeLosses, protocol.LossRequest{}).expectError(protocol.Unavailable)
		expectEqual(s, "the refusal names a segment", strings.Contains(refusal.Message, ".log"), true)

		for _, path := range paths {
			s.b.disks.Delete(path)
		}
		s.sendJSON(s.b, protocol.TypeLosses, protocol.LossRequest{}).expectReply()
	})
}

func TestRestoredSegmentUnderATruncatedPackIsRead(t *testing.T) {
	t.Parallel()
	runOpenBugScript(t, func(s *script) {
		_, receipt := s.restoreSegmentsUnderTruncatedPack(false)
		for _, m := range s.machines {
			m.verifyReplica()
		}
		s.sleep(time.Minute)
		if _, err := s.sendRead(receipt).waitForResponse(); err != nil {
			s.reportOpenBug("error = %v, expected the blob", err)
		}
	})
}
