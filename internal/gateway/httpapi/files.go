package httpapi

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// maxPageLength is the default and the largest number of files in one response.
	maxPageLength = 1000
	// checkConcurrency ranges of a request are checked at once, and so share a confirmation of the epoch.
	checkConcurrency = 16
)

func (h *handler) appendBlob(x *exchange) error {
	var options []client.AppendOption
	if keys := x.Request.Header.Values("Idempotency-Key"); len(keys) > 0 {
		if keys[0] == "" {
			return protocol.Errorf(protocol.InvalidArgument, "Idempotency-Key is empty; send a key or omit the header")
		}
		if len(keys) > 1 {
			return protocol.Errorf(protocol.InvalidArgument, "Idempotency-Key has %d values, expected one", len(keys))
		}
		options = append(options, client.WithIdempotencyKey(keys[0]))
	}
	// The target of a POST request has no representation, so no If-Match holds.
	if _, err := frontend.CheckPreconditions(x.Request, nil); err != nil {
		return err
	}
	blob, err := x.readBlob()
	if err != nil {
		return err
	}
	defer blob.Release()
	return x.sendReceipt(h.SelectClient(int64(len(blob.Bytes))).Append(x.Context, x.Name, blob.Bytes, options...))
}

func (h *handler) reserveRange(x *exchange) error {
	length, err := x.parseQueryInteger("length", 1, record.MaxOffset)
	if err != nil {
		return err
	}
	if frontend.HasHeader(x.Request, "Idempotency-Key") {
		return protocol.Errorf(protocol.InvalidArgument, "a reservation takes no Idempotency-Key: every request reserves a new range")
	}
	if _, err := frontend.CheckPreconditions(x.Request, nil); err != nil {
		return err
	}
	if count, err := io.CopyN(io.Discard, x, 1); count > 0 {
		return protocol.Errorf(protocol.InvalidArgument, "a reservation takes no body; write into it with PUT %sFILE?offset=N", filesPath)
	} else if !errors.Is(err, io.EOF) {
		return err
	}
	return x.sendReceipt(h.Client.Reserve(x.Context, x.Name, length))
}

func (h *handler) writeFile(x *exchange) error {
	offset, err := x.parseQueryInteger("offset", 0, record.MaxOffset)
	if err != nil {
		return err
	}
	// A write succeeds only in a file that exists, and a file has no validators.
	if _, err := frontend.CheckPreconditions(x.Request, &frontend.Validators{}); err != nil {
		return err
	}
	blob, err := x.readBlob()
	if err != nil {
		return err
	}
	defer blob.Release()
	return x.sendReceipt(h.SelectClient(int64(len(blob.Bytes))).Write(x.Context, x.Name, offset, blob.Bytes))
}

// sendReceipt answers with the result of a write.
func (x *exchange) sendReceipt(receipt client.Receipt, err error) error {
	if err != nil {
		return err
	}
	return x.sendCreated(filesPath+frontend.EscapePath(receipt.File), receipt)
}

// sendCreated answers a committed write.
func (x *exchange) sendCreated(location string, value any) error {
	x.EndTokenChecks()
	x.Header.Set("Location", location)
	return x.sendJSON(http.StatusCreated, value)
}

// readFile serves ranges of a file. Unlike an object's, they are never clamped:
// a range that is not wholly written is Unwritten.
func (h *handler) readFile(x *exchange) error {
	if _, err := protocol.ParseFileName(x.Name); err != nil {
		// No server can ever create this file, which proves that it is unwritten.
		return protocol.Errorf(protocol.Unwritten, "%s", protocol.AsError(err).Message)
	}
	specs, err := selectRanges(x.Request, frontend.Validators{})
	if err != nil {
		return err
	}
	size, parts, err := h.resolveFileRanges(x, specs)
	if err != nil {
		return err
	}

	// A file has no validators, so only "*" matches. Unwritten takes precedence (RFC 9110, 13.2.1).
	isNotModified, preconditionError := frontend.CheckPreconditions(x.Request, &frontend.Validators{})
	hasBody := x.Request.Method == http.MethodGet && !isNotModified && preconditionError == nil
	// ReadTo checks its own range, which covers the common case of one range.
	if len(parts) > 1 || !hasBody {
		if err := h.checkFileRanges(x, size, parts); err != nil {
			return err
		}
	}
	if preconditionError != nil {
		return preconditionError
	}
	if isNotModified {
		x.Status = http.StatusNotModified
		return nil
	}
	return x.SendContent(size, parts, frontend.ContentSource{
		CopyRange: func(destination io.Writer, part frontend.ByteRange, windowBytes int) error {
			return h.SelectClient(part.Length).ReadTo(x.Context, destination, x.Name, part.Offset, part.Length, client.BufferBytes(windowBytes))
		},
		ReadRanges: func(ranges []client.Range, totalBytes int64) ([][]byte, error) {
			return h.SelectClient(totalBytes).ReadRanges(x.Context, x.Name, ranges)
		},
	})
}

