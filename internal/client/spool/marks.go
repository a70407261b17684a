package spool

// This file keeps the evidence that tells damage from a torn write: which frames were synced, stored and deleted.

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
)

const (
	marksName  = "marks"
	marksMagic = "CSSM"
	// The records of the file are written separately. It fits into one sector, so each write is atomic.
	storedCountOffset = 104
	segmentTimeOffset = storedCountOffset + 16
	marksBytes        = segmentTimeOffset + 16
)

// marks is the first record of the file.
type marks struct {
	// end follows a frame that was synced before this record was written. No later frame has been sent.
	end Position
	// The frames below firstFrame are acknowledged, and may be deleted.
	firstFrame uint64
}

func (c *Config) computeBinding() uint64 {
	return uint64(checksum.Compute(codec.AppendString(codec.AppendString(nil, c.ClusterID), c.Prefix)))
}

func (s *Spool) encodeMarks(m marks) []byte {
	data := codec.AppendUint64(codec.AppendUint32([]byte(marksMagic), formatVersion), s.config.computeBinding())
	data = codec.AppendUint64(data, s.identity)
	data = appendChecksum(codec.AppendVarint(appendPosition(data, m.end), m.firstFrame), 0)
	return append(data, make([]byte, storedCountOffset-len(data))...)
}

func (s *Spool) encodeStoredCount(storedCount uint64) []byte {
	return appendChecksum(codec.AppendUint64(nil, storedCount), checksum.Sum(s.config.computeBinding()))
}

// loadMarks opens the file if it exists, and sets s.marks, s.isCopy and s.storedCount from its valid records.
func (s *Spool) loadMarks() (isValid bool, err error) {
	file, err := s.config.Directory.Open(marksName)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	s.marksFile = file
	data := make([]byte, marksBytes)
	if err := s.readMarksFile(data); err != nil && !errors.Is(err, io.EOF) {
		return false, err
	}
	if s.identity, err = s.config.Directory.ReadIdentity(); err != nil {
		return false, err
	}
	storedRecord := data[storedCountOffset:segmentTimeOffset]
	if storedCount := codec.NewDecoder(storedRecord).ReadUint64(); slices.Equal(storedRecord, s.encodeStoredCount(storedCount)) {
		s.storedCount = storedCount
	}
	decoder := codec.NewDecoder(data)
	isKnownFormat := string(decoder.ReadBytes(uint64(len(marksMagic)))) == marksMagic && decoder.ReadUint32() == formatVersion
	binding, identity := decoder.ReadUint64(), decoder.ReadUint64()
	decoded := marks{readPosition(decoder), decoder.ReadVarint()}
	readChecksum(decoder, data, 0)
	if !isKnownFormat || decoder.Err() != nil {
		return false, nil
	}
	if binding != s.config.computeBinding() {
		return false, s.config.newForeignError(findSegmentHeader(s.config.Directory))
	}
	s.marks, s.isCopy = decoded, identity != s.identity
	s.segmentTimeRecord = data[segmentTimeOffset:]
	return true, nil
}

// createMarks precedes the first segment of formatVersion.
func (s *Spool) createMarks() error {
	file, err := publishFile(s.config.Directory, marksName, append(s.encodeMarks(s.marks), s.encodeStoredCount(0)...))
	if err != nil {
		return err
	}
	// The marks have it before they cover a frame of that segment.
	if s.identity, err = s.config.Directory.ReadIdentity(); err != nil {
		return cmp.Or(err, file.Close())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.marksFile = file
	return nil
}

// saveMarks makes next durable. A spool with only legacy segments has no file, and needs no free space to be sent.
func (s *Spool) saveMarks(next marks) error {
	if s.marksFile != nil {
		_, err := s.marksFile.WriteAt(s.encodeMarks(next), 0)
		if err := cmp.Or(err, s.syncFile(s.marksFile)); err != nil {
			return err
		}
	}
	s.marks = next
	return nil
}

// limitStoredCount keeps the count that a copy has from its original from covering the new frames with those numbers. The next saveMarks syncs it.
func (s *Spool) limitStoredCount() (err error) {
	if s.storedCount > s.end.NextFrame {
		s.storedCount = s.end.NextFrame
		if s.marksFile != nil {
			_, err = s.marksFile.WriteAt(s.encodeStoredCount(s.storedCount), storedCountOffset)
		}
	}
	return err
}

// RecordStored notes that the frames below storedCount need no copy in the spool any more. It does not sync, and
// ignores a failure: without the note, damage to such a frame is reported as a possible loss.
func (s *Spool) RecordStored(storedCount uint64) {
	s.mutex.Lock()
	file := s.marksFile
	s.mutex.Unlock()
	if file != nil {
		_, _ = file.WriteAt(s.encodeStoredCount(storedCount), storedCountOffset)
	}
}
