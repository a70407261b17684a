//go:build linux && long

package admin_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

var storeFlags = []string{"--store", "store", "--key-file", "escrow.key"}

// mirroredCluster is a deployment with an agent, and the writes that it has acknowledged.
type mirroredCluster struct {
	*deploymenttest.Cluster
	t     *testing.T
	agent *exec.Cmd

	mutex   sync.Mutex
	blobs   []acknowledgedBlob
	objects []acknowledgedObject
	// The first mirroredBlobCount and mirroredObjectCount precede a successful `mirror wait`.
	mirroredBlobCount, mirroredObjectCount int
}

type acknowledgedBlob struct {
	client.Receipt
	content []byte
}

type acknowledgedObject struct {
	name    string
	content []byte
}

func startMirroredCluster(t *testing.T, config deploymenttest.Config) *mirroredCluster {
	config.ArchiveDiskCount = 1
	c := &mirroredCluster{Cluster: deploymenttest.Start(t, config), t: t}
	testutil.RequireNoError(t, os.Mkdir(c.JoinPath("store"), 0o700))
	c.Run("mirror", "create-key", "mirror.key")
	c.Run("mirror", "create-key", "escrow.key")
	c.Run("admin", "token", "create", "mirror.token", "--role", "mirror")
	c.Run("mirror", "enable", "--store", "store", "--key-file", "mirror.key", "--escrow-key-file", "escrow.key")
	c.startAgent()
	t.Cleanup(c.killAgent)
	return c
}

func (c *mirroredCluster) startAgent() {
	c.killAgent()
	log, err := os.OpenFile(c.JoinPath("logs", "agent.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	testutil.RequireNoError(c.t, err)
	defer log.Close()
	c.agent = exec.Command("sh", "-c", `. "$0" && exec ./chainstore mirror run --store store --key-file mirror.key --token-file mirror.token`, c.Directory.EnvironmentFile())
	c.agent.Dir, c.agent.Stderr, c.agent.SysProcAttr = c.JoinPath(), log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	testutil.RequireNoError(c.t, c.agent.Start())
}

func (c *mirroredCluster) killAgent() {
	if c.agent != nil {
		_ = c.agent.Process.Kill() // Fails only if it has exited.
		_ = c.agent.Wait()         // The signal is the expected result.
		c.agent = nil
	}
}

// startWriters appends blobs, puts objects and writes a stream until the result is called.
func (c *mirroredCluster) startWriters() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var group sync.WaitGroup
	for writer := range 4 {
		store := c.NewClient(c.Directory.AdminTokenFile())
		source := rand.NewChaCha8([32]byte{byte(writer)})
		group.Go(func() {
			for sequence := 0; ctx.Err() == nil; sequence++ {
				content := make([]byte, 1+source.Uint64()%100_000)
				_, _ = source.Read(content) // It never fails.
				// A plain append would avoid the chain with the restarted server, which would then lose no blob.
				receipt, err := store.Append(ctx, fmt.Sprintf("lab/camera-%d-%d", writer, sequence%8), content, client.Pinned())
				name := fmt.Sprintf("lab/run/%d-%d", writer, sequence)
				_, putErr := store.PutObject(ctx, name, bytes.NewReader(content))
				c.mutex.Lock()
				if err == nil {
					c.blobs = append(c.blobs, acknowledgedBlob{receipt, content})
				}
				if putErr == nil {
					c.objects = append(c.objects, acknowledgedObject{name, content})
				}
				c.mutex.Unlock()
			}
		})
	}
	return func() {
		cancel()
		group.Wait()
	}
}

func (c *mirroredCluster) countWrites() (blobCount, objectCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.blobs), len(c.objects)
}

func (c *mirroredCluster) waitForWrites(addedCount int) {
	initialCount, _ := c.countWrites()
	c.WaitUntil(func() error {
		if actual, _ := c.countWrites(); actual < initialCount+addedCount {
			return fmt.Errorf("%d appends have succeeded, expected %d", actual, initialCount+addedCount)
		}
		return nil
	})
}

// destroyUnderLoad mirrors some packs, chunks and a stream, lets later writes miss the mirror, and then erases nodes.
func (c *mirroredCluster) destroyUnderLoad(nodes ...string) {
	stop := c.startWriters()
	c.waitForWrites(60)
	c.Restart(c.FetchClusterMap().Chains[0].Servers[1].Name)
	c.runShell(`printf 'first frames' | chainstore stream lab/sensor --frame-size 4`)
	c.waitForWrites(60)
	c.mirroredBlobCount, c.mirroredObjectCount = c.countWrites()
	c.Run("mirror", "wait")
	c.killAgent()
	c.runShell(`printf 'later frames' | chainstore stream lab/sensor --frame-size 4`)
	c.waitForWrites(100)
	c.Kill(nodes...)
	stop()
	c.eraseDisks(nodes...)
}

