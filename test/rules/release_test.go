//go:build long

package rules

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// renameKey makes the receiver of body ignore a JSON key.
func renameKey(body []byte, key string) {
	if index := bytes.Index(body, []byte(`"`+key+`":`)); index >= 0 {
		body[index+1] = '_'
	}
}

// imitateUnsupportedRelease makes m state no format of the map, which is less than that of every supported release.
func (m *machine) imitateUnsupportedRelease() {
	m.filterFrame = func(frameType protocol.Type, _ string, body []byte) bool {
		if frameType == protocol.TypeHeartbeat || frameType == protocol.TypeSeal || frameType == protocol.TypeReply && !bytes.Contains(body, []byte(`"sha256"`)) {
			renameKey(body, "map_format")
		}
		return true
	}
}

func hasReleaseAlarm(m *machine) bool {
	return slices.ContainsFunc(m.getStatus().Alarms, func(alarm string) bool {
		return strings.Contains(alarm, "c runs a release before "+cluster.OldestSupportedRelease)
	})
}

func TestServerIsAdmittedBeforeTheUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	runScriptBeforeUpgrade(t, func(s *script) {
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		s.c.start()
		expectEqual(s, "stated log format", s.waitForMembers(s.a, s.b, s.c).StatedLogFormat, cluster.UnambiguousLog)
		s.appendBlob("first")
		expectEqual(s, "a has an alarm", hasReleaseAlarm(s.a), false)
	})
}

func TestUnsupportedReleaseIsRefusedUntilItsUpgrade(t *testing.T) {
	t.Parallel()
	runScriptBeforeUpgrade(t, func(s *script) {
		s.c.kill()
		epoch := s.waitForMembers(s.a, s.b).Epoch
		s.c.imitateUnsupportedRelease()
		s.c.start()
		s.sleep(observationDuration)
		expectEqual(s, "epoch", s.readLatestProjection().Epoch, epoch)
		expectEqual(s, "a has an alarm", hasReleaseAlarm(s.a), true)
		s.appendBlob("first")

		s.c.kill()
		for _, m := range s.machines {
			m.filterFrame = nil
		}
		s.c.start()
		s.waitForMembers(s.a, s.b, s.c)
		expectEqual(s, "a has an alarm", hasReleaseAlarm(s.a), false)
	})
}

// An older server would admit an upgraded one that answers its heartbeats.
func TestUpgradedServerStaysOutOfAChainOfAnUnsupportedRelease(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.c.kill()
		s.b.kill()
		epoch := s.waitForMembers(s.a).Epoch
		s.a.imitateUnsupportedRelease()
		answerCount := 0
		s.c.filterFrame = func(frameType protocol.Type, _ string, body []byte) bool {
			if frameType == protocol.TypeReply && bytes.Contains(body, []byte(`"is_probe_valid"`)) {
				answerCount++
			}
			return true
		}
		s.c.start()
		s.sleep(observationDuration)
		expectEqual(s, "heartbeats that c has answered", answerCount, 0)
		expectEqual(s, "epoch", s.readLatestProjection().Epoch, epoch)
		expectEqual(s, "alarm count of c", len(s.c.getStatus().Alarms), 1)
	})
}

func TestMapFormatRisesOnlyOnceEveryServerReadsIt(t *testing.T) {
	t.Parallel()
	runScriptBeforeUpgrade(t, func(s *script) {
		next := s.readMap().Next()
		next.MinimumFormat = cluster.LatestFormat
		expectRefusal := func(expected string) {
			refusal := s.sendJSON(s.a, protocol.TypeChangeMap, next).expectError(protocol.InvalidArgument)
			expectEqual(s, refusal.Message+" contains "+expected, strings.Contains(refusal.Message, expected), true)
		}
		s.c.filterFrame = func(frameType protocol.Type, _ string, body []byte) bool {
			if frameType == protocol.TypeReply {
				renameKey(body, "map_format")
			}
			return true
		}
		expectRefusal("c runs a release before")
		s.c.filterFrame = nil
		s.c.kill()
		expectRefusal("c must show that it reads format")
		s.c.start()
		s.waitUntil("c has a projection", func() bool { return s.c.getStatus().Projection != nil })
		s.sendJSON(s.a, protocol.TypeChangeMap, next).expectReply()
		expectEqual(s, "format", s.readMap().SelectFormat(), cluster.LatestFormat)
	})
}
