//go:build linux && long

package disk

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

var archivePath = flag.String("write-archive", "", "write the data directories of a new cluster to this file, such as testdata/format-4.zip")

// content is everything that a client can read from a cluster.
type content struct {
	Files      []client.File
	Chunks     map[string][]client.Chunk
	Blobs      []client.Blob
	Objects    []client.Object
	ObjectData map[string][]byte
}

// archiveDescription is expected.json in an archive.
type archiveDescription struct {
	ClusterID string
	Content   content
	// Receipts holds the receipt of each idempotency key, whose blob is the key itself.
	Receipts map[string]client.Receipt
	// Reservation has only its first byte written.
	Reservation client.Receipt
	// LostRanges are those of the cluster map, which is not restored.
	LostRanges []cluster.LostRange `json:",omitempty"`
	// HasWaiver is true if a projection waives LostRanges.
	HasWaiver bool `json:",omitempty"`
}

const archivePrefix = "archive"

func readContent(t *testing.T, store *client.Client) content {
	found := content{Chunks: map[string][]client.Chunk{}, ObjectData: map[string][]byte{}}
	for file, err := range store.ListFiles(t.Context(), archivePrefix) {
		testutil.RequireNoError(t, err)
		found.Files = append(found.Files, file)
		for chunk, err := range store.ListChunks(t.Context(), file.Name) {
			testutil.RequireNoError(t, err)
			data, err := store.Read(t.Context(), file.Name, chunk.Offset, chunk.Length)
			testutil.RequireNoError(t, err)
			found.Chunks[file.Name] = append(found.Chunks[file.Name], chunk)
			found.Blobs = append(found.Blobs, client.Blob{File: file.Name, Offset: chunk.Offset, Data: data})
		}
	}
	for object, err := range store.ListObjects(t.Context(), "") {
		testutil.RequireNoError(t, err)
		reader, err := store.OpenObject(t.Context(), object.Name)
		testutil.RequireNoError(t, err)
		var data bytes.Buffer
		testutil.RequireNoError(t, reader.WriteRange(t.Context(), &data, 0, object.Size))
		found.Objects = append(found.Objects, object)
		found.ObjectData[object.Name] = data.Bytes()
	}
	return found
}

func appendKeyed(t *testing.T, store *client.Client, key string) client.Receipt {
	receipt, err := store.Append(t.Context(), archivePrefix, []byte(key), client.WithIdempotencyKey(key))
	testutil.RequireNoError(t, err)
	return receipt
}

// TestEarlierFormatsAreReadable starts servers on each archive in testdata. An archive
// is never changed or removed: a release that changes the format adds another.
func TestEarlierFormatsAreReadable(t *testing.T) {
	t.Parallel()
	paths := listFiles(t, "testdata/*.zip")
	if len(paths) == 0 {
		t.Fatal("testdata has no archive")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { checkArchive(t, path, 0) })
		t.Run(filepath.Base(path)+" in packs", func(t *testing.T) { checkArchive(t, path, 2) })
	}
}

func TestStoredFooterCopyReplacesADestroyedFooter(t *testing.T) {
	t.Parallel()
	directory, expected := extractArchive(t, "testdata/format-5.zip")
	var destroyedCount int
	for _, path := range listFiles(t, directory, "server-*/disk-0/logs/*/*.log") {
		data, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		if bytes.Count(data, []byte("CSRU")) == 2 {
			clear(data[len(data)-4096:])
			testutil.RequireNoError(t, os.WriteFile(path, data, 0o600))
			destroyedCount++
		}
	}
	if destroyedCount != cluster.ReplicaCount {
		t.Fatalf("%d segments have a copy of their footer, expected %d", destroyedCount, cluster.ReplicaCount)
	}
	processes := clustertest.Start(t, localcluster.Config{Directory: directory})
	if difference := cmp.Diff(expected.Content, readContent(t, clustertest.OpenClient(t, processes.ClientConfig()))); difference != "" {
		t.Errorf("content differs (-expected +actual):\n%s", difference)
	}
	if output, err := os.ReadFile(processes.LogPath("server-0")); err != nil || bytes.Contains(output, []byte("invalid log bytes")) {
		t.Errorf("log of server-0 = %s, %v; expected no invalid log bytes", output, err)
	}
}

