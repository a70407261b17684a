//go:build linux && long

// Package admin_test runs the procedures of docs/runbook.md against real
// processes under load, and checks the recorded history.
package admin_test

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func expectText(t *testing.T, actual, expected string) {
	t.Helper()
	if !strings.Contains(actual, expected) {
		t.Errorf("output = %q, expected %q in it", actual, expected)
	}
}

// expectIntactReplicas reads every replica from its disks.
func expectIntactReplicas(t *testing.T, c *deploymenttest.Cluster) {
	t.Helper()
	results, err := c.Client.Verify(t.Context(), nil)
	testutil.RequireNoError(t, err)
	for _, result := range results {
		if result.CheckedBytes == 0 || result.DamagedBytes > 0 {
			t.Errorf("verification = %+v, expected data without damage", result)
		}
	}
}

func listSegments(t *testing.T, directory string) (paths []string) {
	t.Helper()
	// The server may remove a temporary file during the walk.
	testutil.RequireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		if strings.HasSuffix(path, ".log") {
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}

func waitForSegments(t *testing.T, c *deploymenttest.Cluster, directory string) {
	t.Helper()
	c.WaitUntil(func() error {
		if len(listSegments(t, directory)) == 0 {
			return fmt.Errorf("%s has no segment", directory)
		}
		return nil
	})
}

func TestRollingRestartFailsNoAppend(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{RegistryCount: 3})
	load := c.StartLoad()
	expectText(t, c.Run("admin", "drain", "h0", "--dry-run"), "from 3 to 2 complete copies (h1-s0, h2-s0)")
	if actual := c.FetchClusterMap().Version; actual != 1 {
		t.Errorf("map version after a dry run = %d, expected 1", actual)
	}
	for index, server := range c.Inventory.Servers {
		c.Run("admin", "drain", server.Host)
		c.ExpectFailure("with 1 complete copy", "admin", "drain", c.Inventory.Servers[(index+1)%cluster.ReplicaCount].Name)
		c.Kill(server.Name)
		load.WaitForProgress()
		c.Restart(server.Name)
		c.Run("admin", "undrain", server.Host)
		c.Restart(c.Inventory.Registry.Nodes[index].Name)
		c.WaitForVoters()
	}
	deploymenttest.ExpectNoFailedAppend(t, load.Finish())
	expectIntactReplicas(t, c)
}

func TestRestartScriptDrainsEachHost(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	script, err := filepath.Abs("../../deploy/restart-hosts.sh")
	testutil.RequireNoError(t, err)
	output, err := c.TryProgram(script, `chainstore status --json >"$1.json"`, "h1")
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	status, err := os.ReadFile(c.JoinPath("h1.json"))
	testutil.RequireNoError(t, err)
	expectText(t, string(status), `"absent":["h1-s0"]`)
}

func TestDiskIsAddedLostAndRepaired(t *testing.T) {
	t.Parallel()
	t.Run("declared before the repair", func(t *testing.T) { checkDiskReplacement(t, false) })
	t.Run("declared after the repair", func(t *testing.T) { checkDiskReplacement(t, true) })
}

