//go:build exclusive

package cluster_test

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/scenario"
	"github.com/rivenmoor/chainstore/internal/testing/scenario/faultproxy"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestLongReadUsesEveryMemberAndNeedsOnlyTheTail(t *testing.T) {
	t.Parallel()
	runCluster(t, scenario.Layout{Chains: 1, HasProxies: true}, func(f *fixture) {
		stored := f.Client.PutObject(f.ctx, "object", 1, 5*protocol.StripeBytes)
		expectDownload := func() {
			if downloaded := f.Client.GetObject(f.ctx, "object"); downloaded.Error != "" || downloaded.Result != stored.Result {
				t.Errorf("download = %v, expected %+v", &downloaded, stored.Result)
			}
		}
		expectDownload()
		for _, name := range f.members {
			status, err := f.FetchServerStatus(f.ctx, name)
			f.check(err)
			if status.Counters.ReadBytes == 0 {
				t.Errorf("%s served no byte, expected a stripe", name)
			}
		}

		heal := f.DisturbLinks(faultproxy.Partition([]string{scenario.OrdinaryClients}, f.members[:2])...)
		defer func() { f.check(heal()) }()
		expectDownload()
	})
}
