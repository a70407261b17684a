//go:build long

package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/mirror/agent"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// mirrorShell is a shell whose cluster has a mirror in the directory store.
type mirrorShell struct {
	*shell
	config localcluster.Config
	store  string
	blobs  map[client.Receipt]string
}

func startMirroredCluster(t *testing.T, chainCount int) *mirrorShell {
	s := &mirrorShell{store: t.TempDir(), blobs: map[client.Receipt]string{}, config: localcluster.Config{
		Directory: t.TempDir(), Chains: chainCount, RegistryNodes: 1, ArchiveDisks: 1, ServerArguments: []string{"--pack-size", "16MiB"},
	}}
	s.shell = newShell(t, clustertest.Start(t, s.config))
	s.startAgent()
	return s
}

func (s *mirrorShell) startAgent() {
	s.Helper()
	testutil.RequireNoError(s, s.cluster.StartMirror(s.Context(), "--store", s.store))
}

// newStoreCommand returns a mirror command with the store and the agent's key.
func (s *mirrorShell) newStoreCommand(arguments ...string) *command {
	return s.newCommand(slices.Concat([]string{"mirror"}, arguments, []string{"--store", s.store, "--key-file", s.cluster.MirrorKeyFile()})...)
}

func (s *mirrorShell) newReadCommand(receipt client.Receipt) *command {
	return s.newStoreCommand("read", receipt.File, fmt.Sprint(receipt.Offset), fmt.Sprint(receipt.Length))
}

func (s *mirrorShell) appendMirrored(sizeBytes int) client.Receipt {
	s.Helper()
	content := generateContent(byte(len(s.blobs)), sizeBytes)
	receipt := s.appendBlob(content, "lab/camera")
	s.blobs[receipt] = content
	s.run("mirror", "wait")
	return receipt
}

// checkBlobs permits warnings about damaged objects.
func (s *mirrorShell) checkBlobs() {
	s.Helper()
	for receipt, expected := range s.blobs {
		read := s.newReadCommand(receipt)
		if code := read.waitForExit(); code != 0 || read.stdout.String() != expected {
			s.Fatalf("mirror read of %+v: exit code = %d, %d bytes, stderr = %q; expected the blob", receipt, code, read.stdout.Len(), &read.stderr)
		}
	}
}

