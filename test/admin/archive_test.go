//go:build linux && long

package admin_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// waitForPacks waits until each archive disk of a server has a pack.
func waitForPacks(c *deploymenttest.Cluster, name string) {
	c.WaitForStatus(name, "a pack on each archive disk", func(protocol.ServerStatus) bool {
		return !slices.ContainsFunc(c.FindNode(name).ListArchiveDirectories(), func(directory string) bool {
			paths, _ := filepath.Glob(filepath.Join(directory, "logs/*/*.pack")) // The pattern is valid.
			return len(paths) == 0
		})
	})
}

func TestArchiveDiskIsReplaced(t *testing.T) {
	t.Parallel()
	const name = "h1-s0"
	c := deploymenttest.Start(t, deploymenttest.Config{ArchiveDiskCount: 2})
	load := c.StartLoad()
	waitForPacks(c, name)
	expectText(t, c.Run("status"), "UNARCHIVED")
	expectText(t, c.Run("status", "--json"), `"unarchived_bytes":`)

	directory := c.FindNode(name).ListArchiveDirectories()[0]
	c.Kill(name)
	testutil.RequireNoError(t, os.RemoveAll(directory))
	c.ExpectFailure("formatting would declare it lost", append(c.BuildNodeArguments(name), "--format-only")...)
	c.Restart(name)
	c.WaitForStatus(name, "a missing archive disk", func(s protocol.ServerStatus) bool {
		return s.IsServing && slices.ContainsFunc(s.Disks, func(disk protocol.DiskStatus) bool { return disk.IsArchive && disk.State == protocol.DiskMissing })
	})
	expectText(t, c.Run("admin", "declare-lost", "disk", name, filepath.Dir(directory), "--wait", "1m"), "complete copies")

	c.Run("admin", "drain", name)
	c.FormatAndRestart(name)
	c.Run("admin", "undrain", name)
	waitForPacks(c, name)
	c.WaitUntilHealthy()
	deploymenttest.ExpectNoFailedAppend(t, load.Finish())
	expectIntactReplicas(t, c)
}

func TestLogDiskIsReplaced(t *testing.T) {
	t.Parallel()
	const name = "h1-s0"
	c := deploymenttest.Start(t, deploymenttest.Config{ArchiveDiskCount: 2})
	load := c.StartLoad()
	waitForPacks(c, name)
	node := c.FindNode(name)
	format := append(c.BuildNodeArguments(name), "--format-only")
	// A pack has its name before it is counted.
	before := c.WaitForStatus(name, "archived bytes", func(s protocol.ServerStatus) bool { return s.IsServing && s.Counters.ArchivedBytes > 0 })

	// With its chain down, the log disk may hold the last copy of what is not archived.
	c.Kill(firstServers...)
	testutil.RequireNoError(t, os.RemoveAll(node.ListDataDirectories()[0]))
	c.ExpectFailure("may hold the last copy", format...)
	for _, other := range []string{"h0-s0", "h2-s0"} {
		c.Restart(other)
	}
	c.Run(append(format, "--format-empty")...)
	c.Restart(name)
	c.WaitUntilHealthy()
	after := c.WaitForStatus(name, "serving", func(s protocol.ServerStatus) bool { return s.IsServing })
	if archivedBytes := before.Counters.ArchivedBytes; archivedBytes == 0 || after.Counters.RepairedBytes > after.StoredBytes-archivedBytes {
		t.Errorf("repaired %d of %d bytes, expected none of the %d that were archived", after.Counters.RepairedBytes, after.StoredBytes, archivedBytes)
	}

	// With the other servers complete, the check passes.
	c.Kill(name)
	testutil.RequireNoError(t, os.RemoveAll(node.ListDataDirectories()[0]))
	load.WaitForProgress()
	// An unmounted archive disk is not formatted with it.
	archiveDirectory := node.ListArchiveDirectories()[1]
	testutil.RequireNoError(t, os.Rename(archiveDirectory, archiveDirectory+".unmounted"))
	c.ExpectFailure("formatting would declare it lost", format...)
	testutil.RequireNoError(t, os.Rename(archiveDirectory+".unmounted", archiveDirectory))
	c.FormatAndRestart(name)
	c.WaitUntilHealthy()
	load.Finish()
	expectIntactReplicas(t, c)
}

func TestDataDirectoriesAreReclassified(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	load := c.StartLoad()
	c.Config.IsReclassified = true
	c.Init()
	for _, server := range c.Inventory.Servers {
		c.Run("admin", "drain", server.Host)
		c.FormatAndRestart(server.Name)
		c.Run("admin", "undrain", server.Host)
		waitForPacks(c, server.Name)
	}
	deploymenttest.ExpectNoFailedAppend(t, load.Finish())
	expectIntactReplicas(t, c)
}
