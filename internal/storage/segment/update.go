package segment

import (
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
)

// OpenForUpdate opens an existing file of g for direct writes, which the caller passes to Disk.TrackWrite.
func (g Segment) OpenForUpdate(class diskqueue.Class, path string) (file filesystem.File, err error) {
	err = g.Disk.Queue.Run(diskqueue.Requester{Class: class}, 0, func() (err error) {
		file, err = g.Disk.FileSystem.Open(path, filesystem.Update|filesystem.Direct)
		return err
	})
	return file, err
}

// ReadPackBlocks returns a range of whole blocks of the pack g from the device, with zeros beyond the end of
// its file. The caller releases them. The disk's queue may refuse requester.
func (g Segment) ReadPackBlocks(requester diskqueue.Requester, blocks rangeset.Range) (*buffer.Buffer, error) {
	file, err := g.Disk.Queue.Bind(requester, g.Disk.FileSystem).Open(g.Path(), filesystem.Direct)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return disk.RetryTransient(func() (*buffer.Buffer, error) { return pack.Reader{File: file}.ReadOwnedBlocks(blocks) })
}
