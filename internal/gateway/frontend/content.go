package frontend

import (
	"errors"
	"io"
	"mime/multipart"
	"net/http"
	"net/textproto"
	"strconv"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// StoredContentType is the default type of stored bytes. No browser renders it.
const StoredContentType = "application/octet-stream"

// RangeCopier writes all of a non-empty range to destination or fails, and buffers
// at most windowBytes.
type RangeCopier func(destination io.Writer, part ByteRange, windowBytes int) error

// SendContent answers with the given ranges of a representation of size bytes, or
// with all of it if there are none.
func (x *Exchange) SendContent(size int64, parts []ByteRange, copyRange RangeCopier) error {
	x.Header.Set("Accept-Ranges", "bytes")
	if x.Header.Get("Content-Type") == "" {
		x.Header.Set("Content-Type", StoredContentType)
	}
	switch len(parts) {
	case 0:
		return x.sendRange(ByteRange{0, size}, copyRange)
	case 1:
		x.Status = http.StatusPartialContent
		x.Header.Set("Content-Range", parts[0].formatContentRange(size))
		return x.sendRange(parts[0], copyRange)
	default:
		x.Status = http.StatusPartialContent
		return x.sendMultipart(size, parts, copyRange)
	}
}

func (x *Exchange) sendRange(part ByteRange, copyRange RangeCopier) error {
	x.Header.Set("Content-Length", strconv.FormatInt(part.Length, 10))
	if x.Request.Method == http.MethodHead || part.Length == 0 {
		return nil
	}
	windowBytes, err := x.Memory.acquireDownloadWindow(part.Length)
	if err != nil {
		return err
	}
	return ClassifyReadError(copyRange(x.newBodyWriter(part.Length, windowBytes), part, windowBytes))
}

// sendMultipart sends a multipart/byteranges body. Its closing boundary marks it as complete.
func (x *Exchange) sendMultipart(size int64, parts []ByteRange, copyRange RangeCopier) error {
	body := multipart.NewWriter(x)
	x.Header.Set("Content-Type", "multipart/byteranges; boundary="+body.Boundary())
	if x.Request.Method == http.MethodHead {
		return nil
	}
	var largestBytes int64
	for _, part := range parts {
		largestBytes = max(largestBytes, part.Length)
	}
	windowBytes, err := x.Memory.acquireDownloadWindow(largestBytes)
	if err != nil {
		return err
	}
	for _, part := range parts {
		header := textproto.MIMEHeader{"Content-Type": {StoredContentType}, "Content-Range": {part.formatContentRange(size)}}
		if err := copyRange(&lazyPart{body: body, header: header}, part, windowBytes); err != nil {
			return ClassifyReadError(err)
		}
	}
	return body.Close()
}

// lazyPart starts a part at its first byte, so that the part's header does not
// commit the response.
type lazyPart struct {
	body   *multipart.Writer
	header textproto.MIMEHeader
	writer io.Writer
}

func (p *lazyPart) Write(data []byte) (_ int, err error) {
	if p.writer == nil {
		if p.writer, err = p.body.CreatePart(p.header); err != nil {
			return 0, err
		}
	}
	return p.writer.Write(data)
}

// ClassifyReadError keeps a failure to read existing bytes from being reported as
// absence (404) or as the caller's mistake (400).
func ClassifyReadError(err error) error {
	if errors.Is(err, protocol.NotFound) || errors.Is(err, protocol.ChecksumMismatch) {
		return protocol.Errorf(protocol.Unavailable, "%v", err)
	}
	return err
}