// waitUntilPacked waits until every server has moved all committed batches into packs.
func waitUntilPacked(t *testing.T, store *client.Client) {
	t.Helper()
	testutil.WaitUntilTrue(t, "every server has packed its committed batches", func() bool {
		status, err := store.Status(t.Context())
		return err == nil && !slices.ContainsFunc(status.Servers, func(server client.ServerStatus) bool {
			return server.UnarchivedBytes == nil || *server.UnarchivedBytes > 0
		})
	})
}

// checkArchive gives the servers at least archiveDiskCount archive disks, and reads once they have packed everything.
func checkArchive(t *testing.T, path string, archiveDiskCount int) {
	directory, expected := extractArchive(t, path)
	processes := clustertest.Start(t, localcluster.Config{Directory: directory, ArchiveDisks: archiveDiskCount})
	store := clustertest.OpenClient(t, processes.ClientConfig())
	if archiveDiskCount > 0 {
		waitUntilPacked(t, store)
		if len(listFiles(t, directory, "server-0/archive-*/logs/*/*.pack")) == 0 {
			t.Error("server-0 has no pack")
		}
	}
	if difference := cmp.Diff(expected.Content, readContent(t, store)); difference != "" {
		t.Errorf("content differs (-expected +actual):\n%s", difference)
	}
	expectWritableAndIntact(t, store, expected)
	// A rebuild or a repair would hide that a file is no longer understood.
	status, err := store.Status(t.Context())
	testutil.RequireNoError(t, err)
	for _, server := range status.Servers {
		output, err := os.ReadFile(processes.LogPath(server.Name))
		if err != nil || bytes.Contains(output, []byte("rebuilding")) || server.Counters.RepairedBytes > 0 {
			t.Errorf("%s rebuilt a file or repaired %d bytes: %v", server.Name, server.Counters.RepairedBytes, err)
		}
	}
}

// expectWritableAndIntact repeats the keys of expected, writes into its reservation and verifies every replica.
func expectWritableAndIntact(t *testing.T, store *client.Client, expected archiveDescription) {
	for key, receipt := range expected.Receipts {
		actual := appendKeyed(t, store, key)
		actual.Copies = receipt.Copies
		if actual != receipt {
			t.Errorf("receipt of key %q = %+v, expected %+v", key, actual, receipt)
		}
	}
	_, err := store.Write(t.Context(), expected.Reservation.File, expected.Reservation.Offset+1, []byte{1})
	testutil.RequireNoError(t, err)
	results, err := store.Verify(t.Context(), func(client.VerifyResult) {})
	testutil.RequireNoError(t, err)
	for _, result := range results {
		if !result.Done || result.DamagedBytes > 0 {
			t.Errorf("verification = %+v, expected no damage", result)
		}
	}
}

// extractArchive returns a cluster directory without a registry, which the servers fill again.
func extractArchive(t *testing.T, path string) (directory string, description archiveDescription) {
	directory = t.TempDir()
	archive, err := zip.OpenReader(path)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, errors.Join(os.CopyFS(directory, archive), archive.Close()))
	encoded, err := os.ReadFile(filepath.Join(directory, "expected.json"))
	testutil.RequireNoError(t, errors.Join(err, json.Unmarshal(encoded, &description)))
	layout := fmt.Appendf(nil, `{"cluster_id": %q, "chains": %d, "disks": 1, "archive_disks": %d, "registry_nodes": 1}`,
		description.ClusterID, len(listFiles(t, directory, "server-*"))/cluster.ReplicaCount, len(listFiles(t, directory, "server-0/archive-*")))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "layout.json"), layout, 0o600))

	// A stored map has the ports of the original cluster, so it is only decoded.
	for _, disk := range listFiles(t, directory, "server-*/disk-0") {
		store, err := storage.Open(storage.Config{
			ClusterID: description.ClusterID, ServerName: filepath.Base(filepath.Dir(disk)), Directories: []string{disk},
			Runtime: platform.System{}, FileSystem: filesystem.OS{}, ReserveBytes: 1 << 20,
		})
		testutil.RequireNoError(t, err)
		_, err = cluster.DecodeMap(store.LoadClusterMap())
		testutil.RequireNoError(t, errors.Join(err, store.Close()))
	}
	for _, path := range listFiles(t, directory, "server-*/*/cluster-map") {
		testutil.RequireNoError(t, os.Remove(path))
	}
	return directory, description
}