func checkDiskReplacement(t *testing.T, waitsForRepair bool) {
	t.Parallel()
	const name = "h1-s0"
	c := deploymenttest.Start(t, deploymenttest.Config{})
	load := c.StartLoad()

	c.Config.DiskCount = 2
	c.Init()
	newDirectory := c.FindNode(name).ListDataDirectories()[1]
	c.Run("admin", "drain", name)
	c.Kill(name)
	c.Run(append(c.BuildNodeArguments(name), "--format-only")...)
	c.Restart(name, "--segment-size", "1MiB")
	c.Run("admin", "undrain", name)
	waitForSegments(t, c, newDirectory)
	c.ExpectFailure("is healthy", "admin", "declare-lost", "disk", name, newDirectory)

	// The disk disappears under the running server.
	before := c.WaitForStatus(name, "serving", func(s protocol.ServerStatus) bool { return s.IsServing })
	testutil.RequireNoError(t, os.Rename(newDirectory, newDirectory+".unmounted"))
	testutil.RequireNoError(t, os.WriteFile(newDirectory, nil, 0o600))
	c.WaitForStatus(name, "a failed disk", func(s protocol.ServerStatus) bool { return s.Disks[1].State == protocol.DiskFailed })
	isRepaired := func(s protocol.ServerStatus) bool {
		return s.Counters.RepairedBytes > before.Counters.RepairedBytes && s.MissingBytes != nil && *s.MissingBytes == 0
	}
	fetchStatus := func() protocol.ServerStatus {
		return c.WaitForStatus(name, "an answer", func(protocol.ServerStatus) bool { return true })
	}
	declaration := []string{"admin", "declare-lost", "disk", name, filepath.Dir(newDirectory)}
	if waitsForRepair {
		c.WaitForStatus(name, "a repair without a declaration", isRepaired)
		expectText(t, c.Run(append(declaration, "--wait", "1m")...), "3 complete copies (h0-s0, h1-s0, h2-s0)")
	} else {
		// The repair runs meanwhile, so only a later status shows that the plan preceded its end.
		// TestR14MemberWithAFailedDiskIsNoCopyUntilItIsRepaired in test/rules blocks the repair, and so checks that in every run.
		plan := c.Run(append(declaration, "--dry-run")...)
		if fetchStatus().Counters.RepairedBytes == before.Counters.RepairedBytes {
			expectText(t, plan, "2 complete copies (h0-s0, h2-s0)")
		}
		c.Run(append(declaration, "--wait", "1m")...)
	}
	if actual := fetchStatus(); !isRepaired(actual) {
		t.Errorf("status after --wait = %+v, expected repaired bytes and none missing", actual)
	}
	load.WaitForProgress()
	after := c.WaitForStatus(name, "one disk", func(s protocol.ServerStatus) bool { return len(s.Disks) == 1 })
	if after.Projection.Epoch != before.Projection.Epoch || after.Counters.RepairedBytes == before.Counters.RepairedBytes {
		t.Errorf("status = %+v, expected a repair within epoch %d", after, before.Projection.Epoch)
	}

	// A new disk replaces it.
	testutil.RequireNoError(t, os.Remove(newDirectory))
	c.Run("admin", "drain", name)
	c.FormatAndRestart(name)
	c.Run("admin", "undrain", name)
	c.WaitForStatus(name, "two healthy disks", func(s protocol.ServerStatus) bool { return len(s.Disks) == 2 && len(s.Alarms) == 0 })
	deploymenttest.ExpectNoFailedAppend(t, load.Finish())
	expectIntactReplicas(t, c)
}

func TestServerKeepsItsNameWithNewDisks(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	load := c.StartLoad()
	c.Kill("h0-s0")
	testutil.RequireNoError(t, os.RemoveAll(c.FindNode("h0-s0").ListDataDirectories()[0]))
	load.WaitForProgress()
	c.FormatAndRestart("h0-s0")
	c.WaitUntilHealthy()
	load.Finish()
	expectIntactReplicas(t, c)

	// With its chain down, an unmounted disk may hold the last copy.
	c.Kill(firstServers...)
	directory := c.FindNode("h1-s0").ListDataDirectories()[0]
	format := append(c.BuildNodeArguments("h1-s0"), "--format-only")
	testutil.RequireNoError(t, os.Rename(directory, directory+".unmounted"))
	c.ExpectFailure("may hold the last copy", format...)
	if _, err := os.Stat(directory); err == nil {
		t.Errorf("%s exists, expected the refused command to create nothing", directory)
	}
	c.Run(append(format, "--format-empty")...)
}

