package frontend

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http/httputil"
	"regexp"
	"strconv"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// framingSampleBytes of an HTTP/1.0 body are checked for the chunked coding.
const framingSampleBytes = 4 << 10

// OpenPlainBody returns a request body that is to be stored as it is. In HTTP/1.0, net/http deletes
// Transfer-Encoding and follows Content-Length, so only the bytes show the faulty framing of
// RFC 9112, 6.1. The result then fails in place of io.EOF.
func (x *Exchange) OpenPlainBody() io.Reader {
	if x.Request.ProtoAtLeast(1, 1) {
		return x
	}
	return &framingDetector{exchange: x}
}

type framingDetector struct {
	exchange *Exchange
	// sample is the start of the body.
	sample    []byte
	sizeBytes uint64
}

func (d *framingDetector) Read(destination []byte) (int, error) {
	count, err := d.exchange.Read(destination)
	d.sample = append(d.sample, destination[:min(count, framingSampleBytes-len(d.sample))]...)
	d.sizeBytes += uint64(count)
	if errors.Is(err, io.EOF) && hasChunkedFraming(d.sample, d.sizeBytes) {
		d.exchange.CloseAfterResponse()
		return count, protocol.Errorf(protocol.InvalidArgument, "the %s body starts like the chunked transfer coding; send it with HTTP/1.1", d.exchange.Request.Proto)
	}
	return count, err
}

// hasChunkedFraming reports whether sample starts with a chunk size and is valid in
// the chunked coding as far as it goes. A chunk cannot exceed bodyBytes, whether or not that counts the framing.
func hasChunkedFraming(sample []byte, bodyBytes uint64) bool {
	line, _, hasLine := bytes.Cut(sample, []byte("\r\n"))
	sizeText, _, _ := bytes.Cut(line, []byte(";"))
	if chunkBytes, err := strconv.ParseUint(string(bytes.TrimSpace(sizeText)), 16, 64); !hasLine || err != nil || chunkBytes > bodyBytes {
		return false
	}
	// The chunked reader adds no buffer to this one, so the bytes after the last chunk stay in it.
	rest := bufio.NewReader(bytes.NewReader(sample))
	if _, err := io.Copy(io.Discard, httputil.NewChunkedReader(rest)); err != nil {
		return errors.Is(err, io.ErrUnexpectedEOF)
	}
	trailer, _ := io.ReadAll(rest) // Reading from memory never fails.
	return trailerPattern.Match(trailer)
}

// trailerPattern matches header fields, followed by an empty line or by the start of another field.
var trailerPattern = regexp.MustCompile(`^(` + fieldNameByte + `+:.*\n([ \t].*\n)*)*(\r?\n|\r?$|` + fieldNameByte + `+(:.*)?$)`)

const fieldNameByte = "[-!#$%&'*+.^_`|~0-9A-Za-z]"
