package frontend

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"mime/multipart"
	"net/http"
	"net/textproto"
	"strconv"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/spill"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// StoredContentType is the default type of stored bytes. No browser renders it.
const StoredContentType = "application/octet-stream"

// ContentSource reads the non-empty ranges of a file or an object.
type ContentSource struct {
	// CopyRange writes all of part to destination or fails, and buffers at most windowBytes.
	CopyRange func(destination io.Writer, part ByteRange, windowBytes int) error
	// ReadRanges returns the bytes of ranges, whose lengths add up to totalBytes. It may buffer as many again.
	ReadRanges func(ranges []client.Range, totalBytes int64) ([][]byte, error)
}

// SendContent answers with the given ranges of a representation of size bytes, or
// with all of it if there are none.
func (x *Exchange) SendContent(size int64, parts []ByteRange, source ContentSource) error {
	x.Header.Set("Accept-Ranges", "bytes")
	if x.Header.Get("Content-Type") == "" {
		x.Header.Set("Content-Type", StoredContentType)
	}
	switch len(parts) {
	case 0:
		return x.sendRange(ByteRange{0, size}, source)
	case 1:
		x.Status = http.StatusPartialContent
		x.Header.Set("Content-Range", parts[0].formatContentRange(size))
		return x.sendRange(parts[0], source)
	default:
		x.Status = http.StatusPartialContent
		return x.sendMultipart(size, parts, source)
	}
}

func (x *Exchange) sendRange(part ByteRange, source ContentSource) error {
	x.Header.Set("Content-Length", strconv.FormatInt(part.Length, 10))
	if x.Request.Method == http.MethodHead || part.Length == 0 {
		return nil
	}
	windowBytes, err := x.Memory.acquireDownloadWindow(part.Length)
	if err != nil {
		return err
	}
	return ClassifyReadError(source.CopyRange(x.newBodyWriter(part.Length, windowBytes), part, windowBytes))
}

// sendMultipart sends a multipart/byteranges body. Its closing boundary marks it as complete.
func (x *Exchange) sendMultipart(size int64, parts []ByteRange, source ContentSource) error {
	boundary := rand.Text()
	x.Header.Set("Content-Type", "multipart/byteranges; boundary="+boundary)
	if x.Request.Method == http.MethodHead {
		return nil
	}
	var totalBytes int64
	for _, part := range parts {
		totalBytes += part.Length
	}
	// Half of the window is for the results of ReadRanges, and half for its responses.
	windowBytes, err := x.Memory.acquireDownloadWindow(2 * totalBytes)
	if err != nil {
		return err
	}
	output := bufio.NewWriterSize(x.newBodyWriter(totalBytes, windowBytes), int(min(totalBytes+framingBytes, int64(windowBytes/coalescingDivisor), maxCoalescedBytes)))
	body := multipart.NewWriter(output)
	_ = body.SetBoundary(boundary) // It has only letters and digits.
	newPart := func(part ByteRange) io.Writer {
		return &lazyPart{body: body, header: textproto.MIMEHeader{"Content-Type": {StoredContentType}, "Content-Range": {part.formatContentRange(size)}}}
	}
	for len(parts) > 0 {
		count, err := sendFirstParts(parts, source, windowBytes, newPart)
		if err != nil {
			return ClassifyReadError(cmp.Or(err, output.Flush()))
		}
		parts = parts[count:]
	}
	return cmp.Or(body.Close(), output.Flush())
}

// sendFirstParts sends at least one of parts, and reads those that fit into the window with one call.
func sendFirstParts(parts []ByteRange, source ContentSource, windowBytes int, newPart func(ByteRange) io.Writer) (count int, err error) {
	var ranges []client.Range
	var totalBytes int64
	for _, part := range parts {
		if totalBytes+part.Length > int64(windowBytes/2) {
			break
		}
		ranges = append(ranges, client.Range(part))
		totalBytes += part.Length
	}
	if len(ranges) < 2 {
		return 1, source.CopyRange(newPart(parts[0]), parts[0], windowBytes)
	}
	results, err := source.ReadRanges(ranges, totalBytes)
	for index := 0; err == nil && index < len(results); index++ {
		_, err = newPart(parts[index]).Write(results[index])
	}
	return len(ranges), err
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
	if errors.Is(err, spill.ErrOverBudget) {
		return protocol.Errorf(protocol.Overloaded, "the server's $TMPDIR has no room to sort this prefix; retry, select fewer blobs with since and until, or use chainstore cat")
	}
	if errors.Is(err, protocol.NotFound) || errors.Is(err, protocol.ChecksumMismatch) {
		return protocol.Errorf(protocol.Unavailable, "%v", err)
	}
	return err
}
