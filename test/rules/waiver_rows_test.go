//go:build long

package rules

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func (s *script) verifyAndWaitForSalvage() {
	for _, m := range s.machines {
		m.verifyReplica()
	}
	s.sleep(10 * time.Second)
}

// destroyObjectAfterWaiver destroys every index of "object", in a pack that was waived for other blocks.
func (s *script) destroyObjectAfterWaiver() {
	s.archiveObjectAndWaivePackEnd()
	s.sleep(3 * time.Minute) // The deletion of the archived segments becomes durable.
	for _, m := range s.machines {
		m.destroyObjectIndex()
	}
	s.restartAll() // The servers have cached the intact run.
	s.verifyAndWaitForSalvage()
}

func TestWaiverDoesNotCoverALaterLoss(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.destroyObjectAfterWaiver()
		for _, restart := range []func(){func() {}, s.restartAll} {
			restart()
			s.verifyAndWaitForSalvage()
			s.sendObjectRead("object").expectError(protocol.DataLost)
			s.sendWrite(s.newWrite(record.KindObject, "object", 0, "other bytes")).expectError(protocol.DataLost)
		}
		s.waiveLosses()
		s.expectObjectIsLost()
		s.expectAbsence("absent", false)
	})
}

// expectObjectIsLost also checks that "object" is listed, as unreadable.
func (s *script) expectObjectIsLost() {
	s.Helper()
	s.sendObjectRead("object").expectError(protocol.DataLost)
	s.sendWrite(s.newWrite(record.KindObject, "object", 0, "other bytes")).expectError(protocol.DataLost)
	listed := s.listObjects("object").Entries
	expectEqual(s, "the object is listed as unreadable", len(listed) == 1 && listed[0].IsUnreadable(), true)
}

func (s *script) replaceAllServers() {
	for _, m := range slices.Clone(s.machines) {
		s.replaceServer(m)
	}
	s.verifyAndWaitForSalvage()
}

// deleteSalvageFiles needs a stopped server.
func (s *script) deleteSalvageFiles(m *machine) {
	s.Helper()
	fileCount := 0
	for _, path := range m.disks.ListFiles("/") {
		if filepath.Base(path) == "salvage" {
			m.disks.Delete(path)
			fileCount++
		}
	}
	expectEqual(s, m.name+" had a salvage file", fileCount > 0, true)
}

func TestWaiverDoesNotCoverALaterLossOnANewServer(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.destroyObjectAfterWaiver()
		s.replaceServer(s.c)
		s.verifyAndWaitForSalvage()
		s.expectObjectIsLost()
		s.restartAndVerifyAll()
		s.replaceAllServers()
		s.expectObjectIsLost()
		s.waiveLosses()
		s.expectObjectIsLost()
	})
}

func TestWaiverDoesNotCoverALaterLossWithoutTheSalvageFiles(t *testing.T) {
	t.Parallel()
	for _, startsAlone := range []bool{false, true} {
		t.Run(fmt.Sprint("starts_alone=", startsAlone), func(t *testing.T) {
			runScript(t, func(s *script) {
				s.destroyObjectAfterWaiver()
				s.killAll()
				s.deleteSalvageFiles(s.c)
				if startsAlone {
					s.c.start()
					s.sleep(20 * time.Second)
					s.a.start()
					s.b.start()
					s.waitForMembers(s.machines...)
				} else {
					s.startMembers(s.machines...)
				}
				s.verifyAndWaitForSalvage()
				s.expectObjectIsLost()
				s.waiveLosses()
				s.expectObjectIsLost()
			})
		})
	}
}

func TestWaiverDoesNotCoverALaterLossWithoutAnySalvageFile(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.destroyObjectAfterWaiver()
		s.killAll()
		for _, m := range s.machines {
			s.deleteSalvageFiles(m)
		}
		s.startMembers(s.machines...)
		s.verifyAndWaitForSalvage()
		s.expectObjectIsLost()
	})
}

func TestUnusedFileRepairsAPackWithADeclaredLoss(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.archiveObjectAndWaivePackEnd()
		s.sleep(3 * time.Minute) // The deletion of the archived segments becomes durable.
		s.killAll()
		path, _ := s.b.findPayload("the manifest")
		content := slices.Clone(s.b.disks.Content(path))
		for _, m := range s.machines {
			m.destroyObjectIndex()
		}
		fields := strings.Split(filepath.Base(path), "-")
		unusedPath := fmt.Sprintf("%s/%s-%016x-%s", filepath.Dir(path), fields[0], 1, fields[2])
		s.requireNoError(filesystem.WriteFileAtomically(s.b.disks, unusedPath, content))
		s.restartAll()
		s.verifyAndWaitForSalvage()
		s.replaceServer(s.b)
		s.sendObjectRead("object").expectData("the manifest")
	})
}

func TestCatalogRebuildOfOneServerMakesNoLostObjectAbsent(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.archiveObjectAndWaivePackEnd()
		s.sleep(3 * time.Minute) // The deletion of the archived segments becomes durable.
		s.killAll()
		for _, m := range s.machines {
			m.destroyObjectIndex()
		}
		s.c.deleteCatalog()
		s.startMembers(s.machines...)
		s.verifyAndWaitForSalvage()
		s.expectObjectIsLost()
		s.restartAndVerifyAll()
		s.waiveLosses()
		s.expectObjectIsLost()
	})
}

func TestWaiverOfARestoredPackDoesNotCoverALaterLoss(t *testing.T) {
	t.Parallel()
	for _, repeatsWaiver := range []bool{false, true} {
		t.Run(fmt.Sprint("repeats_waiver=", repeatsWaiver), func(t *testing.T) {
			runScript(t, func(s *script) {
				s.addArchiveDisks(testPackBytes, s.machines...)
				s.sendWrite(s.newWrite(record.KindObject, "object", 0, "the manifest")).expectReceipt()
				shared := s.appendSharedBatch()
				s.sleep(3 * time.Minute) // The deletion of the archived segments becomes durable.
				path, _ := s.a.findPayload("the manifest")
				content := slices.Clone(s.a.disks.Content(path))
				for _, m := range s.machines {
					m.destroyObjectIndex()
				}
				s.declareCommonLosses(shared.epoch, false)
				s.killAll()
				s.a.disks.Overwrite(path, 0, content)
				s.startMembers(s.machines...)
				s.verifyAndWaitForSalvage()
				s.sendObjectRead("object").expectData("the manifest")
				// The servers first see the waived pack intact, as if the range had been restored in a segment.
				s.waiveLosses()
				s.sleep(10 * time.Second)
				if repeatsWaiver {
					s.waiveLosses()
				}
				for _, m := range s.machines {
					m.destroyObjectIndex()
				}
				s.restartAndVerifyAll()
				s.expectObjectIsLost()
				s.waiveLosses()
				s.expectObjectIsLost()
			})
		})
	}
}
