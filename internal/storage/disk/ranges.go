package disk

import (
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

// WriteRanges writes the selected ranges of file, which is on d, from data, which starts at fileOffset.
func (d *Disk) WriteRanges(class diskqueue.Class, file filesystem.File, data *buffer.Buffer, fileOffset uint64, selected rangeset.Set) error {
	for _, r := range selected {
		write := func() error {
			return file.WriteBuffers([][]byte{data.Bytes[r.Start-fileOffset : r.End-fileOffset]}, int64(r.Start))
		}
		if err := d.TrackWrite(class, r.Length(), write); err != nil {
			return err
		}
	}
	return nil
}
