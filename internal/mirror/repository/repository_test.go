package repository_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const latestFixture = "version-1"

func generateKeys(t testing.TB) (repository.Keys, []byte) {
	content, err := repository.GenerateKeyFile()
	testutil.RequireNoError(t, err)
	keys, err := repository.ParseKeys(content)
	testutil.RequireNoError(t, err)
	return keys, content
}

// observedStore calls afterListing after each listing of chunks or packs.
type observedStore struct {
	objectstore.Store
	afterListing func()
}

func (s observedStore) List(ctx context.Context, directory string, visit func(objectstore.Object)) error {
	err := s.Store.List(ctx, directory, visit)
	if strings.Contains(directory, "/chunks/") || strings.Contains(directory, "/packs/") {
		s.afterListing()
	}
	return err
}

func TestReadFileSurvivesTheReplacementOfAChunk(t *testing.T) {
	for remainingCount := 1; remainingCount <= 2; remainingCount++ {
		f := loadFixture(t, latestFixture)
		packPath := f.locate(f.listKeys(t, layout.KindPack)[0])
		testutil.RequireNoError(t, os.Rename(packPath, packPath+".tmp"))
		count := 0
		store := observedStore{f.store, func() {
			if count++; count != remainingCount {
				return
			}
			testutil.RequireNoError(t, os.Rename(packPath+".tmp", packPath))
			for _, key := range f.listKeys(t, layout.KindChunk) {
				testutil.RequireNoError(t, f.repository.Delete(t.Context(), key))
			}
		}}
		if actual, _, err := f.readBlob(t, store, f.blobs[0]); err != nil || actual != f.blobs[0].Content {
			t.Errorf("with the replacement after listing %d: read = %q, %v; expected %q", remainingCount, actual, err, f.blobs[0].Content)
		}
	}
}

func TestReadFileIgnoresBytesBeyondAFinalSeal(t *testing.T) {
	for _, isFinal := range []bool{true, false} {
		f := loadFixture(t, latestFixture)
		key := f.listKeys(t, layout.KindProjection)[1]
		second, err := f.repository.ReadProjection(t.Context(), key)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, os.Remove(f.locate(key)))
		second.Seals = []cluster.Seal{{Epoch: 1}}
		if !isFinal {
			second.Seals[0].PendingMembers = []string{"server-0"}
		}
		shortened := cluster.NewProjection(second.Configuration)
		key.Log = shortened.ID()
		testutil.RequireNoError(t, f.repository.Write(t.Context(), key, shortened.Encoded()))

		actual, warnings, err := f.readBlob(t, f.store, f.blobs[0])
		if isFinal && (actual != "" || !errors.Is(err, protocol.Unavailable) || !strings.Contains(warnings, "beyond the final seal")) {
			t.Errorf("final seal: read = %q, %v, with the warnings %q; expected %v and a warning", actual, err, warnings, protocol.Unavailable)
		}
		if isFinal {
			f.options.ReadsBeyondSeal = true
			actual, _, err = f.readBlob(t, f.store, f.blobs[0])
		}
		if err != nil || actual != f.blobs[0].Content {
			t.Errorf("is_final=%t: read beyond the seal = %q, %v; expected %q", isFinal, actual, err, f.blobs[0].Content)
		}
	}
}

func TestReadFileNeverReturnsDamagedBytes(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := loadFixture(t, latestFixture)
		packKey := f.listKeys(t, layout.KindPack)[0]
		for _, key := range append(f.listKeys(t, layout.KindChunk), packKey) {
			content, err := os.ReadFile(f.locate(key))
			testutil.RequireNoError(t, err)
			if index := random.IntN(len(content)); random.IntN(2) == 0 {
				content = content[:index]
			} else {
				content[index] ^= 1 << random.IntN(8)
			}
			testutil.RequireNoError(t, os.WriteFile(f.locate(key), content, 0o600))
		}
		for _, blob := range f.blobs {
			if actual, _, err := f.readBlob(t, f.store, blob); actual != "" || !errors.Is(err, protocol.ChecksumMismatch) {
				t.Errorf("seed=%d: read of %+v = %q, %v; expected %v", seed, blob, actual, err, protocol.ChecksumMismatch)
			}
		}
	}
}

