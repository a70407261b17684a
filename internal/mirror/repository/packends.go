package repository

// age decrypts no part of an object without its header and its last unit, so a pack's record has a copy of both.

import (
	"context"
	"errors"
	"io"
	"slices"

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

// recordedObject is an encrypted pack with the size and the ends that record has. Only the rest comes from stored.
type recordedObject struct {
	record layout.PackRecord
	stored io.ReaderAt
}

func (o recordedObject) ReadAt(destination []byte, offset int64) (count int, err error) {
	start, end := o.record.EncryptedStart, o.record.EncryptedEnd
	endOffset := o.record.EncryptedBytes - int64(len(end))
	for err == nil && count < len(destination) {
		rest, position, partBytes := destination[count:], offset+int64(count), 0
		switch {
		case position >= o.record.EncryptedBytes:
			err = io.EOF
		case position < int64(len(start)):
			partBytes = copy(rest, start[position:])
		case position >= endOffset:
			partBytes = copy(rest, end[position-endOffset:])
		default:
			partBytes, err = o.stored.ReadAt(rest[:min(int64(len(rest)), endOffset-position)], position)
		}
		count += partBytes
	}
	return count, err
}

// RecoverPack is OpenPack that takes the size, the start and the end from the pack's record if the pack does not open with its own.
func (r *Repository) RecoverPack(ctx context.Context, entry Entry) (pack.Reader, error) {
	reader, _, failure := r.OpenPack(ctx, entry)
	if !IsObjectFailure(failure) || errors.Is(failure, protocol.NotFound) || r.CheckSizeIsKnown(entry) != nil {
		return reader, failure
	}
	for _, kind := range []layout.Kind{layout.KindVerified, layout.KindIncomplete} {
		record, err := r.readPackRecord(ctx, entry, kind)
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

// readPackRecord lists the log's records of kind only if none has the size of entry in its key.
func (r *Repository) readPackRecord(ctx context.Context, entry Entry, kind layout.Kind) (record layout.PackRecord, err error) {
	if err = r.ReadJSON(ctx, entry.LocateRecord(kind, entry.SizeBytes), &record); !errors.Is(err, protocol.NotFound) {
		return record, err
	}
	var keys []layout.Key
	if listErr := r.listGeneration(ctx, entry.Ancestor, kind.LogPrefix(entry.Chain, entry.Log), func(listed Entry) { keys = append(keys, listed.Key) }); listErr != nil {
		return record, listErr
	}
	if index := slices.IndexFunc(keys, func(key layout.Key) bool { return key.LocatePack() == entry.Key }); index >= 0 {
		err = r.ReadJSON(ctx, keys[index], &record)
	}
	return record, err
}
