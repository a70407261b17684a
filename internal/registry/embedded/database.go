package embedded

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime/debug"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// databaseLockTimeout bounds the wait for an etcd of this process that is still closing the database.
const databaseLockTimeout = time.Second

// checkDatabase fails if the bbolt file at path cannot be traversed, or lacks entries up to snapshotIndex, which the WAL does not replay.
func checkDatabase(path string, snapshotIndex uint64) error {
	appliedIndex, err := readAppliedIndex(path)
	if err != nil {
		return fmt.Errorf("read the database %s: %w", path, err)
	}
	if appliedIndex < snapshotIndex {
		return fmt.Errorf("the database %s ends at index %d, expected at least %d", path, appliedIndex, snapshotIndex)
	}
	return nil
}

// readAppliedIndex traverses the database and returns its last applied index. That is 0 for a missing or empty file, which etcd initializes.
func readAppliedIndex(path string) (appliedIndex uint64, err error) {
	if information, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || err == nil && information.Size() == 0 {
		return 0, nil
	}
	// bbolt panics on an invalid page, and follows page numbers beyond the end of its file.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("invalid page: %v", cause)
		}
	}()
	database, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: databaseLockTimeout})
	if err != nil {
		return 0, err
	}
	defer database.Close()
	err = database.View(func(transaction *bbolt.Tx) error {
		if meta := transaction.Bucket(schema.Meta.Name()); meta != nil {
			if encoded := meta.Get(schema.MetaConsistentIndexKeyName); encoded != nil {
				appliedIndex = binary.BigEndian.Uint64(encoded)
			}
		}
		return transaction.ForEach(checkKeyOrder)
	})
	return appliedIndex, err
}

func checkKeyOrder(bucketName []byte, bucket *bbolt.Bucket) error {
	var previousKey []byte
	return bucket.ForEach(func(key, _ []byte) error {
		if bytes.Compare(previousKey, key) >= 0 {
			return fmt.Errorf("bucket %.32q has key %.32x after %.32x", bucketName, key, previousKey)
		}
		previousKey = key
		return nil
	})
}
