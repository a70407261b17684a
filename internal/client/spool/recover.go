package spool

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
)

// ErrForeign is wrapped by the error for a spool of another cluster or prefix.
var ErrForeign = errors.New("the spool belongs to another stream")

// FindClusterID returns the cluster to which the spool in directory is bound. It is empty for a new spool, and
// if no segment's header is readable.
func FindClusterID(directory Directory) string { return findSegmentHeader(directory).clusterID }

// findSegmentHeader returns the first valid header, or zero.
func findSegmentHeader(directory Directory) segmentHeader {
	names, _ := directory.List()
	for _, name := range names {
		number, suffix := parseName(name)
		r := newSegmentReader(segment{number: number})
		if suffix != segmentSuffix || r.openFile(directory) != nil {
			continue
		}
		data, _ := r.readUpTo(0, maxSegmentHeaderBytes)
		r.file.Close()
		if header, _, err := decodeSegmentHeader(data); err == nil {
			return header
		}
	}
	return segmentHeader{}
}

func (c *Config) newForeignError(header segmentHeader) error {
	return fmt.Errorf("%w: it has cluster %q and prefix %q, expected %q and %q", ErrForeign, header.clusterID, header.prefix, c.ClusterID, c.Prefix)
}

// parseName returns an empty suffix unless name starts with a segment's name.
func parseName(name string) (number uint64, suffix string) {
	digits, _, _ := strings.Cut(name, ".")
	number, _ = strconv.ParseUint(digits, 10, 64)
	if number == 0 || !strings.HasPrefix(name, formatSegmentName(number)) {
		return 0, ""
	}
	return number, name[len(digits):]
}

// recoverSegments sets s.segments, s.end and s.marks, and makes the whole frames durable.
func (s *Spool) recoverSegments() error {
	hasMarks, err := s.loadMarks()
	if err != nil {
		return err
	}
	numbers, err := s.listSegments()
	if err != nil {
		return err
	}
	s.end = s.marks.end
	s.segments = make([]segment, len(numbers))
	for index, number := range slices.Backward(numbers) {
		s.segments[index].number = number
		if err := s.recoverSegment(index, hasMarks); err != nil {
			return fmt.Errorf("%s: %w", formatSegmentName(number), err)
		}
	}
	if !hasMarks && s.marksFile != nil && (len(s.segments) == 0 || s.storedCount > s.end.NextFrame) {
		return fmt.Errorf("%w: the marks are invalid and the newest frames are missing, so the next frame's number is unknown", ErrCorrupt)
	}
	if err := s.loadTombstones(); err != nil {
		return err
	}
	if err := s.limitStoredCount(); err != nil {
		return err
	}
	next := marks{s.end, min(s.marks.firstFrame, s.end.NextFrame)}
	if (!hasMarks || s.isCopy) && len(s.segments) > 0 {
		next.firstFrame = s.segments[0].start.NextFrame
	}
	// A killed writer may have renamed or deleted a file without a sync.
	if err := s.config.Directory.Sync(); err != nil {
		return err
	}
	s.recordSegmentTime()
	return s.saveMarks(next)
}

// listSegments deletes unfinished files, and returns the numbers of the segments in order.
func (s *Spool) listSegments() (numbers []uint64, err error) {
	names, err := s.config.Directory.List()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		number, suffix := parseName(name)
		if suffix == segmentSuffix {
			numbers = append(numbers, number)
		} else if suffix == segmentSuffix+temporarySuffix || name == marksName+temporarySuffix {
			if err := s.config.Directory.Remove(name); err != nil {
				return nil, err
			}
		}
	}
	return numbers, nil
}

// recoverSegment completes s.segments[index], after the later ones.
func (s *Spool) recoverSegment(index int, hasMarks bool) error {
	r := newSegmentReader(s.segments[index])
	if err := r.openFile(s.config.Directory); err != nil {
		return err
	}
	defer r.file.Close()
	isNewest := index == len(s.segments)-1
	endFrame := s.marks.end.NextFrame
	if !isNewest {
		endFrame = s.segments[index+1].start.NextFrame
	}
	if err := r.readSegmentHeader(&s.config, hasMarks, endFrame); err != nil {
		return err
	}
	s.segments[index] = r.segment
	if isNewest {
		return s.removeTornEnd(&r, hasMarks)
	}
	if r.start.NextFrame > endFrame {
		return fmt.Errorf("%w: the segment starts with frame %d, and the next one with frame %d", ErrCorrupt, r.start.NextFrame, endFrame)
	}
	if next := s.segments[index+1]; next.headerBytes > 0 && next.start.Next.Writer != r.start.Next.Writer {
		return r.checkSegmentEnd(endFrame)
	}
	return nil
}

