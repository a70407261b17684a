package mark

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

const (
	// Directory holds the mark files, below the root of a disk.
	Directory  = "marks"
	nameFormat = "%010d-%016x-%016x"
)

// fileID identifies a mark file. number is random.
type fileID struct {
	disk   *disk.Disk
	log    cluster.EpochID
	number uint64
}

// ParseFileName returns the log of the file called name in Directory.
func ParseFileName(name string) (log cluster.EpochID, isValid bool) {
	id, isValid := parseFileID(nil, name)
	return id.log, isValid
}

func parseFileID(d *disk.Disk, name string) (id fileID, isValid bool) {
	id.disk = d
	_, err := fmt.Sscanf(name, nameFormat, &id.log.Number, &id.log.Checksum, &id.number)
	return id, err == nil && name == id.formatName()
}

func (id fileID) formatName() string {
	return fmt.Sprintf(nameFormat, id.log.Number, id.log.Checksum, id.number)
}

func (id fileID) formatPath() string { return filepath.Join(id.disk.Path, Directory, id.formatName()) }

// listFiles returns the mark files on d.
func listFiles(d *disk.Disk) (ids []fileID, err error) {
	names, err := disk.ConfirmListing(d, func() ([]string, error) {
		return disk.RetryTransient(func() ([]string, error) { return d.FileSystem.List(filepath.Join(d.Path, Directory)) })
	})
	for _, name := range names {
		if id, isValid := parseFileID(d, name); isValid {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// readMark returns the results of decodeSlots.
func (id fileID) readMark() (offset uint64, isIntact bool, err error) {
	data, err := disk.ConfirmAbsence(id.disk, func() ([]byte, error) { return id.disk.ReadFile(id.formatPath()) })
	if err != nil {
		return 0, false, err
	}
	offset, isIntact, err = decodeSlots(data, id.log)
	if err != nil {
		return 0, false, fmt.Errorf("decode %s: %w", id.formatPath(), err)
	}
	return offset, isIntact, nil
}

// fileWriter writes the marks of one log to one disk. Its user holds lock, and closes the file after a failed write.
//
// Invariant: the slot at nextIndex does not have the only copy of the highest mark, so a torn write loses no reported mark.
type fileWriter struct {
	fileID
	lock platform.Lock
	// file is nil until the first write, and after closeFile.
	file      filesystem.File
	nextIndex int
	// unmountCount is that of the disk before the file was created.
	unmountCount uint64
	// syncedNumber is that of the last file whose slots were synced since unmountCount changed, or 0.
	syncedNumber uint64
	// isDirectorySynced is true if the name of that file is durable too.
	isDirectorySynced bool
}

// writeMark returns once offset is durable.
func (w *fileWriter) writeMark(offset uint64) error {
	if w.file == nil {
		return w.disk.TrackWrite(diskqueue.Live, SlotCount*SlotBytes, func() error { return w.createFile(offset) })
	}
	index := w.nextIndex
	w.nextIndex = (index + 1) % SlotCount
	return w.disk.TrackOverwrite(diskqueue.Live, SlotBytes, func() error { return w.writeSlots(index, 1, offset) })
}

// createFile writes every slot, so that a later sync changes no metadata and needs no space.
func (w *fileWriter) createFile(offset uint64) error {
	err := w.disk.CreateIn(func() (err error) {
		w.file, err = w.disk.FileSystem.Open(w.formatPath(), filesystem.Create|filesystem.Direct)
		return err
	}, Directory)
	if err != nil {
		return err
	}
	if err := w.writeSlots(0, SlotCount, offset); err != nil {
		// No reported mark rests on the file, and a disk that keeps failing would collect many.
		return errors.Join(err, w.disk.FileSystem.Remove(w.formatPath()))
	}
	w.syncedNumber = w.number
	return w.syncDirectory()
}

func (w *fileWriter) syncDirectory() error {
	err := w.disk.FileSystem.SyncDirectory(filepath.Dir(w.formatPath()))
	w.isDirectorySynced = err == nil
	return err
}

func (w *fileWriter) writeSlots(index, count int, offset uint64) error {
	slots := buffer.Get(count * SlotBytes)
	defer slots.Release()
	EncodeSlots(slots.Bytes, w.log, offset)
	return filesystem.WriteAndSync(w.file, [][]byte{slots.Bytes}, int64(index*SlotBytes))
}

func (w *fileWriter) closeFile() {
	if w.file != nil {
		_ = w.file.Close() // Every reported mark was synced.
	}
	w.file, w.nextIndex = nil, 0
}
