package repository_test

import (
	"encoding/json"
	"flag"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

var fixturePath = flag.String("write-fixture", "", "directory in which TestWriteFixture stores a mirror of the current format")

// fixtureBlob is an acknowledged write.
type fixtureBlob struct {
	File    string `json:"file"`
	Offset  uint64 `json:"offset"`
	Content string `json:"content"`
}

// fixture is a copy of a directory of testdata. Its first blob is in a chunk and in a pack of epoch 1.
// The last one is a write to a reservation of that epoch, and only in a chunk of a later one.
type fixture struct {
	directory  string
	store      objectstore.Store
	keys       repository.Keys
	repository *repository.Repository
	blobs      []fixtureBlob
	// options holds the flags of readBlob.
	options repository.FileRange
}

func loadFixture(t *testing.T, name string) *fixture {
	f := &fixture{directory: t.TempDir()}
	testutil.RequireNoError(t, os.CopyFS(f.directory, os.DirFS(filepath.Join("testdata", name, "store"))))
	f.store = objectstore.NewDirectory(f.directory)
	content, err := os.ReadFile(filepath.Join("testdata", name, "test-only.key"))
	testutil.RequireNoError(t, err)
	f.keys, err = repository.ParseKeys(content)
	testutil.RequireNoError(t, err)
	content, err = os.ReadFile(filepath.Join("testdata", name, "blobs.json"))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, json.Unmarshal(content, &f.blobs))
	roots, err := repository.ListRoots(t.Context(), f.store)
	testutil.RequireNoError(t, err)
	f.repository, err = repository.Open(t.Context(), f.store, f.keys, roots[0])
	testutil.RequireNoError(t, err)
	return f
}

func (f *fixture) listKeys(t *testing.T, kind layout.Kind) (keys []layout.Key) {
	testutil.RequireNoError(t, f.repository.List(t.Context(), kind.Prefix(), func(entry repository.Entry) { keys = append(keys, entry.Key) }))
	if len(keys) == 0 {
		t.Fatalf("the fixture has no object in %s", kind)
	}
	return keys
}

func (f *fixture) locate(key layout.Key) string {
	return filepath.Join(f.directory, f.repository.Root.Prefix(), key.String())
}

// readBlob returns the output, and the warnings on one line each.
func (f *fixture) readBlob(t *testing.T, store objectstore.Store, blob fixtureBlob) (content, warnings string, err error) {
	var output strings.Builder
	target := f.options
	target.File, target.Offset, target.Length = blob.File, blob.Offset, uint64(len(blob.Content))
	err = repository.ReadFile(t.Context(), store, f.keys, target, &output, func(warning error) { warnings += warning.Error() + "\n" })
	return output.String(), warnings, err
}

func (f *fixture) checkBlobs(t *testing.T) {
	t.Helper()
	for _, blob := range f.blobs {
		if actual, warnings, err := f.readBlob(t, f.store, blob); err != nil || warnings != "" || actual != blob.Content {
			t.Errorf("read of %+v = %q, %v, with the warnings %q", blob, actual, err, warnings)
		}
	}
}

func TestEveryFormatVersionIsReadable(t *testing.T) {
	entries, err := os.ReadDir("testdata")
	testutil.RequireNoError(t, err)
	for _, entry := range slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return !strings.HasPrefix(entry.Name(), "version-") }) {
		t.Run(entry.Name(), func(t *testing.T) {
			f, ctx := loadFixture(t, entry.Name()), t.Context()
			f.checkBlobs(t)
			for _, key := range f.listKeys(t, layout.KindChunk) {
				testutil.RequireNoError(t, f.repository.ReadChunk(ctx, key, func(*batch.Batch) {}))
			}
			for _, key := range f.listKeys(t, layout.KindVerified) {
				var record layout.PackRecord
				testutil.RequireNoError(t, f.repository.ReadJSON(ctx, key, &record))
				testutil.RequireNoError(t, f.repository.VerifyPack(ctx, key.LocatePack(), record))
			}
			var checkpoint layout.Checkpoint
			testutil.RequireNoError(t, f.repository.ReadJSON(ctx, f.listKeys(t, layout.KindCheckpoint)[0], &checkpoint))
			m, _, err := f.repository.ReadLatestMap(ctx)
			if err != nil || m.Mirror == nil || m.Version < checkpoint.MapVersion || len(checkpoint.SecondRound) != len(m.Chains) || checkpoint.FirstRound[0].Epoch.Number == 0 {
				t.Errorf("map = %+v, %v, and checkpoint = %+v; expected a mirrored map and a position for each of its chains", m, err, checkpoint)
			}
		})
	}
}

func TestWriteFixture(t *testing.T) {
	if *fixturePath == "" {
		t.Skip("needs -write-fixture")
	}
	ctx, store, copied := t.Context(), t.TempDir(), filepath.Join(*fixturePath, "store")
	cluster := clustertest.StartHTTP(t, localcluster.Config{Chains: 1, RegistryNodes: 1, ArchiveDisks: 1})
	testutil.RequireNoError(t, cluster.StartMirror(ctx, "--store", store))
	var blobs []fixtureBlob
	addBlob := func(content string, write func([]byte) (client.Receipt, error)) {
		receipt, err := write([]byte(content))
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, cluster.Client.WaitUntilMirrored(ctx))
		blobs = append(blobs, fixtureBlob{receipt.File, uint64(receipt.Offset), content})
	}
	appendBlob := func(content []byte) (client.Receipt, error) { return cluster.Client.Append(ctx, "lab/camera", content) }
	reservation, err := cluster.Client.Reserve(ctx, "lab/reserved", 100)
	testutil.RequireNoError(t, err)
	cluster.PutObject(t, "lab/object", []byte("an object"))
	addBlob("first", appendBlob)
	// The copy keeps the chunks that a pack is about to replace.
	testutil.RequireNoError(t, os.CopyFS(copied, os.DirFS(store)))
	// The next blob starts in the second block of the pack.
	addBlob(strings.Repeat("padding ", 520), appendBlob)
	addBlob("second", appendBlob)
	cluster.KillTails(t)
	// Its receipt follows the epoch change.
	addBlob("third", appendBlob)
	addBlob("reserved", func(content []byte) (client.Receipt, error) {
		return cluster.Client.Write(ctx, reservation.File, reservation.Offset, content)
	})
	testutil.WaitUntilTrue(t, "the mirror has a pack and a checkpoint", func() bool {
		records, _ := filepath.Glob(store + "/*/*/verified/*/*/*[0-9a-f]")
		checkpoints, _ := filepath.Glob(store + "/*/*/checkpoints/*[0-9a-f]")
		return len(records) > 0 && len(checkpoints) > 0
	})
	cluster.Stop()
	testutil.RequireNoError(t, exec.Command("cp", "-R", store+"/.", copied).Run())
	key, err := os.ReadFile(cluster.MirrorEscrowKeyFile())
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(*fixturePath, "test-only.key"), key, 0o644))
	encoded, _ := json.MarshalIndent(blobs, "", "  ") // It has only plain fields.
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(*fixturePath, "blobs.json"), append(encoded, '\n'), 0o644))
}
