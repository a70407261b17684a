//go:build long

package admin_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestRebuildDropsOnlyTheDeclaredLossesOfADestroyedChain(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{HostCount: 6})
	servers := c.FetchClusterMap().Chains[1].Servers
	var declared *cluster.Map
	// A server may commit another map first.
	c.WaitUntil(func() error {
		declared = c.FetchClusterMap().Next()
		for index := range declared.Chains {
			declared.Chains[index].LostRanges = []cluster.LostRange{{Epoch: 1, Range: rangeset.Range{End: 1 << 20}, WaiveProof: true}}
			declared.Chains[index].WaivedEpochs = []uint64{1}
		}
		return c.Client.ChangeClusterMap(t.Context(), declared)
	})
	c.WaitForStatus(declared.Chains[0].Servers[0].Name, "the declaration", func(s protocol.ServerStatus) bool { return s.MapVersion >= declared.Version })
	arguments := []string{"admin", "rebuild-registry", "--accept-data-loss"}
	for _, server := range servers {
		c.Kill(server.Name)
		testutil.RequireNoError(t, os.RemoveAll(c.FindNode(server.Name).ListDataDirectories()[0]))
		arguments = append(arguments, "--lost", server.Name)
	}
	restartWithEmptyRegistry(t, c)
	c.Run(arguments...)
	c.WaitForStatus(declared.Chains[0].Servers[0].Name, "serving", func(s protocol.ServerStatus) bool { return s.IsServing })
	c.WaitUntil(func() error {
		for chainID, expected := range []int{1, 0} {
			if chain := c.FetchClusterMap().Chains[chainID]; len(chain.LostRanges) != expected || len(chain.WaivedEpochs) != expected {
				return fmt.Errorf("chain %d: lost_ranges=%v waived_epochs=%v, expected %d of each", chainID, chain.LostRanges, chain.WaivedEpochs, expected)
			}
		}
		return nil
	})
}

func TestRebuildAcceptsAMissingArchiveDisk(t *testing.T) {
	t.Parallel()
	const name, expected = "h1-s0", "before the rebuild"
	c := deploymenttest.Start(t, deploymenttest.Config{ArchiveDiskCount: 2})
	receipt, err := c.Client.Append(t.Context(), "prefix", []byte(expected))
	testutil.RequireNoError(t, err)
	c.Kill(name)
	testutil.RequireNoError(t, os.RemoveAll(c.FindNode(name).ListArchiveDirectories()[0]))
	c.Restart(name)
	c.WaitForStatus(name, "serving", func(s protocol.ServerStatus) bool { return s.IsServing })
	restartWithEmptyRegistry(t, c)

	c.Run("admin", "rebuild-registry")
	_, err = c.Client.Append(t.Context(), "prefix", []byte("after the rebuild"))
	testutil.RequireNoError(t, err)
	if actual, err := c.Client.ReadReceipt(t.Context(), receipt); err != nil || string(actual) != expected {
		t.Errorf("Read = %q, %v; expected %q", actual, err, expected)
	}
}

func TestRebuiltMapSupersedesVersionsThatOnlyALostServerKnew(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	returning, lost := firstServers[:2], firstServers[2]
	c.Kill(returning...)
	c.WaitForStatus(lost, "a one-member epoch", func(s protocol.ServerStatus) bool { return s.IsServing && !s.Projection.IsWritable() })
	for hours := range 5 {
		c.Run("admin", "set-spare-delay", fmt.Sprint(100+hours, "h"))
		c.Restart(lost)
		// This makes c.Client cache the map and the epoch.
		c.WaitForStatus(lost, "serving", func(s protocol.ServerStatus) bool { return s.IsServing })
	}
	c.Kill(lost)
	restartWithEmptyRegistry(t, c)
	for _, name := range returning {
		c.Restart(name)
		c.WaitForStatus(name, "an answer", func(protocol.ServerStatus) bool { return true })
	}

	c.Run("admin", "rebuild-registry", "--lost", lost, "--accept-data-loss")
	_, err := c.Client.Append(t.Context(), "prefix", []byte("after the rebuild"))
	testutil.RequireNoError(t, err)
}
