package platform

import (
	"sync/atomic"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
)

const (
	// flushBytes of plaintext are encrypted for one system call.
	flushBytes = 128 << 10
	// maxKeyRecordCount is below the limit of AES-GCM in RFC 8446, section 5.5.
	maxKeyRecordCount = 1 << 24
	// keyUpdateMessage asks for no update in return.
	keyUpdateMessage = string(rune(messageKeyUpdate)) + "\x00\x00\x01\x00"
)

// recordSink is the socket of a recordWriter.
type recordSink interface {
	NonblockingWriter
	WriteBuffers(buffers [][]byte) error
}

// recordWriter encrypts the records of a TLS 1.3 connection. Only isUpdateRequested is safe for concurrent use.
type recordWriter struct {
	sink recordSink
	key  trafficKey
	// pending has the records that sink has not accepted, or is nil. Its size is in proportion to the last write.
	pending *buffer.Buffer
	vector  [1][]byte
	// err is permanent, since sink may have accepted a part of a record.
	err               error
	isUpdateRequested atomic.Bool
}

// write may modify the slice headers of buffers.
func (w *recordWriter) write(buffers [][]byte) error {
	for remainingBytes := countBytes(buffers); w.err == nil && (w.pending != nil || remainingBytes > 0); {
		if w.pending == nil {
			sizeBytes := min(remainingBytes, flushBytes)
			buffers = w.encryptBuffers(buffers, sizeBytes)
			remainingBytes -= sizeBytes
			continue
		}
		w.vector[0] = w.pending.Bytes
		w.err = w.sink.WriteBuffers(w.vector[:])
		w.advancePending(len(w.pending.Bytes))
	}
	return w.err
}

// tryWrite is NonblockingWriter.TryWrite.
func (w *recordWriter) tryWrite(buffers [][]byte) (count int, needsFlush bool) {
	if w.pending == nil && w.err == nil {
		count = min(countBytes(buffers), flushBytes)
		w.encryptBuffers(buffers, count)
	}
	if w.err != nil {
		return 0, false
	}
	w.vector[0] = w.pending.Bytes
	writtenBytes, _ := w.sink.TryWrite(w.vector[:])
	w.advancePending(writtenBytes)
	return count, w.pending != nil
}

func (w *recordWriter) advancePending(writtenBytes int) {
	w.vector[0] = nil
	w.pending.Bytes = w.pending.Bytes[writtenBytes:]
	if len(w.pending.Bytes) == 0 {
		w.pending.Release()
		w.pending = nil
	}
}

// encryptBuffers sets pending to the fewest records that hold the first sizeBytes of buffers, and returns the rest.
func (w *recordWriter) encryptBuffers(buffers [][]byte, sizeBytes int) [][]byte {
	updateBytes := 0
	if w.isUpdateRequested.Load() || w.key.sequence >= maxKeyRecordCount {
		updateBytes = recordOverheadBytes + len(keyUpdateMessage)
	}
	recordCount := (sizeBytes + maxContentBytes - 1) / maxContentBytes
	w.pending = buffer.Get(updateBytes + sizeBytes + recordCount*recordOverheadBytes)
	if updateBytes > 0 {
		w.isUpdateRequested.Store(false)
		copy(w.pending.Bytes[recordHeaderBytes:], keyUpdateMessage)
		w.key.sealRecord(w.pending.Bytes[:updateBytes], contentHandshake)
		if w.err = w.key.update(); w.err != nil {
			return nil
		}
	}
	for output := w.pending.Bytes[updateBytes:]; len(output) > 0; {
		record := output[:min(len(output), recordOverheadBytes+maxContentBytes)]
		output = output[len(record):]
		buffers = drainBuffers(record[recordHeaderBytes:][:len(record)-recordOverheadBytes], buffers)
		w.key.sealRecord(record, contentApplicationData)
	}
	return buffers
}

// drainBuffers fills destination from buffers, and returns their rest.
func drainBuffers(destination []byte, buffers [][]byte) [][]byte {
	for len(destination) > 0 {
		count := copy(destination, buffers[0])
		destination = destination[count:]
		if count < len(buffers[0]) {
			buffers[0] = buffers[0][count:]
		} else {
			buffers = buffers[1:]
		}
	}
	return buffers
}

func countBytes(buffers [][]byte) (count int) {
	for _, data := range buffers {
		count += len(data)
	}
	return count
}
