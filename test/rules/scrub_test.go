//go:build long

package rules

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// verifyReplica runs the steps of the verify command, and returns their totals.
func (m *machine) verifyReplica() (total protocol.VerifyResponse) {
	for request := (protocol.VerifyRequest{Disks: map[string]protocol.DiskCursor{}}); !total.IsDone; {
		step := m.script.sendJSON(m, protocol.TypeVerify, request).expectVerification(m.script)
		request = protocol.VerifyRequest{Cursor: step.Next, Disks: step.Disks, FirstStep: step.FirstStep, HasWaited: step.HasWaited}
		total.IsDone = step.IsDone
		total.CheckedBytes += step.CheckedBytes
		total.DamagedBytes += step.DamagedBytes
		total.UnrepairedBytes += step.UnrepairedBytes
	}
	return total
}

// appendOnEachDisk returns a payload on each disk of m, in the order of diskDirectories.
func (s *script) appendOnEachDisk(m *machine) (payloads []string) {
	payloads = []string{"first", "second"}
	s.appendBlob(payloads[0])
	m.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
		if operation != memoryfilesystem.OperationWrite || !isLogPath(path) {
			return nil
		}
		m.injectDiskError = nil
		return syscall.EIO // The log continues on the other disk.
	}
	s.appendBlob(payloads[1])
	s.sleep(settleDuration)
	if path, _ := m.findPayload(payloads[0]); !strings.HasPrefix(path, diskDirectories[0]) {
		slices.Reverse(payloads)
	}
	return payloads
}

// blockLogReads makes every read of a log file below directory wait until the returned function is called.
func (m *machine) blockLogReads(directory string) (unblock func()) {
	m.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
		for m.injectDiskError != nil && operation == memoryfilesystem.OperationRead && isLogPath(path) && strings.HasPrefix(path, directory) {
			m.script.sleep(pollInterval)
		}
		return nil
	}
	return func() { m.injectDiskError = nil }
}

func TestVerifyReadsAllDisksAtOnce(t *testing.T) {
	t.Parallel()
	for blockedIndex, blockedDirectory := range diskDirectories {
		runScript(t, func(s *script) {
			payloads := s.appendOnEachDisk(s.c)
			s.c.corruptPayload(payloads[1-blockedIndex])
			unblock := s.c.blockLogReads(blockedDirectory)
			verification := s.sendJSON(s.c, protocol.TypeVerify, protocol.VerifyRequest{Disks: map[string]protocol.DiskCursor{}})
			s.sleep(500 * time.Millisecond)
			expectEqual(s, "checksum_errors while a disk is blocked", s.c.getStatus().Counters.ChecksumErrors, 1)
			unblock()
			verification.expectVerification(s)
		})
	}
}

func TestVerifyCountsEachByteOnce(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		payloads := s.appendOnEachDisk(s.c)
		s.c.corruptPayload(payloads[0])
		for _, m := range s.machines {
			m.corruptPayload(payloads[1])
		}
		total := s.c.verifyReplica()
		expectEqual(s, "checked_bytes", total.CheckedBytes, s.c.getStatus().StoredBytes)
		expectEqual(s, "damaged_bytes", total.DamagedBytes, 2*4096)
		expectEqual(s, "unrepaired_bytes", total.UnrepairedBytes, 4096)
	})
}

func TestScrubberOfOneDiskDoesNotWaitForAnother(t *testing.T) {
	t.Parallel()
	for blockedIndex, blockedDirectory := range diskDirectories {
		runScript(t, func(s *script) {
			s.c.scrubBytesPerSecond = 1 << 20
			s.restartAll()
			payloads := s.appendOnEachDisk(s.c)
			s.c.corruptPayload(payloads[1-blockedIndex])
			unblock := s.c.blockLogReads(blockedDirectory)
			s.sleep(12 * time.Second)
			expectEqual(s, "checksum_errors while a disk is blocked", s.c.getStatus().Counters.ChecksumErrors, 1)
			unblock()
		})
	}
}

func TestStatusHasTheScrubAgeOfEachDisk(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.c.scrubBytesPerSecond = 1 << 20
		s.restartAll()
		s.appendOnEachDisk(s.c)
		unblock := s.c.blockLogReads(diskDirectories[0])
		s.sleep(70 * time.Second)
		// The first pass starts after 10 s, and the next one 30 s after its end.
		for _, disk := range s.c.getStatus().Disks {
			expectEqual(s, disk.Path+" has a scrub age", disk.ScrubAgeSeconds != nil, true)
			expectEqual(s, disk.Path+" has a scrub age above 45 s", *disk.ScrubAgeSeconds > 45, disk.Path == diskDirectories[0])
		}
		unblock()
	})
}