// listObjects returns the paths of the store's objects of one kind, or of all if kind is empty.
func (s *mirrorShell) listObjects(kind string) (paths []string) {
	s.Helper()
	testutil.RequireNoError(s, filepath.WalkDir(s.store, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.Contains(path, "/"+kind) && !strings.HasSuffix(path, ".tmp") {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func (s *mirrorShell) waitForStatus(fragment string) {
	s.Helper()
	testutil.WaitUntil(s, "status prints "+fragment, func() error {
		status := s.newCommand("status")
		if status.waitForExit(); !strings.Contains(status.stdout.String(), fragment) {
			return errors.New(status.stdout.String())
		}
		return nil
	})
}

// requireUnmirrored runs a command that must time out, until a tail has answered in time for its error to give reason.
func (s *mirrorShell) requireUnmirrored(reason string, arguments ...string) {
	s.Helper()
	testutil.WaitUntil(s, "the error says "+reason, func() error {
		wait := s.newCommand(arguments...)
		if wait.requireFailure("unavailable"); !strings.Contains(wait.stderr.String(), reason) {
			return errors.New(wait.stderr.String())
		}
		return nil
	})
}

// fillPack appends more than one pack, and waits until the mirror has replaced its chunks.
func (s *mirrorShell) fillPack() {
	s.Helper()
	for range 3 {
		s.appendMirrored(7 << 20)
	}
	testutil.WaitUntilTrue(s, "a pack replaces the first chunk", func() bool {
		return len(s.listObjects("verified/")) > 0 && !slices.ContainsFunc(s.listObjects("chunks/"), func(path string) bool {
			return strings.HasPrefix(filepath.Base(path), "0000000000000000-")
		})
	})
}

func flipMiddleBit(t *testing.T, path string) {
	t.Helper()
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	content[len(content)*3/4] ^= 1
	testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
}

func TestMirrorReturnsEveryReceiptWithoutTheCluster(t *testing.T) {
	t.Parallel()
	s := startMirroredCluster(t, 2)
	reservation := decodeJSON[client.Receipt](t, s.run("reserve", "lab/reserved", "100"))
	s.fillPack()
	for _, name := range []string{"server-0", "server-3"} {
		testutil.RequireNoError(t, s.cluster.Restart(name))
	}
	s.cluster.KillMirror()
	// This write is in a later log than its file's.
	written := decodeJSON[client.Receipt](t, s.newCommand("write", reservation.File, fmt.Sprint(reservation.Offset)).withInput("0123456789").requireSuccess())
	s.blobs[written] = "0123456789"
	s.requireUnmirrored("is not mirrored yet", "mirror", "wait", "--wait", "2s")
	s.startAgent()
	last := s.appendMirrored(100)
	s.waitForStatus("default       0 B")
	s.cluster.Stop()

	s.checkBlobs()
	withEscrow := s.run("mirror", "read", last.File, fmt.Sprint(last.Offset+1), "9", "--store", s.store, "--key-file", s.cluster.MirrorEscrowKeyFile())
	checkEqual(t, "range read with the escrow key", withEscrow, s.blobs[last][1:10])
	last.Length++
	s.newReadCommand(last).requireFailure("unavailable", "does not hold offset")
	for _, path := range s.listObjects("") {
		if content, _ := os.ReadFile(path); strings.Contains(string(content), "lab/camera") {
			t.Errorf("object %s has a name in plain text", path)
		}
	}
}

func TestMirrorNamesTheCauseOfARefusal(t *testing.T) {
	t.Parallel()
	s := startMirroredCluster(t, 1)
	receipt := s.appendMirrored(100)
	s.cluster.KillMirror()
	s.run("mirror", "create-key", "other.key")
	s.newCommand("mirror", "create-key", "other.key").requireFailure("invalid argument", "exists")
	key, escrow := s.cluster.MirrorKeyFile(), s.cluster.MirrorEscrowKeyFile()

	s.newCommand("mirror", "read", receipt.File, "0", "1", "--store", s.store, "--key-file", "other.key").requireFailure("permission denied", "wrong key")
	s.newCommand("mirror", "enable", "--store", s.store, "--key-file", "other.key", "--escrow-key-file", escrow).requireFailure("permission denied", "wrong key")
	s.newStoreCommand("enable", "--escrow-key-file", key).requireFailure("invalid argument", "escrow key equals")
	s.newStoreCommand("enable", "--escrow-key-file", escrow, "--agent", "second=1").requireFailure("invalid argument", "chain 1")
	s.newCommand("mirror", "run", "--store", s.store, "--key-file", "other.key").requireFailure("permission denied", "wrong key")
	s.waitForStatus("wrong key")
	s.requireUnmirrored("wrong key", "mirror", "wait", "--wait", "1s")

	s.newCommand("mirror", "run", "--store", "missing", "--key-file", key).requireFailure("invalid argument", "does not exist")
	foreign := t.TempDir()
	s.newCommand("mirror", "run", "--store", foreign, "--key-file", key).requireFailure("invalid argument", "has no mirror of generation 1")
	testutil.RequireNoError(t, os.CopyFS(filepath.Join(foreign, "other-cluster"), os.DirFS(filepath.Join(s.store, s.cluster.ClusterID()))))
	s.newCommand("mirror", "run", "--store", foreign, "--key-file", key).requireFailure("invalid argument", "holds the mirror of cluster other-cluster")
	s.newCommand("mirror", "enable", "--store", foreign, "--key-file", key, "--escrow-key-file", escrow).requireFailure("invalid argument", "other-cluster")

	s.startAgent()
	s.run("mirror", "wait")
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(s.store, s.cluster.ClusterID(), "00000001", "generation")))
	s.waitForStatus("has no mirror of generation 1")
	s.appendBlob("late", "lab/camera")
	s.requireUnmirrored("has no mirror", "mirror", "wait", "--wait", "2s")

	s.run("mirror", "disable")
	s.newCommand("mirror", "wait").requireFailure("invalid argument", "has no mirror")
}

func TestMirrorCountsOnlyTheStoreThatWasLastEnabled(t *testing.T) {
	t.Parallel()
	s := startMirroredCluster(t, 1)
	s.appendMirrored(100)
	s.run("mirror", "disable")
	// The agent keeps running with the first store.
	s.store = t.TempDir()
	s.newStoreCommand("enable", "--escrow-key-file", s.cluster.MirrorEscrowKeyFile()).waitForExit()
	s.requireUnmirrored("is not the one that", "mirror", "wait", "--wait", "2s")
	s.startAgent()
	s.run("mirror", "wait")
	s.checkBlobs()
}

func TestMirrorNeedsArchiveDisks(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	err := startCluster(t, 1).StartMirror(t.Context(), "--store", store)
	if entries, _ := os.ReadDir(store); err == nil || !strings.Contains(err.Error(), "has no archive disk") || len(entries) > 0 {
		t.Errorf("StartMirror = %v with %d entries in the store, expected a refusal that names the archive disks", err, len(entries))
	}
}

func TestMirrorVerifyReplacesDamagedObjects(t *testing.T) {
	t.Parallel()
	s := startMirroredCluster(t, 1)
	s.fillPack()
	inChunk := s.appendMirrored(200_000)
	s.cluster.KillMirror()
	var damaged []string
	for _, kind := range []string{"packs/", "chunks/", "projections/"} {
		damaged = append(damaged, s.listObjects(kind)...)
	}
	for _, path := range damaged {
		flipMiddleBit(t, path)
	}
	read := s.newReadCommand(inChunk)
	checkEqual(t, "exit code of a read from a damaged chunk", read.waitForExit(), exitCodes["checksum mismatch"])
	checkContains(t, read.stderr.String(), "no intact object", "is damaged")

	verify := s.newStoreCommand("verify", "--full", "--json")
	checkEqual(t, "exit code of verify", verify.waitForExit(), 0)
	result := decodeJSON[[]agent.ChainResult](t, verify.stdout.String())[0]
	if result.MissingBytes != result.CommittedBytes || result.UnrepairedBytes != 0 || len(result.DamagedObjects) != len(damaged) {
		t.Errorf("result = %+v, expected that all bytes were missing in %d damaged objects, and are repaired", result, len(damaged))
	}
	s.checkBlobs()
	checkContains(t, s.newStoreCommand("verify", "--full").requireSuccess(), "intact")
}

func TestCompareMirroredWaitsForTheMirror(t *testing.T) {
	t.Parallel()
	s := startMirroredCluster(t, 1)
	s.run("mirror", "wait")
	s.cluster.KillMirror()
	testutil.RequireNoError(t, os.MkdirAll(filepath.Join(s.directory, "run"), 0o700))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(s.directory, "run", "image"), []byte("pixels"), 0o600))
	s.run("put", "-r", "run", "lab/run")
	s.run("compare", "run", "lab/run")
	s.requireUnmirrored("is not mirrored yet", "compare", "run", "lab/run", "--mirrored", "--mirror-wait", "2s")
	s.startAgent()
	s.run("compare", "run", "lab/run", "--mirrored")
}

