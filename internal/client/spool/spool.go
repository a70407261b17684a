// Package spool keeps the parts of a stream on a local disk until their frames are acknowledged. See journal/spool-damage.md.
//
// A spool is a directory with the file "marks" and segments, NUMBER.spool. A segment has whole frames of one writer, and
// is synced before the next one exists. Segments are deleted oldest first, and the newest always stays. The marks are synced after
// the frames that they cover, and before those are sent. Either they or the newest segment tell the next writer its position.
// The files of a copy may be of different moments, so its marks prove nothing about frames before or after its segments.
// An empty file deleted-NUMBER names the last deleted segment.
//
// Integers are little-endian, a varint is unsigned LEB128, a string is a varint length and its bytes, and a checksum is
// CRC-64/NVME. Sizes are in bytes. A request ID is a writer (16) and a sequence (varint). A position is the request IDs
// of the next part and of its writer's predecessor, and the next frame's number (varint).
//
//	header     "CSSP", version (4), cluster ID and prefix (strings), the first part's position, checksum (8)
//	each part  "CSP2", request ID, its first frame's number and the payload's length (varints), the payload's
//	           checksum (8), a record.Part (string), checksum (8), payload
//	marks      "CSSM", version (4), the checksum of cluster ID and prefix (8), the directory's identity (8), the position after the
//	           synced frames, the first frame that is not deleted (varint), checksum (8); at offset 104, the count of stored frames (8), checksum (8);
//	           optionally at offset 120, the newest segment's modification time at that sync (8), checksum (8)
//
// The checksum of a part's header starts with the writer (16), the segment's number (8) and the header's offset (8).
//
// Version 1 has no marks. Its parts start with "CSPT" and the segment's synced length (varint) instead of a request ID and a frame's number.
package spool

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"syscall"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

const (
	segmentSuffix   = ".spool"
	temporarySuffix = ".tmp"
)

// Config describes a spool, and the writer that opens it.
type Config struct {
	Directory         Directory
	ClusterID, Prefix string
	// Writer is an ID that no writer has had.
	Writer record.Digest
	// A segment ends with the frame that reaches SegmentBytes.
	SegmentBytes int64
}

// Entry describes a part of a stream.
type Entry struct {
	Request record.RequestID
	record.Part
	Length   uint64
	Checksum checksum.Sum
	// Frame is the number of the first frame of which the part has bytes. Append sets it.
	Frame         uint64
	payloadOffset int64
}

func (e *Entry) isFirstPiece() bool { return e.StartsFrame || len(e.Frames) > 0 }

type segment struct {
	number uint64
	// If the header is invalid, start has only a frame's number, and headerBytes is zero.
	start       Position
	headerBytes int64
	isLegacy    bool
}

func formatSegmentName(number uint64) string { return fmt.Sprintf("%016d%s", number, segmentSuffix) }

// IsFull reports whether err is that of a disk without space.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Spool is an open spool. RecordStored and a Reader may run concurrently with any method but Close. Append and Trim
// may be repeated after an error for which IsFull holds. After another error, only Close may follow.
type Spool struct {
	config Config
	unlock func()
	// file is the newest segment, unless that is an earlier writer's.
	file      File
	sizeBytes int64
	// openFrameOffset is that of the first piece of a frame that is not whole.
	openFrameOffset int64
	// syncError is the first failure of a sync, whose repetition would succeed without the bytes.
	syncError error
	// end follows the last whole frame, and nextPart the last part.
	end, nextPart Position
	marks         marks
	storedCount   uint64
	// identity is that of the directory. isCopy is true if Open found another in the marks.
	identity uint64
	isCopy   bool
	// segmentTimeRecord is the one that Open found in the marks.
	segmentTimeRecord []byte
	// tombstone is the number of the last deleted segment, if that has a file.
	tombstone uint64

	// mutex guards the changes of these fields, and their use by the concurrent callers. It is not held during I/O.
	mutex     sync.Mutex
	segments  []segment
	marksFile File
}

