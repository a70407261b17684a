package handover

import (
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
)

func TestReferralsShareOneFetchOfTheOwnersMap(t *testing.T) {
	servertest.RunCase(t, "two referrals", func(t *testing.T) {
		f := newFixture(t)
		resolver := NewResolver(f.buildConfig())
		for range 2 {
			_ = resolver.ReferToOwner(cluster.SlotRole{Owner: 1})
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		if expected := f.clusterMap.Chains[1].UsableServers(); !reflect.DeepEqual(f.mapSources, expected) {
			t.Errorf("servers asked for the map = %v, expected %v", f.mapSources, expected)
		}
	})
}
