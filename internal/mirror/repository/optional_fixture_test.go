package repository_test

import (
	"errors"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// optionalFixturePath has the records of format 1 that v0.6 does not write. The key of the fixture version-1 opens it.
const optionalFixturePath = "testdata/optional-records"

var (
	writesOptionalFixture = flag.Bool("write-optional-fixture", false, "makes TestOptionalRecordsAreReadable write "+optionalFixturePath+" first")

	fixtureRoot        = layout.Root{ClusterID: "lab", Generation: 2}
	fixtureStart       = protocol.ChainPosition{Epoch: cluster.EpochID{Number: 7, Checksum: 0x9f64cd9babeadc27}, Bytes: 0x6000}
	fixtureAuthority   = layout.Key{Kind: layout.KindAuthority, Name: "5d41402abc4b2a76b9719d911017c5925d41402abc4b2a76b9719d911017c592", Attempt: 3}
	fixtureFailedChunk = layout.Key{Kind: layout.KindChunk, Chain: 1, Log: fixtureStart.Epoch, Range: rangeset.Range{Start: 0x1000, End: 0x6000}, Attempt: 4}
	fixturePack        = layout.Key{Kind: layout.KindPack, Chain: 1, Log: fixtureStart.Epoch, Range: rangeset.Range{End: 0x1000}, Attempt: 6}
)

func writeOptionalFixture(t *testing.T, store objectstore.Store, escrow repository.Keys) {
	content, err := repository.GenerateKeyFile()
	testutil.RequireNoError(t, err)
	keys, err := repository.ParseKeys(content)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.Mkdir(optionalFixturePath, 0o755))
	testutil.RequireNoError(t, repository.Initialize(t.Context(), store, keys, escrow, fixtureRoot, 1, protocol.ChainPosition{}, fixtureStart))
	target, err := repository.Open(t.Context(), store, keys, fixtureRoot)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, target.Write(t.Context(), fixtureAuthority, nil))
	testutil.RequireNoError(t, target.Abandon(t.Context(), fixtureFailedChunk, errors.New("read error"), 5))
	// The object has only zeros, so its record supplies all of it.
	entry := storePack(t, target, fixturePack, []byte("a pack"))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(optionalFixturePath, fixtureRoot.Prefix(), fixturePack.String()), make([]byte, entry.SizeBytes), 0o644))
}

func TestOptionalRecordsAreReadable(t *testing.T) {
	ctx, store, keys := t.Context(), objectstore.NewDirectory(optionalFixturePath), loadFixture(t, "version-1").keys
	if *writesOptionalFixture {
		writeOptionalFixture(t, store, keys)
	}
	source, err := repository.Open(ctx, store, keys, fixtureRoot)
	testutil.RequireNoError(t, err)
	if actual := source.FindStartPosition(1); actual != fixtureStart {
		t.Errorf("start position = %+v, expected %+v", actual, fixtureStart)
	}
	authorities, _, err := source.ListInAllGenerations(ctx, platform.System{}, layout.KindAuthority)
	if err != nil || len(authorities) != 1 || authorities[0].Key != fixtureAuthority {
		t.Errorf("authorities = %+v, %v; expected %v", authorities, err, fixtureAuthority)
	}
	abandoned, err := source.ListAll(ctx, layout.KindAbandoned.LogPrefix(fixtureFailedChunk.Chain, fixtureFailedChunk.Log))
	if err != nil || len(abandoned) != 1 || abandoned[0].Number != fixtureFailedChunk.Attempt || abandoned[0].Range != fixtureFailedChunk.Range {
		t.Fatalf("abandoned = %+v, %v; expected a record of %v", abandoned, err, fixtureFailedChunk)
	}
	var record layout.DamageRecord
	testutil.RequireNoError(t, source.ReadJSON(ctx, abandoned[0].Key, &record))
	if expected := (layout.DamageRecord{Key: fixtureFailedChunk.String(), Error: "read error"}); record != expected {
		t.Errorf("record = %+v, expected %+v", record, expected)
	}
	packs, err := source.ListAll(ctx, layout.KindPack.Prefix())
	testutil.RequireNoError(t, err)
	reader, err := source.RecoverPack(ctx, packs[0])
	testutil.RequireNoError(t, err)
	actual := make([]byte, len("a pack"))
	if _, err := reader.File.ReadAt(actual, 0); string(actual) != "a pack" {
		t.Errorf("recovered pack = %q, %v; expected %q", actual, err, "a pack")
	}
}
