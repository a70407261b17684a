package httpapi

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func (h *handler) statObject(x *exchange) error {
	object, err := h.Client.StatObject(x.ctx, x.name)
	if err != nil {
		return h.handleLookupError(x, err)
	}
	return x.sendObject(object, nil)
}

func (h *handler) getObject(x *exchange) error {
	reader, err := h.Client.OpenObject(x.ctx, x.name)
	if err != nil {
		return h.handleLookupError(x, err)
	}
	owner := h.Client
	return x.sendObject(reader.Object, func(destination io.Writer, part byteRange, windowBytes int) error {
		if owner == h.Client && h.selectClient(part.length) != owner {
			owner = h.BulkClient
			if reader, err = owner.OpenObject(x.ctx, x.name); err != nil {
				return err
			}
		}
		// The caller gets the SHA-256 in Repr-Digest. Hashing here would cost more than serving.
		return reader.WithoutSHA256Check().WriteRange(x.ctx, destination, part.offset, part.length, client.BufferBytes(windowBytes))
	})
}

// handleLookupError redirects to the directory called x.name if no object has that
// name. zarr and fsspec list a directory without its trailing slash and take 404
// for an empty one, so 404 needs proof that the directory is absent too.
func (h *handler) handleLookupError(x *exchange, lookupError error) error {
	directory := x.name + "/"
	mayList := x.principal.Authorize(access.Read, nil) == nil
	if !errors.Is(lookupError, protocol.NotFound) || !mayList || len(directory) >= record.MaxNameBytes {
		return lookupError
	}
	for _, err := range h.Client.ListObjects(x.ctx, directory, client.Delimited()) {
		if err != nil {
			return err
		}
		return h.redirectToDirectory(x)
	}
	return lookupError
}

// sendObject answers a GET or HEAD request. copyRange is not called for HEAD.
func (x *exchange) sendObject(object client.Object, copyRange rangeCopier) error {
	current := x.describeObject(object)
	isNotModified, err := checkPreconditions(x.request, &current)
	if err != nil {
		return err
	}
	if isNotModified {
		x.status = http.StatusNotModified
		return nil
	}
	specs, err := selectRanges(x.request, current)
	if err != nil {
		return err
	}
	var parts []byteRange
	for _, spec := range specs {
		if part := spec.clamp(object.Size); part.length > 0 {
			parts = append(parts, part)
		}
	}
	// An empty object ignores Range: tools open every object with "bytes=0-".
	if len(specs) > 0 && len(parts) == 0 && object.Size > 0 {
		x.header.Set("Content-Range", fmt.Sprintf("bytes */%d", object.Size))
		return protocol.Errorf(rangeNotSatisfiable, "range %.100q selects none of the %d bytes of object %q", x.request.Header.Get("Range"), object.Size, x.name)
	}
	// Repr-Digest describes the body's representation, so no response with a JSON body has it.
	if !object.SHA256.IsZero() {
		x.header.Set("Repr-Digest", "sha-256=:"+base64.StdEncoding.EncodeToString(object.SHA256[:])+":")
	}
	return x.sendContent(object.Size, parts, copyRange)
}

// describeObject sets the response headers that identify object.
func (x *exchange) describeObject(object client.Object) validators {
	current := validators{
		etag:     formatEntityTag(object),
		modified: object.Time.UTC().Truncate(time.Second),
	}
	x.header.Set("Etag", current.etag)
	x.header.Set(checksumHeader, object.Checksum.String())
	if !current.modified.IsZero() {
		x.header.Set("Last-Modified", current.modified.Format(http.TimeFormat))
	}
	return current
}

// formatEntityTag returns a tag that objects with different content do not share. Size and
// checksum cannot ensure that, so an object without a SHA-256 adds its creation time.
func formatEntityTag(object client.Object) string {
	if object.SHA256.IsZero() {
		return fmt.Sprintf(`"%016x-%x-%x"`, uint64(object.Checksum), object.Size, uint64(object.Time.UnixNano()))
	}
	return fmt.Sprintf(`"%v"`, object.SHA256)
}

func (h *handler) putObject(x *exchange) error {
	body, err := x.openUpload()
	if err != nil {
		return err
	}
	if err := h.checkPutPreconditions(x); err != nil {
		return err
	}
	streamBytes := x.request.ContentLength
	if streamBytes < 0 {
		streamBytes = math.MaxInt64
	}
	windowBytes, err := x.memory.acquireWindow(streamBytes)
	if err != nil {
		return err
	}
	object, err := h.selectClient(streamBytes).PutObject(x.ctx, x.name, body, client.BufferBytes(windowBytes))
	if err != nil {
		return err
	}
	x.describeObject(object)
	return x.sendCreated(objectsPath+escapePath(x.name), object)
}

// checkPutPreconditions lets "If-None-Match: *" skip the upload of a stored object.
// It need not be atomic with the write, because a name is written once anyway.
func (h *handler) checkPutPreconditions(x *exchange) error {
	if !hasWritePreconditions(x.request) {
		return nil
	}
	var current *validators
	object, err := h.Client.StatObject(x.ctx, x.name)
	if err == nil {
		current = new(x.describeObject(object))
	} else if !errors.Is(err, protocol.NotFound) {
		return err
	}
	_, err = checkPreconditions(x.request, current)
	return err
}
