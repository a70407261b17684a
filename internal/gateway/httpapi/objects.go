package httpapi

import (
	"encoding/base64"
	"errors"
	"math"
	"net/http"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func (h *handler) statObject(x *exchange) error {
	object, err := h.Client.StatObject(x.Context, x.Name)
	if err != nil {
		return h.handleLookupError(x, err)
	}
	return x.sendObject(object, frontend.ContentSource{})
}

func (h *handler) getObject(x *exchange) error {
	reader, err := h.Client.OpenObject(x.Context, x.Name)
	if err != nil {
		return h.handleLookupError(x, err)
	}
	return x.sendObject(reader.Object, h.NewObjectSource(x.Context, reader))
}

// handleLookupError redirects to the directory called x.Name if no object has that
// name. zarr and fsspec list a directory without its trailing slash and take 404
// for an empty one, so 404 needs proof that the directory is absent too.
func (h *handler) handleLookupError(x *exchange, lookupError error) error {
	directory := x.Name + "/"
	mayList := x.Principal.Authorize(access.Read, nil) == nil
	if !errors.Is(lookupError, protocol.NotFound) || !mayList || len(directory) >= record.MaxNameBytes {
		return lookupError
	}
	for _, err := range h.Client.ListObjects(x.Context, directory, client.Delimited()) {
		if err != nil {
			return err
		}
		return h.redirectToDirectory(x)
	}
	return lookupError
}

// sendObject answers a GET or HEAD request. source is not used for HEAD.
func (x *exchange) sendObject(object client.Object, source frontend.ContentSource) error {
	current := x.describeObject(object)
	isNotModified, err := frontend.CheckPreconditions(x.Request, &current)
	if err != nil {
		return err
	}
	if isNotModified {
		x.Status = http.StatusNotModified
		return nil
	}
	specs, err := selectRanges(x.Request, current)
	if err != nil {
		return err
	}
	parts, err := x.ClampRanges(specs, object.Size)
	if err != nil {
		return err
	}
	// Repr-Digest describes the body's representation, so no response with a JSON body has it.
	if !object.SHA256.IsZero() {
		x.Header.Set("Repr-Digest", "sha-256=:"+base64.StdEncoding.EncodeToString(object.SHA256[:])+":")
	}
	return x.SendContent(object.Size, parts, source)
}

// describeObject sets the response headers that identify object.
func (x *exchange) describeObject(object client.Object) frontend.Validators {
	current := frontend.NewValidators(frontend.FormatContentTag(object), object.Time)
	x.SetValidators(current)
	x.Header.Set(checksumHeader, object.Checksum.String())
	return current
}

func (h *handler) putObject(x *exchange) error {
	body, err := x.openUpload()
	if err != nil {
		return err
	}
	if err := x.CheckPutPreconditions(x.Name, x.describeObject); err != nil {
		return err
	}
	streamBytes := x.Request.ContentLength
	if streamBytes < 0 {
		streamBytes = math.MaxInt64
	}
	windowBytes, err := x.Memory.AcquireWindow(streamBytes)
	if err != nil {
		return err
	}
	options := x.AppendPutConditions([]client.PutOption{client.BufferBytes(windowBytes)})
	object, err := h.SelectClient(streamBytes).PutObject(x.DelegateContext(), x.Name, body, options...)
	if err != nil {
		return x.ClassifyConflict(err)
	}
	x.describeObject(object)
	return x.sendCreated(objectsPath+frontend.EscapePath(x.Name), object)
}
