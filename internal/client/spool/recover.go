package spool

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// searchBytes is the size of the reads of the end of a segment.
const searchBytes = 1 << 20

// ErrForeign is wrapped by the error for a spool of another cluster or prefix.
var ErrForeign = errors.New("the spool belongs to another stream")

// FindClusterID returns the cluster to which the spool in directory is bound. It is empty for a new spool, and
// after any failure, which Open reports.
func FindClusterID(directory Directory) string {
	names, _ := directory.List()
	index := slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, segmentSuffix) })
	if index < 0 {
		return ""
	}
	file, err := directory.Open(names[index])
	if err != nil {
		return ""
	}
	defer file.Close()
	header, err := (&segmentReader{file: file}).readSegmentHeader()
	if err != nil {
		return ""
	}
	return header.clusterID
}

// recoverSegments sets s.segments and s.end, and returns the parts of all whole frames.
func (s *Spool) recoverSegments() (entries []Entry, err error) {
	numbers, err := s.listSegments()
	if err != nil {
		return nil, err
	}
	for index, number := range numbers {
		reader := segmentReader{segment: segment{number: number}, isNewest: index == len(numbers)-1}
		if entries, err = s.recoverSegment(&reader, entries); err != nil {
			return nil, fmt.Errorf("%s: %w", formatSegmentName(number), err)
		}
	}
	// A killed writer may have renamed or deleted a segment without a sync.
	return entries, s.config.Directory.Sync()
}

// listSegments deletes unfinished segments, and returns the numbers of the others in order.
func (s *Spool) listSegments() (numbers []uint64, err error) {
	names, err := s.config.Directory.List()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		digits, _, _ := strings.Cut(name, ".")
		number, _ := strconv.ParseUint(digits, 10, 64)
		switch name {
		case formatSegmentName(number):
			numbers = append(numbers, number)
		case formatSegmentName(number) + temporarySuffix:
			if err := s.config.Directory.Remove(name); err != nil {
				return nil, err
			}
		}
	}
	return numbers, nil
}

func (s *Spool) recoverSegment(r *segmentReader, entries []Entry) (_ []Entry, err error) {
	if r.file, err = s.config.Directory.Open(formatSegmentName(r.number)); err != nil {
		return nil, err
	}
	defer r.file.Close()
	header, err := r.readSegmentHeader()
	switch {
	case err != nil:
		return nil, err
	case header.clusterID != s.config.ClusterID || header.prefix != s.config.Prefix:
		return nil, fmt.Errorf("%w: it has cluster %q and prefix %q, expected %q and %q", ErrForeign, header.clusterID, header.prefix, s.config.ClusterID, s.config.Prefix)
	case len(s.segments) > 0 && r.start != s.end && r.start != s.end.startWriter(r.start.Next.Writer):
		return nil, fmt.Errorf("%w: the segment starts with frame %d, and the valid frames of the previous one end before %d", ErrCorrupt, r.start.NextFrame, s.end.NextFrame)
	}
	s.segments = append(s.segments, r.segment)
	if entries, s.end, err = r.appendEntries(entries); err != nil || !r.isNewest {
		return entries, err
	}
	return entries, r.removeTornEnd()
}

// segmentReader reads one segment of an earlier writer.
type segmentReader struct {
	segment
	// Only the newest segment can have a torn end. The payloads of the others are verified when they are sent.
	isNewest  bool
	file      File
	sizeBytes int64
	// validBytes is the end of the last valid part, and frameBytes that of the last whole frame.
	validBytes, frameBytes int64
	// syncedBytes is what the last part states.
	syncedBytes int64
}

// readUpTo returns the bytes at offset. There are fewer than lengthBytes at the end of the file.
func (r *segmentReader) readUpTo(offset int64, lengthBytes int) ([]byte, error) {
	data := make([]byte, max(min(int64(lengthBytes), r.sizeBytes-offset), 0))
	if _, err := r.file.ReadAt(data, offset); err != nil && (len(data) > 0 || !errors.Is(err, io.EOF)) {
		return nil, err
	}
	return data, nil
}

