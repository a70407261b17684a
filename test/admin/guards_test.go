//go:build long

package admin_test

import (
	"bytes"
	"errors"
	"fmt"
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

func restartWithEmptyRegistry(t *testing.T, c *deploymenttest.Cluster) {
	t.Helper()
	c.Kill("registry-0")
	testutil.RequireNoError(t, os.RemoveAll(c.JoinPath("registry")))
	c.Restart("registry-0")
}

func TestFormatWaitsWhileTheRegistryIsEmpty(t *testing.T) {
	t.Parallel()
	const name = "h1-s0"
	c := deploymenttest.Start(t, deploymenttest.Config{})
	restartWithEmptyRegistry(t, c)
	c.ExpectFailure("is empty now", "admin", "init-registry")
	c.Kill(name)
	directory := c.FindNode(name).ListDataDirectories()[0]
	testutil.RequireNoError(t, os.Rename(directory, directory+".unmounted"))
	c.Run(append(c.BuildNodeArguments(name), "--format-only")...)
	if _, err := os.Stat(filepath.Join(directory, "identity")); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("Stat(identity) = %v, expected no format without the last-copy check", err)
	}
}

func TestRebuildLeavesOutADestroyedChain(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{HostCount: 6})
	chains := c.FetchClusterMap().Chains
	arguments := []string{"admin", "rebuild-registry"}
	for _, server := range chains[1].Servers {
		c.Kill(server.Name)
		testutil.RequireNoError(t, os.RemoveAll(c.FindNode(server.Name).ListDataDirectories()[0]))
		arguments = append(arguments, "--lost", server.Name)
	}
	restartWithEmptyRegistry(t, c)
	c.ExpectFailure("--accept-data-loss", arguments...)
	c.Run(append(arguments, "--accept-data-loss")...)
	for _, server := range chains[0].Servers {
		c.WaitForStatus(server.Name, "serving", func(s protocol.ServerStatus) bool { return s.IsServing })
	}
	for _, server := range chains[1].Servers {
		c.Run(append(c.BuildNodeArguments(server.Name), "--format-only")...)
	}
	for _, server := range chains[1].Servers {
		c.Restart(server.Name)
	}
	// The first client has cached the destroyed epoch 1.
	c.Client = c.NewClient(c.Directory.AdminTokenFile())
	c.WaitUntilHealthy()
}

func TestReinstalledChainAnswersForTheSlotsThatItHandedOver(t *testing.T) {
	t.Parallel()
	const lostName = "run/object"
	c := deploymenttest.Start(t, deploymenttest.Config{HostCount: 6})
	_, err := c.Client.PutObject(t.Context(), lostName, strings.NewReader("lost"))
	testutil.RequireNoError(t, err)
	slot := cluster.ComputeSlot([]byte(lostName))
	destroyed := c.FetchClusterMap().Chains[c.FetchClusterMap().SlotOwner(slot)]
	c.Run("admin", "set-weight", fmt.Sprint(destroyed.ID), "0")
	c.WaitUntil(func() error {
		if c.FetchClusterMap().SlotOwner(slot) == destroyed.ID {
			return fmt.Errorf("chain %d still owns slot %d", destroyed.ID, slot)
		}
		return nil
	})
	handedOver := c.FetchClusterMap()
	c.WaitForStatus(handedOver.Chains[1-destroyed.ID].Servers[0].Name, "the handover", func(s protocol.ServerStatus) bool { return s.MapVersion >= handedOver.Version })
	arguments := []string{"admin", "rebuild-registry", "--accept-data-loss"}
	for _, server := range destroyed.Servers {
		c.Kill(server.Name)
		testutil.RequireNoError(t, os.RemoveAll(c.FindNode(server.Name).ListDataDirectories()[0]))
		arguments = append(arguments, "--lost", server.Name)
	}
	restartWithEmptyRegistry(t, c)
	c.Run(arguments...)
	for _, server := range destroyed.Servers {
		c.Run(append(c.BuildNodeArguments(server.Name), "--format-only")...)
	}
	for _, server := range destroyed.Servers {
		c.Restart(server.Name)
	}
	c.Client = c.NewClient(c.Directory.AdminTokenFile())
	c.WaitUntilHealthy()
	_, err = c.Client.PutObject(t.Context(), lostName, strings.NewReader("other bytes"))
	testutil.RequireNoError(t, err)
}

