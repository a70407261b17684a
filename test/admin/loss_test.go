//go:build linux && long

package admin_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

var firstServers = []string{"h0-s0", "h1-s0", "h2-s0"}

// statAbsentObject returns the answer to a request that needs proof of absence.
func statAbsentObject(t *testing.T, c *deploymenttest.Cluster, name string) error {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := c.Client.StatObject(ctx, name)
	return err
}

func waitForProofOfAbsence(t *testing.T, c *deploymenttest.Cluster, name string) {
	t.Helper()
	c.WaitUntil(func() error {
		if err := statAbsentObject(t, c, name); !errors.Is(err, client.ErrNotFound) {
			return fmt.Errorf("error = %w, expected %w", err, client.ErrNotFound)
		}
		return nil
	})
}

func TestDeclaringServerLostMakesSealFinal(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{HostCount: 4, SpareCount: 1})
	servers := c.FetchClusterMap().Chains[0].Servers
	lost := servers[0].Name
	load := c.StartLoad()
	c.ExpectFailure("still answers", "admin", "declare-lost", "server", lost, "--accept-data-loss")

	endFault := load.Recorder.StartFault("a chain crashes and one server stays down")
	c.Kill(lost, servers[1].Name, servers[2].Name)
	c.Restart(servers[1].Name)
	c.Restart(servers[2].Name)
	c.WaitForStatus(servers[1].Name, "a provisional seal", func(s protocol.ServerStatus) bool {
		return s.IsServing && len(s.Projection.Seals) > 0 && !s.Projection.Seals[0].IsFinal()
	})
	if err := statAbsentObject(t, c, "absent"); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("error under a provisional seal = %v, expected %v", err, client.ErrUnavailable)
	}
	expectText(t, c.Run("status"), "declare-lost server "+lost+" --accept-data-loss")
	c.ExpectFailure("may hold the last copy", "admin", "declare-lost", "server", lost)
	expectText(t, c.Run("admin", "declare-lost", "server", lost, "--accept-data-loss"), "replaces it automatically")
	if actual := c.Run("status"); strings.Contains(actual, "declare-lost") {
		t.Errorf("status = %q, expected no further declaration", actual)
	}
	waitForProofOfAbsence(t, c, "absent")
	endFault()

	c.Run("admin", "replace", lost, "--wait", "1m")
	c.Restart(lost)
	c.ExpectFailure("never reused", "admin", "add-spare", lost)
	load.Finish()
	if status := c.WaitForStatus(servers[1].Name, "serving", func(s protocol.ServerStatus) bool { return s.IsServing }); status.Projection.FindMember(lost) >= 0 {
		t.Errorf("members = %+v, expected none called %s", status.Projection.Members, lost)
	}
	expectIntactReplicas(t, c)
}

func TestRangeIsDeclaredLostAndWaived(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	_, err := c.Client.PutObject(t.Context(), "destroyed", strings.NewReader("first content"))
	testutil.RequireNoError(t, err)
	var destroyedFiles []string
	for _, server := range c.Inventory.Servers {
		destroyedFiles = append(destroyedFiles, listSegments(t, server.ListDataDirectories()[0])...)
	}
	c.Run("admin", "drain", "h0")
	c.Run("admin", "undrain", "h0")
	survivor, err := c.Client.Append(t.Context(), "survivor", []byte("data"))
	testutil.RequireNoError(t, err)
	c.ExpectFailure("no range", "admin", "declare-lost", "range", "0")

	// Every copy of the first log and everything derived from it disappears.
	c.Kill(firstServers...)
	for _, path := range destroyedFiles {
		testutil.RequireNoError(t, os.RemoveAll(filepath.Dir(path)))
	}
	catalogs, err := filepath.Glob(c.JoinPath("disk1", "*", "catalog*"))
	testutil.RequireNoError(t, err)
	for _, path := range catalogs {
		testutil.RequireNoError(t, os.RemoveAll(path))
	}
	for _, name := range firstServers {
		c.Restart(name)
	}
	for _, name := range firstServers {
		c.WaitForStatus(name, "serving with missing bytes", func(s protocol.ServerStatus) bool { return s.IsServing && len(s.Missing) > 0 })
	}

	expectText(t, c.Run("admin", "declare-lost", "range", "0"), "has 0 copies")
	for _, name := range firstServers {
		c.WaitForStatus(name, "complete, with only the alarm for the waiver", func(s protocol.ServerStatus) bool {
			return s.IsServing && s.MissingBytes != nil && *s.MissingBytes == 0 && len(s.Alarms) == 1 && strings.Contains(s.Alarms[0], "--waive-proof")
		})
	}
	if err := statAbsentObject(t, c, "destroyed"); err == nil || errors.Is(err, client.ErrNotFound) {
		t.Errorf("error before the waiver = %v, expected no definite answer", err)
	}
	expectText(t, c.Run("admin", "declare-lost", "range", "0", "--waive-proof"), "count as absent")
	waitForProofOfAbsence(t, c, "destroyed")
	c.WaitUntilHealthy()
	_, err = c.Client.PutObject(t.Context(), "destroyed", strings.NewReader("second content"))
	testutil.RequireNoError(t, err)
	_, err = c.Client.ReadReceipt(t.Context(), survivor)
	testutil.RequireNoError(t, err)
	c.StartLoad().Finish()
}