// The first block has the header and the indexes of the first runs. Every block verifies itself, so only its own payloads are lost.
func TestReadFileUsesAPackWithAnInvalidFirstBlock(t *testing.T) {
	f, ctx := loadFixture(t, latestFixture), t.Context()
	for _, key := range f.listKeys(t, layout.KindChunk) {
		testutil.RequireNoError(t, f.repository.Delete(ctx, key))
	}
	key := f.listKeys(t, layout.KindPack)[0]
	var file []byte
	testutil.RequireNoError(t, f.repository.Read(ctx, key, func(content []byte) error {
		file = content
		return nil
	}))
	clear(file[:pack.BlockBytes])
	testutil.RequireNoError(t, os.Remove(f.locate(key)))
	testutil.RequireNoError(t, f.repository.Write(ctx, key, file))
	if actual, _, err := f.readBlob(t, f.store, f.blobs[0]); actual != "" || !errors.Is(err, protocol.ChecksumMismatch) {
		t.Errorf("read from the invalid block = %q, %v; expected %v", actual, err, protocol.ChecksumMismatch)
	}
	if actual, _, err := f.readBlob(t, f.store, f.blobs[2]); err != nil || actual != f.blobs[2].Content {
		t.Errorf("read from a valid block = %q, %v; expected %q", actual, err, f.blobs[2].Content)
	}
}

func TestReadFileRefusesGenerationsThatDisagree(t *testing.T) {
	f, ctx := loadFixture(t, latestFixture), t.Context()
	root := layout.Root{ClusterID: f.repository.Root.ClusterID, Generation: 2}
	escrow, _ := generateKeys(t)
	testutil.RequireNoError(t, repository.Initialize(ctx, f.store, f.keys, escrow, root, 0))
	second, err := repository.Open(ctx, f.store, f.keys, root)
	testutil.RequireNoError(t, err)
	// Its history writes the start of the reservation again, in the first log.
	original := f.blobs[len(f.blobs)-1]
	rewritten := fixtureBlob{original.File, original.Offset, "new"}
	sum, _ := record.ComputeChecksums([]byte(rewritten.Content))
	item := batch.Item{Record: record.Record{Kind: record.KindWrite, Name: original.File, Offset: original.Offset, Length: 3, Checksum: sum}, Payload: []byte(rewritten.Content)}
	built, _ := batch.Build(batch.Header{Log: f.listKeys(t, layout.KindPack)[0].Log}, []batch.Item{item})
	testutil.RequireNoError(t, second.Write(ctx, layout.Key{Kind: layout.KindChunk, Log: built.Log, Range: built.Range()}, repository.CompressChunk(built.Bytes).Bytes))

	if actual, _, err := f.readBlob(t, f.store, original); actual != "" || !errors.Is(err, protocol.InvalidArgument) {
		t.Errorf("read = %q, %v; expected a refusal", actual, err)
	}
	for generation, blob := range []fixtureBlob{f.blobs[0], original, rewritten} {
		f.options.Generation = uint32(generation)
		if actual, _, err := f.readBlob(t, f.store, blob); err != nil || actual != blob.Content {
			t.Errorf("read from generation %d = %q, %v; expected %q", generation, actual, err, blob.Content)
		}
	}
}

// substitutingStore stores the previous upload in place of each later one.
type substitutingStore struct {
	objectstore.Store
	previous []byte
}

