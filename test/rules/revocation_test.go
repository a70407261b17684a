//go:build long

package rules

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

func TestRestartedServerLearnsARevocationWithoutItsPeers(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.changeMap(func(next *cluster.Map) { next.Chains[0].FindServer("c").State = cluster.ServerDrained })
		s.waitForMembers(s.a, s.b)
		s.sleep(settleDuration)
		s.killAll()
		s.changeMap(func(next *cluster.Map) { next.RevokedTokens = []string{"0123456789abcdef"} })
		s.c.start()
		s.sleep(5 * time.Second)
		expectEqual(s, "map version", s.c.getStatus().MapVersion, s.readMap().Version)
	})
}
