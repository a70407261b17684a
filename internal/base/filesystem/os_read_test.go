package filesystem

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"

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
	slots := findReadSlots()
	for range cap(slots) {
		slots <- struct{}{}
		t.Cleanup(func() { <-slots })
	}
	actual, expected := make([]byte, 200), content[8092:]
	if count, err := file.ReadAt(actual, 8092); !errors.Is(err, io.EOF) || !bytes.Equal(actual[:count], expected) {
		t.Errorf("count=%d err=%v, expected the last %d bytes and EOF", count, err, len(expected))
	}
}

func TestPrefetchLeavesTheContentAndIgnoresTheEndOfTheFile(t *testing.T) {
	file, expected := openUncachedFile(t, 1<<20)
	file.(Prefetcher).Prefetch([]rangeset.Range{{Start: 100, End: 9000}, {Start: 500_000, End: 500_001}, {Start: 1<<20 - 1, End: 2 << 20}})
	actual := make([]byte, len(expected))
	if _, err := file.ReadAt(actual, 0); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("err=%v, expected the written bytes", err)
	}
}

func TestPrefetchOfCachedRangesReturnsWhileEverySlotIsTaken(t *testing.T) {
	file, content := openUncachedFile(t, 8192)
	slots, slotsError := file.(bufferedFile).findPrefetchSlots()
	if _, err := file.ReadAt(content, 0); err != nil || slotsError != nil {
		t.Fatal(err, slotsError)
	}
	for range prefetchThreadLimit {
		slots <- struct{}{}
		t.Cleanup(func() { <-slots })
	}
	file.(Prefetcher).Prefetch([]rangeset.Range{{Start: 1, End: 10}, {Start: 5000, End: 8192}})
}
