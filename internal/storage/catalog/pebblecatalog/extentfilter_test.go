package pebblecatalog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// encodeObjectKey follows the layout in the comment of package index, for epoch 1.
func encodeObjectKey(name string, startBlock uint64) []byte {
	key := binary.BigEndian.AppendUint64(append(append([]byte{2}, name...), 0), 1)
	return append(binary.AppendUvarint(binary.LittleEndian.AppendUint64(append(key, 1), 7), startBlock), 0)
}

func TestObjectIteratorHasTheSelectedRowsAndSkipsMostOthers(t *testing.T) {
	const extentCount, directoriesPerExtent, namesPerDirectory, deletedExtent = 20, 3, 1000, 5
	random, fileSystem := rand.New(rand.NewPCG(1, 0)), vfs.NewMem()
	keys := make([][]string, extentCount)
	for extent := range keys {
		for range directoriesPerExtent {
			directory := random.Uint32()
			for number := range namesPerDirectory {
				keys[extent] = append(keys[extent], string(encodeObjectKey(fmt.Sprintf("%08x/%d", directory, number), uint64(extent))))
			}
		}
	}
	// An earlier release wrote the first extent, whose table lacks the property.
	earlier, err := pebble.Open("/catalog", &pebble.Options{FS: fileSystem, DisableWAL: true, FormatMajorVersion: formatVersion, Logger: quietLogger{}})
	testutil.RequireNoError(t, err)
	for _, key := range keys[0] {
		testutil.RequireNoError(t, earlier.Set([]byte(key), make([]byte, 80), pebble.NoSync))
	}
	testutil.RequireNoError(t, errors.Join(earlier.Flush(), earlier.Close()))
	c, err := openOn(fileSystem, "/catalog", func(error) {})
	testutil.RequireNoError(t, err)
	defer c.Close()
	listSelected := func(extent int) (selected []string, otherCount int) {
		number := index.NumberExtent(cluster.EpochID{Number: 1}, uint64(extent)*batch.Alignment)
		rows, err := c.NewObjectIterator(&index.ObjectSelection{Extents: []index.ExtentNumber{number}})
		testutil.RequireNoError(t, err)
		for isValid := rows.SeekGE(nil); isValid; isValid = rows.Next() {
			if actual, _ := index.FindExtentNumber(rows.Key()); actual == number {
				selected = append(selected, string(rows.Key()))
			} else {
				otherCount++
			}
		}
		testutil.RequireNoError(t, rows.Close())
		return selected, otherCount
	}
	if actual, _ := listSelected(0); len(actual) != len(keys[0]) {
		t.Errorf("the earlier table yields %d rows, expected %d", len(actual), len(keys[0]))
	}
	setRows := func(extent int, value []byte) {
		testutil.RequireNoError(t, errors.Join(c.Insert(func(yield func(key, value []byte) bool) {
			for _, key := range keys[extent] {
				yield([]byte(key), value)
			}
		}), c.Sync()))
	}
	for extent := 1; extent < extentCount; extent++ {
		setRows(extent, make([]byte, 80))
	}
	setRows(deletedExtent, nil)
	keys[deletedExtent] = nil
	for extent, expected := range keys {
		slices.Sort(expected)
		actual, otherCount := listSelected(extent)
		if limit := 2 * directoriesPerExtent * namesPerDirectory; !slices.Equal(actual, expected) || otherCount > limit {
			t.Errorf("extent %d has %d rows and %d others, expected %d and at most %d", extent, len(actual), otherCount, len(expected), limit)
		}
	}
}
