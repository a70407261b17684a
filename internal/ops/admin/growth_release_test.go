package admin

import (
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

func TestAddedServersMustReadTheMapFormat(t *testing.T) {
	for mapFormat, expectsRefusal := range map[int]bool{0: true, cluster.HandoverFormat: true, cluster.LatestFormat: false} {
		s := buildSnapshot()
		s.Map.MinimumFormat = cluster.LatestFormat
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

func TestAddedServersMustBeOfASupportedRelease(t *testing.T) {
	s := buildSnapshot()
	s.Statuses["x"].MapFormat = cluster.HandoverFormat
	if _, err := PlanAddSpares(s, buildServers("x")); err == nil || !strings.Contains(err.Error(), "x runs a release before") {
		t.Errorf("error = %v, expected the refusal of the release", err)
	}
}