func (c *mirroredCluster) eraseDisks(nodes ...string) {
	for _, name := range nodes {
		node := c.FindNode(name)
		for _, disk := range slices.Concat(node.Disks, node.ArchiveDisks) {
			testutil.RequireNoError(c.t, os.RemoveAll(filepath.Join(disk, name)))
		}
	}
}

func (c *mirroredCluster) runShell(script string) string {
	c.t.Helper()
	output, err := c.TryProgram("sh", "-c", script)
	if err != nil {
		c.t.Fatalf("%s: %v\n%s", script, err, output)
	}
	return output
}

func (c *mirroredCluster) runUntilSuccess(arguments ...string) {
	c.t.Helper()
	c.WaitUntil(func() error {
		if output, err := c.TryProgram("chainstore", arguments...); err != nil {
			return errors.New(output)
		}
		return nil
	})
}

func (c *mirroredCluster) formatAndStart(names ...string) {
	for _, name := range names {
		c.Run(append(c.BuildNodeArguments(name), "--format-only", "--format-empty")...)
		c.Restart(name)
	}
}

// checkWrites requires each mirrored write exactly, and each later one exactly or as lost. isWaived lets a later object be absent.
func (c *mirroredCluster) checkWrites(isWaived bool) {
	c.t.Helper()
	ctx, lostCount := c.t.Context(), 0
	for index, blob := range c.blobs {
		actual, err := c.Client.Read(ctx, blob.File, blob.Offset, blob.Length)
		if errors.Is(err, client.ErrDataLost) && index >= c.mirroredBlobCount {
			lostCount++
		} else if err != nil || !bytes.Equal(actual, blob.content) {
			c.t.Fatalf("read of blob %d of %d mirrored ones, %+v = %d bytes, %v; expected its content", index, c.mirroredBlobCount, blob.Receipt, len(actual), err)
		}
	}
	if lostCount == 0 {
		c.t.Error("no blob was lost, expected those after the agent's end")
	}
	for index, object := range c.objects {
		if index >= c.mirroredObjectCount && !isWaived {
			break
		}
		var actual bytes.Buffer
		reader, err := c.Client.OpenObject(ctx, object.name)
		if err == nil {
			err = reader.WriteRange(ctx, &actual, 0, int64(len(object.content)))
		}
		isLost := errors.Is(err, client.ErrDataLost) || errors.Is(err, client.ErrNotFound) && client.HasUnidentifiedLoss(err)
		if isLost && index >= c.mirroredObjectCount {
			continue
		}
		if err != nil || !bytes.Equal(actual.Bytes(), object.content) {
			c.t.Fatalf("read of object %d of %d mirrored ones, %s = %d bytes, %v; expected its content", index, c.mirroredObjectCount, object.name, actual.Len(), err)
		}
	}
}

// finishRestore follows the manual from the start of the agent on, and checks the answers before and after the waiver.
func (c *mirroredCluster) finishRestore(chainIDs ...int) {
	c.t.Helper()
	c.Client = c.NewClient(c.Directory.AdminTokenFile())
	c.runShell(`echo during | chainstore append lab/during`)
	c.ExpectFailure("does not report", "admin", "declare-lost", "range", fmt.Sprint(chainIDs[0]), "--waive-proof")
	c.startAgent()
	c.checkWrites(false)
	c.ExpectFailure("was restored from the mirror", "ls", "lab", "--timeout", "3s")
	c.ExpectFailure("unavailable", "cat", "lab/sensor", "--timeout", "3s")
	for _, chainID := range chainIDs {
		c.runUntilSuccess("admin", "declare-lost", "range", fmt.Sprint(chainID), "--waive-proof")
	}
	c.WaitUntilHealthy()
	c.checkWrites(true)
	c.ExpectFailure("data lost", "cat", "lab/sensor")
	if actual := c.runShell(`chainstore cat lab/sensor --allow-incomplete 2>/dev/null`); !strings.HasPrefix(actual, "first frames") {
		c.t.Errorf("stream = %q, expected the mirrored frames first", actual)
	}
	c.Run("put", "cluster.toml", "lab/after")
	c.ExpectFailure("written", "put", "cluster.toml", c.objects[0].name)
	c.Run("mirror", "wait")
	c.Run(slices.Concat([]string{"mirror", "verify", "--full", "--token-file", "mirror.token"}, storeFlags)...)
}

