package client

import (
	"bytes"
	"context"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// compareRequest asks a head whether it stores payload, and to restore it if it is lost.
type compareRequest struct {
	protocol.CompareRequest
	// payload is nil for protocol.CompareReadability.
	payload *buffer.Buffer
	// isFromManifestWriter means that the writer of the object's manifest has appended the blob.
	isFromManifestWriter bool
	// receipt gets the current number of copies from the response.
	receipt protocol.Receipt
}

func (r *compareRequest) describe() (protocol.Type, *buffer.Buffer, int) {
	return protocol.TypeCompare, r.payload, int(r.Length)
}

func (r *compareRequest) encode(epoch cluster.EpochID, _ bool) []byte {
	r.Epoch = epoch
	return r.Append(nil)
}

func (r *compareRequest) accept(body *buffer.Buffer) error {
	defer body.Release()
	var stored protocol.Receipt
	if err := stored.Decode(body.Bytes); err != nil || stored.File != r.Name {
		return protocol.Errorf(ErrUnavailable, "the response to a comparison of %q is malformed or names %q", r.Name, stored.File)
	}
	r.receipt.Copies = stored.Copies
	return nil
}

// outcomeRequest asks a head for the receipt of an earlier append.
type outcomeRequest struct{ compareRequest }

func (r *outcomeRequest) accept(body *buffer.Buffer) error {
	defer body.Release()
	err := r.receipt.Decode(body.Bytes)
	if prefix, _ := record.SplitFileName(r.receipt.File); err != nil || prefix != r.Name || r.receipt.Length != r.Length {
		return protocol.Errorf(ErrUnavailable, "the outcome of an append of %d bytes to %q is malformed, or is %+v", r.Length, r.Name, r.receipt)
	}
	return nil
}

// newBlobComparison returns a comparison of blob with payload or, if that is nil, a check
// that blob is readable.
func newBlobComparison(blob protocol.Receipt, payload *buffer.Buffer) *compareRequest {
	r := &compareRequest{payload: payload, receipt: blob}
	r.Name = blob.File
	r.Offset = blob.Offset
	r.Length = blob.Length
	if payload == nil {
		r.Target = protocol.CompareReadability
	}
	return r
}

// compareBlob succeeds if r's blob is readable and equal to its payload, if it has one.
// It fails with ErrWritten if the bytes differ.
func (o *operation) compareBlob(r *compareRequest) error {
	file, err := protocol.ParseFileName(r.Name)
	if err != nil {
		return err
	}
	if r.IsDigestVerified {
		if err := access.AuthorizeCaller(o.ctx, access.Administer); err != nil {
			return err
		}
	}
	// Only a comparison that a manifest directs needs the flag.
	r.IsReadForbidden = r.payload != nil && r.Key == record.Digest{} && !r.isFromManifestWriter && access.AuthorizeCaller(o.ctx, access.Read) != nil
	_, err = o.callChain(file.Chain, r)
	return err
}

// indexRequest reads an index blob without the permission to read data.
type indexRequest struct {
	protocol.IndexRequest
	encoded []byte
}

func (r *indexRequest) describe() (protocol.Type, *buffer.Buffer, int) {
	return protocol.TypeIndex, nil, int(r.Range.Length())
}

func (r *indexRequest) encode(epoch cluster.EpochID, _ bool) []byte {
	r.Epoch = epoch
	return transport.EncodeJSON(r.IndexRequest)
}

func (r *indexRequest) accept(body *buffer.Buffer) error {
	defer body.Release()
	r.encoded = bytes.Clone(body.Bytes[min(protocol.ReadChecksumBytes, len(body.Bytes)):])
	return verifyBlob(r.File, r.Range.Start, r.encoded, r.Checksum)
}

// loadIndexToCompare is loadIndex for a caller that may lack the permission to read data.
func (r *ObjectReader) loadIndexToCompare(ctx context.Context, pointer manifest.BlobPointer) ([]byte, error) {
	request := &indexRequest{}
	request.File = r.formatFileName(pointer)
	request.Checksum = pointer.Checksum
	request.Range = rangeset.Range{Start: pointer.Offset, End: pointer.Offset + pointer.Length}
	_, err := r.client.startOperation(ctx).callChain(pointer.File.Chain, request)
	return request.encoded, err
}
