package spool

import (
	"cmp"
	"fmt"
)

// moveOpenFrame frees the space of the newest segment's whole frames, which are all acknowledged, on a disk that has none for
// a copy. The file becomes the next segment, with only the pieces of the open frame. Those are not synced yet, so a crash may lose them.
func (s *Spool) moveOpenFrame() error {
	if err := cmp.Or(s.saveMarks(marks{s.end, s.end.NextFrame}), s.closeFile()); err != nil {
		return err
	}
	directory, source := s.config.Directory, newSegmentReader(s.segments[0])
	header := (&segmentHeader{formatVersion, s.config.ClusterID, s.config.Prefix, s.end}).encode()
	next := segment{number: source.number + 1, start: s.end, headerBytes: int64(len(header))}
	// The new number makes every header of a part invalid.
	err := directory.Rename(formatSegmentName(source.number), formatSegmentName(next.number))
	if err == nil {
		err = directory.Sync()
	}
	if err == nil {
		source.file, err = directory.Open(formatSegmentName(next.number))
	}
	if err != nil {
		return err
	}
	s.recordDeletion(source.number)
	s.setSegments([]segment{next})
	source.directory, source.offset, source.sizeBytes = directory, s.openFrameOffset, s.sizeBytes
	s.file, s.sizeBytes, s.openFrameOffset = source.file, next.headerBytes, next.headerBytes
	// An acknowledged part is longer than what the segment's header can gain, so no write reaches the unread bytes.
	if _, err := s.file.WriteAt(header, 0); err != nil {
		return err
	}
	for source.offset < source.sizeBytes {
		if err := s.movePiece(&source); err != nil {
			return err
		}
	}
	return s.file.Truncate(s.sizeBytes)
}

// movePiece appends the next part of source, which reads the same file further on.
func (s *Spool) movePiece(source *segmentReader) error {
	entry, isFound, err := source.findEntry()
	if err != nil || !isFound {
		return cmp.Or(err, fmt.Errorf("%w: the unsynced part at offset %d is invalid", ErrCorrupt, source.offset))
	}
	source.passEntry(&entry)
	data := entry.encodeHeader(s.segments[0].number, s.sizeBytes)
	for offset := entry.payloadOffset; len(data) > 0; offset += searchBytes {
		if _, err := s.file.WriteAt(data, s.sizeBytes); err != nil {
			return err
		}
		s.sizeBytes += int64(len(data))
		if data, err = source.readUpTo(offset, int(min(source.offset-offset, searchBytes))); err != nil {
			return err
		}
	}
	return nil
}
