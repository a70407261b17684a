//go:build long

package rules

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/storage"
)

func TestR14DiskThatReturnsWithOlderFilesIsRepairedBeforeItIsComplete(t *testing.T) {
	t.Parallel()
	// detectionDuration exceeds the interval at which an idle disk is inspected.
	const detectionDuration = 6 * time.Second
	testCases := []struct {
		name            string
		diskCount       int
		absenceDuration time.Duration
		endsEpoch       bool
	}{
		{"only log disk", 1, detectionDuration, false},
		{"only log disk, exchanged at once", 1, 0, false},
		{"only log disk, exchanged just before its segment is closed", 1, 0, true},
		{"two log disks", 2, detectionDuration, false},
		{"two log disks, exchanged at once", 2, 0, false},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runPerRole(t, runScriptWithMarks, func(s *script, m *machine) {
				m.kill()
				m.configureStore = func(config *storage.Config) { config.Directories = diskDirectories[:testCase.diskCount] }
				m.startEmptied()
				s.waitForMembers(s.machines...)
				s.waitUntilComplete(m)
				s.sleep(observationDuration)
				s.appendBlob("earlier")
				snapshot := m.disks.Snapshot(dataDirectory)
				receipt := s.appendBlob("after the snapshot")
				s.sendReadTo(m, s.readLatestProjection().ID(), receipt).expectData("after the snapshot") // It caches a descriptor.
				s.sleep(time.Second)

				m.disks.Delete(dataDirectory)
				s.sleep(testCase.absenceDuration)
				m.disks.RestoreDevice(dataDirectory, snapshot)
				if testCase.endsEpoch {
					s.reorderMembers(s.machines...)
				}
				s.sleep(detectionDuration)
				s.waitUntil("the server is complete", m.isComplete)
				expectEqual(s, "the complete server holds the blob", m.holdsPayload("after the snapshot"), true)

				s.waitForMembers(s.machines...)
				s.sleep(observationDuration)
				s.appendBlob("after the return")
				expectEqual(s, "the returned disk has the next blob", m.holdsPayload("after the return"), true)
				expectEqual(s, "mark on the returned disk", m.readMark(), s.listOthers(m)[0].readMark())
			})
		})
	}
}