func (c *mirroredCluster) listChainServers(chainID int) (names []string) {
	for _, server := range c.FetchClusterMap().Chains[chainID].Servers {
		names = append(names, server.Name)
	}
	return names
}

func buildRestoreArguments(arguments ...string) []string {
	return slices.Concat([]string{"mirror", "restore"}, arguments, storeFlags)
}

func TestRestoreOfAChainOntoSpares(t *testing.T) {
	t.Parallel()
	c := startMirroredCluster(t, deploymenttest.Config{HostCount: 9, SpareCount: 3})
	var spares []string
	for _, spare := range c.FetchClusterMap().Spares {
		spares = append(spares, spare.Name)
	}
	restore := buildRestoreArguments(append([]string{"--chain", "0"}, spares...)...)
	c.ExpectFailure("still answers", append(restore, "--powered-off")...)
	c.ExpectFailure("still answers", buildRestoreArguments("--chain", "0", "--powered-off")...)
	c.destroyUnderLoad(c.listChainServers(0)...)
	c.ExpectFailure("--powered-off", restore...)
	version := c.FetchClusterMap().Version
	if output := c.Run(append(restore, "--dry-run")...); !strings.Contains(output, "recovery point") || c.FetchClusterMap().Version != version {
		t.Errorf("dry run printed %q, expected the recovery point and no change of the map", output)
	}
	c.Run(append(restore, "--powered-off")...)
	if output := c.Run(append(restore, "--powered-off")...); !strings.Contains(output, "unchanged") {
		t.Errorf("the repeated restore printed %q, expected no change", output)
	}
	c.finishRestore(0)
}

func TestRestoreOfAReinstalledChain(t *testing.T) {
	t.Parallel()
	c := startMirroredCluster(t, deploymenttest.Config{})
	servers := c.listChainServers(0)
	c.destroyUnderLoad(servers...)
	c.formatAndStart(servers...)
	c.runUntilSuccess(buildRestoreArguments("--chain", "0", "--powered-off")...)
	c.finishRestore(0)
}

func TestReinstalledChainReportsNoLossOfWhatTheMirrorHas(t *testing.T) {
	t.Parallel()
	c := startMirroredCluster(t, deploymenttest.Config{})
	servers := c.listChainServers(0)
	c.runShell("echo blob | chainstore append lab/log && chainstore mirror wait")
	c.Kill(servers...)
	c.eraseDisks(servers...)
	c.formatAndStart(servers...)
	c.WaitUntil(func() error {
		if output, _ := c.TryProgram("chainstore", "status"); !strings.Contains(output, "mirror restore --chain 0") {
			return fmt.Errorf("status = %s, expected the advice to restore the chain", output)
		}
		return nil
	})
	c.ExpectFailure("unavailable: ", "verify")
}

func TestSyncStoresAgainWhatARestoreHasLost(t *testing.T) {
	t.Parallel()
	c := startMirroredCluster(t, deploymenttest.Config{})
	servers := c.listChainServers(0)
	c.runShell(`mkdir -p root/run && echo reads >root/run/data && touch root/run/done && echo first | chainstore append lab/log`)
	// These objects outlast the restore, and their lists do not.
	c.Run("put", "-r", "root/run", "lab/marked")
	c.Run("put", "-r", "root/run", "lab/unmarked")
	c.Run("mirror", "wait")
	c.killAgent()
	survivors := []string{"sync root/run lab/marked --marker done --settle 0s", "sync root/run lab/unmarked --assume-complete --settle 0s"}
	for _, command := range survivors {
		c.Run(strings.Fields(command + " --state-dir state --merge")...)
	}
	syncAndCompare := func() {
		c.Run("sync", "root", "lab/runs", "--runs", "--marker", "done", "--settle", "0s", "--state-dir", "state")
		c.Run("compare", "root/run", "lab/runs/run")
		c.runShell(`: >watch.log; timeout 30 chainstore sync root/run lab/files --watch --assume-complete --settle 0s --state-dir state >watch.log 2>&1 &
			while kill -0 $! && [ "$(grep -c '^stored' watch.log)" != 2 ]; do sleep 0.1; done; kill $!; wait`)
		c.Run("compare", "root/run", "lab/files")
	}
	syncAndCompare()
	c.Kill(servers...)
	c.eraseDisks(servers...)
	c.formatAndStart(servers...)
	c.runUntilSuccess(buildRestoreArguments("--chain", "0", "--powered-off")...)
	c.startAgent()
	c.runUntilSuccess("admin", "declare-lost", "range", "0", "--waive-proof")
	c.WaitUntilHealthy()
	c.ExpectFailure("not found", "get", "lab/runs/run/data", "copy")
	syncAndCompare()
	c.runShell("echo late >root/run/late")
	for _, command := range survivors {
		c.ExpectFailure("written", strings.Fields(command+" --state-dir other-state")...)
		c.Run(strings.Fields(command + " --state-dir state")...)
		c.Run("compare", "root/run", strings.Fields(command)[2])
	}
}

