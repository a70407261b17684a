package httpapi

import (
	"errors"
	"io"
	"mime/multipart"
	"net/http"
	"net/textproto"
	"strconv"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// storedContentType is the type of all stored bytes, so that no browser renders them.
const storedContentType = "application/octet-stream"

// rangeCopier writes all of a non-empty range to destination or fails, and buffers
// at most windowBytes.
type rangeCopier func(destination io.Writer, part byteRange, windowBytes int) error

// sendContent answers with the given ranges of a representation of size bytes, or
// with all of it if there are none.
func (x *exchange) sendContent(size int64, parts []byteRange, copyRange rangeCopier) error {
	x.header.Set("Accept-Ranges", "bytes")
	x.header.Set("Content-Type", storedContentType)
	switch len(parts) {
	case 0:
		return x.sendRange(byteRange{0, size}, copyRange)
	case 1:
		x.status = http.StatusPartialContent
		x.header.Set("Content-Range", parts[0].formatContentRange(size))
		return x.sendRange(parts[0], copyRange)
	default:
		x.status = http.StatusPartialContent
		return x.sendMultipart(size, parts, copyRange)
	}
}

func (x *exchange) sendRange(part byteRange, copyRange rangeCopier) error {
	x.header.Set("Content-Length", strconv.FormatInt(part.length, 10))
	if x.request.Method == http.MethodHead || part.length == 0 {
		return nil
	}
	windowBytes, err := x.memory.acquireWindow(part.length)
	if err != nil {
		return err
	}
	return classifyReadError(copyRange(x, part, windowBytes))
}

// sendMultipart sends a multipart/byteranges body. Its closing boundary marks it as complete.
func (x *exchange) sendMultipart(size int64, parts []byteRange, copyRange rangeCopier) error {
	var largestBytes int64
	for _, part := range parts {
		largestBytes = max(largestBytes, part.length)
	}
	windowBytes, err := x.memory.acquireWindow(largestBytes)
	if err != nil {
		return err
	}
	body := multipart.NewWriter(x)
	x.header.Set("Content-Type", "multipart/byteranges; boundary="+body.Boundary())
	for _, part := range parts {
		header := textproto.MIMEHeader{"Content-Type": {storedContentType}, "Content-Range": {part.formatContentRange(size)}}
		if err := copyRange(&lazyPart{body: body, header: header}, part, windowBytes); err != nil {
			return classifyReadError(err)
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

// classifyReadError keeps a failure to read existing bytes from being reported as
// absence (404) or as the caller's mistake (400).
func classifyReadError(err error) error {
	if errors.Is(err, protocol.NotFound) || errors.Is(err, protocol.ChecksumMismatch) {
		return protocol.Errorf(protocol.Unavailable, "%v", err)
	}
	return err
}
