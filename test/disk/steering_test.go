//go:build linux && long

package disk

import (
	"fmt"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/ops/admin"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

const steeredPrefixCount = 600

// countPrefixesOfFirstChain appends to each of steeredPrefixCount prefixes from a new client, once
// every server has the latest map.
func (f *fixture) countPrefixesOfFirstChain() (prefixCount int) {
	testutil.WaitUntil(f.t, "the servers have one map", func() error {
		status, err := f.store.Status(f.t.Context())
		for _, server := range status.Servers {
			if server.MapVersion != status.MapVersion {
				return fmt.Errorf("%s has map version %d, expected %d", server.Name, server.MapVersion, status.MapVersion)
			}
		}
		return err
	})
	store := clustertest.OpenClient(f.t, f.ClientConfig())
	for number := range steeredPrefixCount {
		receipt, err := store.Append(f.t.Context(), fmt.Sprint("steered-", number), []byte("data"), client.Pinned())
		testutil.RequireNoError(f.t, err)
		if name, _ := record.ParseFileName(receipt.File); name.Chain == 0 {
			prefixCount++
		}
	}
	return prefixCount
}

// Two servers of chain 0 have a small disk.
func TestFullerChainGetsLessNewData(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "tmpfs", 2, localcluster.Config{Chains: 2, Disks: 1})
	if actual := f.countPrefixesOfFirstChain(); actual < steeredPrefixCount*45/100 {
		t.Errorf("the empty chain 0 takes %d of %d prefixes, expected half", actual, steeredPrefixCount)
	}
	f.appendBlobs(160)
	testutil.WaitUntil(t, "the head publishes its chain's use", func() error {
		status, err := f.store.Status(t.Context())
		if err == nil && (status.Chains[0].UsedPercent < 40 || status.Chains[1].UsedPercent != 0) {
			return fmt.Errorf("used_percent = %d and %d, expected at least 40 and 0", status.Chains[0].UsedPercent, status.Chains[1].UsedPercent)
		}
		return err
	})
	if actual := f.countPrefixesOfFirstChain(); actual == 0 || actual > steeredPrefixCount*35/100 {
		t.Errorf("chain 0 takes %d of %d prefixes, expected about a quarter", actual, steeredPrefixCount)
	}
}

func TestChainOfWeightZeroTakesNoNewDataAndStaysReadable(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "tmpfs", 0, localcluster.Config{Chains: 2, Disks: 1})
	f.appendBlobs(3)
	session, err := admin.NewSession(f.ClientConfig())
	testutil.RequireNoError(t, err)
	defer session.Close()
	setWeight := func(chain uint32, weight float64) error {
		_, err := session.Apply(t.Context(), admin.Change{Plan: func(s admin.Snapshot) (*admin.Plan, error) { return admin.PlanWeight(s, chain, weight) }})
		return err
	}
	testutil.RequireNoError(t, setWeight(0, 0))
	if actual := f.countPrefixesOfFirstChain(); actual != 0 {
		t.Errorf("chain 0 takes %d prefixes, expected none", actual)
	}
	f.checkBlobs()
	for _, refused := range []struct {
		chain  uint32
		weight float64
	}{{1, 0}, {2, 1}, {0, -1}, {0, 1e-6}, {0, 1e9}} {
		if setWeight(refused.chain, refused.weight) == nil {
			t.Errorf("%+v was accepted, expected an error", refused)
		}
	}
	testutil.RequireNoError(t, setWeight(0, 3))
	if actual := f.countPrefixesOfFirstChain(); actual < steeredPrefixCount*70/100 || actual > steeredPrefixCount*80/100 {
		t.Errorf("chain 0 takes %d of %d prefixes, expected three quarters", actual, steeredPrefixCount)
	}
}