func TestFormatWithoutRegistryIsCheckedAtStart(t *testing.T) {
	t.Parallel()
	const name = "h1-s0"
	c := deploymenttest.Start(t, deploymenttest.Config{})
	directory := c.FindNode(name).ListDataDirectories()[0]
	markerPath := filepath.Join(directory, "format-unchecked")
	waitForLog := func(expected string) {
		c.WaitUntil(func() error {
			if actual, err := os.ReadFile(c.JoinPath("logs", name+".log")); !strings.Contains(string(actual), expected) {
				return errors.Join(err, fmt.Errorf("the log of %s does not contain %q", name, expected))
			}
			return nil
		})
	}

	// With the other servers intact, a new disk joins once the registry answers.
	c.Kill(name)
	c.Kill("registry-0")
	testutil.RequireNoError(t, os.RemoveAll(directory))
	c.FormatAndRestart(name)
	waitForLog("the registry does not answer")
	c.Restart("registry-0")
	c.WaitForStatus(name, "serving", func(s protocol.ServerStatus) bool { return s.IsServing })
	c.WaitUntilHealthy()
	if _, err := os.Stat(markerPath); err == nil {
		t.Errorf("%s exists, expected the server to remove it", markerPath)
	}

	// With its chain down, an unmounted disk may hold the last copy.
	c.Kill(append(slices.Clone(firstServers), "registry-0")...)
	testutil.RequireNoError(t, os.Rename(directory, directory+".unmounted"))
	c.FormatAndRestart(name)
	c.Restart("registry-0")
	waitForLog("may hold the last copy")
	if conn, err := net.Dial("tcp", c.FindNode(name).FormatAddress()); err == nil {
		conn.Close()
		t.Errorf("%s listens, expected it to wait for the check", name)
	}
	c.Run(append(c.BuildNodeArguments(name), "--format-only", "--format-empty")...)
	c.WaitForStatus(name, "an answer", func(protocol.ServerStatus) bool { return true })
}

func TestServerIsReplaced(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	load := c.StartLoad()
	c.ExpectFailure("has no spare", "admin", "replace", "h0-s0")
	c.Config.HostCount++
	c.Init()
	c.ExpectFailure("--format-", c.BuildNodeArguments("h3-s0")...)
	c.ExpectFailure("does not answer", "admin", "add-spare", "h3")
	c.FormatAndRestart("h3-s0")
	c.Client = c.NewClient(c.Directory.AdminTokenFile())
	c.WaitUntil(func() error {
		_, err := c.TryProgram("chainstore", "admin", "add-spare", "h3")
		return err
	})
	expectText(t, c.Run("admin", "replace", "h0-s0", "--wait", "1m"), "h3-s0 joins chain 0, which has 3 complete copies")
	if chain := c.FetchClusterMap().FindChain("h0-s0"); chain != nil {
		t.Errorf("chain = %+v, expected none with the replaced server", chain)
	}
	c.ExpectFailure("holds data of chain 0", "admin", "add-spare", "h0-s0")
	c.Kill("h0-s0")
	deploymenttest.ExpectNoFailedAppend(t, load.Finish())
	expectIntactReplicas(t, c)
}

func TestSpareReplacesAbsentServer(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{HostCount: 4, SpareCount: 1})
	load := c.StartLoad()
	first := c.FetchClusterMap()
	if expected := uint64(4 * 3600); first.SpareDelaySeconds != expected {
		t.Errorf("spare delay = %d s, expected %d", first.SpareDelaySeconds, expected)
	}
	c.Run("admin", "set-spare-delay", "2s")
	absent := first.Chains[0].Servers[0].Name
	c.Kill(absent)
	c.WaitForStatus(first.Spares[0].Name, "serving", func(s protocol.ServerStatus) bool { return s.IsServing })
	c.WaitUntilHealthy()
	expectText(t, c.Run("admin", "map"), `"version":`)
	c.WaitUntil(func() error {
		if chain := c.FetchClusterMap().FindChain(absent); chain != nil {
			return fmt.Errorf("chain = %+v, expected none with %s", chain, absent)
		}
		return nil
	})
	deploymenttest.ExpectNoFailedAppend(t, load.Finish())
	expectIntactReplicas(t, c)
}
