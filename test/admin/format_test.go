//go:build long

package admin_test

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestLogDiskReturnsAfterAFormatWithoutTheRegistry(t *testing.T) {
	t.Parallel()
	const name = "h1-s0"
	c := deploymenttest.Start(t, deploymenttest.Config{ArchiveDiskCount: 1})
	listDisks := func() (ids []string) {
		status := c.WaitForStatus(name, "serving", func(s protocol.ServerStatus) bool { return s.IsServing })
		for _, disk := range status.Disks {
			ids = append(ids, disk.ID+" "+string(disk.State))
		}
		return ids
	}
	expected := listDisks()
	directory := c.FindNode(name).ListDataDirectories()[0]

	c.Kill(name, "registry-0")
	testutil.RequireNoError(t, os.Rename(directory, directory+".unmounted"))
	c.Run(append(c.BuildNodeArguments(name), "--format-only")...)
	testutil.RequireNoError(t, os.Rename(directory, directory+".hidden"))
	testutil.RequireNoError(t, os.Rename(directory+".unmounted", directory))
	c.Restart("registry-0")
	c.Restart(name)
	if actual := listDisks(); !slices.Equal(actual, expected) {
		t.Errorf("disks = %q, expected %q", actual, expected)
	}

	// A later start without the mount uncovers the marker of the cancelled format.
	c.Kill(name)
	testutil.RequireNoError(t, errors.Join(os.Rename(directory, directory+".unmounted"), os.Rename(directory+".hidden", directory)))
	c.ExpectFailure("mount the disks", c.BuildNodeArguments(name)...)
}

func TestFormatAcceptsALossThatTheServerHasNotStored(t *testing.T) {
	t.Parallel()
	const name = "h1-s0"
	c := deploymenttest.Start(t, deploymenttest.Config{ArchiveDiskCount: 2})
	directories := c.FindNode(name).ListArchiveDirectories()
	disks := c.WaitForStatus(name, "serving", func(s protocol.ServerStatus) bool { return s.IsServing }).Disks
	lostID := disks[slices.IndexFunc(disks, func(disk protocol.DiskStatus) bool { return disk.Path == directories[0] })].ID
	c.Kill(name)
	// A server may commit another map first.
	c.WaitUntil(func() error {
		next := c.FetchClusterMap().Next()
		next.FindServer(name).LostDisks = []string{lostID}
		return c.Client.ChangeClusterMap(t.Context(), next)
	})

	testutil.RequireNoError(t, errors.Join(os.RemoveAll(directories[0]), os.Rename(directories[1], directories[1]+".unmounted")))
	c.ExpectFailure(directories[1], append(c.BuildNodeArguments(name), "--format-only")...)
	testutil.RequireNoError(t, os.Rename(directories[1]+".unmounted", directories[1]))
	c.FormatAndRestart(name)
	c.WaitForStatus(name, "3 disks, none of them lost or missing", func(s protocol.ServerStatus) bool {
		return len(s.Disks) == 3 && !slices.ContainsFunc(s.Disks, func(disk protocol.DiskStatus) bool { return disk.ID == lostID || disk.State == protocol.DiskMissing })
	})
}
