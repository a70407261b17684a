package frontend

import (
	"strings"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// LengthRequired is the error code of an upload whose end is unknown.
const LengthRequired protocol.Code = "length_required"

// partialUploadHeaders mark a body as a part of something larger, in some protocol.
var partialUploadHeaders = []string{"Content-Range", "Range", "X-Update-Range", "Upload-Offset", "Upload-Complete"}

// CheckWholeBody refuses an upload whose body may not be all of the bytes to store.
func (x *Exchange) CheckWholeBody() error {
	// net/http takes such a body for an empty one. It includes a chunked body in HTTP/1.0.
	if x.Request.ContentLength == 0 && x.Request.Header.Get("Content-Length") == "" {
		x.CloseAfterResponse()
		return protocol.Errorf(LengthRequired, "an upload needs Content-Length, or HTTP/1.1 with Transfer-Encoding: chunked")
	}
	for _, name := range partialUploadHeaders {
		if value := strings.Join(x.Request.Header[name], ""); value != "" {
			return protocol.Errorf(protocol.InvalidArgument, "%s %.100q: partial uploads are not supported", name, value)
		}
	}
	return nil
}
