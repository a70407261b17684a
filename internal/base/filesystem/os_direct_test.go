package filesystem

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
)

func newBlock(value byte) []byte {
	return buffer.Copy(bytes.Repeat([]byte{value}, buffer.Alignment)).Bytes
}

// makePathOnDisk avoids the default directory, which may be in memory.
func makePathOnDisk(t *testing.T) string {
	t.Helper()
	var status unix.Statfs_t
	if err := unix.Statfs("/var/tmp", &status); err != nil || status.Type == unix.TMPFS_MAGIC {
		t.Skipf("/var/tmp is not on a disk: type=%#x error=%v", status.Type, err)
	}
	directory, err := os.MkdirTemp("/var/tmp", "chainstore-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	return filepath.Join(directory, "file")
}

func createDirectFile(t *testing.T, path string) File {
	t.Helper()
	file, err := OS{}.Open(path, Create|Direct)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = file.Close() })
	return file
}

// writeFunction is WriteAndSync on one of its paths.
type writeFunction func(file File, buffers [][]byte, offset int64) error

func writeAfterAPause(file File, buffers [][]byte, offset int64) error {
	file.(*directFile).pace.score = 0
	return WriteAndSync(file, buffers, offset)
}

func writeBackToBack(file File, buffers [][]byte, offset int64) error {
	file.(*directFile).pace.score = maxPaceScore
	return WriteAndSync(file, buffers, offset)
}

func runOnEachPath(t *testing.T, test func(*testing.T, writeFunction)) {
	t.Run("after a pause", func(t *testing.T) { test(t, writeAfterAPause) })
	t.Run("back to back", func(t *testing.T) { test(t, writeBackToBack) })
}

func TestWriteAndSyncAppendsAndOverwrites(t *testing.T) { runOnEachPath(t, testAppendsAndOverwrites) }

func testAppendsAndOverwrites(t *testing.T, writeAndSync writeFunction) {
	path := makePathOnDisk(t)
	file := createDirectFile(t, path)
	var expected []byte
	for index, write := range []struct{ firstBlock, blockCount int }{{0, 3}, {3, 1}, {1, 2}, {3, 2}, {2, maxWriteBuffers + 1}, {0, 0}} {
		var buffers [][]byte
		for block := range write.blockCount {
			buffers = append(buffers, newBlock(byte(16*index+block)))
		}
		offset, data := write.firstBlock*buffer.Alignment, bytes.Join(buffers, nil)
		expected = append(expected, make([]byte, max(0, offset+len(data)-len(expected)))...)
		copy(expected[offset:], data)
		if err := writeAndSync(file, buffers, int64(offset)); err != nil {
			t.Fatalf("write %+v: %v", write, err)
		}
		if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("after write %+v the file has %d bytes, %v; expected the %d that were written", write, len(actual), err, len(expected))
		}
	}
}

// Without O_DIRECT, a missing sync leaves a dirty page.
func TestWriteAndSyncLeavesNoDirtyPage(t *testing.T) { runOnEachPath(t, testLeavesNoDirtyPage) }

func testLeavesNoDirtyPage(t *testing.T, writeAndSync writeFunction) {
	raw, err := os.Create(makePathOnDisk(t))
	if err != nil {
		t.Fatal(err)
	}
	defer raw.Close()
	file := newDirectFile(osFile{File: raw})
	for _, name := range []string{"append", "overwrite"} {
		if err := writeAndSync(file, [][]byte{newBlock(1)}, 0); err != nil {
			t.Fatal(err)
		}
		var status unix.Cachestat_t
		if err := unix.Cachestat(uint(raw.Fd()), &unix.CachestatRange{}, &status, 0); err != nil {
			t.Skipf("cachestat: %v", err)
		}
		if status.Dirty+status.Writeback != 0 {
			t.Errorf("after an %s the page cache has %+v, expected no dirty page", name, status)
		}
	}
}

func TestWriteAndSyncReportsAFailedWrite(t *testing.T) {
	file := createDirectFile(t, makePathOnDisk(t))
	if err := WriteAndSync(file, [][]byte{newBlock(1)}, 1<<63-buffer.Alignment); !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.EFBIG) {
		t.Errorf("write beyond the largest offset: error = %v, expected EINVAL or EFBIG", err)
	}
}

