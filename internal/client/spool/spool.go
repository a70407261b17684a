// Package spool keeps the parts of a stream on a local disk until their frames are acknowledged.
//
// A spool is a directory of segments, NUMBER.spool. A segment has whole frames of one writer, and is synced
// before the next one exists. Segments are deleted oldest first. The newest always stays, because its
// header tells the next writer its predecessor and its first frame's number.
//
// Integers are little-endian, a varint is unsigned LEB128, a string is a varint length and its bytes,
// and a checksum is CRC-64/NVME. Sizes are in bytes.
//
//	header     "CSSP", version (4), cluster ID and prefix (strings), the first part's writer (16) and sequence
//	           (varint), the same of the writer's predecessor, the first frame's number (varint), checksum (8)
//	each part  "CSPT", the segment's synced length and the payload's length (varints), the payload's
//	           checksum (8), a record.Part (string), checksum (8), payload
//
// The checksum of a part's header starts with the writer (16), the segment's number (8) and the header's offset (8).
package spool

import (
	"cmp"
	"fmt"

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
	// Append sets the other fields.
	segmentNumber uint64
	payloadOffset int64
}

type segment struct {
	number uint64
	start  Position
}

func formatSegmentName(number uint64) string { return fmt.Sprintf("%016d%s", number, segmentSuffix) }

// Spool is an open spool. Read may run concurrently with any method. After an error of another one, only Close may follow.
type Spool struct {
	config   Config
	unlock   func()
	segments []segment
	// file is the newest segment, unless that is an earlier writer's.
	file                   File
	sizeBytes, syncedBytes int64
	// end follows the last whole frame, and nextPart the last part.
	end, nextPart Position
}

// Open locks the spool, and returns the parts of the whole frames that earlier writers left there. They are
// synced, and the first belongs to the frame firstFrame.
func Open(config Config) (s *Spool, entries []Entry, firstFrame uint64, err error) {
	s = &Spool{config: config}
	if s.unlock, err = config.Directory.Lock(); err != nil {
		return nil, nil, 0, err
	}
	if entries, err = s.recoverSegments(); err != nil {
		s.unlock()
		return nil, nil, 0, err
	}
	if len(s.segments) > 0 {
		firstFrame = s.segments[0].start.NextFrame
	}
	s.end = s.end.startWriter(config.Writer)
	s.nextPart = s.end
	return s, entries, firstFrame, nil
}

// End returns the position after the last whole frame.
func (s *Spool) End() Position { return s.end }

// Append writes the next part, and completes entry.
func (s *Spool) Append(entry *Entry, payload []byte) error {
	if entry.Request != s.nextPart.Next {
		panic(fmt.Sprintf("spool: part is %v, expected %v", entry.Request, s.nextPart.Next))
	}
	if s.file == nil || s.sizeBytes >= s.config.SegmentBytes && !s.hasOpenFrame() {
		if err := s.startSegment(); err != nil {
			return err
		}
	}
	entry.segmentNumber = s.segments[len(s.segments)-1].number
	header := partHeader{s.syncedBytes, entry.Length, entry.Checksum, entry.Append(nil, entry.Request.Sequence)}
	encoded := header.encode(computeSeed(entry.Request.Writer, entry.segmentNumber, s.sizeBytes))
	entry.payloadOffset = s.sizeBytes + int64(len(encoded))
	if _, err := s.file.WriteAt(encoded, s.sizeBytes); err != nil {
		return err
	}
	if _, err := s.file.WriteAt(payload, entry.payloadOffset); err != nil {
		return err
	}
	s.sizeBytes = entry.payloadOffset + int64(len(payload))
	s.nextPart = s.nextPart.addPart(&entry.Part)
	if !entry.Continues {
		s.end = s.nextPart
	}
	return nil
}

func (s *Spool) hasOpenFrame() bool { return s.nextPart != s.end }

// Sync makes every appended part durable.
func (s *Spool) Sync() error {
	if s.syncedBytes == s.sizeBytes {
		return nil
	}
	if err := s.file.Sync(); err != nil {
		return err
	}
	s.syncedBytes = s.sizeBytes
	return nil
}

// startSegment publishes a segment that starts at s.end.
func (s *Spool) startSegment() error {
	if err := cmp.Or(s.Sync(), s.closeFile()); err != nil {
		return err
	}
	next := segment{number: 1, start: s.end}
	if len(s.segments) > 0 {
		next.number = s.segments[len(s.segments)-1].number + 1
	}
	header := (&segmentHeader{s.config.ClusterID, s.config.Prefix, next.start}).encode()
	name := formatSegmentName(next.number)
	if err := publishFile(s.config.Directory, name, header); err != nil {
		return err
	}
	file, err := s.config.Directory.Open(name)
	if err != nil {
		return err
	}
	s.segments = append(s.segments, next)
	s.file = file
	s.sizeBytes = int64(len(header))
	s.syncedBytes = s.sizeBytes
	return nil
}

func publishFile(directory Directory, name string, content []byte) error {
	file, err := directory.Create(name + temporarySuffix)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, 0)
	if err := cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := directory.Rename(name+temporarySuffix, name); err != nil {
		return err
	}
	return directory.Sync()
}

// Read fills payload, which has entry.Length bytes, with the verified payload of entry.
func (s *Spool) Read(entry *Entry, payload []byte) error {
	name := formatSegmentName(entry.segmentNumber)
	file, err := s.config.Directory.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.ReadAt(payload, entry.payloadOffset); err != nil {
		return fmt.Errorf("read %s at offset %d: %w", name, entry.payloadOffset, err)
	}
	if checksum.Compute(payload) != entry.Checksum {
		return fmt.Errorf("%w: %s has a checksum mismatch at offset %d", ErrCorrupt, name, entry.payloadOffset)
	}
	return nil
}

// Trim deletes the segments that have only frames below acknowledgedCount. Unless isFinal, the
// newest stays until it is full.
func (s *Spool) Trim(acknowledgedCount uint64, isFinal bool) error {
	if err := s.deleteSegments(acknowledgedCount); err != nil || len(s.segments) == 0 || acknowledgedCount < s.end.NextFrame {
		return err
	}
	isEmpty := s.segments[0].start.NextFrame == s.end.NextFrame && !s.hasOpenFrame()
	isFull := (s.file == nil || s.sizeBytes >= s.config.SegmentBytes) && !s.hasOpenFrame()
	if isEmpty || !isFull && !isFinal {
		return nil
	}
	s.nextPart = s.end
	if err := s.startSegment(); err != nil {
		return err
	}
	return s.deleteSegments(acknowledgedCount)
}

func (s *Spool) deleteSegments(acknowledgedCount uint64) error {
	for len(s.segments) > 1 && s.segments[1].start.NextFrame <= acknowledgedCount {
		if err := s.config.Directory.Remove(formatSegmentName(s.segments[0].number)); err != nil {
			return err
		}
		// A power loss must not restore this segment without the next one.
		if err := s.config.Directory.Sync(); err != nil {
			return err
		}
		s.segments = s.segments[1:]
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
	return s.closeFile()
}
