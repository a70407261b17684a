package spool

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// searchBytes is the size of the reads that search a segment for the next valid header.
const searchBytes = 1 << 20

// DamageError reports that the frames from StartFrame up to EndFrame, which were synced, are invalid or missing.
type DamageError struct {
	StartFrame, EndFrame uint64
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("frames %d to %d are damaged", e.StartFrame, e.EndFrame-1)
}

// Reader returns the parts of a spool in order, and holds one in memory. After a DamageError it continues with
// the next intact frame. It may run concurrently with the methods of its Spool.
type Reader struct {
	spool     *Spool
	nextFrame uint64
	// nextPiece is zero unless nextFrame has begun.
	nextPiece record.RequestID
	// current has a file only while its segment has a frame from nextFrame on, so that Trim deletes no open file.
	current segmentReader
}

// NewReader returns a reader that starts with the first frame that the spool had when it was opened. It must precede Trim.
func (s *Spool) NewReader() *Reader { return &Reader{spool: s, nextFrame: s.marks.firstFrame} }

// NextFrame returns the number of the frame of the next part.
func (r *Reader) NextFrame() uint64 { return r.nextFrame }

// Close releases the reader's file. Its next method opens it again.
func (r *Reader) Close() {
	if r.current.file != nil {
		r.current.file.Close()
		r.current.file = nil
	}
}

// findSegment returns the segment that should have frame, and the first frame of the next one. A number of zero means none.
func (s *Spool) findSegment(frame uint64) (found segment, endFrame uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, candidate := range s.segments {
		if candidate.start.NextFrame > frame {
			return found, candidate.start.NextFrame
		}
		found = candidate
	}
	return found, math.MaxUint64
}

// ReadEntry returns the next part. The frames below endFrame, which exceeds NextFrame, must be synced.
func (r *Reader) ReadEntry(endFrame uint64) (Entry, error) {
	next, segmentEnd := r.spool.findSegment(r.nextFrame)
	endFrame = min(endFrame, segmentEnd)
	if next.number == 0 {
		return Entry{}, r.skipFrames(r.nextFrame, endFrame)
	}
	if next.number != r.current.number {
		r.Close()
		r.current = newSegmentReader(next)
	}
	if err := r.current.openFile(r.spool.config.Directory); err != nil {
		return Entry{}, err
	}
	for {
		entry, isFound, err := r.current.findEntry()
		switch {
		case err != nil:
			return entry, fmt.Errorf("%s: %w", formatSegmentName(next.number), err)
		case !isFound:
			return entry, r.skipFrames(r.nextFrame, endFrame)
		case entry.Frame > r.nextFrame:
			return entry, r.skipFrames(r.nextFrame, min(entry.Frame, endFrame))
		}
		r.current.passEntry(&entry)
		if entry.Frame < r.nextFrame {
			continue
		}
		if entry.Request != r.nextPiece && (!entry.isFirstPiece() || r.nextPiece.Sequence > 0) {
			return entry, r.skipPart(&entry)
		}
		r.nextFrame += entry.CountFrames()
		r.nextPiece = record.RequestID{}
		if entry.Continues {
			r.nextPiece = r.current.position.Next
		}
		return entry, nil
	}
}

// ReadPayload fills payload, which has entry.Length bytes, with the verified payload of the last result of ReadEntry.
func (r *Reader) ReadPayload(entry *Entry, payload []byte) error {
	defer r.Close()
	isValid, err := r.current.readPayload(entry, payload)
	if err == nil && !isValid {
		return r.skipPart(entry)
	}
	return err
}

func (r *Reader) skipPart(entry *Entry) error {
	return r.skipFrames(entry.Frame, entry.Frame+max(entry.CountFrames(), 1))
}

func (r *Reader) skipFrames(startFrame, endFrame uint64) error {
	r.Close()
	r.nextFrame, r.nextPiece = endFrame, record.RequestID{}
	return &DamageError{startFrame, endFrame}
}

// segmentReader reads the parts of one segment.
type segmentReader struct {
	segment
	directory Directory
	file      File
	sizeBytes int64
	// offset and position follow the last part that was passed. isInFrame is true if that continues.
	offset    int64
	position  Position
	isInFrame bool
}

func newSegmentReader(s segment) segmentReader {
	return segmentReader{segment: s, offset: s.headerBytes, position: s.start}
}

func (r *segmentReader) openFile(directory Directory) (err error) {
	if r.file != nil {
		return nil
	}
	file, err := directory.Open(formatSegmentName(r.number))
	if err != nil {
		return err
	}
	if r.sizeBytes, err = file.Size(); err != nil {
		file.Close()
		return err
	}
	r.directory, r.file = directory, file
	return nil
}

// readUpTo returns the bytes at offset. There are fewer than lengthBytes at the end of the file.
func (r *segmentReader) readUpTo(offset int64, lengthBytes int) ([]byte, error) {
	data := make([]byte, max(min(int64(lengthBytes), r.sizeBytes-offset), 0))
	if err := readSegmentFile(r.directory, r.file, data, offset); err != nil && (len(data) > 0 || !errors.Is(err, io.EOF)) {
		return nil, err
	}
	return data, nil
}

// findEntry returns the first part from r.offset on whose header is valid. In a legacy segment, the parts after
// an invalid header have no known numbers, so it fails if one of them proves that this header was synced.
func (r *segmentReader) findEntry() (entry Entry, isFound bool, err error) {
	data, err := r.readUpTo(r.offset, maxPartHeaderBytes)
	if err != nil {
		return entry, false, err
	}
	header, isFound := r.decodePartHeader(data, r.offset, r.position)
	if isFound && r.isLegacy {
		header.StartsFrame = !r.isInFrame && len(header.Frames) == 0
	}
	if isFound {
		return header.Entry, true, nil
	}
	header, isFound, err = r.searchHeader()
	if isFound && r.isLegacy {
		return entry, false, fmt.Errorf("%w: the synced part at offset %d is invalid", ErrCorrupt, r.offset)
	}
	return header.Entry, isFound, err
}

func (r *segmentReader) searchHeader() (header partHeader, isFound bool, err error) {
	for offset := r.offset; offset < r.sizeBytes; offset += searchBytes {
		data, err := r.readUpTo(offset, searchBytes+maxPartHeaderBytes)
		if err != nil {
			return header, false, err
		}
		for start := 0; ; start++ {
			distance := bytes.Index(data[start:], r.selectPartMagic())
			if distance < 0 {
				break
			}
			start += distance
			header, isValid := r.decodePartHeader(data[start:], offset+int64(start), Position{})
			if isValid && (!r.isLegacy || header.syncedBytes > r.offset) {
				return header, true, nil
			}
		}
	}
	return header, false, nil
}

func (r *segmentReader) passEntry(entry *Entry) {
	r.offset = entry.payloadOffset + int64(entry.Length)
	r.position = r.position.addPart(entry)
	r.isInFrame = entry.Continues
}

func (r *segmentReader) readPayload(entry *Entry, payload []byte) (isValid bool, err error) {
	if entry.payloadOffset+int64(entry.Length) > r.sizeBytes {
		return false, nil
	}
	if err := readSegmentFile(r.directory, r.file, payload, entry.payloadOffset); err != nil {
		return false, fmt.Errorf("read %s at offset %d: %w", formatSegmentName(r.number), entry.payloadOffset, err)
	}
	return checksum.Compute(payload) == entry.Checksum, nil
}
