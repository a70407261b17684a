package segment

import (
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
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

// ReadPackBlocks fills blocks from the device at fileOffset of the pack g. The disk's queue may refuse requester.
func (g Segment) ReadPackBlocks(requester diskqueue.Requester, blocks []byte, fileOffset uint64) error {
	file, err := g.Disk.Queue.Bind(requester, g.Disk.FileSystem).Open(g.Path(), filesystem.Direct)
	if err != nil {
		return err
	}
	defer file.Close()
	return pack.Reader{ID: g.PackID(), File: retryingReader{file}}.ReadBlocks(blocks, fileOffset)
}
