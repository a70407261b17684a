//go:build linux && long

package admin_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
)

// The recorded load checks that names stay write-once and keys keep their receipts.
func TestSlotsPassBackAndForthAcrossARegistryRebuild(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{HostCount: 6})
	load := c.StartLoad()
	closeChain := func(chain int) {
		c.Run("admin", "set-weight", fmt.Sprint(1-chain), "1")
		c.Run("admin", "set-weight", fmt.Sprint(chain), "0")
		c.WaitUntil(func() error {
			status, err := c.Client.Status(t.Context())
			if err == nil && status.Chains[1-chain].SlotCount != cluster.SlotCount {
				err = fmt.Errorf("chain %d has %d slots, expected none", chain, status.Chains[chain].SlotCount)
			}
			return err
		})
		load.WaitForProgress()
	}
	load.WaitForProgress()
	closeChain(0)

	endFault := load.Recorder.StartFault("the registry is rebuilt")
	replaceRegistry(t, c)
	c.Run("admin", "rebuild-registry")
	c.WaitUntilHealthy()
	endFault()
	closeChain(1)

	_, earlier := c.FetchClusterMap().TraceSlot(0)
	if !slices.EqualFunc(earlier, []uint32{0, 1}, func(tenure cluster.Tenure, chain uint32) bool { return tenure.Chain == chain }) {
		t.Errorf("earlier owners of slot 0 = %v, expected chains 0 and 1", earlier)
	}
	load.Finish()
}
