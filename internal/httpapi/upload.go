package httpapi

import (
	"errors"
	"io"
	"strings"

	"github.com/rivenmoor/chainstore/internal/buffer"
	"github.com/rivenmoor/chainstore/internal/checksum"
	"github.com/rivenmoor/chainstore/internal/protocol"
)

const (
	checksumHeader = "X-Checksum"
	// blobGrowthFactor limits the buffer that a stalled caller holds to this
	// multiple of the bytes that it has sent.
	blobGrowthFactor = 16
)

// parseUploadHeaders returns the checksum that the body must have, or nil. It
// refuses headers under which the body is not the bytes to store, because a wrong
// write cannot be undone.
func (x *exchange) parseUploadHeaders() (*checksum.Sum, error) {
	header := x.request.Header
	if value := header.Get("Content-Range"); value != "" {
		return nil, protocol.Errorf(protocol.InvalidArgument, "Content-Range %.100q: partial uploads are not supported", value)
	}
	if value := header.Get("Content-Encoding"); value != "" && !strings.EqualFold(value, "identity") {
		return nil, protocol.Errorf(protocol.InvalidArgument, "Content-Encoding %.100q: the body is stored as it is sent", value)
	}
	if value := header.Get("Content-Type"); strings.HasPrefix(strings.ToLower(value), "multipart/form-data") {
		return nil, protocol.Errorf(protocol.InvalidArgument, "Content-Type %.100q: the form's envelope would be stored; send the file as the body, with curl -T FILE or --data-binary @FILE", value)
	}
	values := header.Values(checksumHeader)
	if len(values) == 0 {
		return nil, nil
	}
	var expected checksum.Sum
	if text := strings.Join(values, ", "); expected.UnmarshalText([]byte(text)) != nil {
		return nil, protocol.Errorf(protocol.InvalidArgument, `%s %.100q is not "crc64nvme:" and 16 hex digits`, checksumHeader, text)
	}
	return &expected, nil
}

// readBlob returns the complete, verified request body. The caller releases it.
func (x *exchange) readBlob() (*buffer.Buffer, error) {
	expected, err := x.parseUploadHeaders()
	if err != nil {
		return nil, err
	}
	blob, err := x.bufferBody()
	if err != nil || expected == nil {
		return blob, err
	}
	if actual := checksum.Compute(blob.Bytes); actual != *expected {
		blob.Release()
		return nil, protocol.Errorf(protocol.ChecksumMismatch, "the body has checksum %s, but %s is %s", actual, checksumHeader, expected)
	}
	return blob, nil
}

// bufferBody reads a body of at most MaxBlobBytes. Its buffer grows as the bytes
// arrive, since Content-Length alone must not let a caller occupy the budget.
func (x *exchange) bufferBody() (*buffer.Buffer, error) {
	declaredBytes := x.request.ContentLength
	if declaredBytes > protocol.MaxBlobBytes {
		return nil, protocol.Errorf(protocol.TooLarge, "the blob has %d bytes, the limit is %d; store larger data as an object", declaredBytes, protocol.MaxBlobBytes)
	}
	// The extra byte leaves room for the read that returns io.EOF.
	limitBytes := protocol.MaxBlobBytes + 1
	if declaredBytes >= 0 {
		limitBytes = int(declaredBytes) + 1
	}

	blob := buffer.Get(min(limitBytes, requestBytes))
	for filledBytes := 0; ; {
		count, err := x.Read(blob.Bytes[filledBytes:])
		filledBytes += count
		switch {
		case filledBytes == limitBytes:
			err = protocol.Errorf(protocol.TooLarge, "the blob has more than %d bytes; store larger data as an object", protocol.MaxBlobBytes)
		case errors.Is(err, io.EOF):
			blob.Bytes = blob.Bytes[:filledBytes]
			return blob, nil
		case err == nil && filledBytes == len(blob.Bytes):
			blob, err = x.growBuffer(blob, min(limitBytes, filledBytes*blobGrowthFactor))
		}
		if err != nil {
			blob.Release()
			return nil, err
		}
	}
}

// growBuffer replaces old with a buffer of sizeBytes. After an error it returns old.
func (x *exchange) growBuffer(old *buffer.Buffer, sizeBytes int) (*buffer.Buffer, error) {
	if err := x.memory.growTo(int64(sizeBytes)); err != nil {
		return old, err
	}
	grown := buffer.Get(sizeBytes)
	copy(grown.Bytes, old.Bytes)
	old.Release()
	return grown, nil
}
