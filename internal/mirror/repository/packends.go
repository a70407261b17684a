package repository

// age decrypts no part of an object without its header and its last unit, so a pack's record has a copy of both.

import (
	"context"
	"errors"

	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// EncryptionUnitBytes of a file are authenticated together, with a tag of encryptionTagBytes.
	EncryptionUnitBytes = 64 << 10
	encryptionTagBytes  = 16
	// encryptedStartBytes covers age's header for two recipients, and its nonce.
	encryptedStartBytes = 4 << 10
)

// packEndsWriter takes an encrypted pack, and sets the Encrypted fields of record, which has its SizeBytes.
type packEndsWriter struct{ record *layout.PackRecord }

func (w packEndsWriter) Write(data []byte) (int, error) {
	r := w.record
	r.EncryptedStart = append(r.EncryptedStart, data[:min(len(data), encryptedStartBytes-len(r.EncryptedStart))]...)
	r.EncryptedBytes += int64(len(data))
	// The last unit starts later in the object than in the file.
	if uint64(r.EncryptedBytes)+EncryptionUnitBytes > r.SizeBytes {
		lastUnitBytes := int((r.SizeBytes-1)%EncryptionUnitBytes) + 1 + encryptionTagBytes
		r.EncryptedEnd = append(r.EncryptedEnd, data...)
		r.EncryptedEnd = r.EncryptedEnd[max(len(r.EncryptedEnd)-lastUnitBytes, 0):]
	}
	return len(data), nil
}

// restoreEnds overwrites the parts of data, which was read at offset of the pack of record, that record has.
func restoreEnds(record *layout.PackRecord, data []byte, offset int64) {
	copyOverlap := func(source []byte, sourceOffset int64) {
		if start := max(offset, sourceOffset); start-offset < int64(len(data)) && start-sourceOffset < int64(len(source)) {
			copy(data[start-offset:], source[start-sourceOffset:])
		}
	}
	copyOverlap(record.EncryptedStart, 0)
	copyOverlap(record.EncryptedEnd, record.EncryptedBytes-int64(len(record.EncryptedEnd)))
}

// RecoverPack is OpenPack that takes the start and the end from the pack's record if the pack does not open with its own.
func (r *Repository) RecoverPack(ctx context.Context, entry Entry) (pack.Reader, error) {
	reader, _, failure := r.OpenPack(ctx, entry)
	if !IsObjectFailure(failure) || errors.Is(failure, protocol.NotFound) || r.CheckSizeIsKnown(entry) != nil {
		return reader, failure
	}
	for _, kind := range []layout.Kind{layout.KindVerified, layout.KindIncomplete} {
		var record layout.PackRecord
		err := r.ReadJSON(ctx, entry.LocateRecord(kind, entry.SizeBytes), &record)
		if err == nil {
			reader, _, err = r.openPack(ctx, entry, record)
		}
		if !IsObjectFailure(err) {
			return reader, err
		}
		failure = SelectFailure(failure, err)
	}
	return reader, failure
}
