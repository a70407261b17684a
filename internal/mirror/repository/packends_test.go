package repository_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// storePack writes file and its record under key.
func storePack(t *testing.T, target *repository.Repository, key layout.Key, file []byte) repository.Entry {
	record, err := target.WritePack(t.Context(), key, bytes.NewReader(file), uint64(len(file)))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, target.WriteJSON(t.Context(), key.LocateRecord(layout.KindVerified, record.EncryptedBytes), record))
	return repository.Entry{Key: key, SizeBytes: record.EncryptedBytes}
}

func TestPackIsRecoveredWithoutItsHeaderAndLastUnit(t *testing.T) {
	const unit = repository.EncryptionUnitBytes
	for _, sizeBytes := range []int{4096, unit, unit + 4096, 40 * unit, 41*unit - 4096} {
		t.Run(fmt.Sprint("size_bytes=", sizeBytes), func(t *testing.T) {
			f, file := loadFixture(t, latestFixture), history.GeneratePayload(1, uint64(sizeBytes))
			key := f.listKeys(t, layout.KindPack)[0]
			key.Attempt++
			entry := storePack(t, f.repository, key, file)
			object, err := os.ReadFile(f.locate(key))
			testutil.RequireNoError(t, err)
			const tagBytes = 16
			fullUnitCount := (sizeBytes - 1) / unit
			headerBytes := len(object) - sizeBytes - (fullUnitCount+1)*tagBytes
			clear(object[:headerBytes])
			clear(object[headerBytes+fullUnitCount*(unit+tagBytes):])
			testutil.RequireNoError(t, os.WriteFile(f.locate(key), object, 0o600))

			if _, _, err := f.repository.OpenPack(t.Context(), entry); !errors.Is(err, protocol.ChecksumMismatch) {
				t.Errorf("OpenPack = %v, expected %v, so that an audit finds the damage", err, protocol.ChecksumMismatch)
			}
			reader, err := f.repository.RecoverPack(t.Context(), entry)
			testutil.RequireNoError(t, err)
			actual := make([]byte, sizeBytes)
			if count, err := reader.File.ReadAt(actual, 0); count != sizeBytes || !bytes.Equal(actual, file) {
				t.Errorf("read of the recovered pack = %d bytes, %v; expected its file", count, err)
			}
		})
	}
}

// failingStore fails each read of a pack that includes one of offsets.
type failingStore struct {
	objectstore.Store
	offsets []int64
}

func (s failingStore) Get(ctx context.Context, key string, offset, lengthBytes int64) (io.ReadCloser, error) {
	if strings.Contains(key, "/packs/") && slices.ContainsFunc(s.offsets, func(bad int64) bool { return offset <= bad && bad < offset+lengthBytes }) {
		return nil, objectstore.ErrUnreadable
	}
	return s.Store.Get(ctx, key, offset, lengthBytes)
}

func TestPackIsRecoveredWithAnotherSizeOrUnreadableEnds(t *testing.T) {
	const unit = repository.EncryptionUnitBytes
	for _, addedBytes := range []int64{0, -1, 10, -3 * unit} {
		t.Run(fmt.Sprint("added_bytes=", addedBytes), func(t *testing.T) {
			f, file := loadFixture(t, latestFixture), history.GeneratePayload(1, 40*unit)
			key := f.listKeys(t, layout.KindPack)[0]
			key.Attempt++
			entry, store := storePack(t, f.repository, key, file), failingStore{Store: f.store}
			if entry.SizeBytes += addedBytes; addedBytes == 0 {
				store.offsets = []int64{0, entry.SizeBytes - 1}
			}
			testutil.RequireNoError(t, os.Truncate(f.locate(key), entry.SizeBytes))
			source, err := repository.Open(t.Context(), store, f.keys, f.repository.Root)
			testutil.RequireNoError(t, err)
			reader, err := source.RecoverPack(t.Context(), entry)
			testutil.RequireNoError(t, err)
			actual := make([]byte, unit)
			for _, offset := range []int64{0, 20 * unit, 39 * unit} {
				if _, err := reader.File.ReadAt(actual, offset); !bytes.Equal(actual, file[offset:][:unit]) {
					t.Errorf("read at offset %d: error = %v, expected the file's bytes", offset, err)
				}
			}
			if _, err := reader.File.ReadAt(actual, 38*unit); addedBytes < -unit && !errors.Is(err, protocol.ChecksumMismatch) {
				t.Errorf("read of a truncated unit = %v, expected %v", err, protocol.ChecksumMismatch)
			}
		})
	}
}
