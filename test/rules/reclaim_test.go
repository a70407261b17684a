//go:build long

package rules

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

func TestArchivedSegmentIsDeletedDespiteDamageBeyondItsSeal(t *testing.T) {
	t.Parallel()
	damages := map[string]func(m *machine){
		"flipped bit": func(m *machine) { m.corruptPayload("uncommitted") },
		"truncation":  func(m *machine) { m.disks.Truncate(m.findPayload("uncommitted")) },
		"lost batch": func(m *machine) {
			path, offset := m.findPayload("uncommitted")
			m.disks.Truncate(path, offset/4096*4096)
		},
	}
	for name, damage := range damages {
		for _, restarts := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				runScriptWithSeeds(t, 0, 2, func(s *script) {
					s.addArchiveDisks(testPackBytes, s.machines...)
					epoch := s.readLatestProjection().Epoch
					receipt := s.appendBlob("committed blob")
					// The batch beyond the seal cannot move to an archive disk yet.
					s.a.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
						if operation == memoryfilesystem.OperationCreate && strings.Contains(path, "/archive") && strings.Contains(path, ".log") {
							return syscall.EMFILE
						}
						return nil
					}
					s.endLogWithUncommittedBatch()
					s.waitUntil("a has a pack", func() bool { return len(s.a.listLogFiles(epoch, ".pack")) > 0 })
					s.sleep(time.Second)
					damage(s.a)
					if restarts {
						s.restartAll()
					}
					s.a.injectDiskError = nil
					s.waitUntil("the log disks of a have no segment of the log", func() bool {
						return !slices.ContainsFunc(s.a.listLogFiles(epoch, ".log"), func(path string) bool { return !strings.Contains(path, "/archive") })
					})
					s.sendRead(receipt).expectData("committed blob")
				})
			})
		}
	}
}

func TestArchivedSegmentOnAnArchiveDiskIsDeletedDespiteABatchBeyondItsSeal(t *testing.T) {
	t.Parallel()
	for _, isDamaged := range []bool{false, true} {
		runScriptWithSeeds(t, 0, 2, func(s *script) {
			receipt := s.appendBlob("committed blob")
			s.endLogWithUncommittedBatch()
			s.a.kill()
			path, _ := s.a.findPayload("uncommitted")
			if isDamaged {
				s.a.corruptPayload("uncommitted")
			}
			s.a.configureStore = func(config *storage.Config) {
				config.Directories, config.ArchiveDirectories, config.PackBytes = archiveDirectories[:1], diskDirectories, testPackBytes
			}
			s.a.startWithFormat()
			s.waitUntil("a has deleted "+path, func() bool { return !slices.Contains(s.a.listLogFiles(1, ".log"), path) })
			expectEqual(s, "a has the blob", s.a.holdsPayload("committed blob"), true)
			s.waitForMembers(s.machines...)
			s.sendRead(receipt).expectData("committed blob")
		})
	}
}
