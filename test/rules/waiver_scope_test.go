package rules

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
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
		s.changeMap(func(next *cluster.Map) { next.Chains[0].WaiverVersion = next.Version })
		s.sleep(10 * time.Second)
		s.sendObjectRead("object").expectError(protocol.NotFound)
		s.restartAll()
		s.verifyAndWaitForSalvage()
		s.sendWrite(s.newWrite(record.KindObject, "object", 0, "other bytes")).expectReceipt()
	})
}

func (s *script) expectObjectIsLost() {
	s.Helper()
	s.sendObjectRead("object").expectError(protocol.DataLost)
	s.sendWrite(s.newWrite(record.KindObject, "object", 0, "other bytes")).expectError(protocol.DataLost)
}

func (s *script) repeatWaiver() {
	s.changeMap(func(next *cluster.Map) { next.Chains[0].WaiverVersion = next.Version })
	s.sleep(10 * time.Second)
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
		s.repeatWaiver()
		s.sendObjectRead("object").expectError(protocol.NotFound)
	})
}

func TestRepeatedWaiverAppliesOnNewServers(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.destroyObjectAfterWaiver()
		s.repeatWaiver()
		s.replaceAllServers()
		s.sendObjectRead("object").expectError(protocol.NotFound)
		s.sendWrite(s.newWrite(record.KindObject, "object", 0, "other bytes")).expectReceipt()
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
				s.repeatWaiver()
				s.sendObjectRead("object").expectError(protocol.NotFound)
			})
		})
	}
}

func TestWaiverDoesNotCoverALaterLossWithoutAnySalvageFile(t *testing.T) {
	t.Parallel()
	runOpenBugScript(t, func(s *script) {
		s.destroyObjectAfterWaiver()
		s.killAll()
		for _, m := range s.machines {
			s.deleteSalvageFiles(m)
		}
		s.startMembers(s.machines...)
		s.verifyAndWaitForSalvage()
		if _, err := s.sendObjectRead("object").waitForResponse(); errors.Is(err, protocol.NotFound) {
			s.reportOpenBug("error = %v, expected data_lost", err)
		}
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

func TestRepeatedWaiverOutlastsAMapWithoutItsVersion(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.destroyObjectAfterWaiver()
		s.changeMap(func(next *cluster.Map) { next.Chains[0].WaiverVersion = next.Version })
		s.sleep(10 * time.Second)
		s.changeMap(func(next *cluster.Map) { next.Chains[0].WaiverVersion = 0 })
		s.sleep(10 * time.Second)
		s.sendObjectRead("object").expectError(protocol.NotFound)
	})
}

func TestRepeatedWaiverCoversDamageThatIsNotYetConfirmed(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.archiveObjectAndWaivePackEnd()
		s.sleep(3 * time.Minute) // The deletion of the archived segments becomes durable.
		for _, m := range s.machines {
			m.destroyObjectIndex()
		}
		// A confirmation needs every server.
		s.killAll()
		s.startMembers(s.b, s.c)
		s.b.verifyReplica()
		s.c.verifyReplica()
		s.changeMap(func(next *cluster.Map) { next.Chains[0].WaiverVersion = next.Version })
		s.sleep(10 * time.Second)
		s.a.start()
		s.sleep(20 * time.Second)
		s.verifyAndWaitForSalvage()
		s.a.kill()
		s.waitForMembers(s.b, s.c)
		s.sendObjectRead("object").expectError(protocol.NotFound)
	})
}

func TestServerWithASupersededScopeAndNoCatalogTakesThePeersScope(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.archiveObjectAndWaivePackEnd()
		s.sleep(3 * time.Minute) // The deletion of the archived segments becomes durable.
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		s.repeatWaiver()
		s.killAll()
		for _, m := range s.machines {
			m.destroyObjectIndex()
		}
		s.c.deleteCatalog()
		s.startMembers(s.machines...)
		s.verifyAndWaitForSalvage()
		s.expectObjectIsLost()
		s.restartAndVerifyAll()
		s.expectObjectIsLost()
		s.repeatWaiver()
		s.sendObjectRead("object").expectError(protocol.NotFound)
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
				s.waiveAllProofs()
				s.sleep(10 * time.Second)
				if repeatsWaiver {
					s.repeatWaiver()
				}
				for _, m := range s.machines {
					m.destroyObjectIndex()
				}
				s.restartAndVerifyAll()
				s.expectObjectIsLost()
				s.repeatWaiver()
				s.sendObjectRead("object").expectError(protocol.NotFound)
			})
		})
	}
}