func TestScrubberResumesAfterARestart(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		const blobBytes = 1 << 20
		for range 8 {
			s.appendBlob(strings.Repeat("x", blobBytes))
		}
		s.appendBlob("last")
		s.restartAll() // Recovery would find damage in a segment that has no index yet.
		s.sleep(settleDuration)
		// A power loss that reverts the trimming of a spare file would make the next start scan that segment.
		path, _ := s.c.findPayload("last")
		s.c.disks.RestoreDevice(path, s.c.disks.Snapshot(path))
		s.c.corruptPayload("last")
		// Each process scrubs two blobs.
		s.c.scrubBytesPerSecond = blobBytes
		for range 5 {
			expectEqual(s, "the last blob is repaired early", s.c.holdsPayload("last"), false)
			s.c.kill()
			s.c.start()
			s.sleep(13500 * time.Millisecond)
		}
		expectEqual(s, "the last blob is repaired", s.c.holdsPayload("last"), true)
	})
}

func TestScrubberSlowsOnlyWhileAHardLogDiskTakesAppends(t *testing.T) {
	t.Parallel()
	const blobBytes, blobCount = 1 << 20, 4
	for _, isAppending := range []bool{false, true} {
		runScript(t, func(s *script) {
			s.addHardDisks(s.c, diskDirectories, false)
			s.c.scrubBytesPerSecond = uint64(len(diskDirectories)+len(archiveDirectories)) * blobBytes
			s.addArchiveDisks(64<<20, s.machines...)
			for range blobCount {
				s.appendBlob(strings.Repeat("x", blobBytes))
			}
			for endTime := s.scheduler.Now() + 18*time.Second; s.scheduler.Now() < endTime; s.sleep(200 * time.Millisecond) {
				if isAppending {
					s.appendBlob("live")
				}
			}
			scrubbedBytes := s.c.getStatus().Counters.ScrubbedBytes
			expectEqual(s, "the scrubber has started", scrubbedBytes > 0, true)
			expectEqual(s, "the scrubber has read every blob", scrubbedBytes >= blobCount*blobBytes, !isAppending)
		})
	}
}

func TestScrubberSlowsWhileWritesQueue(t *testing.T) {
	t.Parallel()
	const blobBytes, blobCount = 1 << 20, 4
	for _, commitDelay := range []time.Duration{0, 400 * time.Millisecond} {
		runScript(t, func(s *script) {
			for _, m := range s.machines {
				m.scrubBytesPerSecond = uint64(len(diskDirectories)) * blobBytes
			}
			s.killAll()
			s.restartAll()
			s.waitForMembers(s.machines...)
			for range blobCount {
				s.appendBlob(strings.Repeat("x", blobBytes))
			}
			s.findTail().host.ExtraLatency = commitDelay / 2
			for endTime := s.scheduler.Now() + 18*time.Second; s.scheduler.Now() < endTime; s.sleep(50 * time.Millisecond) {
				s.sendWrite(s.newAppend("live"))
			}
			scrubbedBytes := s.findHead().getStatus().Counters.ScrubbedBytes
			expectEqual(s, "the scrubber has started", scrubbedBytes > 0, true)
			expectEqual(s, "the scrubber has read every blob", scrubbedBytes >= blobCount*blobBytes, commitDelay == 0)
		})
	}
}

func TestScrubberRepairsDamagedMetadataFiles(t *testing.T) {
	t.Parallel()
	runScriptWithSeeds(t, 0, 2, func(s *script) {
		s.c.scrubBytesPerSecond = 1 << 20
		s.restartAll()
		s.sleep(time.Second)
		for _, name := range []string{"projections/0000000001", "identity", "cluster-map"} {
			path := diskDirectories[0] + "/" + name
			expected := string(s.c.disks.Content(path))
			s.c.disks.FlipBit(path, 30)
			s.sleep(61 * time.Second)
			expectEqual(s, name, string(s.c.disks.Content(path)), expected)
		}
	})
}

func TestVerificationWaitsForItsPeersOnce(t *testing.T) {
	t.Parallel()
	const lostLogCount = 6
	runScriptWithSeeds(t, 0, 2, func(s *script) {
		for number := range lostLogCount {
			s.appendBlob(formatMarker(number))
			s.restartAll()
			for _, m := range s.machines {
				m.corruptPayload(formatMarker(number))
			}
		}
		start := s.scheduler.Elapsed()
		expectEqual(s, "unrepaired_bytes", s.a.verifyReplica().UnrepairedBytes, lostLogCount*batch.Alignment)
		if elapsed := s.scheduler.Elapsed() - start; elapsed > 3*time.Second {
			s.Fatalf("the verification took %v, expected one wait of 1.5s", elapsed)
		}
	})
}

func TestVerifyRemovesADamagedSurplusCopyOfAProjection(t *testing.T) {
	t.Parallel()
	runScriptWithSeeds(t, 0, 2, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.c)
		s.sleep(time.Second)
		s.c.writeBackup(logBackup{archiveDirectories[2] + "/projections/0000000001": []byte("damaged")})
		expectEqual(s, "the first verification finds damage", s.c.verifyReplica().DamagedBytes > 0, true)
		expectEqual(s, "damaged_bytes", s.c.verifyReplica().DamagedBytes, 0)
	})
}