// TestWriteArchive stores every record kind in several epochs, and kills the servers
// while the last segments are open. The earlier epochs are in packs, whose segments the last ones overwrite.
func TestWriteArchive(t *testing.T) {
	if *archivePath == "" {
		t.Skip("set -write-archive to add an archive")
	}
	processes := clustertest.Start(t, localcluster.Config{Chains: 2, ArchiveDisks: 1, RegistryNodes: 1, ServerArguments: []string{"--segment-size", "64KiB", "--pack-size", "1MiB"}})
	store := clustertest.OpenClient(t, processes.ClientConfig())
	ctx := t.Context()
	description := archiveDescription{ClusterID: processes.ClusterID(), Receipts: map[string]client.Receipt{}}
	// In the second round chain 0 is full, so it stores redirects for its keys. This reserve leaves it able to join.
	space, err := filesystem.OS{}.MeasureSpace(processes.Directory())
	testutil.RequireNoError(t, err)
	for round, arguments := range [][]string{nil, {"--reserve", fmt.Sprint(space.AvailableBytes)}, nil} {
		testutil.RequireNoError(t, errors.Join(processes.Restart("server-0", arguments...), processes.Restart("server-3")))
		testutil.RequireNoError(t, processes.WaitUntilHealthy(ctx))
		var redirectCount int
		for number := range 5 {
			key := fmt.Sprintf("key-%d-%d", round, number)
			description.Receipts[key] = appendKeyed(t, store, key)
			digest := record.ComputeKey(archivePrefix, key)
			name, _ := record.ParseFileName(description.Receipts[key].File)
			if clusterMap, err := store.ClusterMap(ctx); err == nil && clusterMap.SlotOwner(cluster.ComputeSlot(digest[:])) != name.Chain {
				redirectCount++
			}
		}
		if arguments != nil {
			if redirectCount == 0 {
				t.Fatal("no key was redirected")
			}
			continue
		}
		_, err := store.PutObject(ctx, fmt.Sprintf("runs/%d/résumé.txt", round), bytes.NewReader([]byte("a small object")))
		testutil.RequireNoError(t, err)
		_, err = store.Append(ctx, archivePrefix+"/plain", []byte("a blob without a key"))
		testutil.RequireNoError(t, err)
		description.Reservation, err = store.Reserve(ctx, archivePrefix, 100)
		testutil.RequireNoError(t, err)
		_, err = store.Write(ctx, description.Reservation.File, description.Reservation.Offset, []byte{7})
		testutil.RequireNoError(t, err)
		if round == 0 {
			// Both are larger than one checksum block.
			_, err = store.Append(ctx, archivePrefix, generateBlob(1)[:66_000])
			testutil.RequireNoError(t, err)
			_, err = store.PutObject(ctx, "large", bytes.NewReader(generateBlob(2)[:66_000]))
			testutil.RequireNoError(t, err)
		}
	}
	reuseSegments(t, processes, store)
	description.Content = readContent(t, store)
	processes.Stop()
	writeArchive(t, processes.Directory(), description)
}

// reuseSegments appends until a segment of server-0 has overwritten an archived one, and is still open.
func reuseSegments(t *testing.T, processes *localcluster.Cluster, store *client.Client) {
	for number := range 1000 {
		_, err := store.Append(t.Context(), fmt.Sprintf("%s/filler-%d", archivePrefix, number%4), bytes.Repeat([]byte{byte(number)}, 3000))
		testutil.RequireNoError(t, err)
		if number%100 == 0 {
			time.Sleep(time.Second)
		}
		for _, path := range listFiles(t, processes.Directory(), "server-0/disk-0/logs/*/*.log") {
			if data, _ := os.ReadFile(path); len(data) > 4096 && bytes.HasPrefix(data[len(data)-4096:], []byte("CSRU")) { // The archiver may have deleted it.
				return
			}
		}
	}
	t.Fatal("no segment was reused")
}

func writeArchive(t *testing.T, directory string, description archiveDescription) {
	for _, pattern := range []string{"logs", "registry-*", "*.json", "*lock*", "server-*/*/ballast", "server-*/*/reserve-*"} {
		for _, path := range listFiles(t, directory, pattern) {
			testutil.RequireNoError(t, os.RemoveAll(path))
		}
	}
	encoded, err := json.Marshal(description)
	testutil.RequireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(directory, "expected.json"), encoded, 0o600)))
	var data bytes.Buffer
	archive := zip.NewWriter(&data)
	testutil.RequireNoError(t, errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close()))
	testutil.RequireNoError(t, os.WriteFile(*archivePath, data.Bytes(), 0o600))
}
