//go:build linux && long

package admin_test

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// divergenceDuration covers an election and one registry poll of every server.
const divergenceDuration = 10 * time.Second

// TestRegistryIsRebuiltAfterAMajorityRollback gives two registry nodes old disks while the
// third keeps running. etcd may then diverge or exit, and the system promises only correct
// answers and a rebuild, whichever of those happens.
func TestRegistryIsRebuiltAfterAMajorityRollback(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{RegistryCount: 3})
	load := c.StartLoad()
	majority := c.Inventory.Registry.Nodes[:2]
	endFault := load.Recorder.StartFault("a majority of the registry is rolled back")
	restartMajority := func(changeDirectory func(directory string)) {
		c.Kill(majority[0].Name, majority[1].Name)
		for _, node := range majority {
			changeDirectory(node.ListDataDirectories()[0])
		}
		for _, node := range majority {
			c.Restart(node.Name)
		}
	}
	restores := map[string]func(){}
	restartMajority(func(directory string) { restores[directory] = clustertest.SnapshotRegistry(t, directory) })
	for _, name := range firstServers {
		c.Restart(name)
		c.WaitUntilHealthy()
	}
	expectedHistory, err := c.Client.Epochs(t.Context(), 0)
	testutil.RequireNoError(t, err)

	restartMajority(func(directory string) { restores[directory]() })
	time.Sleep(divergenceDuration)
	load.WaitForProgress()

	replaceRegistry(t, c)
	c.Run("admin", "rebuild-registry")
	c.Restart(firstServers[0])
	c.WaitUntilHealthy()
	endFault()
	actualHistory, err := c.Client.Epochs(t.Context(), 0)
	testutil.RequireNoError(t, err)
	if last := len(expectedHistory) - 1; len(actualHistory) <= len(expectedHistory) || actualHistory[last].ID() != expectedHistory[last].ID() {
		t.Errorf("history of %d epochs does not continue epoch %v", len(actualHistory), expectedHistory[last].ID())
	}
	load.Finish()
}