func TestMirrorDetectsARolledBackCluster(t *testing.T) {
	t.Parallel()
	s := startMirroredCluster(t, 2)
	reopen := func() { s.cluster = clustertest.Start(t, s.config) }
	s.appendMirrored(100)
	s.cluster.Stop()
	var restorations []func()
	for _, node := range s.cluster.Nodes() {
		if node.Kind == localcluster.KindRegistry {
			restorations = append(restorations, clustertest.SnapshotRegistry(t, node.DataDirectories[0]))
		} else {
			restorations = append(restorations, clustertest.CopyDirectory(t, filepath.Dir(node.DataDirectories[0])))
		}
	}
	reopen()
	s.startAgent()
	s.appendMirrored(200)
	s.cluster.Stop()
	for _, restore := range restorations {
		restore()
	}
	reopen()
	s.appendBlob("after the rollback", "lab/camera")

	listUploads := func() string {
		return strings.Join(slices.DeleteFunc(s.listObjects(""), func(path string) bool { return strings.Contains(path, "/generation/") }), " ")
	}
	before := listUploads()
	s.startAgent()
	s.waitForStatus("the cluster is behind its mirror")
	s.newCommand("status").requireFailure("data lost", "behind its mirror")
	s.newCommand("verify").requireFailure("data lost", "behind its mirror")
	s.newCommand("mirror", "wait").requireFailure("data lost", "behind its mirror")
	verify := s.newStoreCommand("verify")
	checkEqual(t, "exit code of mirror verify", verify.waitForExit(), exitCodes["data lost"])
	checkEqual(t, "objects after the rollback", listUploads(), before)
	s.checkBlobs()

	s.newStoreCommand("enable", "--new-generation", "--escrow-key-file", s.cluster.MirrorEscrowKeyFile()).waitForExit()
	s.appendMirrored(300)
	s.run("status")
	s.checkBlobs()
}