func (s *substitutingStore) Put(ctx context.Context, key string, content io.Reader) (err error) {
	uploaded, err := io.ReadAll(content)
	if s.previous == nil {
		s.previous = uploaded
	}
	return errors.Join(err, s.Store.Put(ctx, key, bytes.NewReader(s.previous)))
}

func TestWriteComparesWhatItReadsBack(t *testing.T) {
	f, ctx := loadFixture(t, latestFixture), t.Context()
	r, err := repository.Open(ctx, &substitutingStore{Store: f.store}, f.keys, f.repository.Root)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, r.Write(ctx, layout.Key{Kind: layout.KindCheckpoint}, []byte("first")))
	for index, content := range []string{"other", "fir", "first and more"} {
		if err := r.Write(ctx, layout.Key{Kind: layout.KindCheckpoint, Attempt: uint64(index + 1)}, []byte(content)); !errors.Is(err, protocol.ChecksumMismatch) {
			t.Errorf("Write of %q = %v, expected %v", content, err, protocol.ChecksumMismatch)
		}
	}
	key := f.listKeys(t, layout.KindChunk)[0].LocatePack()
	record, err := r.WritePack(ctx, key, strings.NewReader("other"), 5)
	if !errors.Is(err, protocol.ChecksumMismatch) {
		t.Errorf("WritePack = %v, expected %v", err, protocol.ChecksumMismatch)
	}
	if err := r.VerifyPack(ctx, key, record); !errors.Is(err, protocol.ChecksumMismatch) {
		t.Errorf("VerifyPack = %v, expected %v", err, protocol.ChecksumMismatch)
	}
}

func TestRotationKeepsEarlierObjectsReadable(t *testing.T) {
	f, ctx := loadFixture(t, latestFixture), t.Context()
	next, _ := generateKeys(t)
	escrow, _ := generateKeys(t)
	if err := repository.Initialize(ctx, f.store, next, escrow, f.repository.Root, 7); !errors.Is(err, protocol.PermissionDenied) {
		t.Errorf("Initialize without the earlier key = %v, expected %v", err, protocol.PermissionDenied)
	}
	f.keys = append(next, f.keys...)
	testutil.RequireNoError(t, repository.Initialize(ctx, f.store, f.keys, escrow, f.repository.Root, 7))
	f.checkBlobs(t)

	key := layout.Key{Kind: layout.KindCheckpoint}
	if _, err := repository.OpenForUpload(ctx, f.store, f.keys[1:], f.repository.Root, 7); !errors.Is(err, protocol.PermissionDenied) {
		t.Errorf("OpenForUpload with the retired key = %v, expected %v", err, protocol.PermissionDenied)
	}
	if _, err := repository.OpenForUpload(ctx, f.store, f.keys, f.repository.Root, 100); !errors.Is(err, protocol.InvalidArgument) {
		t.Errorf("OpenForUpload for another store = %v, expected %v", err, protocol.InvalidArgument)
	}
	// What a process with the escrow key writes is for the agent's key too.
	writer, err := repository.OpenForUpload(ctx, f.store, escrow, f.repository.Root, 7)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, writer.WriteJSON(ctx, key, 1))
	reader, err := repository.Open(ctx, f.store, next, f.repository.Root)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, reader.ReadJSON(ctx, key, new(int)))
	if err := f.repository.ReadJSON(ctx, key, new(int)); err == nil {
		t.Error("the earlier key decrypts a new object")
	}
}

// refusingStore has a further directory, which it refuses to list.
type refusingStore struct{ objectstore.Store }

func (s refusingStore) ListDirectories(ctx context.Context, directory string) ([]string, error) {
	if directory == "#recycle/" {
		return nil, protocol.Errorf(protocol.PermissionDenied, "the store refuses access")
	}
	directories, err := s.Store.ListDirectories(ctx, directory)
	if directory == "" {
		directories = append(directories, "#recycle/")
	}
	return directories, err
}

