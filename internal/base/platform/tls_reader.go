package platform

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
)

const (
	// smallInputBytes holds any record. Only a read that is running has a buffer of largeInputBytes.
	smallInputBytes = 20 << 10
	largeInputBytes = 160 << 10
	// readAheadBytes beyond a destination cover the overhead of its records.
	readAheadBytes = 4 << 10
	// maxIdleRecordCount bounds the consecutive records without application data.
	maxIdleRecordCount = 16

	alertCloseNotify = 0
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

// recordReader decrypts the records of a TLS 1.3 connection. It is not safe for concurrent use.
type recordReader struct {
	// input holds plaintext, which is not returned yet, and behind it records, which are encrypted. The last may be incomplete.
	// Between calls and during a wait, input is nil if both are empty, and otherwise has smallInputBytes.
	input              *buffer.Buffer
	plaintext, records []byte
	// limitBytes bounds records during receive.
	limitBytes int
	source     recordSource
	key        trafficKey
	// err is permanent. It follows plaintext.
	err error

	idleRecordCount int
	// messages has the start of a handshake message that continues in the next record.
	messages []byte
	isClient bool
	// isUpdateRequested tells the recordWriter to update its key.
	isUpdateRequested *atomic.Bool
}

// read returns the content of all complete records that fit. It may overwrite the rest of destination.
func (r *recordReader) read(destination []byte) (count int, err error) {
	defer r.shrinkInput()
	for count < len(destination) {
		switch {
		case len(r.plaintext) > 0:
			copiedBytes := copy(destination[count:], r.plaintext)
			r.plaintext = r.plaintext[copiedBytes:]
			count += copiedBytes
		case r.hasRecord():
			count += r.openRecord(destination[count:])
		case count > 0:
			return count, nil
		default:
			// What remains after destination is full fits in smallInputBytes.
			if err := r.waitForInput(min(max(len(destination)+readAheadBytes, smallInputBytes), largeInputBytes)); err != nil {
				return 0, err
			}
		}
	}
	return count, nil
}

// waitForInput receives until there is plaintext or a complete record. A timeout is not permanent.
func (r *recordReader) waitForInput(limitBytes int) error {
	for len(r.plaintext) == 0 && !r.hasRecord() {
		if r.err != nil {
			return r.err
		}
		if err := r.receive(limitBytes); err != nil {
			return err
		}
	}
	return nil
}

// hasRecord reports whether records starts with a complete one. It sets err at an invalid header.
func (r *recordReader) hasRecord() bool {
	if r.err != nil || len(r.records) < recordHeaderBytes {
		return false
	}
	sizeBytes := decodeRecordBytes(r.records)
	if r.records[0] != contentApplicationData || sizeBytes < recordOverheadBytes || sizeBytes > recordOverheadBytes+maxContentBytes {
		r.err = fmt.Errorf("tls: record header % x is invalid", r.records[:recordHeaderBytes])
		return false
	}
	return len(r.records) >= sizeBytes
}

// receive extends records to at most limitBytes with one system call. plaintext must be empty.
func (r *recordReader) receive(limitBytes int) error {
	r.limitBytes = limitBytes
	count, err := r.source.readInto(r)
	if err == nil {
		r.records = r.records[:len(r.records)+count]
		return nil
	}
	r.shrinkInput()
	if errors.Is(err, io.EOF) && len(r.records) > 0 {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (r *recordReader) reserveInput() []byte {
	switch {
	case r.input != nil && len(r.input.Bytes) >= r.limitBytes:
		r.records = r.input.Bytes[:copy(r.input.Bytes, r.records)]
	case r.limitBytes > smallInputBytes:
		r.replaceInput(largeInputBytes)
	default:
		r.replaceInput(smallInputBytes)
	}
	return r.input.Bytes[len(r.records):r.limitBytes]
}

func (r *recordReader) shrinkInput() {
	switch {
	case r.input == nil:
	case len(r.plaintext)+len(r.records) == 0 || r.err != nil:
		r.input.Release()
		r.input, r.plaintext, r.records = nil, nil, nil
	case len(r.input.Bytes) > smallInputBytes:
		r.replaceInput(smallInputBytes)
	}
}

func (r *recordReader) replaceInput(sizeBytes int) {
	input := buffer.Get(sizeBytes)
	r.plaintext = append(input.Bytes[:0], r.plaintext...)
	r.records = append(input.Bytes[len(r.plaintext):][:0], r.records...)
	r.input.Release()
	r.input = input
}

// openRecord consumes the first record. Its application data goes to destination if that has room, and otherwise to plaintext.
func (r *recordReader) openRecord(destination []byte) (count int) {
	record := r.records[:decodeRecordBytes(r.records)]
	r.records = r.records[len(record):]
	isInPlace := len(destination) < len(record)-recordHeaderBytes-tagBytes
	if isInPlace {
		destination = record[recordHeaderBytes:]
	}
	content, contentType, err := r.key.openRecord(destination, record)
	switch {
	case err != nil:
		r.err = err
	case contentType != contentApplicationData || len(content) == 0 || len(r.messages) > 0:
		r.err = r.handleIdleRecord(content, contentType)
	case isInPlace:
		r.idleRecordCount, r.plaintext = 0, content
	default:
		r.idleRecordCount, count = 0, len(content)
	}
	return count
}

// handleIdleRecord takes a record that yields no application data.
func (r *recordReader) handleIdleRecord(content []byte, contentType byte) error {
	r.idleRecordCount++
	switch {
	case r.idleRecordCount > maxIdleRecordCount:
		return fmt.Errorf("tls: more than %d consecutive records have no application data", maxIdleRecordCount)
	case contentType == contentHandshake && len(content) > 0 && len(r.messages)+len(content) <= maxContentBytes:
		r.messages = append(r.messages, content...)
		return r.handleMessages()
	case len(r.messages) > 0:
	case contentType == contentApplicationData:
		return nil
	case contentType == contentAlert && len(content) == 2 && content[1] == alertCloseNotify:
		return io.EOF
	case contentType == contentAlert && len(content) == 2:
		return &net.OpError{Op: "remote error", Err: tls.AlertError(content[1])}
	}
	return fmt.Errorf("tls: unexpected record of type %d with %d bytes", contentType, len(content))
}

// handleMessages consumes the complete handshake messages. A client ignores session tickets.
func (r *recordReader) handleMessages() error {
	for len(r.messages) >= messageHeaderBytes {
		messageType := r.messages[0]
		sizeBytes := messageHeaderBytes + (int(r.messages[1])<<16 | int(r.messages[2])<<8 | int(r.messages[3]))
		if len(r.messages) < sizeBytes {
			return nil
		}
		body := r.messages[messageHeaderBytes:sizeBytes]
		r.messages = r.messages[sizeBytes:]
		switch {
		case messageType == messageNewSessionTicket && r.isClient:
		case messageType == messageKeyUpdate && len(body) == 1 && body[0] <= 1 && len(r.messages) == 0:
			if body[0] == 1 {
				r.isUpdateRequested.Store(true)
			}
			return r.key.update()
		default:
			return fmt.Errorf("tls: unexpected handshake message of type %d with %d bytes", messageType, len(body))
		}
	}
	return nil
}
