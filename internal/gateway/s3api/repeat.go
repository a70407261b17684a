package s3api

// An upload whose key is taken can only confirm that object, so it stores the digest of a part instead of its bytes.
// Its completion reads those parts from the object. See journal/bugs/operate-repeated-s3-upload-refused-at-quota.md.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// After keyCheckTimeout, an upload starts as if its key were free, so that a chain's outage does not stop it.
	keyCheckTimeout = 2 * time.Second
	// lossCheckTimeout bounds the reading of the object at the start of an upload, for which its sender waits.
	lossCheckTimeout = 10 * time.Second
)

// unstoredPart describes the content of a part that has no blobs.
type unstoredPart struct {
	SizeBytes int64           `json:"size_bytes"`
	Checksum  client.Checksum `json:"checksum"`
	SHA256    client.SHA256   `json:"sha256"`
}

// selectUploadVersion returns the format of a new upload of x.Name. Only a SHA-256 can confirm an
// object from digests, and only stored parts can restore its lost blobs.
func (h *handler) selectUploadVersion(x *exchange) int {
	ctx, cancel := context.WithTimeout(x.Context, keyCheckTimeout)
	defer cancel()
	if existing, err := h.PartReader.OpenObject(ctx, x.Name); err == nil && !existing.SHA256.IsZero() && !h.hasLostBlob(x, existing) {
		return repeatFormatVersion
	}
	return uploadFormatVersion
}

// hasLostBlob reads existing. If that does not end, it reports whether an earlier completion has found a loss.
func (h *handler) hasLostBlob(x *exchange, existing *client.ObjectReader) bool {
	ctx, cancel := context.WithTimeout(x.Context, lossCheckTimeout)
	defer cancel()
	windowBytes, err := x.Memory.AcquireWindow(existing.Size)
	if err == nil {
		err = existing.WithoutSHA256Check().WriteRange(ctx, io.Discard, 0, existing.Size, client.BufferBytes(windowBytes))
	}
	if err == nil || errors.Is(err, protocol.DataLost) {
		return err != nil
	}
	ctx, cancel = context.WithTimeout(x.Context, keyCheckTimeout)
	defer cancel()
	_, err = h.Client.StatObject(ctx, formatLossRecordName(x.Name))
	return err == nil
}

// formatLossRecordName names the record that a completion has found a lost blob in the object called name.
func formatLossRecordName(name string) string {
	return fmt.Sprintf("%slosses/%x", uploadDirectory, sha256.Sum256([]byte(name)))
}

func digestPart(source *content) (*unstoredPart, error) {
	digest := newPartsDigest("")
	sizeBytes, err := io.Copy(digest, source)
	return &unstoredPart{sizeBytes, digest.checksum, digest.computeSHA256()}, err
}

func (c *completion) isRepeat() bool { return c.upload.Version == repeatFormatVersion }

// hashRepeatedParts adds the content of existing to digest, and fails unless the parts of c have it. It reads all of it even after a
// difference, because its duration would otherwise tell a token that may not read which of its parts are right.
func (h *handler) hashRepeatedParts(x *exchange, c *completion, digest *partsDigest) error {
	existing, err := h.PartReader.OpenObject(x.Context, x.Name)
	if err != nil {
		return frontend.ClassifyReadError(err)
	}
	memory := frontend.MemoryLease{Controller: h.Admission, Caller: x.Memory.Caller}
	defer memory.Release()
	windowBytes, err := memory.AcquireFullWindow(hashWindowBytes)
	if err != nil {
		return err
	}
	isEqual := true
	var offset int64
	for _, part := range c.records {
		state := sha256.New()
		err := existing.WithoutSHA256Check().WriteRange(x.Context, io.MultiWriter(digest, state), offset, part.size(), client.BufferBytes(windowBytes))
		if errors.Is(err, protocol.DataLost) {
			_ = h.writeRecord(x.Context, formatLossRecordName(x.Name), true) // The next upload's completion writes it again.
			return protocol.Errorf(protocol.DataLost, "%s; keep the source, and start its upload again to restore the object", protocol.AsError(err).Message)
		}
		if err != nil {
			return frontend.ClassifyReadError(err)
		}
		isEqual = isEqual && part.unstored != nil && client.SHA256(state.Sum(nil)) == part.unstored.SHA256
		offset += part.size()
	}
	if !isEqual || digest.computeSHA256() != existing.SHA256 {
		return x.newOtherBytesError(existing.Object)
	}
	return nil
}
