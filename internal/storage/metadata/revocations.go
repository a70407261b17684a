package metadata

import (
	"fmt"
	"path/filepath"

	"github.com/rivenmoor/chainstore/internal/storage/disk"
)

const revocationsDirectory = "revocations"

// LoadRevocationList returns a valid copy of the list called name, which is in hex, or nil.
func (f *Files) LoadRevocationList(name string) []byte {
	for _, d := range f.disks.ListUsable() {
		if _, encoded, err := d.ReadMetadataFile(filepath.Join(d.Path, revocationsDirectory, name)); err == nil {
			return encoded
		}
	}
	return nil
}

// PutRevocationList durably stores the list called name, which is in hex.
func (f *Files) PutRevocationList(name string, encoded []byte) error {
	f.lock.Acquire(f.runtime)
	defer f.lock.Release()
	if err := f.writeCopies(nil, filepath.Join(revocationsDirectory, name), disk.EncodeMetadata(0, encoded)); err != nil {
		return fmt.Errorf("store revocation list %s: %w", name, err)
	}
	return nil
}
