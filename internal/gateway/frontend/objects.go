package frontend

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// NewObjectSource returns the source of reader's ranges. It checks only the CRC of a whole
// object, because hashing would cost more than serving.
func (g *Gateway) NewObjectSource(ctx context.Context, reader *client.ObjectReader) ContentSource {
	small := reader.WithoutSHA256Check()
	bulk := small.WithClient(g.BulkClient)
	selectReader := func(sizeBytes int64) *client.ObjectReader {
		if g.SelectClient(sizeBytes) == g.BulkClient {
			return bulk
		}
		return small
	}
	return ContentSource{
		CopyRange: func(destination io.Writer, part ByteRange, windowBytes int) error {
			return selectReader(part.Length).WriteRange(ctx, destination, part.Offset, part.Length, client.BufferBytes(windowBytes))
		},
		ReadRanges: func(ranges []client.Range, totalBytes int64) ([][]byte, error) {
			return selectReader(totalBytes).ReadRanges(ctx, ranges)
		},
	}
}

// ClampRanges returns the parts of specs within an object of size bytes, or nothing for all of it.
func (x *Exchange) ClampRanges(specs []RangeSpec, size int64) ([]ByteRange, error) {
	var parts []ByteRange
	for _, spec := range specs {
		if part := spec.Clamp(size); part.Length > 0 {
			parts = append(parts, part)
		}
	}
	// An empty object ignores Range: tools open every object with "bytes=0-".
	if len(specs) > 0 && len(parts) == 0 && size > 0 {
		x.Header.Set("Content-Range", fmt.Sprintf("bytes */%d", size))
		return nil, protocol.Errorf(RangeNotSatisfiable, "range %.100q selects none of the %d bytes of object %q", x.Request.Header.Get("Range"), size, x.Name)
	}
	return parts, nil
}

// NewValidators returns the validators of an object that was created at creationTime.
func NewValidators(entityTag string, creationTime time.Time) Validators {
	return Validators{entityTag, creationTime.UTC().Truncate(time.Second)}
}

// SetValidators sets the response headers that identify an object.
func (x *Exchange) SetValidators(current Validators) {
	x.Header.Set("Etag", current.EntityTag)
	if !current.Modified.IsZero() {
		x.Header.Set("Last-Modified", current.Modified.Format(http.TimeFormat))
	}
}

// CheckPutPreconditions lets "If-None-Match: *" skip the upload of a stored object.
// AppendPutConditions repeats that condition atomically with the write.
func (x *Exchange) CheckPutPreconditions(name string, describe func(client.Object) Validators) error {
	if !hasWritePreconditions(x.Request) {
		return nil
	}
	var current *Validators
	object, err := x.gateway.Client.StatObject(x.Context, name)
	if err == nil {
		current = new(describe(object))
	} else if !errors.Is(err, protocol.NotFound) {
		return err
	}
	_, err = CheckPreconditions(x.Request, current)
	return err
}

// requiresNew reports whether the write must fail if the object exists. Programs use that as a lock.
func (x *Exchange) requiresNew() bool { return x.Request.Header.Get("If-None-Match") == "*" }

// AppendPutConditions adds the request's condition to the options of its write, whose error goes to ClassifyConflict.
func (x *Exchange) AppendPutConditions(options []client.PutOption) []client.PutOption {
	if x.requiresNew() {
		return append(options, client.RequireNew())
	}
	return options
}

// ClassifyConflict returns the answer to a write that has ended with err.
func (x *Exchange) ClassifyConflict(err error) error {
	if x.requiresNew() && errors.Is(err, protocol.Written) {
		return protocol.Errorf(PreconditionFailed, `If-None-Match is "*", but object %q exists`, x.Name)
	}
	return err
}

// FormatContentTag returns a tag that objects with different content do not share. Size and
// checksum cannot ensure that, so an object without a SHA-256 adds its creation time.
func FormatContentTag(object client.Object) string {
	if object.SHA256.IsZero() {
		return fmt.Sprintf(`"%016x-%x-%x"`, uint64(object.Checksum), object.Size, uint64(object.Time.UnixNano()))
	}
	return fmt.Sprintf(`"%v"`, object.SHA256)
}
