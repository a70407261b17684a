package filesystem_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

func check(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error = %v, expected %v", err, expected)
	}
}

func TestImplementationsConform(t *testing.T) {
	for name, fileSystem := range map[string]filesystem.FileSystem{"os": filesystem.OS{}, "memory": memoryfilesystem.New()} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "a", "b")
			path := filepath.Join(directory, "file")
			_, err := fileSystem.List(directory)
			check(t, err, fs.ErrNotExist)
			check(t, fileSystem.MakeDirectory(directory), nil)

			// There are more buffers than one system call takes.
			expected := buffer.Get(1500 * buffer.Alignment).Bytes
			for position := range expected {
				expected[position] = byte(position % 251)
			}
			file, err := fileSystem.Open(path, filesystem.Create|filesystem.Direct)
			check(t, err, nil)
			check(t, errors.Join(file.WriteBuffers(slices.Collect(slices.Chunk(expected, buffer.Alignment)), 0), file.Sync()), nil)
			_, err = file.ReadAt(buffer.Get(2*buffer.Alignment).Bytes, int64(len(expected)-buffer.Alignment))
			check(t, err, io.EOF)
			check(t, file.Close(), nil)
			_, err = fileSystem.Open(path, filesystem.Create)
			check(t, err, fs.ErrExist)
			for range 2 {
				if actual, err := filesystem.ReadFile(fileSystem, path); err != nil || !bytes.Equal(actual, expected) {
					t.Fatalf("ReadFile returned %d bytes, %v; expected the %d that were written", len(actual), err, len(expected))
				}
				expected = []byte("replacement")
				check(t, filesystem.WriteFileAtomically(fileSystem, path, expected), nil)
			}
			// A direct read of a torn file continues at an unaligned offset, which must not give EINVAL.
			file, err = fileSystem.Open(path, filesystem.Direct)
			check(t, err, nil)
			if count, err := file.ReadAt(buffer.Get(buffer.Alignment).Bytes, 0); count != len(expected) || !errors.Is(err, io.EOF) {
				t.Errorf("direct ReadAt = %d, %v; expected %d and EOF", count, err, len(expected))
			}
			check(t, file.Close(), nil)
			if actual, err := fileSystem.List(directory); err != nil || !slices.Equal(actual, []string{"file"}) {
				t.Errorf("List = %q, %v; expected one file", actual, err)
			}

			lock, err := fileSystem.Lock(directory)
			check(t, err, nil)
			_, err = fileSystem.Lock(directory)
			check(t, err, filesystem.ErrLocked)
			check(t, lock.Close(), nil)
			lock, err = fileSystem.Lock(directory)
			check(t, err, nil)
			check(t, errors.Join(lock.Close(), fileSystem.Remove(directory), fileSystem.Remove(directory)), nil)
			_, err = fileSystem.Open(path, 0)
			check(t, err, fs.ErrNotExist)
		})
	}
}

func TestAtomicWriteLeavesOldOrNewContentAfterAPowerLoss(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(300) {
		fileSystem, random := memoryfilesystem.New(), rand.New(rand.NewPCG(seed, 0))
		check(t, filesystem.WriteFileAtomically(fileSystem, "/file", []byte("old")), nil)
		operationCount := random.IntN(8)
		fileSystem.Hook = func(memoryfilesystem.Operation, string) error {
			operationCount--
			if operationCount < 0 {
				return syscall.EIO
			}
			return nil
		}
		err := filesystem.WriteFileAtomically(fileSystem, "/file", []byte("new"))
		fileSystem.Crash(random)
		actual := string(fileSystem.Content("/file"))
		outcomes[fmt.Sprint(actual, err == nil)] = true
		if actual != "new" && (actual != "old" || err == nil) {
			t.Fatalf("seed=%d: content = %q after error %v", seed, actual, err)
		}
	}
	if len(outcomes) != 3 {
		t.Errorf("outcomes = %v, expected an interrupted write to be both kept and dropped", outcomes)
	}
}

func TestPowerLossTearsOnlyUnsyncedBytes(t *testing.T) {
	synced, unsynced := bytes.Repeat([]byte{1}, 1000), bytes.Repeat([]byte{2}, 4000)
	var hasReordered bool
	for seed := range uint64(200) {
		fileSystem := memoryfilesystem.New()
		file, err := fileSystem.Open("/file", filesystem.Create)
		check(t, err, nil)
		check(t, errors.Join(file.WriteBuffers([][]byte{synced}, 0), file.Sync(), fileSystem.SyncDirectory("/"), file.WriteBuffers([][]byte{unsynced}, 1000)), nil)
		fileSystem.Crash(rand.New(rand.NewPCG(seed, 0)))
		check(t, file.Sync(), fs.ErrClosed)
		actual := fileSystem.Content("/file")
		if !bytes.HasPrefix(actual, synced) {
			t.Fatalf("seed=%d: synced bytes changed", seed)
		}
		hasReordered = hasReordered || bytes.HasSuffix(actual, unsynced[:100]) && !bytes.HasSuffix(actual, unsynced[:len(actual)-len(synced)])
	}
	if !hasReordered {
		t.Error("no seed kept a later sector and dropped an earlier one")
	}
}
