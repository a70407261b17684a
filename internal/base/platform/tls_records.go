package platform

import (
	"encoding/binary"
	"os"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
)

const (
	recordHeaderBytes = 5
	// smallInputBytes holds any record. Only a read that is running has a buffer of largeInputBytes.
	smallInputBytes = 20 << 10
	largeInputBytes = 160 << 10
	// readAheadBytes beyond a destination cover the overhead of its records.
	readAheadBytes = 4 << 10
)

// inputBuffer lends its memory to a socket only for the duration of a system call.
type inputBuffer interface {
	// reserveInput returns the destination of the call.
	reserveInput() []byte
	// shrinkInput follows a call that has found the socket empty.
	shrinkInput()
}

// recordSource is the socket of a recordReader.
type recordSource interface {
	// readInto is io.Reader.Read for the last result of target.reserveInput. It returns either bytes or an error.
	readInto(target inputBuffer) (int, error)
}

// recordReader receives many TLS records with one system call, into a pooled buffer, and ends each of its own reads with a record.
// crypto/tls keeps its input buffer, and doubles it whenever the start of a record follows another. That took 40 KiB per
// connection instead of 18. It is not safe for concurrent use.
type recordReader struct {
	// unread is a part of input. Between calls, and during a wait, input is nil if unread is empty.
	input  *buffer.Buffer
	unread []byte
	// plaintextBytes is how much the caller of crypto/tls can take, which sizes the next system call.
	plaintextBytes int
	// isNonblocking makes read time out instead of making a system call.
	isNonblocking bool

	// header has the first headerBytes of the next header, while remainingBytes is zero.
	header      [recordHeaderBytes]byte
	headerBytes int
	// remainingBytes of the current record's body are not returned yet.
	remainingBytes int
}

// read returns the next bytes of source, unchanged.
func (r *recordReader) read(source recordSource, destination []byte) (int, error) {
	if len(r.unread) == 0 {
		if r.isNonblocking {
			return 0, os.ErrDeadlineExceeded
		}
		count, err := source.readInto(r)
		if err != nil {
			return 0, err
		}
		r.unread = r.input.Bytes[:count]
	}
	count := r.advance(r.unread[:min(len(r.unread), len(destination))])
	copy(destination, r.unread[:count])
	r.unread = r.unread[count:]
	if len(r.unread) == 0 {
		r.shrinkInput()
	}
	return count, nil
}

// advance follows one record through data, and returns how many bytes belong to it.
func (r *recordReader) advance(data []byte) (count int) {
	if r.remainingBytes == 0 {
		count = copy(r.header[r.headerBytes:], data)
		r.headerBytes = (r.headerBytes + count) % recordHeaderBytes
		if r.headerBytes > 0 || count == 0 {
			return count
		}
		r.remainingBytes = int(binary.BigEndian.Uint16(r.header[3:]))
	}
	bodyBytes := min(len(data)-count, r.remainingBytes)
	r.remainingBytes -= bodyBytes
	return count + bodyBytes
}

func (r *recordReader) reserveInput() []byte {
	r.input.Release()
	sizeBytes := r.plaintextBytes + readAheadBytes
	if sizeBytes <= smallInputBytes {
		r.input = buffer.Get(smallInputBytes)
		return r.input.Bytes
	}
	r.input = buffer.Get(largeInputBytes)
	return r.input.Bytes[:min(sizeBytes, largeInputBytes)]
}

// shrinkInput also ends each read of crypto/tls, which has then taken plaintextBytes or all of unread.
func (r *recordReader) shrinkInput() {
	switch input := r.input; {
	case len(r.unread) == 0:
		r.input, r.unread = nil, nil
		input.Release()
	case len(input.Bytes) > smallInputBytes:
		r.input = buffer.Copy(r.unread)
		r.unread = r.input.Bytes
		input.Release()
	}
}
