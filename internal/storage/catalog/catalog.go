// Package catalog opens, checks and replaces a server's catalog: the key-value store that
// says which index files to read. Its rows are derived data, which the owner supplies.
package catalog

import (
	"errors"
	"iter"

	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/index"
)

// Catalog is an ordered key-value store that is safe for concurrent use. It must
// report corruption as an error. A crash may lose the latest insertions that were
// not synced, but only whole ones.
type Catalog interface {
	// Insert sets the rows atomically, in order, and does not retain them. It may iterate over them twice. A nil value deletes its key.
	Insert(rows iter.Seq2[[]byte, []byte]) error
	// NewIterator returns a view that has at least the completed insertions.
	NewIterator() (index.Iterator, error)
	// NewObjectIterator is NewIterator for the rows of selection. Only SeekGE and Next may move it.
	NewObjectIterator(selection *index.ObjectSelection) (index.Iterator, error)
	Sync() error
	Close() error
}

// Opener opens or creates the catalog in directory, whose disk has queue. The catalog calls
// onFailure, from any task, when it finds a fault in the background.
type Opener = func(directory string, queue *diskqueue.Queue, onFailure func(error)) (Catalog, error)

// ErrNotReady reports that the catalog has failed and its replacement is incomplete.
var ErrNotReady = errors.New("catalog is being rebuilt")
