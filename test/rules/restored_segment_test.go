package rules

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestSegmentThatIsRestoredAfterATruncationIsIndexed(t *testing.T) {
	t.Parallel()
	runOpenBugScript(t, func(s *script) {
		s.appendBlob("first blob")
		s.appendBlob("second blob")
		log := s.readLatestProjection().ID()
		measureHeldBytesAfterStart := func() uint64 {
			s.a.start()
			s.sleep(time.Minute)
			var report protocol.DamageReport
			s.requireNoError(json.Unmarshal(s.sendJSON(s.a, protocol.TypeReportDamage, log).expectReply(), &report))
			s.a.kill()
			return report.Held.Length()
		}
		s.killAll()
		path, offset := s.a.findPayload("second blob")
		backup := s.a.disks.Snapshot(path)
		s.a.disks.Truncate(path, offset/batch.Alignment*batch.Alignment)
		measureHeldBytesAfterStart()
		s.a.deleteCatalog() // The new catalog takes the index of the truncated segment for that of the whole file.
		truncatedBytes := measureHeldBytesAfterStart()
		s.a.disks.Restore(path, backup)
		for range 2 {
			if heldBytes := measureHeldBytesAfterStart(); heldBytes <= truncatedBytes {
				s.reportOpenBug("held_bytes=%d, expected more than the %d of the truncated segment", heldBytes, truncatedBytes)
			}
		}
	})
}