func TestRestoreOfASite(t *testing.T) {
	t.Parallel()
	c := startMirroredCluster(t, deploymenttest.Config{HostCount: 6})
	c.Run("admin", "token", "create", "revoked.token", "--role", "read")
	c.Run("admin", "token", "revoke", "revoked.token")
	servers := slices.Concat(c.listChainServers(0), c.listChainServers(1))
	restore := buildRestoreArguments("--site", "--powered-off")
	c.ExpectFailure("expected an empty one", restore...)
	c.destroyUnderLoad(append(servers, "registry-0")...)
	c.Restart("registry-0")
	c.ExpectFailure("rotate-authority", restore...)
	c.Kill("registry-0")
	c.Run("admin", "rotate-authority", "start", "--keep-tokens")
	c.Run("admin", "rotate-authority", "switch")
	c.Run("admin", "rotate-authority", "finish")
	if output := c.Run(buildRestoreArguments("--site", "--dry-run")...); strings.Count(output, "recovery point") != 2 || strings.Contains(output, "refused") {
		t.Errorf("dry run printed %q, expected two recovery points and no refusal", output)
	}
	c.Restart("registry-0")
	c.Run(restore...)
	if output := c.Run(restore...); !strings.Contains(output, "unchanged") {
		t.Errorf("the repeated restore printed %q, expected no change", output)
	}
	c.formatAndStart(servers...)
	c.finishRestore(0, 1)
	c.ExpectFailure("is revoked", "ls", "lab", "--token-file", "revoked.token")
	unknown, err := record.ParseFileName(c.blobs[0].File)
	testutil.RequireNoError(t, err)
	unknown.Epoch.Number += 100
	c.ExpectFailure("data lost", "read", unknown.String(), "0", "1")
	if output := c.Run(slices.Concat([]string{"mirror", "read", c.blobs[0].File, fmt.Sprint(c.blobs[0].Offset), "1"}, storeFlags)...); len(output) > 1 {
		t.Errorf("mirror read printed %q, expected one byte and no warning", output)
	}
}

func TestRestoreNamesTheCauseOfAFailure(t *testing.T) {
	t.Parallel()
	c := startMirroredCluster(t, deploymenttest.Config{})
	c.runShell(`echo blob | chainstore append lab/camera`)
	c.Run("mirror", "wait")
	c.killAgent()
	c.Kill(c.listChainServers(0)...)
	c.runShell(`chainstore mirror create-key other.key && mkdir -p empty foreign/other-cluster/00000001/generation`)
	for _, target := range [][]string{{"--site"}, {"--chain", "0"}} {
		restore := slices.Concat([]string{"mirror", "restore", "--dry-run"}, target)
		c.ExpectFailure("wrong key", append(restore, "--store", "store", "--key-file", "other.key")...)
		c.ExpectFailure("holds the mirror of cluster other-cluster", append(restore, "--store", "foreign", "--key-file", "escrow.key")...)
		c.ExpectFailure("has no mirror", append(restore, "--store", "empty", "--key-file", "escrow.key")...)
	}
	c.runShell(`truncate -s -1 store/*/00000001/chunks/0000/*/0000000000000000-*`)
	if output := c.Run(buildRestoreArguments("--chain", "0", "--dry-run")...); !strings.Contains(output, "is damaged") || !strings.Contains(output, "recovery point is offset 0 ") {
		t.Errorf("dry run printed %q, expected the damaged chunk and a recovery point before it", output)
	}
	c.runShell(`truncate -s -1 store/*/00000001/maps/*`)
	c.ExpectFailure("is damaged", buildRestoreArguments("--site", "--dry-run")...)
}