func TestBackupFromBeforeInitializationCannotResetTheCluster(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	firstMap := c.FetchClusterMap()
	restoreBackup := func() {
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(string(c.Directory), "initialized")))
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(string(c.Directory), "first-map.json"), firstMap.Encode(), 0o600))
	}
	content, err := os.ReadFile(c.JoinPath("cluster.toml"))
	testutil.RequireNoError(t, err)
	port := c.FindNode("h2-s0").Port
	edited := strings.Replace(string(content), fmt.Sprint("port = ", port), fmt.Sprint("port = ", port+2), 1)
	testutil.RequireNoError(t, os.WriteFile(c.JoinPath("cluster.toml"), []byte(edited), 0o600))
	restoreBackup()
	c.ExpectFailure("address is fixed", "init", "cluster.toml")

	restoreBackup()
	restartWithEmptyRegistry(t, c)
	c.ExpectFailure("rebuild-registry", "admin", "init-registry")

	// While no node runs, only the operator knows whether the cluster is new.
	restoreBackup()
	for _, node := range slices.Concat(c.Inventory.Servers, c.Inventory.Registry.Nodes) {
		c.Kill(node.Name)
	}
	c.ExpectFailure("--replace-first-map", "init", "cluster.toml")
	if actual, err := c.Directory.ReadFirstMap(); err != nil || !bytes.Equal(actual.Encode(), firstMap.Encode()) {
		t.Fatalf("first map after the refusal = %+v, %v; expected no change", actual, err)
	}
	expectText(t, c.Run("init", "cluster.toml", "--replace-first-map"), "chain 0:")
	c.Run("init", "cluster.toml")
}

func TestVerifyRestoresDeletedMetadataFiles(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{DiskCount: 2, ArchiveDiskCount: 2, DisablesScrubber: true})
	node := c.FindNode("h2-s0")
	for _, directory := range []string{node.ListDataDirectories()[1], node.ListArchiveDirectories()[0]} {
		for _, file := range []string{"cluster-map", "projections/0000000001", "identity.copy"} {
			path := filepath.Join(directory, file)
			c.WaitUntil(func() error { return os.Remove(path) })
			// A file does not count as missing until its write has returned.
			c.WaitUntil(func() error {
				if output := c.Run("verify"); !strings.Contains(output, "repaired") {
					return fmt.Errorf("output without %s = %q, expected a repair", path, output)
				}
				return nil
			})
			c.WaitUntil(func() error {
				_, err := os.Stat(path)
				return err
			})
		}
	}
	if output := c.Run("verify"); strings.Contains(output, "repaired") {
		t.Errorf("output with 3 copies on 4 disks = %q, expected no repair", output)
	}
}

func TestVerifyRepairsTheMetadataFiles(t *testing.T) {
	t.Parallel()
	const name = "h2-s0"
	c := deploymenttest.Start(t, deploymenttest.Config{DisablesScrubber: true})
	directory := c.FindNode(name).ListDataDirectories()[0]
	expectedContents := map[string][]byte{}
	for _, file := range []string{"cluster-map", "projections/0000000001", "identity", "identity.copy"} {
		path := filepath.Join(directory, file)
		c.WaitUntil(func() (err error) {
			expectedContents[path], err = os.ReadFile(path)
			return err
		})
		damaged := slices.Clone(expectedContents[path])
		damaged[len(damaged)/2] ^= 1
		testutil.RequireNoError(t, os.WriteFile(path, damaged, 0o600))
	}
	if output := c.Run("verify"); !strings.Contains(output, "repaired") {
		t.Errorf("output = %q, expected a repair", output)
	}
	for path, expected := range expectedContents {
		if actual, err := os.ReadFile(path); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("%s is still damaged; error: %v", path, err)
		}
	}
}

func TestVerifyFailsForAnotherServerAtTheAddress(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{HostCount: 4, SpareCount: 1})
	m := c.FetchClusterMap()
	member, spare := m.Chains[0].Servers[2], m.Spares[0]
	c.WaitForStatus(spare.Name, "has a map", func(s protocol.ServerStatus) bool { return s.MapVersion > 0 })
	c.Kill(member.Name)
	c.Restart(spare.Name, "--listen", member.Address)
	c.WaitUntil(func() error {
		output, err := c.TryProgram(c.JoinPath("chainstore"), "verify", "--timeout", "2s")
		if err == nil {
			t.Fatalf("verify succeeded: %s", output)
		}
		if !strings.Contains(output+err.Error(), "answers at its address") {
			return err
		}
		return nil
	})
}
