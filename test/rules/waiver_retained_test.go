//go:build long

package rules

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// deleteLogEverywhere keeps the catalogs.
func (s *script) deleteLogEverywhere(epoch uint64) {
	s.killAll()
	for _, m := range s.machines {
		m.deleteLog(epoch)
	}
	s.startMembers(s.machines...)
	s.waitForFinalSeals()
}

// deleteRetainedNames needs a stopped server.
func (m *machine) deleteRetainedNames() {
	for _, path := range m.disks.ListFiles("/") {
		if filepath.Base(path) == "names" {
			m.disks.Delete(path)
		}
	}
}

// storeObjectAndKeyInASegment returns their closed log, and the receipt of "key".
func (s *script) storeObjectAndKeyInASegment() (epoch uint64, receipt protocol.Receipt) {
	s.sendObjectWrite("object", "the manifest").expectReceipt()
	receipt = s.sendWrite(s.newKeyedAppend("key", "first blob")).expectReceipt()
	return s.appendSharedBatch().epoch, receipt
}

func (s *script) expectObjectAndKeyStayTaken() {
	s.Helper()
	s.expectObjectIsLost()
	s.sendWrite(s.newKeyedAppend("key", "second blob")).expectError(protocol.DataLost)
	s.expectAbsence("absent", true)
}

func TestR8NamesOfASegmentThatIsGoneWithItsIndexStayTaken(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		epoch, receipt := s.storeObjectAndKeyInASegment()
		backup := s.a.backUpLog(epoch)
		s.deleteLogEverywhere(epoch)
		s.declareCommonLosses(epoch, true)
		s.expectObjectAndKeyStayTaken()
		s.sendWrite(s.newKeyedAppend("other key", "blob")).expectReceipt()
		for _, change := range []func(){s.rebuildCatalogs, s.replaceAllServers} {
			change()
			s.verifyAndWaitForSalvage()
			s.expectObjectAndKeyStayTaken()
		}

		s.restoreLog(s.machines[0], epoch, backup)
		s.sendObjectRead("object").expectData("the manifest")
		expectEqual(s, "the object is listed as unreadable", s.listObjects("object").Entries[0].IsUnreadable(), false)
		expectEqual(s, "receipt of the key", s.sendWrite(s.newKeyedAppend("key", "first blob")).expectReceipt(), receipt)
	})
}

func TestR8NameThatOnlyOneCatalogKnowsStaysTaken(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		epoch, _ := s.storeObjectAndKeyInASegment()
		s.killAll()
		s.b.deleteCatalog()
		s.c.deleteCatalog()
		s.deleteLogEverywhere(epoch)
		s.declareCommonLosses(epoch, true)
		s.replaceServer(s.a)
		s.verifyAndWaitForSalvage()
		s.expectObjectAndKeyStayTaken()
	})
}

func TestR8LossOfTheRetainedNamesCancelsTheirWaiver(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		epoch, _ := s.storeObjectAndKeyInASegment()
		s.deleteLogEverywhere(epoch)
		s.declareCommonLosses(epoch, true)
		s.killAll()
		for _, m := range s.machines {
			m.deleteRetainedNames()
		}
		s.startMembers(s.machines...)
		s.waitForFinalSeals()
		s.verifyAndWaitForSalvage()
		s.sendObjectRead("object").expectError(protocol.DataLost)
		s.sendObjectRead("absent").expectError(protocol.DataLost)
		s.waiveLosses()
		s.expectAbsence("object", true)
	})
}

func TestR8NamesOfAPartialPackThatIsGoneStayTaken(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.waivePartialPack()
		s.deleteLogEverywhere(s.readHistory().Waivers()[0].Epoch)
		s.verifyAndWaitForSalvage()
		s.waiveLosses()
		s.expectAbsence("object-3", true)
		s.sendObjectRead("object-2").expectError(protocol.DataLost)
		s.sendObjectWrite("object-2", "other bytes").expectError(protocol.DataLost)
		expectEqual(s, "listed object count", len(s.listObjects("object-").Entries), 3)
	})
}

func TestR8NamesOfAPackWithLeftoverBatchesStayTaken(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		s.sendObjectWrite("saved", "saved bytes").expectReceipt()
		s.sleep(settleDuration)
		leftover := s.b.backUpLog(s.readLatestProjection().Epoch)
		epoch, _ := s.storeObjectAndKeyInASegment()
		s.sleep(3 * time.Minute) // The deletion of the archived segments becomes durable.
		s.killAll()
		for _, m := range s.machines {
			m.deleteLog(epoch)
			m.writeBackup(leftover)
		}
		s.startMembers(s.machines...)
		s.waitForFinalSeals()
		s.declareCommonLosses(epoch, true)
		s.expectObjectAndKeyStayTaken()
		s.sendObjectRead("saved").expectData("saved bytes")
	})
}

// The rebuild for one loss also drops the rows of every other extent without an index.
func TestR8RebuildForOneLossRetainsTheNamesOfAnother(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		objectEpoch, _ := s.storeObjectAndKeyInASegment()
		otherEpoch := s.appendSharedBatch().epoch
		s.deleteLogEverywhere(otherEpoch)
		for _, m := range s.machines {
			m.verifyReplica()
			m.deleteLog(objectEpoch)
		}
		s.declareLogLost(otherEpoch)
		s.sleep(observationDuration)
		s.declareLogLost(objectEpoch)
		s.waiveLosses()
		s.expectObjectAndKeyStayTaken()
	})
}

func (s *script) declareLogLost(epoch uint64) {
	lost := cluster.LostRange{Epoch: epoch, Range: rangeset.Range{End: s.readHistory().FindSeal(epoch).Bytes}}
	s.changeMap(func(next *cluster.Map) { next.Chains[0].LostRanges = append(next.Chains[0].LostRanges, lost) })
}
