//go:build long

package rules

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// isComplete reports whether m states that it lacks nothing.
func (m *machine) isComplete() bool {
	missingBytes := m.getStatus().MissingBytes
	return missingBytes != nil && *missingBytes == 0
}

// expectIncomplete checks that m does not claim to be complete at any time during duration.
func (s *script) expectIncomplete(m *machine, duration time.Duration) {
	s.Helper()
	for deadline := s.scheduler.Now() + duration; s.scheduler.Now() < deadline; s.sleep(pollInterval) {
		expectEqual(s, m.name+" is complete", m.isComplete(), false)
	}
}

// listLogFiles returns the files of the log of epoch.
func (m *machine) listLogFiles(epoch uint64, suffix string) (paths []string) {
	for _, path := range m.listFiles(dataDirectory, suffix) {
		if strings.Contains(path, fmt.Sprintf("/logs/%010d-", epoch)) {
			paths = append(paths, path)
		}
	}
	return paths
}

func TestServerWhoseFileIsAbsentOrShortIsNotComplete(t *testing.T) {
	t.Parallel()
	testCases := []struct {
		name, suffix string
		isTruncated  bool
	}{
		{"absent segment", ".log", false},
		{"short segment", ".log", true},
		{"absent pack", ".pack", false},
		{"short pack", ".pack", true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runScript(t, func(s *script) {
				if testCase.suffix == ".pack" {
					s.addArchiveDisks(testPackBytes, s.machines...)
				}
				s.appendNumbered(1, 10)
				epoch := s.readLatestProjection().Epoch
				s.archiveEverything()
				s.restartAll()
				s.c.kill()
				path := s.c.listLogFiles(epoch, testCase.suffix)[0]
				if testCase.isTruncated {
					s.c.disks.Truncate(path, 8192)
				} else {
					s.c.disks.Delete(path)
				}
				resumeRepair := s.c.dropFrames(protocol.TypeListPacks)
				s.c.dropFrames(protocol.TypeFetch)
				s.c.dropFrames(protocol.TypeFetchPack)
				s.c.start()
				s.expectIncomplete(s.c, 5*time.Second)
				resumeRepair()
				s.c.kill()
				s.c.start()
				s.waitUntilComplete(s.c)
				s.sleep(settleDuration)
				s.expectIntact(s.c, 10)
			})
		})
	}
}

func TestAbsentIndexIsRebuiltBeforeItsServerIsComplete(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendNumbered(1, 3)
		s.restartAll()
		s.sleep(time.Second)
		s.c.kill()
		s.c.disks.Delete(s.c.listLogFiles(1, ".idx")[0])
		s.c.start()
		s.waitUntil("c is complete", s.c.isComplete)
		expectEqual(s, "index count", len(s.c.listLogFiles(1, ".idx")), 1)
	})
}

func TestServerWithDataOnAFailedDiskIsNotComplete(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendNumbered(1, 3)
		s.restartAll()
		s.sleep(time.Second)
		s.c.kill()
		s.c.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
			if operation == memoryfilesystem.OperationList && strings.HasSuffix(path, "/logs") {
				return syscall.EIO
			}
			return nil
		}
		s.c.start()
		s.expectIncomplete(s.c, 5*time.Second)
		s.c.injectDiskError = nil
		s.waitUntilComplete(s.c)
	})
}
