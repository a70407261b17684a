package admin

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

func TestAddedServersMustReadTheMapFormat(t *testing.T) {
	for mapFormat, expectsRefusal := range map[int]bool{0: true, cluster.RevocationListFormat: true, cluster.HandoverFormat: false} {
		s := buildSnapshot()
		s.Map.MinimumFormat = cluster.HandoverFormat
		for _, status := range s.Statuses {
			status.MapFormat = mapFormat
		}
		_, chainError := PlanAddChains(s, buildServers("x", "y", "z"))
		_, spareError := PlanAddSpares(s, buildServers("x"))
		if (chainError != nil) != expectsRefusal || (spareError != nil) != expectsRefusal {
			t.Errorf("map_format=%d: errors = %v and %v, expected refusal=%t", mapFormat, chainError, spareError, expectsRefusal)
		}
	}
}
