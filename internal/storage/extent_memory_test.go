package storage

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/testing/memorycatalog"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// A server's default memory limit is 400 MiB.
func TestExtentsOfAFullServerNeedUnder64MiB(t *testing.T) {
	const packCount, packsPerLog = 1_500_000_000_000_000 / defaultPackBytes, 100
	fileSystem := memoryfilesystem.New()
	store, err := Open(Config{
		Directories: []string{"/disk"}, FormatEmpty: true, Runtime: platform.System{}, FileSystem: fileSystem, ReserveBytes: 1 << 10,
		OpenCatalog: memorycatalog.NewOpener(platform.System{}, fileSystem),
	})
	testutil.RequireNoError(t, err)
	defer store.Close()
	d := store.disks.ListUsable()[0]
	handle := store.catalog.Create()
	initialBytes := testutil.MeasureHeapBytes()
	for number := range uint64(packCount) {
		start := number % packsPerLog * defaultPackBytes
		file := segment.Segment{Disk: d, Log: cluster.EpochID{Number: number / packsPerLog}, Start: start, PackEnd: start + defaultPackBytes}
		store.extents.Adopt(handle, extent.NewPack(file, nil, &index.Summary{}), false)
	}
	actual := testutil.MeasureHeapBytes() - initialBytes
	t.Logf("%d bytes", actual)
	if actual > 64<<20 {
		t.Errorf("heap bytes = %d, expected at most 64 MiB", actual)
	}
}
