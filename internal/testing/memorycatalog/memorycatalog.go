// Package memorycatalog implements catalog.Catalog deterministically, for tests and the
// simulation. All rows are in RAM, and Sync writes them to one checksummed file.
package memorycatalog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"path/filepath"
	"slices"
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/index"
)

const fileName = "rows"

type row struct{ key, value []byte }

func compareKey(r row, key []byte) int { return bytes.Compare(r.key, key) }

type database struct {
	runtime    platform.Runtime
	fileSystem filesystem.FileSystem
	directory  string
	syncLock   platform.Lock
	// hasDirectory is guarded by syncLock. Like Pebble, an open catalog does not create its directory again.
	hasDirectory bool

	mutex sync.Mutex
	// rows is sorted and copied on write.
	rows    []row
	isDirty bool
}

// NewOpener returns a function for storage.Config.OpenCatalog.
func NewOpener(runtime platform.Runtime, fileSystem filesystem.FileSystem) catalog.Opener {
	return func(directory string, _ *diskqueue.Queue, _ func(error)) (catalog.Catalog, error) {
		c := &database{runtime: runtime, fileSystem: fileSystem, directory: directory}
		data, err := filesystem.ReadFile(fileSystem, filepath.Join(directory, fileName))
		if errors.Is(err, fs.ErrNotExist) {
			return c, nil
		}
		if err != nil {
			return nil, err
		}
		c.hasDirectory = true
		decoder := codec.NewDecoder(data)
		if expected := checksum.Sum(decoder.ReadUint64()); checksum.Compute(decoder.Remaining()) != expected {
			return nil, fmt.Errorf("checksum mismatch in %s", directory)
		}
		for len(decoder.Remaining()) > 0 {
			c.rows = append(c.rows, row{decoder.ReadBytes(decoder.ReadVarint()), decoder.ReadBytes(decoder.ReadVarint())})
		}
		return c, decoder.Err()
	}
}

func (c *database) Insert(rows iter.Seq2[[]byte, []byte]) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.rows = slices.Clone(c.rows)
	c.isDirty = true
	for key, value := range rows {
		inserted := row{bytes.Clone(key), bytes.Clone(value)}
		position, exists := slices.BinarySearchFunc(c.rows, key, compareKey)
		if exists {
			c.rows = slices.Delete(c.rows, position, position+1)
		}
		if value != nil {
			c.rows = slices.Insert(c.rows, position, inserted)
		}
	}
	return nil
}

func (c *database) NewIterator() (index.Iterator, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &iterator{rows: c.rows}, nil
}

// NewObjectIterator omits every row that it may, so that tests find a selection that is too small.
func (c *database) NewObjectIterator(selection *index.ObjectSelection) (index.Iterator, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	limit := selection.KeyLimit()
	return &iterator{rows: slices.DeleteFunc(slices.Clone(c.rows), func(r row) bool {
		number, isObject := index.FindExtentNumber(r.key)
		return !isObject || !selection.Overlaps(number, number) || compareKey(r, limit) >= 0
	})}, nil
}

// swapDirty sets isDirty and returns the rows and its previous value.
func (c *database) swapDirty(isDirty bool) (rows []row, wasDirty bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	wasDirty = c.isDirty
	c.isDirty = isDirty
	return c.rows, wasDirty
}

func (c *database) Sync() error {
	c.syncLock.Acquire(c.runtime)
	defer c.syncLock.Release()
	rows, wasDirty := c.swapDirty(false)
	if !wasDirty {
		return nil
	}
	err := c.writeRows(rows)
	if err != nil {
		c.swapDirty(true)
	}
	return err
}

func (c *database) writeRows(rows []row) error {
	sizeBytes := 8
	for _, r := range rows {
		sizeBytes += len(r.key) + len(r.value) + 2*binary.MaxVarintLen16
	}
	data := make([]byte, 8, sizeBytes)
	for _, r := range rows {
		data = codec.AppendString(codec.AppendString(data, string(r.key)), string(r.value))
	}
	binary.LittleEndian.PutUint64(data, uint64(checksum.Compute(data[8:])))
	if !c.hasDirectory {
		if err := c.fileSystem.MakeDirectory(c.directory); err != nil {
			return err
		}
		c.hasDirectory = true
	}
	if err := c.fileSystem.SyncDirectory(filepath.Dir(c.directory)); err != nil {
		return err
	}
	return filesystem.WriteFileAtomically(c.fileSystem, filepath.Join(c.directory, fileName), data)
}

func (c *database) Close() error { return nil }

type iterator struct {
	rows     []row
	position int
}

func (i *iterator) moveTo(position int) bool {
	i.position = position
	return position >= 0 && position < len(i.rows)
}

func (i *iterator) SeekGE(key []byte) bool {
	position, _ := slices.BinarySearchFunc(i.rows, key, compareKey)
	return i.moveTo(position)
}

func (i *iterator) SeekPrefixGE(prefix []byte) bool { return i.SeekGE(prefix) }

func (i *iterator) SeekLT(key []byte) bool {
	i.SeekGE(key)
	return i.Prev()
}

func (i *iterator) Next() bool    { return i.moveTo(i.position + 1) }
func (i *iterator) Prev() bool    { return i.moveTo(i.position - 1) }
func (i *iterator) Key() []byte   { return i.rows[i.position].key }
func (i *iterator) Value() []byte { return i.rows[i.position].value }
func (i *iterator) Error() error  { return nil }
func (i *iterator) Close() error  { return nil }
