package disk

import (
	"path/filepath"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

// LoadCheckpoint returns a nil payload if d has no valid checkpoint called name.
func (d *Disk) LoadCheckpoint(name string) (number uint64, payload []byte) {
	number, payload, _ = d.ReadMetadataFile(filepath.Join(d.Path, name))
	return number, payload
}

// SaveCheckpoint uses no reserve, and never writes to an empty mount point.
func (d *Disk) SaveCheckpoint(name string, number uint64, payload []byte) error {
	if err := d.checkMounted(); err != nil {
		return err
	}
	return filesystem.WriteFileAtomically(d.Bind(diskqueue.Scrub), filepath.Join(d.Path, name), EncodeMetadata(number, payload))
}
