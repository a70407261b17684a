package spool

// This file turns a bad sector into invalid bytes, which the checksums then treat like any damage. A read error
// alone may be that of a disk that is only disconnected, whose frames must not be given up.

import (
	"cmp"
	"errors"
	"syscall"
)

const sectorBytes = 4096

// readSegmentFile is file.ReadAt, but gives zeros for each sector that stays unreadable between two synced writes.
func readSegmentFile(directory Directory, file File, data []byte, offset int64) error {
	_, readError := file.ReadAt(data, offset)
	if !errors.Is(readError, syscall.EIO) || probeDisk(directory) != nil {
		return readError
	}
	for len(data) > 0 {
		sector := data[:min(int64(len(data)), sectorBytes-offset%sectorBytes)]
		if _, err := file.ReadAt(sector, offset); errors.Is(err, syscall.EIO) {
			clear(sector)
		} else if err != nil {
			return err
		}
		data, offset = data[len(sector):], offset+int64(len(sector))
	}
	if probeDisk(directory) != nil {
		return readError
	}
	return nil
}

// probeDisk syncs an unused byte of the marks. It opens them again, so that it hides no failed sync from their writer.
func probeDisk(directory Directory) error {
	file, err := directory.Open(marksName)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{0}, marksBytes)
	return cmp.Or(err, file.Sync(), file.Close())
}

// readMarksFile fills data. If that fails twice, it replaces the file with invalid marks, because a write would have to read their sector too.
func (s *Spool) readMarksFile(data []byte) (err error) {
	for range 2 {
		if _, err = s.marksFile.ReadAt(data, 0); !errors.Is(err, syscall.EIO) {
			return err
		}
	}
	clear(data)
	s.marksFile.Close()
	if s.marksFile, err = publishFile(s.config.Directory, marksName, data); err != nil {
		s.marksFile = nil
	}
	return err
}
