//go:build exclusive

package cluster_test

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/scenario"
	"github.com/rivenmoor/chainstore/internal/testing/scenario/faultproxy"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Clients cannot reach the tail, but its peers can, so no new epoch ends the wait.
func TestStoredBytesAreReadWhileTheTailIsUnreachable(t *testing.T) {
	t.Parallel()
	runCluster(t, scenario.Layout{Chains: 1, HasProxies: true}, func(f *fixture) {
		appended, err := f.AppendBlob(f.ctx, "stored")
		f.check(err)
		stored := f.Client.PutObject(f.ctx, "object", 1, 1<<20)
		heal := f.DisturbLinks(faultproxy.Partition([]string{scenario.OrdinaryClients}, f.members[2:])...)
		defer func() { f.check(heal()) }()

		blob := appended.Result
		if read := f.Client.Read(f.ctx, blob.Name, blob.Offset, blob.Length); read.Error != "" || len(read.Data) != 1 || read.Data[0].Seed != appended.Seed {
			t.Errorf("read = %v, expected the payload of seed %d", &read, appended.Seed)
		}
		if downloaded := f.Client.GetObject(f.ctx, "object"); downloaded.Error != "" || downloaded.Result != stored.Result {
			t.Errorf("download = %v, expected %+v", &downloaded, stored.Result)
		}
		if read := f.Client.Read(f.ctx, blob.Name, blob.Offset+blob.Length, 1); read.Error != protocol.Unwritten {
			t.Errorf("read beyond the end = %v, expected %q", &read, protocol.Unwritten)
		}
		if listing := f.Client.ListObjects(f.ctx, ""); listing.Error != "" || len(listing.Entries) != 1 {
			t.Errorf("listing = %v, expected one object", &listing)
		}
	})
}
