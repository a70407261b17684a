package repository

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// runUploadBenchmark calls upload with incompressible data and a directory store, which it empties after each call.
func runUploadBenchmark(b *testing.B, kind layout.Kind, upload func(r *Repository, key layout.Key, data []byte) error) {
	directory, root := b.TempDir(), layout.Root{ClusterID: "benchmark", Generation: 1}
	var keys [2]Keys
	for index := range keys {
		content, err := GenerateKeyFile()
		testutil.RequireNoError(b, err)
		keys[index], err = ParseKeys(content)
		testutil.RequireNoError(b, err)
	}
	store := objectstore.NewDirectory(directory)
	testutil.RequireNoError(b, Initialize(b.Context(), store, keys[0], keys[1], root, 0))
	r, err := Open(b.Context(), store, keys[0], root)
	testutil.RequireNoError(b, err)
	data := make([]byte, layout.MaxChunkBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	key := layout.Key{Kind: kind, Log: cluster.EpochID{Number: 1}, Range: rangeset.Range{End: layout.MaxChunkBytes}}
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		testutil.RequireNoError(b, upload(r, key, data))
		testutil.RequireNoError(b, os.Remove(filepath.Join(directory, r.locate(key))))
	}
}

func BenchmarkChunkUpload(b *testing.B) {
	runUploadBenchmark(b, layout.KindChunk, func(r *Repository, key layout.Key, data []byte) error {
		content := CompressChunk(data)
		defer content.Release()
		return r.Write(b.Context(), key, content.Bytes)
	})
}

func BenchmarkPackUpload(b *testing.B) {
	runUploadBenchmark(b, layout.KindPack, func(r *Repository, key layout.Key, data []byte) error {
		_, err := r.WritePack(b.Context(), key, bytes.NewReader(data), uint64(len(data)))
		return err
	})
}
