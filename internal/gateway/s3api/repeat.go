package s3api

// An upload whose key is taken can only confirm that object, so it stores the digest of a part instead of its bytes.
// Its completion reads those parts from the object. See journal/bugs/operate-repeated-s3-upload-refused-at-quota.md.

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// After keyCheckTimeout, an upload starts as if its key were free, so that a chain's outage does not stop it.
	keyCheckTimeout = 2 * time.Second
	// lossCheckTimeout bounds the reading before a part, for which its sender waits.
	lossCheckTimeout = 10 * time.Second
)

// unstoredPart describes the content of a part that has no blobs.
type unstoredPart struct {
	SizeBytes int64           `json:"size_bytes"`
	Checksum  client.Checksum `json:"checksum"`
	SHA256    client.SHA256   `json:"sha256"`
}

// selectUploadVersion returns the format of a new upload of x.Name. Only a SHA-256 can confirm an object from digests.
func (h *handler) selectUploadVersion(x *exchange) int {
	ctx, cancel := context.WithTimeout(x.Context, keyCheckTimeout)
	defer cancel()
	if existing, err := h.Client.StatObject(ctx, x.Name); err == nil && !existing.SHA256.IsZero() {
		return repeatFormatVersion
	}
	return uploadFormatVersion
}

// needsPartBytes reports whether a part of sizeBytes must be stored: if the key is free, or if the
// part may restore a lost blob. Its offset is unknown, so it assumes that all parts but the last have one size.
func (h *handler) needsPartBytes(x *exchange, upload *multipartUpload, number int, sizeBytes int64, windowBytes int) (bool, error) {
	if upload.Version != repeatFormatVersion {
		return true, nil
	}
	existing, err := h.PartReader.OpenObject(x.Context, upload.Name)
	if errors.Is(err, protocol.NotFound) || errors.Is(err, protocol.DataLost) {
		return true, nil
	}
	if err != nil || sizeBytes <= 0 || sizeBytes > existing.Size {
		return false, err
	}
	ctx, cancel := context.WithTimeout(x.Context, lossCheckTimeout)
	defer cancel()
	lastOffset := existing.Size - sizeBytes
	offset := min(min(int64(number-1), existing.Size/sizeBytes)*sizeBytes, lastOffset)
	return slices.ContainsFunc(slices.Compact([]int64{offset, lastOffset}), func(offset int64) bool {
		// The completion reports any other failure.
		return errors.Is(existing.WithoutSHA256Check().WriteRange(ctx, io.Discard, offset, sizeBytes, client.BufferBytes(windowBytes)), protocol.DataLost)
	}), nil
}

func digestPart(source *content) (*unstoredPart, error) {
	digest := newPartsDigest("")
	sizeBytes, err := io.Copy(digest, source)
	return &unstoredPart{sizeBytes, digest.checksum, digest.computeSHA256()}, err
}

func (c *completion) hasUnstoredPart() bool {
	return slices.ContainsFunc(c.records, func(part storedPart) bool { return part.unstored != nil })
}

// writeRepeatedParts writes the parts of c, with the range of the existing object for each unstored one. isEqual is false if such a range
// has another digest. That does not end the call, whose duration would then tell a token that may not read which of its parts are right.
func (h *handler) writeRepeatedParts(x *exchange, c *completion, destination io.Writer, windowBytes int) (isEqual bool, err error) {
	existing, err := h.PartReader.OpenObject(x.Context, x.Name)
	if err != nil {
		return false, err
	}
	isEqual = true
	var offset int64
	for _, part := range c.records {
		if part.unstored == nil {
			err = h.PartReader.WriteParts(x.Context, destination, x.Name, []client.Part{part.location}, client.BufferBytes(windowBytes))
		} else {
			state := sha256.New()
			err = existing.WithoutSHA256Check().WriteRange(x.Context, io.MultiWriter(destination, state), offset, part.size(), client.BufferBytes(windowBytes))
			isEqual = isEqual && client.SHA256(state.Sum(nil)) == part.unstored.SHA256
		}
		if err != nil {
			return false, err
		}
		offset += part.size()
	}
	return isEqual, nil
}

// hashRepeatedParts adds the content of c to digest, and fails unless it is that of existing.
func (h *handler) hashRepeatedParts(x *exchange, c *completion, existing client.Object, digest *partsDigest) error {
	memory := frontend.MemoryLease{Controller: h.Admission, Caller: x.Memory.Caller}
	defer memory.Release()
	windowBytes, err := memory.AcquireFullWindow(hashWindowBytes)
	if err != nil {
		return err
	}
	isEqual, err := h.writeRepeatedParts(x, c, digest, windowBytes)
	if err == nil && (!isEqual || digest.computeSHA256() != existing.SHA256) {
		return x.newOtherBytesError(existing)
	}
	return frontend.ClassifyReadError(err)
}
