package ingest

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/spill"
	"github.com/rivenmoor/chainstore/internal/format/runlist"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// limitMemoryFiles excludes t.Parallel.
func limitMemoryFiles(t *testing.T, count int) {
	previous := maxMemoryFiles
	maxMemoryFiles = count
	t.Cleanup(func() { maxMemoryFiles = previous })
}

// drawListing returns the sorted files too.
func drawListing(random *rand.Rand, count int) (*listing, []listedFile, error) {
	var files []listedFile
	sorter := spill.NewSorter(listedFileFormat, comparePaths, maxMemoryFiles)
	defer sorter.Close()
	for _, index := range random.Perm(count) {
		path := fmt.Sprint(index, strings.Repeat("/abcdefghi", random.IntN(100)))
		version := transfer.FileVersion{SizeBytes: random.Int64(), ModificationUnixNanos: -random.Int64(), ChangeUnixNanos: random.Int64(), Inode: random.Uint64()}
		files = append(files, listedFile{runlist.File{Path: path, SHA256: client.SHA256{31: byte(index)}}, version})
		sorter.Add(files[len(files)-1])
	}
	slices.SortFunc(files, comparePaths)
	list := &listing{}
	return list, files, list.fill(sorter)
}

func TestFileListKeepsOnlyItsLimitInMemory(t *testing.T) {
	limitMemoryFiles(t, 100)
	for seed, count := range []int{0, 1, pageFileCount, 100, 101, 2000} {
		list, expected, err := drawListing(rand.New(rand.NewPCG(uint64(seed), 0)), count)
		testutil.RequireNoError(t, err)
		memoryCount := 0
		for _, page := range list.pages {
			memoryCount += len(page.files)
		}
		if actual := slices.Collect(list.listFiles()); !slices.Equal(actual, expected) || memoryCount > maxMemoryFiles {
			t.Fatalf("seed=%d: %d files, of which %d in memory; expected %d others", seed, len(actual), memoryCount, count)
		}
		for _, file := range expected {
			actual, _ := list.find(file.Path)
			if _, isListed := list.find(file.Path + "!"); actual != file || isListed {
				t.Fatalf("seed=%d: find(%q) = %+v, and a longer path is_listed=%t", seed, file.Path, actual, isListed)
			}
		}
		if _, isListed := list.find("!"); isListed {
			t.Errorf("seed=%d: a path before the first is listed", seed)
		}
	}
}

func TestFailedTemporaryFileGivesNoShorterList(t *testing.T) {
	limitMemoryFiles(t, 100)
	random := rand.New(rand.NewPCG(1, 0))
	list, _, err := drawListing(random, 200)
	testutil.RequireNoError(t, err)
	list.pages[2].offset = 1 << 30
	if err := list.encode(io.Discard); err == nil {
		t.Error("a list with an unreadable page is encoded, expected an error")
	}
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	if _, _, err := drawListing(random, 200); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error = %v, expected that of the temporary file", err)
	}
}

func TestSpilledSetEqualsOneInMemory(t *testing.T) {
	inMemory := newFingerprintSet()
	limitMemoryFiles(t, 10)
	spilled := newFingerprintSet()
	for index := range 1000 {
		inMemory.add(transfer.Entry{Path: fmt.Sprint(index)})
		spilled.add(transfer.Entry{Path: fmt.Sprint(999 - index)})
		spilled.add(transfer.Entry{Path: "500"})
	}
	if spilled.summarize() != inMemory.summarize() || !spilled.contains(transfer.Entry{Path: "0"}) || spilled.contains(transfer.Entry{Path: "1000"}) {
		t.Errorf("summary = %v, expected %v with the same members", spilled.summarize(), inMemory.summarize())
	}
}
