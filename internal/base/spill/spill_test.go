package spill

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func newIntegerSorter(memoryLimit int) *Sorter[uint64] {
	return NewSorter(Format[uint64]{
		SizeBytes: 8,
		Append:    func(data []byte, value *uint64) []byte { return binary.LittleEndian.AppendUint64(data, *value) },
		Decode:    binary.LittleEndian.Uint64,
	}, cmp.Compare[uint64], memoryLimit)
}

func TestSorterMatchesSortInMemory(t *testing.T) {
	const memoryLimit = 2 * runBufferEntries
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	random := rand.New(rand.NewPCG(1, 2))
	for _, entryCount := range []int{0, 1, memoryLimit, memoryLimit + 1, 3 * memoryLimit, 100_000} {
		sorter := newIntegerSorter(memoryLimit)
		var expected, actual []uint64
		for range entryCount {
			expected = append(expected, random.Uint64N(50_000))
			sorter.Add(expected[len(expected)-1])
			if len(sorter.entries) > memoryLimit {
				t.Fatalf("%d entries are in memory, expected at most %d", len(sorter.entries), memoryLimit)
			}
		}
		for sorter.Sort(); sorter.Peek() != nil; {
			actual = append(actual, sorter.Pop())
		}
		slices.Sort(expected)
		if !slices.Equal(actual, expected) || sorter.Err() != nil {
			t.Errorf("entry_count=%d: %d entries and error %v, expected the sorted input", entryCount, len(actual), sorter.Err())
		}
		if names, err := os.ReadDir(directory); len(names) > 0 || err != nil {
			t.Errorf("directory = %v, %v; expected no file name", names, err)
		}
		sorter.Close()
	}
}

func TestMapMatchesMapInMemory(t *testing.T) {
	const memoryLimit, keyCount = 100, 20_000
	actual, expected := NewMap(memoryLimit), map[Key]uint64{}
	defer actual.Close()
	random := rand.New(rand.NewPCG(3, 4))
	for value := uint64(1); value <= 3*keyCount; value++ {
		var key Key
		binary.LittleEndian.PutUint64(key[:], random.Uint64N(keyCount))
		if actual.Get(key) != expected[key] {
			t.Fatalf("Get(%x) = %d, expected %d", key, actual.Get(key), expected[key])
		}
		actual.Set(key, value)
		expected[key] = value
	}
	if len(actual.values) != memoryLimit || actual.Err() != nil {
		t.Errorf("%d keys in memory and error %v, expected %d and none", len(actual.values), actual.Err(), memoryLimit)
	}
}

func TestMissingDirectoryFailsOnlyAboveMemoryLimit(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	for entryCount, expected := range map[byte]error{2: nil, 5: fs.ErrNotExist} {
		sorter, values := newIntegerSorter(2), NewMap(2)
		for index := range entryCount {
			sorter.Add(1)
			values.Set(Key{index}, 1)
		}
		sorter.Sort()
		if !errors.Is(sorter.Err(), expected) || !errors.Is(values.Err(), expected) || (sorter.Peek() == nil) != (expected != nil) {
			t.Errorf("entry_count=%d: errors %v and %v, first entry %v; expected %v", entryCount, sorter.Err(), values.Err(), sorter.Peek(), expected)
		}
	}
}
