package rules

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
)

func TestR16ForkedMapVersionIsSuperseded(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		waitForMapVersion := func(version uint64) {
			for _, m := range []*machine{s.a, s.b, s.c} {
				s.waitUntil("the server has the map", func() bool { return m.getStatus().MapVersion == version })
			}
		}
		s.changeMap(func(next *cluster.Map) { next.SpareDelaySeconds = 1000 })
		forkedVersion := s.readMap().Version
		waitForMapVersion(forkedVersion)
		s.registry.streams[registry.MapStream] = s.registry.streams[registry.MapStream][:forkedVersion-1]
		s.changeMap(func(next *cluster.Map) { next.SpareDelaySeconds = 2000 })
		waitForMapVersion(forkedVersion + 1)
		expectEqual(s, "spare delay", s.readMap().SpareDelaySeconds, 2000)
	})
}
