//go:build long

package rules

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// damageObjectBlock invalidates the block of "object", and leaves its index and its payload intact.
func (m *machine) damageObjectBlock() {
	path, offset := m.findPayload("the manifest")
	m.disks.Overwrite(path, offset/pack.BlockBytes*pack.BlockBytes+64, make([]byte, 32))
}

// restartAndVerifyAll drops the cached runs, and lets every server find and repair its damage.
func (s *script) restartAndVerifyAll() {
	s.restartAll()
	for _, m := range s.machines {
		m.verifyReplica()
	}
	s.sleep(10 * time.Second)
}

func TestServersAgreeOnAWaivedObjectInABlockWithDifferentDamage(t *testing.T) {
	t.Parallel()
	for _, hasCommonDamage := range []bool{false, true} {
		t.Run(fmt.Sprint("has_common_damage=", hasCommonDamage), func(t *testing.T) {
			runScript(t, func(s *script) {
				s.archiveObjectAndWaivePackEnd()
				s.a.damageObjectBlock()
				s.b.damageObjectBlock()
				if hasCommonDamage {
					s.c.damageObjectBlock()
				}
				s.c.destroyObjectIndex()
				s.restartAndVerifyAll()
				for _, members := range [][]*machine{{s.a, s.b, s.c}, {s.a, s.c, s.b}, {s.c, s.b, s.a}} {
					s.reorderMembers(members...)
					s.sendObjectRead("object").expectData("the manifest")
					s.sendWrite(s.newWrite(record.KindObject, "object", 0, "other bytes")).expectError(protocol.Written)
				}
			})
		})
	}
}

// loseBlockOfIntactObject has every server confirm the block of "object" as lost, with its index and its payload intact.
func (s *script) loseBlockOfIntactObject() {
	s.archiveObjectAndWaivePackEnd()
	s.sleep(3 * time.Minute) // The deletion of the archived segments becomes durable.
	for _, m := range s.machines {
		m.damageObjectBlock()
	}
	s.restartAndVerifyAll()
}

func TestServersAgreeOnAWaivedObjectAfterNewDamageInALostBlock(t *testing.T) {
	t.Parallel()
	for _, precedesWaiver := range []bool{false, true} {
		t.Run(fmt.Sprint("precedes_waiver=", precedesWaiver), func(t *testing.T) {
			runScript(t, func(s *script) {
				s.loseBlockOfIntactObject()
				if precedesWaiver {
					s.c.destroyObjectIndex()
				}
				s.waiveLosses()
				s.c.destroyObjectIndex()
				s.restartAndVerifyAll()
				for _, members := range [][]*machine{{s.a, s.b, s.c}, {s.c, s.a, s.b}} {
					s.reorderMembers(members...)
					s.sendObjectRead("object").expectData("the manifest")
					s.sendWrite(s.newWrite(record.KindObject, "object", 0, "other bytes")).expectError(protocol.Written)
				}
			})
		})
	}
}

func TestWaiverDoesNotCoverALaterLossInALostBlock(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.loseBlockOfIntactObject()
		s.waiveLosses()
		for _, m := range s.machines {
			m.destroyObjectIndex()
		}
		s.restartAndVerifyAll()
		s.expectObjectIsLost()
		s.replaceServer(s.c)
		s.verifyAndWaitForSalvage()
		s.expectObjectIsLost()
		s.waiveLosses()
		s.expectObjectIsLost()
	})
}

func TestServersAgreeOnAnObjectInABlockThatWasLostAfterTheWaiver(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.archiveObjectAndWaivePackEnd()
		for _, m := range s.machines {
			m.damageObjectBlock()
		}
		s.restartAndVerifyAll()
		s.c.destroyObjectIndex()
		s.restartAndVerifyAll()
		for _, members := range [][]*machine{{s.a, s.c, s.b}, {s.a, s.b, s.c}} {
			s.reorderMembers(members...)
			s.sendObjectRead("object").expectData("the manifest")
		}
	})
}

func TestCachedIndexDoesNotHideItsLossFromTheList(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		s.sendWrite(s.newWrite(record.KindObject, "object", 0, "the manifest")).expectReceipt()
		s.appendSharedBatch()
		s.sleep(3 * time.Minute) // The deletion of the archived segments becomes durable.
		// Each tail caches the index.
		for _, members := range [][]*machine{{s.a, s.c, s.b}, {s.a, s.b, s.c}} {
			s.reorderMembers(members...)
			s.sendObjectRead("object").expectData("the manifest")
		}
		for _, m := range s.machines {
			m.destroyObjectIndex()
		}
		s.verifyAndWaitForSalvage()
		for _, m := range s.machines {
			expectEqual(s, "lost names of "+m.name, fmt.Sprint(s.listLostNames(m)), "[object]")
		}
	})
}

func TestServersAgreeOnAnObjectFromTheMomentOfAWaiver(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.loseBlockOfIntactObject()
		s.reorderMembers(s.a, s.b, s.c)
		s.sleep(time.Minute) // No salvage follows, so nothing repairs the index.
		s.c.destroyObjectIndex()
		s.waiveAsEarlierRelease()
		s.waiveLosses()
		for range 100 {
			s.sendObjectRead("object").expectData("the manifest")
			listed := s.listObjects("object").Entries
			expectEqual(s, "the object is listed as readable", len(listed) == 1 && !listed[0].IsUnreadable(), true)
			s.sleep(50 * time.Millisecond)
		}
	})
}

func TestIndexOfADamagedPackIsNotCached(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.archiveObjectAndWaivePackEnd()
		s.sleep(3 * time.Minute) // The deletion of the archived segments becomes durable.
		for _, members := range [][]*machine{{s.a, s.c, s.b}, {s.c, s.b, s.a}, {s.a, s.b, s.c}} {
			s.reorderMembers(members...)
			s.sendObjectRead("object").expectData("the manifest")
		}
		for _, m := range s.machines {
			m.destroyObjectIndex()
		}
		expectEqual(s, "the object is among the lost names", slices.Contains(s.listLostNames(s.a), "object"), true)
	})
}

func TestVerifyRepairsAnIndexInABlockThatIsLostEverywhere(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.loseBlockOfIntactObject()
		s.sleep(time.Minute) // No salvage follows.
		for _, m := range []*machine{s.a, s.b} {
			m.overwritePayload("the manifest", -40, "!!!!!!!!") // That is in the index, before the header of the manifest.
		}
		s.a.verifyReplica()
		s.b.verifyReplica()
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		s.sendObjectRead("object").expectData("the manifest")
	})
}
