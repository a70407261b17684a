package testutil

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

// InvertStoredBytes inverts length bytes, starting where pattern starts, in each file below directories
// that contains pattern. It finds all of them before it changes one, or a scrubber could repair the
// first copy from a later one.
func InvertStoredBytes(t testing.TB, directories []string, pattern []byte, length int) {
	t.Helper()
	type change struct {
		file     *os.File
		offset   int
		inverted []byte
	}
	var changes []change
	for _, directory := range directories {
		RequireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
			content, _ := os.ReadFile(path) // Directories and files that were just deleted have no content.
			start := bytes.Index(content, pattern)
			if start < 0 {
				return nil
			}
			inverted := content[start : start+length]
			for index := range inverted {
				inverted[index] ^= 0xff
			}
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			changes = append(changes, change{file, start, inverted})
			return err
		}))
	}
	for _, c := range changes {
		_, err := c.file.WriteAt(c.inverted, int64(c.offset))
		RequireNoError(t, err)
	}
	for _, c := range changes {
		RequireNoError(t, errors.Join(c.file.Sync(), c.file.Close()))
	}
}
