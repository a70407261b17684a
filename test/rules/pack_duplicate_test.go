//go:build long

package rules

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestCatalogRebuildAdoptsTheIntactOneOfTwoFilesOfAPack(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		s.appendNumbered(1, 5)
		s.archiveEverything()
		s.c.kill()
		// A crash between the rebuild of a damaged pack and its reclamation leaves both files.
		damagedPath, payloadOffset := s.c.findPayload(formatMarker(3))
		nameFields := strings.Split(filepath.Base(damagedPath), "-")
		nameFields[1] = "000000ffffffffff" // The last ID of the same generation.
		intactPath := filepath.Join(filepath.Dir(damagedPath), strings.Join(nameFields, "-"))
		s.c.disks.Restore(intactPath, s.c.disks.Snapshot(damagedPath))
		s.c.disks.Truncate(damagedPath, payloadOffset)
		s.c.disks.FlipBit(damagedPath, 0)
		for _, directory := range diskDirectories {
			s.c.disks.Delete(directory)
		}
		s.c.startWithFormat()
		s.waitUntilComplete(s.c)
		s.sleep(10 * time.Second)
		expectEqual(s, "the intact file is still the pack", slices.Contains(s.c.listFiles(dataDirectory, ".pack"), intactPath), true)
		expectEqual(s, "files of the pack", len(s.c.listFiles(filepath.Dir(intactPath), nameFields[2])), 1)
		s.expectIntact(s.c, 5)
	})
}
