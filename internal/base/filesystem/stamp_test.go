package filesystem_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

func readStamp(t *testing.T, fileSystem filesystem.FileSystem, path string) filesystem.Stamp {
	t.Helper()
	stamp, err := filesystem.ReadStamp(fileSystem, path)
	check(t, err, nil)
	return stamp
}

func TestStampChangesOnlyWithTheFile(t *testing.T) {
	for name, fileSystem := range map[string]filesystem.FileSystem{"os": filesystem.OS{}, "memory": memoryfilesystem.New()} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "file")
			check(t, fileSystem.MakeDirectory(filepath.Dir(path)), nil)
			_, err := filesystem.ReadStamp(fileSystem, path)
			check(t, err, fs.ErrNotExist)
			check(t, filesystem.WriteFileAtomically(fileSystem, path, []byte("first")), nil)
			original := readStamp(t, fileSystem, path)
			_, err = filesystem.ReadFile(fileSystem, path)
			check(t, err, nil)
			if actual := readStamp(t, fileSystem, path); actual != original || actual.SizeBytes != 5 {
				t.Errorf("stamp after a read = %+v, expected %+v with 5 bytes", actual, original)
			}
			check(t, filesystem.WriteFileAtomically(fileSystem, path, []byte("other")), nil)
			if actual := readStamp(t, fileSystem, path); actual.Inode == original.Inode {
				t.Errorf("stamp of a replacement = %+v, expected another inode", actual)
			}
		})
	}
}

// This is what cp -a does to an existing file.
func TestStampChangesDespiteARestoredModificationTime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	writeWithOldTime := func(content string) filesystem.Stamp {
		check(t, errors.Join(os.WriteFile(path, []byte(content), 0o600), os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0))), nil)
		return readStamp(t, filesystem.OS{}, path)
	}
	original := writeWithOldTime("first")
	// The change time advances only with the kernel's tick.
	for deadline := time.Now().Add(time.Minute); writeWithOldTime("other") == original; {
		if time.Now().After(deadline) {
			t.Fatalf("stamp is still %+v after a minute of writes", original)
		}
	}
}