func (r *segmentReader) readSegmentHeader() (header segmentHeader, err error) {
	if r.sizeBytes, err = r.file.Size(); err != nil {
		return header, err
	}
	data, err := r.readUpTo(0, maxSegmentHeaderBytes)
	if err != nil {
		return header, err
	}
	header, headerBytes, err := decodeSegmentHeader(data)
	r.start = header.start
	r.validBytes = int64(headerBytes)
	r.frameBytes = r.validBytes
	return header, err
}

// appendEntries appends the parts of the valid, whole frames, and returns the position after them.
func (r *segmentReader) appendEntries(entries []Entry) (_ []Entry, end Position, err error) {
	end = r.start
	wholeCount := len(entries)
	for position := end; ; {
		entry, isValid, err := r.readEntry(position.Next)
		if !isValid {
			return entries[:wholeCount], end, err
		}
		entries = append(entries, entry)
		position = position.addPart(&entry.Part)
		r.validBytes = entry.payloadOffset + int64(entry.Length)
		if !entry.Continues {
			end = position
			wholeCount = len(entries)
			r.frameBytes = r.validBytes
		}
	}
}

// readEntry reads the part at r.validBytes.
func (r *segmentReader) readEntry(request record.RequestID) (entry Entry, isValid bool, err error) {
	data, err := r.readUpTo(r.validBytes, maxPartHeaderBytes)
	header, headerBytes, isValid := decodePartHeader(data, computeSeed(request.Writer, r.number, r.validBytes))
	entry = Entry{Request: request, Length: header.length, Checksum: header.checksum, segmentNumber: r.number, payloadOffset: r.validBytes + int64(headerBytes)}
	if !isValid || entry.payloadOffset+int64(entry.Length) > r.sizeBytes {
		return entry, false, err
	}
	if entry.Part, err = record.DecodePart(&record.Record{Request: request, Length: header.length, Attributes: header.attributes}); err != nil {
		return entry, false, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	r.syncedBytes = header.syncedBytes
	if !r.isNewest {
		return entry, true, nil
	}
	payload := buffer.Get(int(entry.Length))
	defer payload.Release()
	_, err = r.file.ReadAt(payload.Bytes, entry.payloadOffset)
	return entry, err == nil && checksum.Compute(payload.Bytes) == entry.Checksum, err
}

// removeTornEnd truncates the segment to its whole frames, and syncs them, which a killed writer may not have done.
func (r *segmentReader) removeTornEnd() error {
	for offset := r.validBytes; offset < r.sizeBytes; offset += searchBytes {
		data, err := r.readUpTo(offset, searchBytes+maxPartHeaderBytes)
		if err != nil {
			return err
		}
		if r.hasLaterSync(data, offset) {
			return fmt.Errorf("%w: the synced part at offset %d is invalid", ErrCorrupt, r.validBytes)
		}
	}
	// After a failed sync, the page cache has bytes that no later sync would write.
	for offset := max(r.syncedBytes, 0); offset < r.frameBytes; offset += searchBytes {
		data, err := r.readUpTo(offset, searchBytes)
		if err != nil {
			return err
		}
		if _, err := r.file.WriteAt(data, offset); err != nil {
			return err
		}
	}
	if err := r.file.Truncate(r.frameBytes); err != nil {
		return err
	}
	return r.file.Sync()
}

// hasLaterSync reports whether a header in data, which is at offset, was written after the first invalid part was synced.
func (r *segmentReader) hasLaterSync(data []byte, offset int64) bool {
	for start := 0; ; start++ {
		distance := bytes.Index(data[start:], []byte(partMagic))
		if distance < 0 {
			return false
		}
		start += distance
		header, _, isValid := decodePartHeader(data[start:], computeSeed(r.start.Next.Writer, r.number, offset+int64(start)))
		if isValid && header.syncedBytes > r.validBytes {
			return true
		}
	}
}
