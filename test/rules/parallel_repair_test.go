//go:build long

package rules

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// missManySegments has c miss more segments than one listing has. It returns the number of payloads.
func (s *script) missManySegments() (payloadCount int) {
	for _, m := range s.machines {
		m.configureStore = func(config *storage.Config) { config.SegmentBytes = numberedPayloadBytes }
	}
	s.restartAll()
	s.c.kill()
	s.waitForMembers(s.a, s.b)
	payloadCount = protocol.MaxListedPacks + 20
	s.appendNumbered(1, payloadCount)
	return payloadCount
}

// rawFetches records the batches that a machine requests of one log.
type rawFetches struct {
	ranges         rangeset.Set
	sizeBytes      uint64
	bytesByAddress map[string]uint64
	// maxSizeBytes is the longest request.
	maxSizeBytes uint64
}

// recordRawFetches also drops the frames for which isDropped is true.
func (m *machine) recordRawFetches(isDropped func(frameType protocol.Type, address string) bool) *rawFetches {
	log, fetches := m.script.readLatestProjection().ID(), &rawFetches{bytesByAddress: map[string]uint64{}}
	m.filterFrame = func(frameType protocol.Type, address string, body []byte) bool {
		if isDropped(frameType, address) {
			return false
		}
		var fetch protocol.FetchRequest
		if frameType == protocol.TypeFetch && json.Unmarshal(body, &fetch) == nil && fetch.Mode == protocol.FetchRaw && fetch.Log == log {
			fetches.ranges = fetches.ranges.Add(fetch.Range)
			fetches.sizeBytes += fetch.Range.Length()
			fetches.bytesByAddress[address] += fetch.Range.Length()
			fetches.maxSizeBytes = max(fetches.maxSizeBytes, fetch.Range.Length())
		}
		return true
	}
	return fetches
}

func TestLongGapIsCopiedOnceInStripesFromBothPeers(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		payloadCount := s.missManySegments()
		fetches := s.c.recordRawFetches(func(protocol.Type, string) bool { return false })
		s.c.start()
		s.waitUntilComplete(s.c)
		expectEqual(s, "fetched bytes", fetches.sizeBytes, fetches.ranges.Length())
		for _, peer := range []*machine{s.a, s.b} {
			if actual := fetches.bytesByAddress[peer.host.Address]; actual < fetches.sizeBytes/4 {
				s.Fatalf("%s supplied %d of %d bytes, expected at least a quarter", peer, actual, fetches.sizeBytes)
			}
		}
		if limit := uint64(3 * numberedPayloadBytes); fetches.maxSizeBytes > limit {
			s.Fatalf("a stripe had %d bytes, expected at most %d", fetches.maxSizeBytes, limit)
		}
		s.expectIntact(s.c, payloadCount)
	})
}

func TestLongGapIsCopiedFromPeersThatListNoSegments(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		payloadCount := s.missManySegments()
		fetches := s.c.recordRawFetches(func(frameType protocol.Type, _ string) bool { return frameType == protocol.TypeListPacks })
		s.c.start()
		s.waitUntilComplete(s.c)
		expectEqual(s, "fetched bytes", fetches.sizeBytes, fetches.ranges.Length())
		s.expectIntact(s.c, payloadCount)
	})
}

func TestStripesOfASourceThatStopsSendingComeFromTheOther(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		payloadCount := s.missManySegments()
		var fetches *rawFetches
		fetches = s.c.recordRawFetches(func(frameType protocol.Type, address string) bool {
			return frameType == protocol.TypeFetch && address == s.a.host.Address && fetches.sizeBytes > 10*numberedPayloadBytes
		})
		s.c.start()
		s.waitUntilComplete(s.c)
		s.c.filterFrame = nil
		s.expectIntact(s.c, payloadCount)
	})
}

// missMostOfAWindow leaves c stopped, without 20 payloads of a window that has room for more. Its log disks hold logPackCount packs.
func (s *script) missMostOfAWindow(logPackCount uint64) {
	const packBytes = 4 * testPackBytes
	s.addArchiveDisks(packBytes, s.machines...)
	s.c.kill()
	s.waitForMembers(s.a, s.b)
	s.appendNumbered(1, 20)
	configureArchive := s.c.configureStore
	s.c.configureStore = func(config *storage.Config) {
		configureArchive(config)
		config.SegmentBytes = numberedPayloadBytes
	}
	for _, directory := range diskDirectories {
		s.c.disks.SetCapacity(directory, logPackCount*packBytes/uint64(len(diskDirectories)))
	}
}

func TestP5RepairLeavesASmallLogDiskToAppends(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.missMostOfAWindow(3)
		fetches := s.c.recordFetches()
		s.c.start()
		s.waitUntilComplete(s.c)
		expectEqual(s, "bytes that moved as batches", fetches.batchBytes, 0)
		s.expectIntact(s.c, 20)
	})
}

func TestRepairWithSpareLogSpaceWaitsForNoPack(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.missMostOfAWindow(10)
		s.preventPacks(s.a, s.b)
		s.c.start()
		s.waitUntilComplete(s.c)
		s.expectIntact(s.c, 20)
	})
}

func TestRepairOntoASmallLogDiskEndsIfNoPeerCanPack(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.missMostOfAWindow(3)
		s.preventPacks(s.a, s.b)
		s.c.start()
		s.sleep(90 * time.Second)
		s.waitUntilComplete(s.c)
		s.expectIntact(s.c, 20)
	})
}

// preventPacks leaves the archive disks of machines without space.
func (s *script) preventPacks(machines ...*machine) {
	for _, m := range machines {
		for _, directory := range archiveDirectories {
			m.disks.SetCapacity(directory, m.disks.UsedBytes(directory)+3*reserveBytes)
		}
	}
}
