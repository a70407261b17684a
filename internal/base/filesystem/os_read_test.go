package filesystem

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

// openUncachedFile writes a file with direct I/O, and opens it for buffered reads.
func openUncachedFile(t *testing.T, sizeBytes int) (File, []byte) {
	t.Helper()
	path, content := filepath.Join(t.TempDir(), "file"), buffer.Get(sizeBytes).Bytes
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	writer, err := OS{}.Open(path, Create|Direct)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(writer.WriteBuffers([][]byte{content}, 0), writer.Close()); err != nil {
		t.Fatal(err)
	}
	file, err := OS{}.Open(path, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = file.Close() })
	return file, content
}

func TestOverlappingUncachedReadsReturnTheContent(t *testing.T) {
	const readerCount, readBytes, stride = 200, 9000, 5001
	file, content := openUncachedFile(t, 1<<20)
	var readers sync.WaitGroup
	for index := range readerCount {
		readers.Go(func() {
			actual, offset := make([]byte, readBytes), index*stride
			count, err := file.ReadAt(actual, int64(offset))
			if err != nil || count != readBytes || !bytes.Equal(actual, content[offset:][:readBytes]) {
				t.Errorf("read at offset %d: count=%d err=%v, expected the %d written bytes", offset, count, err, readBytes)
			}
		})
	}
	readers.Wait()
}

func TestReadPastTheEndReturnsWhileEverySlotIsTaken(t *testing.T) {
	file, content := openUncachedFile(t, 8192)
	slots := readSlots
	for range cap(slots) {
		slots <- struct{}{}
		t.Cleanup(func() { <-slots })
	}
	actual, expected := make([]byte, 200), content[8092:]
	if count, err := file.ReadAt(actual, 8092); !errors.Is(err, io.EOF) || !bytes.Equal(actual[:count], expected) {
		t.Errorf("count=%d err=%v, expected the last %d bytes and EOF", count, err, len(expected))
	}
}

// supportsNonblockingRead reports whether the filesystem of descriptor accepts RWF_NOWAIT.
func supportsNonblockingRead(descriptor int) bool {
	_, err := unix.Preadv2(descriptor, [][]byte{make([]byte, 1)}, 0, unix.RWF_NOWAIT)
	return !errors.Is(err, unix.EOPNOTSUPP)
}

// expectCached writes to descriptor, closes it, and compares the result of a cached read.
func expectCached(t *testing.T, descriptor int, expected bool) {
	t.Helper()
	defer unix.Close(descriptor)
	if _, err := unix.Write(descriptor, []byte("content")); err != nil {
		t.Fatal(err)
	}
	data := make([]byte, 7)
	if actual := ReadCachedDescriptor(uintptr(descriptor), data, 0); actual != expected || actual && string(data) != "content" {
		t.Errorf("ReadCachedDescriptor = %t with %q, expected %t", actual, data, expected)
	}
}

// A plain read of cached pages can block: they may still be loading, or FUSE and NFS may revalidate them. Like those, ramfs lacks RWF_NOWAIT and seals.
func TestNothingIsCachedWithoutNonblockingReads(t *testing.T) {
	directory := t.TempDir()
	if err := unix.Mount("ramfs", directory, "ramfs", 0, ""); err != nil {
		t.Skipf("cannot mount ramfs: %v", err)
	}
	defer func() { _ = unix.Unmount(directory, 0) }()
	descriptor, err := unix.Open(directory+"/file", unix.O_CREAT|unix.O_RDWR|unix.O_CLOEXEC, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	expectCached(t, descriptor, supportsNonblockingRead(descriptor))
}

func TestFileOnTmpfsIsCached(t *testing.T) {
	descriptor, err := unix.MemfdCreate("file", unix.MFD_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	expectCached(t, descriptor, true)
}

func TestLoadCachesOnlyItsRanges(t *testing.T) {
	probe, _ := openUncachedFile(t, 4096)
	if _, err := probe.(bufferedFile).readOrPrefetch(make([]byte, 1), 0); errors.Is(err, unix.EOPNOTSUPP) {
		t.Skip("the filesystem lacks RWF_NOWAIT")
	}
	file, content := openUncachedFile(t, 4<<20)
	cached, loaded := file.(CachedFile), []rangeset.Range{{Start: 100, End: 9000}, {Start: 1 << 20, End: 3 << 20}}
	other := rangeset.Range{Start: 500_000, End: 500_001}
	wasCached := cached.IsCached(other)
	if err := cached.StartLoad(loaded)(); err != nil {
		t.Fatal(err)
	}
	for _, r := range loaded {
		actual := make([]byte, r.Length())
		for deadline := time.Now().Add(time.Minute); !cached.ReadCached(actual, int64(r.Start)) && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
		if !cached.IsCached(r) || !bytes.Equal(actual, content[r.Start:r.End]) {
			t.Errorf("range %v is not cached with the written bytes", r)
		}
	}
	if actual := cached.IsCached(other); actual != wasCached {
		t.Errorf("IsCached(%v) = %t, expected %t as before", other, actual, wasCached)
	}
}

func TestRangeBeyondTheEndOfTheFileIsNeitherLoadedNorCached(t *testing.T) {
	file, _ := openUncachedFile(t, 8192)
	cached, r := file.(CachedFile), rangeset.Range{Start: 8000, End: 8193}
	if err := cached.StartLoad([]rangeset.Range{r})(); !errors.Is(err, io.EOF) || cached.IsCached(r) {
		t.Errorf("err=%v is_cached=%t, expected EOF and false", err, cached.IsCached(r))
	}
}

func TestUncachedReadLoadsNoNeighbor(t *testing.T) {
	const pageBytes, pageCount = 4096, 256
	file, content := openUncachedFile(t, pageCount*pageBytes)
	last := rangeset.Range{Start: 4 * pageBytes, End: 5 * pageBytes}
	if file.(CachedFile).IsCached(last) {
		t.Skip("the filesystem keeps every page in memory")
	}
	// Successive reads from the start of a file are what triggers read-ahead.
	actual := make([]byte, pageBytes)
	for offset := 0; offset < int(last.Start); offset += pageBytes {
		if _, err := ReadUncached(file, actual, int64(offset)); err != nil || !bytes.Equal(actual, content[offset:][:pageBytes]) {
			t.Fatalf("offset %d: error = %v, expected the file's bytes", offset, err)
		}
	}
	if file.(CachedFile).IsCached(last) {
		t.Errorf("range %v is cached, expected no read-ahead", last)
	}
	if _, err := ReadUncached(file, actual, int64(len(content))); !errors.Is(err, io.EOF) {
		t.Errorf("error at the end = %v, expected io.EOF", err)
	}
}
