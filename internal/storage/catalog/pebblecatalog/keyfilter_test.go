package pebblecatalog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/chainstore/internal/storage/index"
)

// encodeKeyPrefix returns the prefix of the rows of one idempotency key.
func encodeKeyPrefix(number uint64) []byte {
	const keyTable = 3
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{keyTable}, number*0x9e3779b97f4a7c15), number)
}

// keyModel holds the last byte of each row of each key.
type keyModel struct {
	random *rand.Rand
	rows   [400][4]bool
}

// changeRows sets or deletes random rows, among rows of other tables.
func (m *keyModel) changeRows(yield func(key, value []byte) bool) {
	for range 100 {
		number, suffix := m.random.IntN(len(m.rows)), m.random.IntN(len(m.rows[0]))
		key := append(encodeKeyPrefix(uint64(number)), byte(suffix))
		var value []byte
		if m.rows[number][suffix] = m.random.IntN(4) > 0; m.rows[number][suffix] {
			value = key
		}
		yield(key, value)
		yield(append([]byte{byte(2 + 2*(number%2))}, key...), key)
	}
}

func (m *keyModel) compare(t *testing.T, seed uint64, rows index.Iterator, seek func([]byte) bool) {
	t.Helper()
	for number, expected := range m.rows {
		var actual [len(expected)]bool
		prefix := encodeKeyPrefix(uint64(number))
		for isValid := seek(prefix); isValid && bytes.HasPrefix(rows.Key(), prefix); isValid = rows.Next() {
			actual[rows.Key()[len(prefix)]] = true
		}
		if actual != expected {
			t.Fatalf("seed=%d: key %d has the rows %v, expected %v", seed, number, actual, expected)
		}
	}
	if err := rows.Close(); err != nil {
		t.Fatal(err)
	}
}

// Earlier releases opened the catalog with Pebble's default comparer and columnar tables, and without filters.
func TestKeysAreFoundInTablesWithAndWithoutFilters(t *testing.T) {
	const seed, directory = 1, "/catalog"
	fileSystem, model := vfs.NewMem(), &keyModel{random: rand.New(rand.NewPCG(seed, 0))}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for range 3 {
		earlier, err := pebble.Open(directory, &pebble.Options{FS: fileSystem, DisableWAL: true, FormatMajorVersion: formatVersion, Logger: quietLogger{}})
		check(err)
		model.changeRows(func(key, value []byte) bool {
			if value == nil {
				return earlier.Delete(key, pebble.NoSync) == nil
			}
			return earlier.Set(key, value, pebble.NoSync) == nil
		})
		unfiltered, err := earlier.NewIter(nil)
		check(err)
		model.compare(t, seed, unfiltered, unfiltered.SeekGE)
		check(errors.Join(earlier.Flush(), earlier.Close()))

		current, err := openOn(fileSystem, directory, func(err error) { t.Error(err) })
		check(err)
		for range 3 {
			rows, err := current.NewIterator()
			check(err)
			model.compare(t, seed, rows, rows.SeekPrefixGE)
			var changes [][2][]byte
			for key, value := range model.changeRows {
				changes = append(changes, [2][]byte{key, value})
			}
			check(current.Insert(func(yield func(key, value []byte) bool) {
				for _, change := range changes {
					yield(change[0], change[1])
				}
			}))
			check(current.Sync())
		}
		if skippedCount := current.(*database).db.Metrics().Filter.Hits; skippedCount == 0 {
			t.Error("no filter excluded a table")
		}
		check(current.Close())
	}
}

func TestFilterOfTooManyKeysExcludesNone(t *testing.T) {
	policy := keyFilter{bloom.FilterPolicy(filterBitsPerKey)}
	for keyCount, expectedExclusion := range map[uint64]bool{0: true, maxFilteredKeys: true, maxFilteredKeys + 2: false} {
		writer := policy.NewWriter(pebble.TableFilter)
		for number := range keyCount {
			writer.AddKey(encodeKeyPrefix(number))
		}
		filter := writer.Finish(nil)
		for number := range keyCount {
			if !policy.MayContain(pebble.TableFilter, filter, encodeKeyPrefix(number)) {
				t.Fatalf("the filter of %d keys excludes key %d", keyCount, number)
			}
		}
		if actual := !policy.MayContain(pebble.TableFilter, filter, encodeKeyPrefix(keyCount)); actual != expectedExclusion {
			t.Errorf("key_count=%d: an absent key is excluded = %t, expected %t", keyCount, actual, expectedExclusion)
		}
	}
}
