package spool

// This file recognizes a backup that was copied over the files of its spool, and so has their identity. Its evidence
// is optional and not synced by itself: without it, the frames that the backup lacks are reported as damaged.

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
)

const tombstonePrefix = "deleted-"

// encodeSegmentTime returns a record that is valid only for the segment number and the marked endFrame.
func encodeSegmentTime(nanoseconds int64, number, endFrame uint64) []byte {
	seed := checksum.Compute(codec.AppendUint64(codec.AppendUint64(nil, number), endFrame))
	return appendChecksum(codec.AppendUint64(nil, uint64(nanoseconds)), seed)
}

// recordSegmentTime follows a sync of the newest segment, and precedes the marks for s.end.
func (s *Spool) recordSegmentTime() {
	if s.marksFile == nil || len(s.segments) == 0 {
		return
	}
	number := s.segments[len(s.segments)-1].number
	if nanoseconds, err := s.config.Directory.ReadModificationTime(formatSegmentName(number)); err == nil {
		_, _ = s.marksFile.WriteAt(encodeSegmentTime(nanoseconds, number, s.end.NextFrame), segmentTimeOffset)
	}
}

// isRestoredSegment reports whether the segment number is older than it was at the marked sync. No truncation makes it so.
func (s *Spool) isRestoredSegment(number uint64) bool {
	marked := int64(codec.NewDecoder(s.segmentTimeRecord).ReadUint64())
	actual, err := s.config.Directory.ReadModificationTime(formatSegmentName(number))
	return err == nil && actual < marked && slices.Equal(s.segmentTimeRecord, encodeSegmentTime(marked, number, s.marks.end.NextFrame))
}

func formatTombstoneName(number uint64) string {
	return fmt.Sprintf("%s%016d", tombstonePrefix, number)
}

// recordDeletion keeps number in a file's name, which a restore of older files does not overwrite.
func (s *Spool) recordDeletion(number uint64) {
	if number <= s.tombstone {
		return
	}
	directory := s.config.Directory
	if directory.Rename(formatTombstoneName(s.tombstone), formatTombstoneName(number)) != nil {
		file, err := directory.Create(formatTombstoneName(number))
		if err != nil {
			return
		}
		file.Close()
	}
	s.tombstone = number
}

// loadTombstones counts the frames of deleted segments as stored, whatever older files have returned. It keeps only the
// last tombstone that precedes a segment, because new segments can get the numbers of later ones again.
func (s *Spool) loadTombstones() error {
	names, err := s.config.Directory.List()
	if err != nil {
		return err
	}
	for _, name := range slices.Backward(names) {
		number, err := strconv.ParseUint(strings.TrimPrefix(name, tombstonePrefix), 10, 64)
		if err != nil || name != formatTombstoneName(number) {
			continue
		}
		index := slices.IndexFunc(s.segments, func(next segment) bool { return next.number > number })
		if index < 0 || s.tombstone > 0 {
			if err := s.config.Directory.Remove(name); err != nil {
				return err
			}
			continue
		}
		s.tombstone = number
		// Without its header, or after a missing segment, the frames before next may be damaged ones.
		if next := s.segments[index]; next.number == number+1 && next.headerBytes > 0 {
			s.storedCount = max(s.storedCount, next.start.NextFrame)
		}
	}
	return nil
}

// checkSegmentEnd fails if r has a whole frame from endFrame on, which no reader would reach.
func (r *segmentReader) checkSegmentEnd(endFrame uint64) error {
	for {
		entry, isFound, err := r.findEntry()
		if err != nil || !isFound {
			return err
		}
		if !entry.Continues && entry.Frame+entry.CountFrames() > endFrame {
			return fmt.Errorf("%w: the segment has frame %d, and the next one starts with frame %d, as if two copies of the spool were mixed", ErrCorrupt, entry.Frame+entry.CountFrames()-1, endFrame)
		}
		r.passEntry(&entry)
	}
}
