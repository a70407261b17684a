//go:build long

package rules

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
)

// corruptAllCopies flips a bit of payload in every log file of m that has it.
func (m *machine) corruptAllCopies(payload string) {
	for m.holdsPayload(payload) {
		m.corruptPayload(payload)
	}
}

func TestVerificationRepairsTheBatchesMergedBesideAPack(t *testing.T) {
	t.Parallel()
	for _, isDeclared := range []bool{true, false} {
		t.Run(fmt.Sprint("declared=", isDeclared), func(t *testing.T) {
			runScript(t, func(s *script) {
				s.addArchiveDisks(testPackBytes, s.machines...)
				// The two blobs share a block of the pack, which no server keeps valid.
				s.appendBlob(strings.Repeat(".", pack.BlockBytes))
				receipt := s.appendBlob("merged blob")
				s.appendBlob("adjacent blob")
				shared := s.appendSharedBatch()
				s.a.corruptPayload("adjacent blob")
				s.b.corruptPayload("merged blob")
				s.c.corruptPayload("merged blob")
				for _, m := range s.machines {
					destroyPayloadSector(m)
				}
				for _, m := range s.machines {
					m.verifyReplica()
				}
				if isDeclared {
					s.declareCommonLosses(shared.epoch, false)
				}
				for _, m := range s.machines {
					m.corruptAllCopies("merged blob")
					m.verifyReplica()
					expectEqual(s, m.name+" has the blob after a verification", m.holdsPayload("merged blob"), true)
					segments := m.listLogFiles(shared.epoch, ".log")
					expectEqual(s, "segments of "+m.name, len(segments), 1)
					m.verifyReplica()
					expectEqual(s, "segment after a verification without new damage", m.listLogFiles(shared.epoch, ".log")[0], segments[0])
				}
				s.sendRead(receipt).expectData("merged blob")
			})
		})
	}
}

func TestVerificationRepairsSubstitutes(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ losesHeader, isRebuilt bool }{
		"run":                     {},
		"run, rebuilt":            {isRebuilt: true},
		"run and header, rebuilt": {losesHeader: true, isRebuilt: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScript(t, func(s *script) {
				s.addArchiveDisks(testPackBytes, s.machines...)
				padding := strings.Repeat(".", 3*pack.BlockBytes)
				s.appendFirstRuns(padding)
				s.sendWrite(s.newWrite(record.KindObject, "object", 0, "the manifest")).expectReceipt()
				s.sendWrite(s.newWrite(record.KindObject, "padding", 0, padding)).expectReceipt()
				destroyBlocks := func(m *machine) {
					destroyPackEnd(2)(m)
					path, offset := m.findPayload("blob of b")
					m.disks.Overwrite(path, offset-32, make([]byte, 32))
					if testCase.losesHeader {
						m.disks.Overwrite(path, 0, bytes.Repeat([]byte{1}, 32))
					}
				}
				shared := s.appendSharedBatch()
				for _, m := range s.machines {
					destroyBlocks(m)
				}
				s.declareCommonLosses(shared.epoch, true)
				if testCase.isRebuilt {
					s.rebuildCatalogs()
				}
				s.sleep(10 * time.Second)
				for _, m := range s.machines {
					destroyBlocks(m)
					m.verifyReplica()
				}
				s.rebuildCatalogs()
				s.sleep(10 * time.Second)
				s.expectReadableExcept(shared)
				s.sendObjectRead("object").expectData("the manifest")
			})
		})
	}
}
