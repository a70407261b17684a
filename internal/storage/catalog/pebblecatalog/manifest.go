package pebblecatalog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const firstManifestName = "MANIFEST-000001"

// checkManifest reports whether directory has a database, and fails if its MANIFEST is damaged.
//
// Pebble takes the first invalid record for a torn write and ignores the rest. That would roll the
// catalog back. Damage cannot be told from a torn write, so both lead to a rebuild.
func checkManifest(fileSystem vfs.FS, directory string) (exists bool, err error) {
	description, err := pebble.Peek(directory, fileSystem)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil || !description.Exists {
		return false, err
	}
	file, err := fileSystem.Open(description.ManifestFilename)
	if err != nil {
		return true, err
	}
	defer file.Close()
	records := record.NewReader(file, 0)
	for recordCount := 0; ; recordCount++ {
		content, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, content)
		} else if errors.Is(err, io.EOF) {
			return true, checkRecordCount(description.ManifestFilename, recordCount)
		}
		if err != nil {
			return true, fmt.Errorf("record %d of %s: %w", recordCount, description.ManifestFilename, err)
		}
	}
}

// checkRecordCount refuses a MANIFEST that ends after its first record. That one lists the tables
// without their last sequence number, so Pebble would use their numbers again. Only the MANIFEST
// of a new database, which has no table, is published before its second record.
func checkRecordCount(path string, recordCount int) error {
	if recordCount == 1 && filepath.Base(path) == firstManifestName {
		return nil
	}
	if recordCount < 2 {
		return fmt.Errorf("%s has record_count=%d, expected at least 2", path, recordCount)
	}
	return nil
}

// removeManifest makes the next attempt to open the database in directory fail.
func removeManifest(fileSystem vfs.FS, directory string) {
	if description, err := pebble.Peek(directory, fileSystem); err == nil && description.Exists {
		_ = fileSystem.Remove(description.ManifestFilename) // The process is about to end.
	}
}