func TestRecoveryWaitsForTheWritesOfAnEarlierProcess(t *testing.T) {
	for name, testCase := range map[string]struct {
		flags  Flags
		offset int64
	}{"sync": {0, lockOffset - 1}, "update": {Update, lockOffset + 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := makePathOnDisk(t)
			// This process's own lock makes nothing wait.
			if err := WriteAndSync(createDirectFile(t, path), [][]byte{newBlock(1)}, 0); err != nil {
				t.Fatal(err)
			}
			earlier, err := os.OpenFile(path, os.O_RDWR, 0)
			if err == nil {
				err = unix.FcntlFlock(earlier.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: testCase.offset, Len: 1})
			}
			if err != nil {
				t.Fatal(err)
			}
			result := make(chan error, 1)
			go func() {
				file, err := OS{}.Open(path, testCase.flags)
				if err == nil {
					err = errors.Join(file.Sync(), file.Close())
				}
				result <- err
			}()
			select {
			case err := <-result:
				t.Fatalf("open and sync returned %v while another process had the file locked", err)
			case <-time.After(100 * time.Millisecond):
			}
			if err := errors.Join(earlier.Close(), <-result); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestWriteAndSyncLocksTheFile(t *testing.T) {
	path := makePathOnDisk(t)
	if err := WriteAndSync(createDirectFile(t, path), [][]byte{newBlock(1)}, 0); err != nil {
		t.Fatal(err)
	}
	other, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	lock := unix.Flock_t{Type: unix.F_RDLCK}
	if err := unix.FcntlFlock(other.Fd(), unix.F_OFD_GETLK, &lock); err != nil || lock.Type != unix.F_WRLCK || lock.Start != lockOffset {
		t.Errorf("lock = %+v, %v; expected a write lock at offset %d", lock, err, lockOffset)
	}
}

// The disk scheduler compares files to find sequential reads.
func TestOpenFilesAreComparable(t *testing.T) {
	path := makePathOnDisk(t)
	createDirectFile(t, path)
	for _, flags := range []Flags{0, Direct, Update, Update | Direct} {
		file, err := OS{}.Open(path, flags)
		if err != nil {
			t.Fatal(err)
		}
		if !reflect.TypeOf(file).Comparable() {
			t.Errorf("flags %d give a %T, which is not comparable", flags, file)
		}
		_ = file.Close()
	}
}

func TestWriteThroughTheRingWithoutASync(t *testing.T) {
	path, expected := makePathOnDisk(t), newBlock(7)
	isDone, err := createDirectFile(t, path).(*directFile).tryRingWrite([][]byte{expected}, 0, false)
	if !isDone {
		t.Skip("io_uring is not available")
	}
	if actual, _ := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("error = %v, and the file has %d bytes; expected the %d that were written", err, len(actual), len(expected))
	}
}

// The limit on the file size cuts the write short, as a full disk can. It is far above the files of other tests.
func TestShortWriteIsAnError(t *testing.T) { runOnEachPath(t, testShortWriteIsAnError) }

func testShortWriteIsAnError(t *testing.T, writeAndSync writeFunction) {
	const limitBytes = 1 << 36
	appended, overwritten := createDirectFile(t, makePathOnDisk(t)), createDirectFile(t, makePathOnDisk(t))
	if err := overwritten.WriteBuffers([][]byte{newBlock(0)}, limitBytes); err != nil {
		t.Fatal(err)
	}
	var original unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_FSIZE, &original); err != nil {
		t.Fatal(err)
	}
	if err := unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limitBytes, Max: original.Max}); err != nil {
		t.Skip(err)
	}
	defer func() { _ = unix.Setrlimit(unix.RLIMIT_FSIZE, &original) }()
	for name, file := range map[string]File{"append": appended, "overwrite": overwritten} {
		if err := writeAndSync(file, [][]byte{newBlock(1), newBlock(2)}, limitBytes-buffer.Alignment); !errors.Is(err, unix.EFBIG) {
			t.Errorf("%s: error = %v, expected EFBIG", name, err)
		}
	}
}
