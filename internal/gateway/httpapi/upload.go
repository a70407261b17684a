package httpapi

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// upload reads a request body that is to be stored. It returns io.EOF only after a
// complete body that matches every digest, because a wrong write cannot be undone.
type upload struct {
	exchange *exchange
	digests  *digestVerifier
	body     io.Reader
}

// openUpload refuses a request whose body is not the bytes to store.
func (x *exchange) openUpload() (*upload, error) {
	if err := cmp.Or(x.CheckWholeBody(), checkContentHeaders(x.Request.Header)); err != nil {
		return nil, err
	}
	digests, err := newDigestVerifier(x.Request)
	if err != nil {
		return nil, err
	}
	u := &upload{exchange: x, digests: digests, body: x.Exchange}
	// A digest proves that the received bytes are the content, whatever they resemble.
	if len(digests.headerDigests) == 0 {
		u.body = x.OpenPlainBody()
	}
	return u, nil
}

func checkContentHeaders(header http.Header) error {
	for _, value := range header["Content-Encoding"] {
		if value != "" && !strings.EqualFold(value, "identity") {
			return protocol.Errorf(protocol.InvalidArgument, "Content-Encoding %.100q: the body is stored as it is sent", value)
		}
	}
	for _, value := range header["Content-Type"] {
		if strings.HasPrefix(strings.ToLower(value), "multipart/form-data") {
			return protocol.Errorf(protocol.InvalidArgument, "Content-Type %.100q: the form's envelope would be stored; send the file as the body, with curl -T FILE or --data-binary @FILE", value)
		}
	}
	return nil
}

func (u *upload) Read(destination []byte) (int, error) {
	count, err := u.body.Read(destination)
	u.digests.hashData(destination[:count])
	if !errors.Is(err, io.EOF) {
		return count, err
	}
	if err := u.digests.verifyBody(u.exchange.Request.Trailer); err != nil {
		return count, err
	}
	return count, io.EOF
}

// readBlob returns the complete, verified request body of at most MaxBlobBytes. The
// caller releases it.
func (x *exchange) readBlob() (*buffer.Buffer, error) {
	body, err := x.openUpload()
	if err != nil {
		return nil, err
	}
	declaredBytes := x.Request.ContentLength
	if declaredBytes > record.MaxBlobBytes {
		return nil, protocol.Errorf(protocol.TooLarge, "the blob has %d bytes, the limit is %d; store larger data as an object", declaredBytes, record.MaxBlobBytes)
	}
	// The extra byte leaves room for the read that returns io.EOF.
	limitBytes := record.MaxBlobBytes + 1
	if declaredBytes >= 0 {
		limitBytes = int(declaredBytes) + 1
	}

	startBytes := limitBytes
	if limitBytes > admission.SmallBytes {
		startBytes = frontend.RequestBytes
	}
	blob, isComplete, err := x.readBlobStart(body, startBytes)
	if isComplete || err != nil {
		return blob, err
	}
	defer blob.Release()
	whole, err := x.ReceiveBlob(io.MultiReader(bytes.NewReader(blob.Bytes), body), limitBytes)
	if err == nil && len(whole.Bytes) == limitBytes {
		whole.Release()
		return nil, protocol.Errorf(protocol.TooLarge, "the blob has more than %d bytes; store larger data as an object", record.MaxBlobBytes)
	}
	return whole, err
}

// readBlobStart reads until the end of body, or until it has sizeBytes.
func (x *exchange) readBlobStart(body io.Reader, sizeBytes int) (start *buffer.Buffer, isComplete bool, err error) {
	if err := x.Memory.GrowTo(sizeBytes); err != nil {
		return nil, false, err
	}
	start = buffer.Get(sizeBytes)
	filledBytes := 0
	for filledBytes < sizeBytes && err == nil {
		var count int
		count, err = body.Read(start.Bytes[filledBytes:])
		filledBytes += count
	}
	isComplete = errors.Is(err, io.EOF)
	if err != nil && !isComplete {
		start.Release()
		return nil, false, err
	}
	start.Bytes = start.Bytes[:filledBytes]
	return start, isComplete, nil
}
