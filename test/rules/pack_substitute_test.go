//go:build long

package rules

import (
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestRecordsThatOnlyACatalogLocatesOutlastARebuild(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ losesHeader, hasOneCatalog bool }{
		"run and end":                 {},
		"run and end, one catalog":    {hasOneCatalog: true},
		"header and end":              {losesHeader: true},
		"header and end, one catalog": {losesHeader: true, hasOneCatalog: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.addArchiveDisks(testPackBytes, s.machines...)
				padding := strings.Repeat(".", 3*pack.BlockBytes)
				s.appendFirstRuns(padding)
				keyed := s.newKeyedAppend("key", "keyed content")
				keyed.Name = "c"
				expected := s.sendWrite(keyed).expectReceipt()
				s.sendWrite(s.newWrite(record.KindObject, "object", 0, "the manifest")).expectReceipt()
				s.sendWrite(s.newWrite(record.KindObject, "padding", 0, padding)).expectReceipt()
				shared := s.appendSharedBatch()
				for _, m := range s.machines {
					destroyPackEnd(2)(m)
					path, offset := m.findPayload("blob of b")
					if testCase.losesHeader {
						offset = 32
					}
					m.disks.Overwrite(path, offset-32, make([]byte, 32))
				}
				if testCase.hasOneCatalog {
					for _, m := range []*machine{s.b, s.c} {
						m.kill()
						m.deleteCatalog()
						m.start()
					}
					s.waitForMembers(s.machines...)
				}
				s.declareCommonLosses(shared.epoch, true)
				copyPacksFromA := func() {
					for _, m := range []*machine{s.b, s.c} {
						m.kill()
						path, _ := m.findPayload("keyed content")
						m.disks.Delete(path)
						m.deleteCatalog()
						m.start()
					}
					s.waitForMembers(s.machines...)
					s.waitUntil("b and c have the pack", func() bool { return s.b.holdsPayload("keyed content") && s.c.holdsPayload("keyed content") })
				}
				for _, restart := range []func(){func() {}, s.rebuildCatalogs, copyPacksFromA} {
					restart()
					s.sleep(10 * time.Second)
					s.expectReadableExcept(shared)
					s.sendObjectRead("object").expectData("the manifest")
					s.sendObjectRead("absent").expectError(protocol.NotFound)
					s.sendWrite(s.newWrite(record.KindObject, "object", 0, "other bytes")).expectError(protocol.Written)
					expectEqual(s, "receipt of the repeated key", s.sendWrite(keyed).expectReceipt(), expected)
				}
			})
		})
	}
}

// appendFirstRuns appends a blob that ends with padding to each of the prefixes a and b.
func (s *script) appendFirstRuns(padding string) {
	// A pack sorts its runs by name, and ends with the objects.
	for _, prefix := range []string{"a", "b"} {
		w := s.newAppend("blob of " + prefix + padding)
		w.Name = prefix
		s.sendWrite(w).expectReceipt()
	}
}
