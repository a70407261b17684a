//go:build long

package rules

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestP5PackFetchEndsWhenItsSourceRestartsBetweenTwoHeartbeats(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		const expectedLimit = 10 * time.Second
		s.addArchiveDisks(testPackBytes, s.machines...)
		log := s.readLatestProjection().ID()
		s.appendNumbered(1, 3)
		s.archiveEverything()
		s.c.kill()
		s.c.disks.Delete(s.c.listLogFiles(log.Number, ".pack")[0])
		for _, leftover := range s.c.listLogFiles(log.Number, ".log") {
			s.c.disks.Delete(leftover)
		}
		// The source receives the first fetch, and does not answer it before its power loss.
		var source *machine
		s.c.filterFrame = func(frameType protocol.Type, address string, _ []byte) bool {
			if frameType != protocol.TypeFetchPack || source != nil {
				return true
			}
			source = map[string]*machine{s.a.host.Address: s.a, s.b.host.Address: s.b}[address]
			return false
		}
		s.c.start()
		s.waitUntil("c fetches the pack", func() bool { return source != nil })
		s.sleep(2 * time.Second)

		// A request for holdings takes the reset of the control connection, so that no heartbeat fails.
		isRestarted := false
		s.c.filterFrame = func(frameType protocol.Type, address string, _ []byte) bool {
			if frameType == protocol.TypeHoldings && address == source.host.Address && !isRestarted {
				isRestarted = true
				source.host.PowerOff()
				source.kill()
				source.start()
			}
			return true
		}
		absent := rangeset.Range{Start: testPackBytes, End: testPackBytes + batch.Alignment}
		s.sendJSON(s.c, protocol.TypeFill, protocol.FillRequest{LogRange: protocol.LogRange{Log: log, Range: absent}}).expectError(protocol.DataLost)
		expectEqual(s, "source has restarted", isRestarted, true)

		start := s.scheduler.Elapsed()
		s.waitUntil("c has the pack", func() bool { return s.c.holdsPayload(formatMarker(1)) })
		if elapsed := s.scheduler.Elapsed() - start; elapsed > expectedLimit {
			s.Fatalf("the repair took %v after the restart, expected at most %v", elapsed, expectedLimit)
		}
	})
}