// readSegmentHeader completes r.segment. With an invalid header, that starts at its first valid part, or else at endFrame.
// Only valid marks show that such a segment is not of a later release.
func (r *segmentReader) readSegmentHeader(config *Config, hasMarks bool, endFrame uint64) error {
	data, err := r.readUpTo(0, maxSegmentHeaderBytes)
	if err != nil {
		return err
	}
	header, headerBytes, headerError := decodeSegmentHeader(data)
	if headerError == nil {
		if header.clusterID != config.ClusterID || header.prefix != config.Prefix {
			return config.newForeignError(header)
		}
		r.start, r.headerBytes, r.isLegacy = header.start, int64(headerBytes), header.version == legacyVersion
		r.position, r.offset = r.start, r.headerBytes
		return nil
	}
	first, isFound, err := r.findEntry()
	switch {
	case err != nil:
		return err
	case !hasMarks || !isFound && bytes.Contains(data, []byte(legacyPartMagic)):
		return headerError
	case isFound:
		r.start.NextFrame = first.Frame
	default:
		r.start.NextFrame = endFrame
	}
	return nil
}

// removeTornEnd truncates the newest segment to its whole frames, advances s.end to them, and syncs them, which a
// killed writer may not have done. Only a frame beyond the marks can be torn. Without marks, any frame that has
// its full length may have been sent, so it stays even if its payload is invalid. A copy may have later marks than
// segments, so it ends with its last whole frame, unless it has an invalid header or every marked frame is stored.
func (s *Spool) removeTornEnd(r *segmentReader, hasMarks bool) error {
	syncedEnd := s.marks.end.NextFrame
	ignoresMarkedEnd := (s.isCopy || s.isRestoredSegment(r.number)) && r.start.Next.Sequence > 0 && s.storedCount < syncedEnd
	if ignoresMarkedEnd || r.start.Next.Sequence > 0 && r.start.NextFrame >= syncedEnd {
		s.end = r.start
	}
	syncedBytes, keptBytes := r.offset, r.offset
	hasInvalidHeader := false
	for {
		entry, isFound, err := r.findEntry()
		hasInvalidHeader = hasInvalidHeader || r.offset < r.sizeBytes && (!isFound || entry.Request != r.position.Next)
		isFound = isFound && entry.payloadOffset+int64(entry.Length) <= r.sizeBytes
		if isFound && hasMarks && entry.Frame >= syncedEnd {
			isFound, err = r.checkUnsyncedPart(&entry, syncedEnd)
		}
		if err != nil {
			return err
		}
		if !isFound {
			break
		}
		r.passEntry(&entry)
		if entry.Frame < syncedEnd {
			syncedBytes, keptBytes = r.offset, r.offset
		}
		if !entry.Continues && (entry.Frame >= syncedEnd || ignoresMarkedEnd) {
			s.end, keptBytes = r.position, r.offset
		}
	}
	if ignoresMarkedEnd && hasInvalidHeader && s.end.NextFrame < syncedEnd {
		s.end = s.marks.end
	}
	// After a failed sync, the page cache has bytes that no later sync would write.
	for offset := syncedBytes; offset < keptBytes; offset += searchBytes {
		data, err := r.readUpTo(offset, searchBytes)
		if err != nil {
			return err
		}
		if _, err := r.file.WriteAt(data, offset); err != nil {
			return err
		}
	}
	if err := r.file.Truncate(keptBytes); err != nil {
		return err
	}
	return r.file.Sync()
}

// checkUnsyncedPart reports whether entry is intact, and no part is missing between the frames below syncedEnd and it.
func (r *segmentReader) checkUnsyncedPart(entry *Entry, syncedEnd uint64) (isValid bool, err error) {
	if entry.Request != r.position.Next && (entry.Frame != syncedEnd || !entry.isFirstPiece()) {
		return false, nil
	}
	payload := buffer.Get(int(entry.Length))
	defer payload.Release()
	return r.readPayload(entry, payload.Bytes)
}
