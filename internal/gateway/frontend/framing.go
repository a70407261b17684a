package frontend

import (
	"bytes"
	"errors"
	"io"
	"net/http/httputil"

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
	sample []byte
}

func (d *framingDetector) Read(destination []byte) (int, error) {
	count, err := d.exchange.Read(destination)
	d.sample = append(d.sample, destination[:min(count, framingSampleBytes-len(d.sample))]...)
	if errors.Is(err, io.EOF) && hasChunkedFraming(d.sample) {
		d.exchange.CloseAfterResponse()
		return count, protocol.Errorf(protocol.InvalidArgument, "the %s body starts like the chunked transfer coding; send it with HTTP/1.1", d.exchange.Request.Proto)
	}
	return count, err
}

// hasChunkedFraming reports whether sample starts with a chunk size and is valid in
// the chunked coding as far as it goes.
func hasChunkedFraming(sample []byte) bool {
	if !bytes.Contains(sample, []byte("\r\n")) {
		return false
	}
	_, err := io.Copy(io.Discard, httputil.NewChunkedReader(bytes.NewReader(sample)))
	return err == nil || errors.Is(err, io.ErrUnexpectedEOF)
}