func TestForeignAndEmptyDirectoriesAreNoGenerations(t *testing.T) {
	ctx, directory, root := t.Context(), t.TempDir(), layout.Root{ClusterID: "lab", Generation: 1}
	store := refusingStore{objectstore.NewDirectory(directory)}
	if _, err := repository.ListRoots(ctx, store); !errors.Is(err, protocol.PermissionDenied) {
		t.Errorf("ListRoots of a store without a readable generation = %v, expected the refusal", err)
	}
	if latest, err := repository.FindLatestGeneration(ctx, store, root.ClusterID); latest != 0 || err != nil {
		t.Errorf("latest generation of a new store = %d, %v; expected 0", latest, err)
	}
	keys, _ := generateKeys(t)
	escrow, _ := generateKeys(t)
	testutil.RequireNoError(t, repository.Initialize(ctx, store, keys, escrow, root, 0))
	// The first write of a restore has failed.
	testutil.RequireNoError(t, os.MkdirAll(filepath.Join(directory, "lab", "00000002", "generation"), 0o700))
	if roots, err := repository.ListRoots(ctx, store); err != nil || len(roots) != 1 || roots[0] != root {
		t.Errorf("roots = %v, %v; expected %v", roots, err, root)
	}
	source, err := repository.Open(ctx, store, keys, root)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, source.CheckCurrent(ctx))
}

func TestOpenRefusesALaterFormat(t *testing.T) {
	f := loadFixture(t, latestFixture)
	later := layout.Generation{Format: layout.FormatVersion + 1, Root: f.repository.Root}
	testutil.RequireNoError(t, f.repository.WriteJSON(t.Context(), layout.Key{Kind: layout.KindGeneration, Number: 9}, later))
	if _, err := repository.Open(t.Context(), f.store, f.keys, f.repository.Root); err == nil || !strings.Contains(err.Error(), "use a newer release") {
		t.Errorf("Open = %v, expected a refusal of the format", err)
	}
}

func TestParseKeysAcceptsAFileAsEditorsSaveIt(t *testing.T) {
	first, _ := generateKeys(t)
	second, _ := generateKeys(t)
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(values ...string) string { return values[random.IntN(len(values))] }
		text := pick("", "\ufeff")
		for _, line := range []string{pick("", "# a comment"), first[0].String(), "", second[0].String()} {
			text += pick("", " ", "\t") + line + pick("\n", "\r\n", " \n")
		}
		keys, err := repository.ParseKeys([]byte(strings.TrimRight(text, pick("", "\r\n"))))
		if err != nil || len(keys) != 2 || keys[0].String() != first[0].String() || keys[1].String() != second[0].String() {
			t.Fatalf("seed=%d: ParseKeys = %d keys, %v; expected both in order", seed, len(keys), err)
		}
	}
	for _, text := range []string{"", "# no key", first[0].Recipient().String(), first[0].String()[:60]} {
		if _, err := repository.ParseKeys([]byte(text)); err == nil || strings.Contains(err.Error(), first[0].String()[20:40]) {
			t.Errorf("ParseKeys of %d bytes = %v, expected an error that quotes no key", len(text), err)
		}
	}
}

func FuzzParseKeys(f *testing.F) {
	_, content := generateKeys(f)
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		if keys, err := repository.ParseKeys(content); (err == nil) != (len(keys) > 0) {
			t.Errorf("ParseKeys = %d keys, %v; expected keys or an error", len(keys), err)
		}
	})
}

func TestPackOfUnknownSizeIsUnreadable(t *testing.T) {
	f := loadFixture(t, "version-1")
	_, _, err := f.repository.OpenPack(t.Context(), repository.Entry{Key: f.listKeys(t, layout.KindPack)[0], SizeBytes: objectstore.UnknownSize})
	if !repository.IsUnreadable(err) || protocol.ClassifyRead(err) != protocol.ReadUnknown {
		t.Errorf("error = %v, expected an unknown result that concerns one object", err)
	}
}
