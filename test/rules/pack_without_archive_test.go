//go:build long

package rules

import (
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/storage/pack"
)

func TestR14ServerWithoutArchiveDisksCopiesAPackWithALostIndex(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		shared := s.archiveAndDestroy(func(m *machine) { m.overwritePayload(formatMarker(damagedNumber), -32, strings.Repeat("!", 32)) })
		intact := shared.receipts[damagedNumber]
		intact.Offset, intact.Length = intact.Offset+pack.BlockBytes, 1
		for _, m := range []*machine{s.a, s.b, s.c} {
			m.configureStore = nil
			s.replaceServer(m)
		}
		s.sendRead(intact).expectData(".")
		s.expectReadableExcept(shared, damagedNumber)
		s.expectNoFurtherRepair()
	})
}
