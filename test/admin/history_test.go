//go:build linux && long

package admin_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// storeWithoutLastServer stores an object in an epoch of the first two of servers, and returns that epoch.
func storeWithoutLastServer(t *testing.T, c *deploymenttest.Cluster, servers []string) uint64 {
	c.Kill(servers[2])
	status := c.WaitForStatus(servers[0], "2 members", func(status protocol.ServerStatus) bool { return len(status.Projection.Members) == 2 })
	_, err := c.Client.PutObject(t.Context(), "run/object", strings.NewReader("first"))
	testutil.RequireNoError(t, err)
	return status.Projection.Epoch
}

func TestRebuildRefusesToOmitAnEpochWithALog(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	epoch := storeWithoutLastServer(t, c, firstServers)
	replaceRegistry(t, c)
	c.Kill(firstServers[:2]...)
	directory := c.FindNode(firstServers[0]).ListDataDirectories()[0]
	testutil.RequireNoError(t, os.Remove(filepath.Join(directory, "projections", fmt.Sprintf("%010d", epoch))))
	for _, name := range []string{firstServers[0], firstServers[2]} {
		c.Restart(name)
		c.WaitForStatus(name, "an answer", func(protocol.ServerStatus) bool { return true })
	}
	c.ExpectFailure(fmt.Sprintf("stores epoch %d", epoch), "admin", "rebuild-registry", "--lost", firstServers[1], "--accept-data-loss")
}

func TestLossOfAnEpochsMembersIsReportedUntilItIsWaived(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{HostCount: 5, SpareCount: 2})
	var servers []string
	for _, server := range c.FetchClusterMap().Chains[0].Servers {
		servers = append(servers, server.Name)
	}
	storeWithoutLastServer(t, c, servers)
	c.Kill(servers[:2]...)
	c.Restart(servers[2])
	c.WaitForStatus(servers[2], "an answer", func(protocol.ServerStatus) bool { return true })
	c.Run("admin", "declare-lost", "server", servers[0], servers[1], "--accept-data-loss")
	c.ExpectFailure("was lost with their members", "verify")
	c.WaitForStatus(servers[2], "an epoch with both spares", func(status protocol.ServerStatus) bool {
		return status.IsServing && len(status.Projection.Members) == len(servers)
	})
	c.ExpectFailure("was lost with their members", "verify")
	expectText(t, c.Run("status"), "chainstore admin declare-lost range 0 --waive-proof")
	expectText(t, c.Run("admin", "declare-lost", "range", "0", "--waive-proof"), "count as absent")
	c.WaitUntilHealthy()
	_, err := c.Client.PutObject(t.Context(), "run/object", strings.NewReader("other"))
	testutil.RequireNoError(t, err)
}
