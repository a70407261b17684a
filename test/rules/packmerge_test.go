//go:build long

package rules

import (
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/storage/pack"
)

// One copy has a damaged header, one a damaged end, and the third is a file that the catalog does not name.
func TestPackIsRestoredFromCopiesThatAreDamagedInDifferentSections(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		payload := formatMarker(0) + strings.Repeat(".", 5*pack.BlockBytes)
		epoch := s.readLatestProjection().Epoch
		s.appendBlob("first blob")
		receipt := s.appendBlob(payload)
		s.archiveEverything()
		s.sleep(15 * time.Second)
		s.killAll()
		for _, m := range s.machines {
			for _, path := range append(m.listLogFiles(epoch, ".log"), m.listLogFiles(epoch, ".idx")...) {
				m.disks.Delete(path)
			}
			path := m.listLogFiles(epoch, ".pack")[0]
			switch m {
			case s.a:
				m.disks.Overwrite(path, 2*pack.BlockBytes, []byte("!"))
				// The name of a pack ends with its ID and its end offset.
				idEnd := strings.LastIndexByte(path, '-')
				s.requireNoError(m.disks.Rename(path, path[:idEnd-8]+"00000000"+path[idEnd:]))
			case s.b:
				m.disks.Overwrite(path, int64(len(m.disks.Content(path))-20), []byte("!"))
				m.deleteCatalog()
			default:
				m.disks.Overwrite(path, pack.BlockBytes-20, []byte("!"))
			}
			m.start()
		}
		s.waitForMembers(s.machines...)
		for _, m := range s.machines {
			m.verifyReplica()
			s.waitUntilComplete(m)
		}
		s.sendRead(receipt).expectData(payload)
	})
}
