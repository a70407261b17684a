//go:build long

package rules

import (
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

func TestPendingMemberWithoutACatalogCausesNoEpochs(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendBlob("first")
		s.killAll()
		isCatalogFailing := true
		s.c.configureStore = func(config *storage.Config) {
			openCatalog := config.OpenCatalog
			config.OpenCatalog = func(directory string, queue *diskqueue.Queue, onError func(error)) (catalog.Catalog, error) {
				if isCatalogFailing {
					return nil, syscall.EROFS
				}
				return openCatalog(directory, queue, onError)
			}
		}
		for _, m := range s.machines {
			m.start()
		}
		s.sleep(observationDuration)
		s.expectPendingMembers(1, "c")
		expected := s.readLatestProjection().Epoch
		s.sleep(observationDuration)
		expectEqual(s, "latest epoch", s.readLatestProjection().Epoch, expected)
		isCatalogFailing = false
		s.sleep(observationDuration)
		s.waitForFinalSeals()
	})
}
