package testutil

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

// InvertStoredBytes inverts length bytes, starting where pattern starts, in each file
// below directory that contains pattern.
func InvertStoredBytes(t testing.TB, directory string, pattern []byte, length int) {
	t.Helper()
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
		if err != nil {
			return err
		}
		_, err = file.WriteAt(inverted, int64(start))
		return errors.Join(err, file.Sync(), file.Close())
	}))
}
