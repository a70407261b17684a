package disk

import (
	"path/filepath"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

const usageCheckpointName = "usage"

// LoadUsageCheckpoint returns a nil payload if d has no valid checkpoint.
func (d *Disk) LoadUsageCheckpoint() (number uint64, payload []byte) {
	number, payload, _ = d.ReadMetadataFile(filepath.Join(d.Path, usageCheckpointName))
	return number, payload
}

// SaveUsageCheckpoint uses no reserve, and never writes to an empty mount point.
func (d *Disk) SaveUsageCheckpoint(number uint64, payload []byte) error {
	if err := d.checkMounted(); err != nil {
		return err
	}
	return filesystem.WriteFileAtomically(d.Bind(diskqueue.Scrub), filepath.Join(d.Path, usageCheckpointName), EncodeMetadata(number, payload))
}