// Open locks the spool, and syncs the whole frames that earlier writers left there.
func Open(config Config) (s *Spool, err error) {
	s = &Spool{config: config}
	if s.unlock, err = config.Directory.Lock(); err != nil {
		return nil, err
	}
	if err := s.recoverSegments(); err != nil {
		return nil, cmp.Or(err, s.Close())
	}
	s.end = s.end.startWriter(config.Writer)
	s.nextPart = s.end
	return s, nil
}

// End returns the position after the last whole frame.
func (s *Spool) End() Position { return s.end }

// StoredCount returns the last argument of RecordStored that Open has found, or less.
func (s *Spool) StoredCount() uint64 { return s.storedCount }

// Append writes the next part.
func (s *Spool) Append(entry *Entry, payload []byte) error {
	if entry.Request != s.nextPart.Next || entry.isFirstPiece() == s.hasOpenFrame() {
		panic(fmt.Sprintf("spool: part is %v with %+v, expected %v with has_open_frame=%t", entry.Request, entry.Part, s.nextPart.Next, s.hasOpenFrame()))
	}
	if s.file == nil || s.sizeBytes >= s.config.SegmentBytes && !s.hasOpenFrame() {
		if err := s.startSegment(); err != nil {
			return err
		}
	}
	if !s.hasOpenFrame() {
		s.openFrameOffset = s.sizeBytes
	}
	entry.Frame = s.nextPart.NextFrame
	header := entry.encodeHeader(s.segments[len(s.segments)-1].number, s.sizeBytes)
	entry.payloadOffset = s.sizeBytes + int64(len(header))
	if _, err := s.file.WriteAt(header, s.sizeBytes); err != nil {
		return err
	}
	if _, err := s.file.WriteAt(payload, entry.payloadOffset); err != nil {
		return err
	}
	s.sizeBytes = entry.payloadOffset + int64(len(payload))
	s.nextPart = s.nextPart.addPart(entry)
	if !entry.Continues {
		s.end = s.nextPart
	}
	return nil
}

func (s *Spool) hasOpenFrame() bool { return s.nextPart != s.end }

// Sync makes every whole frame durable, and then the marks that say so.
func (s *Spool) Sync() error {
	if s.syncError != nil || s.end.NextFrame == s.marks.end.NextFrame {
		return s.syncError
	}
	if err := s.syncFile(s.file); err != nil {
		return err
	}
	s.recordSegmentTime()
	return s.saveMarks(marks{s.end, s.marks.firstFrame})
}

func (s *Spool) syncFile(file File) error {
	if s.syncError == nil {
		s.syncError = file.Sync()
	}
	return s.syncError
}

// startSegment publishes a segment that starts at s.end.
func (s *Spool) startSegment() error {
	if err := cmp.Or(s.Sync(), s.closeFile()); err != nil {
		return err
	}
	if s.marksFile == nil {
		if err := s.createMarks(); err != nil {
			return err
		}
	}
	header := (&segmentHeader{formatVersion, s.config.ClusterID, s.config.Prefix, s.end}).encode()
	next := segment{number: 1, start: s.end, headerBytes: int64(len(header))}
	if len(s.segments) > 0 {
		next.number = s.segments[len(s.segments)-1].number + 1
	}
	file, err := publishFile(s.config.Directory, formatSegmentName(next.number), header)
	if err != nil {
		return err
	}
	s.setSegments(append(s.segments, next))
	s.file = file
	s.sizeBytes = next.headerBytes
	return nil
}

func (s *Spool) setSegments(segments []segment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.segments = segments
}

// publishFile creates the file called name atomically, and opens it.
func publishFile(directory Directory, name string, content []byte) (File, error) {
	file, err := directory.Create(name + temporarySuffix)
	if err != nil {
		return nil, err
	}
	_, err = file.WriteAt(content, 0)
	err = cmp.Or(err, file.Sync(), file.Close())
	if err == nil {
		err = directory.Rename(name+temporarySuffix, name)
	}
	if err != nil {
		return nil, cmp.Or(err, directory.Remove(name+temporarySuffix))
	}
	if err := directory.Sync(); err != nil {
		return nil, err
	}
	return directory.Open(name)
}

