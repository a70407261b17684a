//go:build linux && long

package admin_test

import (
	"fmt"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// TestRebuildRecoversFromAForkedHistory starts a lagging server alone after a rollback of
// the registry. Its read-only branch grows longer than the one that has the receipts.
func TestRebuildRecoversFromAForkedHistory(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{RegistryCount: 1})
	registryNode := c.Inventory.Registry.Nodes[0]
	current := firstServers[:2]
	lagging := firstServers[2]
	directory := registryNode.ListDataDirectories()[0]
	receipts := map[string]client.Receipt{}
	appendBlob := func(content string) {
		receipt, err := c.Client.Append(t.Context(), "prefix", []byte(content))
		testutil.RequireNoError(t, err)
		receipts[content] = receipt
	}
	appendBlob("before the backup")
	c.Kill(registryNode.Name, lagging)
	restore := clustertest.SnapshotRegistry(t, directory)
	c.Restart(registryNode.Name)
	appendBlob("after the backup")
	lastEpoch := c.WaitForStatus(current[0], "an answer", func(protocol.ServerStatus) bool { return true }).Projection.Epoch

	c.Kill(registryNode.Name, current[0], current[1])
	restore()
	c.Restart(registryNode.Name)
	// WaitForStatus makes c.Client cache the forked epoch, which it must leave after the rebuild.
	for forkedEpoch := uint64(0); forkedEpoch < lastEpoch+2; {
		c.Restart(lagging)
		forkedEpoch = c.WaitForStatus(lagging, "a read-only epoch", func(status protocol.ServerStatus) bool { return status.IsServing }).Projection.Epoch
	}

	for _, name := range current {
		c.Restart(name)
		c.WaitForStatus(name, "an alarm", func(status protocol.ServerStatus) bool { return len(status.Alarms) > 0 })
	}
	c.ExpectFailure("the registry is not empty", "admin", "rebuild-registry")
	replaceRegistry(t, c)
	expectText(t, c.Run("admin", "rebuild-registry"), lagging+" discards its epochs")
	appendBlob("after the rebuild")
	c.WaitUntilHealthy()

	// The server that discarded its branch must have stored the other one, and serve all receipts alone.
	c.Restart(lagging)
	c.WaitUntilHealthy()
	c.Kill(current...)
	for expected, receipt := range receipts {
		if actual, err := c.Client.ReadReceipt(t.Context(), receipt); err != nil || string(actual) != expected {
			t.Errorf("Read = %q, %v; expected %q", actual, err, expected)
		}
	}
}

// TestRebuildKeepsAChainThatTheHighestMapVersionLacks gives a spare a higher map version than the one that added a chain.
func TestRebuildKeepsAChainThatTheHighestMapVersionLacks(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{HostCount: 7, SpareCount: 4})
	first := c.FetchClusterMap()
	spare := first.Spares[0]
	var addedNames, chainNames []string
	for index, server := range first.Chains[0].Servers {
		addedNames = append(addedNames, first.Spares[index+1].Name)
		chainNames = append(chainNames, server.Name, addedNames[index])
	}
	directory := c.FindNode("registry-0").ListDataDirectories()[0]
	c.Kill("registry-0", spare.Name)
	restore := clustertest.SnapshotRegistry(t, directory)
	c.Restart("registry-0")
	retryCommand := func(arguments ...string) {
		c.WaitUntil(func() error {
			_, err := c.TryProgram("chainstore", arguments...)
			return err
		})
	}
	retryCommand(append([]string{"admin", "add-chain"}, addedNames...)...)
	forkedVersion := c.FetchClusterMap().Version

	c.Kill(append(chainNames, "registry-0")...)
	restore()
	c.Restart("registry-0")
	c.Restart(spare.Name)
	for hours := range forkedVersion + 3 {
		retryCommand("admin", "set-spare-delay", fmt.Sprint(100+hours, "h"), "--endpoints", spare.Address)
	}
	restartWithEmptyRegistry(t, c)
	for _, name := range chainNames {
		c.Restart(name)
	}
	retryCommand("admin", "rebuild-registry")
	expectText(t, c.Run("admin", "map"), `"id":1`)
	c.Run("files")
}