// checkFileRanges checks that parts are written, or all size bytes if there are none.
func (h *handler) checkFileRanges(x *exchange, size int64, parts []frontend.ByteRange) error {
	if len(parts) == 0 {
		parts = []frontend.ByteRange{{Length: size}}
	}
	errs := make([]error, len(parts))
	platform.RunParallel(platform.System{}, len(parts), checkConcurrency, func(index int) {
		errs[index] = h.Client.CheckRange(x.Context, x.Name, parts[index].Offset, parts[index].Length)
	})
	return cmp.Or(errs...)
}

// resolveFileRanges looks up the file's size only if the answer depends on it.
func (h *handler) resolveFileRanges(x *exchange, specs []frontend.RangeSpec) (size int64, parts []frontend.ByteRange, err error) {
	size = frontend.UnknownSize
	if len(specs) == 0 || slices.ContainsFunc(specs, func(spec frontend.RangeSpec) bool { return !spec.IsClosed() }) {
		if size, err = h.Client.FileSize(x.Context, x.Name); err != nil {
			return 0, nil, err
		}
		if size == 0 {
			return 0, nil, protocol.Errorf(protocol.Unwritten, "file %q has no written bytes", x.Name)
		}
	}
	for _, spec := range specs {
		part := spec.Clamp(size)
		if spec.IsClosed() {
			if err := protocol.ValidateRange(uint64(spec.First), uint64(spec.Last-spec.First)+1); err != nil {
				// No file can extend that far, which proves that the range is unwritten.
				return 0, nil, protocol.Errorf(protocol.Unwritten, "%s", protocol.AsError(err).Message)
			}
			part = frontend.ByteRange{Offset: spec.First, Length: spec.Last - spec.First + 1}
		}
		if part.Length == 0 || size != frontend.UnknownSize && part.Offset+part.Length > size {
			return 0, nil, protocol.Errorf(protocol.Unwritten, "range %.100q is not within the %d bytes of file %q", x.Request.Header.Get("Range"), size, x.Name)
		}
		parts = append(parts, part)
	}
	return size, parts, nil
}

// filePage is one page of a file listing.
type filePage struct {
	Files []client.File `json:"files"`
	// NextAfter is the "after" parameter of the next page. The last page omits it.
	NextAfter string `json:"next_after,omitempty"`
	// HasUnidentifiedLoss is true if the listing may omit files of a waived loss.
	HasUnidentifiedLoss bool `json:"has_unidentified_loss,omitempty"`
}

func (h *handler) listFiles(x *exchange) (err error) {
	prefix := x.query.Get("prefix")
	if len(prefix) > 1 {
		prefix = strings.TrimSuffix(prefix, "/")
	}
	if err := x.Principal.AuthorizeName(prefix); err != nil {
		return err
	}
	limit := int64(maxPageLength)
	if x.query.Has("limit") {
		if limit, err = x.parseQueryInteger("limit", 1, maxPageLength); err != nil {
			return err
		}
	}
	if err := x.Memory.GrowTo(frontend.ListingBytes); err != nil {
		return err
	}

	page := filePage{Files: []client.File{}}
	for file, err := range h.Client.ListFiles(x.Context, prefix, client.StartAfter(x.query.Get("after"))) {
		if err != nil {
			return err
		}
		if int64(len(page.Files)) == limit {
			page.NextAfter = page.Files[limit-1].Name
			break
		}
		page.Files = append(page.Files, file)
	}
	page.HasUnidentifiedLoss = x.HasUnidentifiedLoss()
	return x.sendJSON(http.StatusOK, page)
}