// Trim deletes the segments that have only frames below acknowledgedCount. Unless includesNewest, the
// newest stays until it is full. If isFinal, the pieces of a frame that is not whole are deleted too.
func (s *Spool) Trim(acknowledgedCount uint64, includesNewest, isFinal bool) error {
	if err := s.deleteSegments(acknowledgedCount); err != nil || len(s.segments) == 0 {
		return err
	}
	if acknowledgedCount < s.end.NextFrame {
		// The next writer then stores no second copies of the acknowledged frames that remain.
		if isFinal && acknowledgedCount > s.marks.firstFrame {
			return s.saveMarks(marks{s.marks.end, acknowledgedCount})
		}
		return nil
	}
	if includesNewest && !isFinal && s.hasOpenFrame() && s.segments[0].start.NextFrame < s.end.NextFrame {
		// Unlike another full disk, that of a copy-on-write filesystem must not be retried after half of the move.
		s.syncError = cmp.Or(s.syncError, s.moveOpenFrame())
		return s.syncError
	}
	isEmpty := s.segments[0].start.NextFrame == s.end.NextFrame && !s.hasOpenFrame()
	isFull := s.file == nil || s.sizeBytes >= s.config.SegmentBytes
	if isEmpty || s.hasOpenFrame() && !isFinal || !isFull && !includesNewest {
		return nil
	}
	s.nextPart = s.end
	err := s.startSegment()
	if IsFull(err) {
		if err = s.truncateNewest(); err == nil {
			err = s.startSegment()
		}
	}
	if err != nil {
		return err
	}
	return s.deleteSegments(acknowledgedCount)
}

// truncateNewest frees the space for the next segment, once every frame is acknowledged. A legacy segment
// may have no marks, so its header takes the position.
func (s *Spool) truncateNewest() error {
	if err := s.saveMarks(marks{s.end, s.end.NextFrame}); err != nil {
		return err
	}
	newest := s.segments[len(s.segments)-1]
	file, err := s.config.Directory.Open(formatSegmentName(newest.number))
	if err != nil {
		return err
	}
	if newest.isLegacy {
		header := (&segmentHeader{legacyVersion, s.config.ClusterID, s.config.Prefix, s.end}).encode()
		newest.headerBytes = int64(len(header))
		_, err := file.WriteAt(header, 0)
		if err := cmp.Or(err, s.syncFile(file)); err != nil {
			return cmp.Or(err, file.Close())
		}
	}
	return cmp.Or(file.Truncate(newest.headerBytes), file.Close())
}

func (s *Spool) deleteSegments(acknowledgedCount uint64) error {
	for len(s.segments) > 1 && s.segments[1].start.NextFrame <= acknowledgedCount {
		if firstFrame := s.segments[1].start.NextFrame; firstFrame > s.marks.firstFrame {
			if err := s.saveMarks(marks{s.marks.end, firstFrame}); err != nil {
				return err
			}
		}
		if err := s.config.Directory.Remove(formatSegmentName(s.segments[0].number)); err != nil {
			return err
		}
		s.recordDeletion(s.segments[0].number)
		s.setSegments(s.segments[1:])
		// A power loss must not restore this segment without the next one.
		if err := s.config.Directory.Sync(); err != nil {
			return err
		}
	}
	return nil
}

func (s *Spool) closeFile() error {
	file := s.file
	if file == nil {
		return nil
	}
	s.file = nil
	return file.Close()
}

// Close unlocks the spool. It syncs nothing.
func (s *Spool) Close() error {
	defer s.unlock()
	if s.marksFile != nil {
		defer s.marksFile.Close()
	}
	return s.closeFile()
}
