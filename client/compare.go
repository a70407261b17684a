package client

import (
	"bytes"
	"errors"

	"github.com/rivenmoor/chainstore/internal/buffer"
	"github.com/rivenmoor/chainstore/internal/cluster"
	"github.com/rivenmoor/chainstore/internal/protocol"
)

// compareRequest asks a head whether it stores payload, and to restore it if it is lost.
type compareRequest struct {
	protocol.CompareRequest
	// payload is nil for protocol.CompareReadability.
	payload *buffer.Buffer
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
	if err := r.receipt.Decode(body.Bytes); err != nil || r.receipt.File != r.Name {
		return protocol.Errorf(ErrUnavailable, "the response to a comparison of %q is malformed or names %q", r.Name, r.receipt.File)
	}
	return nil
}

// compareBlob succeeds if blob is readable and, unless payload is nil, equal to payload.
// It fails with ErrWritten if the bytes differ. The result has the current number of copies.
func (o *operation) compareBlob(blob protocol.Receipt, payload *buffer.Buffer, isDigestVerified bool) (protocol.Receipt, error) {
	file, err := protocol.ParseFileName(blob.File)
	if err != nil {
		return blob, err
	}
	r := &compareRequest{payload: payload}
	r.Name, r.Offset, r.Length, r.IsDigestVerified = blob.File, blob.Offset, blob.Length, isDigestVerified
	if payload == nil {
		r.Target = protocol.CompareReadability
	}
	_, err = o.callChain(file.Chain, r)
	if errors.Is(err, ErrInvalidArgument) {
		return blob, o.compareByReading(blob, payload)
	}
	return r.receipt, err
}

// compareByReading replaces a comparison during a rolling upgrade, while the head does not know it.
func (o *operation) compareByReading(blob protocol.Receipt, payload *buffer.Buffer) error {
	stored, err := o.client.Read(o.ctx, blob.File, int64(blob.Offset), int64(blob.Length))
	switch {
	case errors.Is(err, ErrPermissionDenied):
		return protocol.Errorf(ErrUnavailable, "the head that stores %q cannot compare bytes until it is upgraded, and this token cannot read them", blob.File)
	case err == nil && payload != nil && !bytes.Equal(stored, payload.Bytes):
		return protocol.Errorf(ErrWritten, "%q holds other bytes at offset %d", blob.File, blob.Offset)
	}
	return err
}
