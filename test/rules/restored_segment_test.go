//go:build long

package rules

import (
	"encoding/json"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// measureHeldBytesAfterStart starts m, and stops it again.
func (s *script) measureHeldBytesAfterStart(m *machine, log cluster.EpochID) uint64 {
	m.start()
	s.sleep(time.Minute)
	var report protocol.DamageReport
	s.requireNoError(json.Unmarshal(s.sendJSON(m, protocol.TypeReportDamage, log).expectReply(), &report))
	m.kill()
	return report.Held.Length()
}

// restoreTruncatedSegment stops the servers, and leaves a with a segment of two blobs whose
// catalog row states that it ends after the first, at truncatedBytes.
func (s *script) restoreTruncatedSegment() (log cluster.EpochID, truncatedBytes uint64) {
	s.appendBlob("first blob")
	s.appendBlob("second blob")
	log = s.readLatestProjection().ID()
	s.killAll()
	path, offset := s.a.findPayload("second blob")
	backup := s.a.disks.Snapshot(path)
	s.a.disks.Truncate(path, offset/batch.Alignment*batch.Alignment)
	s.measureHeldBytesAfterStart(s.a, log)
	s.a.deleteCatalog() // The new catalog takes the index of the truncated segment for that of the whole file.
	truncatedBytes = s.measureHeldBytesAfterStart(s.a, log)
	s.a.disks.Restore(path, backup)
	return log, truncatedBytes
}

func TestSegmentThatIsRestoredAfterATruncationIsIndexed(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		log, truncatedBytes := s.restoreTruncatedSegment()
		for range 2 {
			if heldBytes := s.measureHeldBytesAfterStart(s.a, log); heldBytes <= truncatedBytes {
				s.Fatalf("held_bytes=%d, expected more than the %d of the truncated segment", heldBytes, truncatedBytes)
			}
		}
	})
}

func TestP1RestoreOfOneExtentKeepsTheOtherOfARestoredSegment(t *testing.T) {
	t.Parallel()
	for _, catalogError := range []error{nil, syscall.ENOSPC, syscall.EMFILE, syscall.EIO} {
		t.Run(fmt.Sprint("catalog_error=", catalogError), func(t *testing.T) {
			runScript(t, func(s *script) {
				log, truncatedBytes := s.restoreTruncatedSegment()
				errorEnd := s.scheduler.Elapsed() + 5*time.Second
				s.a.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
					if operation == memoryfilesystem.OperationWrite && strings.Contains(path, "/catalog") && s.scheduler.Elapsed() < errorEnd {
						return catalogError
					}
					return nil
				}
				expectEqual(s, "a holds the second blob", s.measureHeldBytesAfterStart(s.a, log) > truncatedBytes, true)
				// The write error makes a move the first extent to a new file. Its peers have only the first blob.
				path, _ := s.a.findPayload("first blob")
				s.b.corruptPayload("second blob")
				s.c.corruptPayload("second blob")
				s.a.corruptPayload("first blob")
				s.a.injectDiskError = func(operation memoryfilesystem.Operation, candidate string) error {
					if operation == memoryfilesystem.OperationWrite && candidate == path {
						return syscall.EIO
					}
					return nil
				}
				s.restartAll()
				s.a.verifyReplica()
				s.sleep(time.Minute)
				expectEqual(s, "a has the first blob", s.a.holdsPayload("first blob"), true)
				expectEqual(s, "a has the second blob", s.a.holdsPayload("second blob"), true)
			})
		})
	}
}

func TestR14ServerIsNotCompleteUntilItsCopiedFilesAreRead(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendBlob("copied blob")
		s.restartAll()
		s.waitForFinalSeals()
		s.sleep(time.Second)
		s.c.kill()
		path, _ := s.c.findPayload("copied blob")
		s.c.disks.Rewrite(path, s.c.disks.Content(path))
		isReadBlocked := true
		s.c.injectDiskError = func(operation memoryfilesystem.Operation, candidate string) error {
			if isReadBlocked && operation == memoryfilesystem.OperationRead && candidate == path {
				return syscall.ENOMEM
			}
			return nil
		}
		s.c.start()
		s.expectIncomplete(s.c, 5*time.Second)
		// The scan delays neither an epoch nor its seal.
		s.waitForMembers(s.machines...)
		s.waitForFinalSeals()
		isReadBlocked = false
		s.waitUntilComplete(s.c)
	})
}

func TestVerifyAdoptsAPackThatIsCopiedIntoARunningServer(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		receipt := s.appendBlob("archived blob")
		epoch := s.readLatestProjection().Epoch
		s.archiveEverything()
		s.killAll()
		path := s.a.listLogFiles(epoch, ".pack")[0]
		backup := s.a.disks.Snapshot(path)
		for _, m := range s.machines {
			for _, candidate := range m.disks.ListFiles(dataDirectory) {
				if strings.Contains(candidate, fmt.Sprintf("/logs/%010d-", epoch)) {
					m.disks.Delete(candidate)
				}
			}
			m.deleteCatalog()
			m.start()
		}
		s.waitForMembers(s.machines...)
		s.sleep(observationDuration)
		s.a.disks.Restore(path, backup)
		expectEqual(s, "unrepaired_bytes", s.a.verifyReplica().UnrepairedBytes, 0)
		for _, m := range s.machines {
			s.waitUntilComplete(m)
		}
		s.sendRead(receipt).expectData("archived blob")
	})
}