// replaceRegistry destroys every registry node and starts empty ones.
func replaceRegistry(t *testing.T, c *deploymenttest.Cluster) {
	for _, node := range c.Inventory.Registry.Nodes {
		c.Kill(node.Name)
		testutil.RequireNoError(t, os.RemoveAll(node.ListDataDirectories()[0]))
	}
	for _, node := range c.Inventory.Registry.Nodes {
		c.Restart(node.Name)
	}
}

func TestRegistryIsRebuilt(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{HostCount: 6, RegistryCount: 3})
	load := c.StartLoad()
	expectText(t, c.Run("admin", "rebuild-registry"), "nothing to rebuild")
	servers := c.FetchClusterMap().Chains[0].Servers
	c.Run("admin", "drain", servers[0].Name)
	c.Run("admin", "undrain", servers[0].Name)
	expectedMap := c.FetchClusterMap()
	expectedHistory, err := c.Client.Epochs(t.Context(), 0)
	testutil.RequireNoError(t, err)

	endFault := load.Recorder.StartFault("the registry is lost")
	replaceRegistry(t, c)
	load.WaitForProgress()
	c.ExpectFailure("rebuild-registry", "admin", "init-registry")
	c.Kill(servers[1].Name)
	c.ExpectFailure("--lost "+servers[1].Name, "admin", "rebuild-registry")
	c.Restart(servers[1].Name)
	c.WaitForStatus(servers[1].Name, "an answer", func(protocol.ServerStatus) bool { return true })
	expectText(t, c.Run("admin", "rebuild-registry", "--dry-run"), "of 2 chains from 6 servers")

	// An interrupted rebuild has stored the first projection.
	config, err := c.Directory.LoadRegistryConfig()
	testutil.RequireNoError(t, err)
	store, err := etcdregistry.New(config)
	testutil.RequireNoError(t, err)
	defer store.Close()
	_, err = store.Append(registry.ChainStream(0), registry.Entry{Number: 1, Value: expectedHistory[0].Encoded()}, time.Minute)
	testutil.RequireNoError(t, err)

	c.Run("admin", "rebuild-registry")
	endFault()
	c.WaitUntilHealthy()
	if actual, err := store.ReadClusterMap(time.Minute); err != nil || string(actual.Encode()) != string(expectedMap.Encode()) {
		t.Errorf("map = %+v, %v; expected %+v", actual, err, expectedMap)
	}
	entries, err := store.Read(registry.ChainStream(0), 1, len(expectedHistory), time.Minute)
	testutil.RequireNoError(t, err)
	for index, expected := range expectedHistory {
		if index >= len(entries) || string(entries[index].Value) != string(expected.Encoded()) {
			t.Fatalf("the registry lacks epoch %s", expected.ID())
		}
	}
	c.Run("admin", "drain", servers[2].Name)
	load.Finish()
}

func TestRegistryIsRebuiltWithoutLostServer(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	load := c.StartLoad()
	endFault := load.Recorder.StartFault("the registry and a server are lost")
	replaceRegistry(t, c)
	c.Kill("h0-s0")
	expectText(t, c.Run("admin", "rebuild-registry", "--lost", "h0-s0"), "keeps 2 complete copies")
	endFault()
	load.Finish()
}

func TestDiskOfASpareIsDeclaredLost(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{HostCount: 4, SpareCount: 1, DiskCount: 2})
	m := c.FetchClusterMap()
	name := m.Spares[0].Name
	directory := c.FindNode(name).ListDataDirectories()[1]
	c.WaitForStatus(name, "a cluster map", func(s protocol.ServerStatus) bool { return s.MapVersion > 0 })
	c.Kill(name)
	testutil.RequireNoError(t, os.RemoveAll(directory))
	c.Restart(name)
	c.WaitForStatus(name, "a missing disk", func(s protocol.ServerStatus) bool { return s.CheckUnused(m) != nil })
	expectText(t, c.Run("admin", "declare-lost", "disk", name, directory, "--wait", "1m"), "no chain's copies change")
	c.Run("admin", "replace", m.Chains[0].Servers[0].Name)
	c.WaitForStatus(name, "serving", func(s protocol.ServerStatus) bool { return s.IsServing })
}
