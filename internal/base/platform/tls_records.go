package platform

import (
	"encoding/binary"
	"io"
)

const (
	recordHeaderBytes = 5
	// firstReadBytes holds the record of a 4 KiB append.
	firstReadBytes = 4864
)

// recordReader ends its reads at the ends of large TLS records. crypto/tls keeps its input buffer, and doubles it
// whenever the start of a record follows another. That took 40 KiB per connection instead of 18.
// It is not safe for concurrent use.
type recordReader struct {
	// header has the first headerBytes of the next header, while remainingBytes is zero.
	header      [recordHeaderBytes]byte
	headerBytes int
	// remainingBytes of the current record's body are not returned yet.
	remainingBytes int
	// lookahead was read with the end of the last record, which saves a system call. It is a part of lookaheadStorage.
	lookahead        []byte
	lookaheadStorage [recordHeaderBytes]byte
}

// read returns the next bytes of source, unchanged.
func (r *recordReader) read(source io.Reader, destination []byte) (count int, err error) {
	switch {
	case len(r.lookahead) > 0:
		count = copy(destination, r.lookahead)
		r.lookahead = r.lookahead[count:]
	case r.remainingBytes == 0:
		count, err = source.Read(destination[:min(len(destination), firstReadBytes)])
	default:
		count, err = source.Read(destination[:min(len(destination), r.remainingBytes+recordHeaderBytes)])
		if count > r.remainingBytes {
			r.lookahead = append(r.lookaheadStorage[:0], destination[r.remainingBytes:count]...)
			count, err = r.remainingBytes, nil
		}
	}
	r.advance(destination[:count])
	return count, err
}

// advance follows the records through data.
func (r *recordReader) advance(data []byte) {
	for len(data) > r.remainingBytes {
		count := copy(r.header[r.headerBytes:], data[r.remainingBytes:])
		data = data[r.remainingBytes+count:]
		r.remainingBytes = 0
		r.headerBytes = (r.headerBytes + count) % recordHeaderBytes
		if r.headerBytes == 0 {
			r.remainingBytes = int(binary.BigEndian.Uint16(r.header[3:]))
		}
	}
	r.remainingBytes -= len(data)
}
