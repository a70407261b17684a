// Package pebblecatalog implements storage.Catalog with Pebble. It has no write-ahead
// log: what a crash loses is inserted again from the index files.
package pebblecatalog

import (
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/index"
)

const (
	cacheBytes    = 64 << 20
	memTableBytes = 8 << 20
	maxOpenFiles  = 512
	// retryDelay slows Pebble, which repeats a failed flush or compaction at once.
	retryDelay = 100 * time.Millisecond
)

type catalog struct {
	db *pebble.DB
	// failures passes a background error to Sync, whose flush would wait forever.
	failures chan error
	isDirty  atomic.Bool
	// syncMutex makes a Sync wait for the flush that an earlier one started.
	syncMutex sync.Mutex
}

// Open opens or creates the catalog in directory.
func Open(directory string, onFailure func(error)) (_ storage.Catalog, err error) {
	c := &catalog{failures: make(chan error, 1)}
	options := &pebble.Options{
		DisableWAL: true, FormatMajorVersion: pebble.FormatNewest, Logger: quietLogger{}, DisableTableStats: true,
		CacheSize: cacheBytes, MemTableSize: memTableBytes, MemTableStopWritesThreshold: 4, MaxOpenFiles: maxOpenFiles,
		// Reads seek once in each level-0 sublevel. The high stop threshold keeps insertions from blocking.
		L0CompactionThreshold: 2, L0StopWritesThreshold: 1000, LBaseMaxBytes: 256 << 20,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 3 },
		EventListener: &pebble.EventListener{
			DataCorruption: func(information pebble.DataCorruptionInfo) { onFailure(information.Details) },
			BackgroundError: func(err error) {
				onFailure(err)
				select {
				case c.failures <- err:
				default:
				}
				time.Sleep(retryDelay)
			},
		},
	}
	defer func() {
		if recovered := recover(); recovered != nil {
			err = fmt.Errorf("pebble panicked: %v", recovered)
		}
	}()
	if c.db, err = pebble.Open(directory, options); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *catalog) Insert(rows iter.Seq2[[]byte, []byte]) error {
	insertion := c.db.NewBatch()
	defer insertion.Close()
	for key, value := range rows {
		if err := insertion.Set(key, value, nil); err != nil {
			return err
		}
	}
	defer c.isDirty.Store(true)
	return insertion.Commit(pebble.NoSync)
}

func (c *catalog) NewIterator() (index.Iterator, error) { return c.db.NewIter(nil) }

func (c *catalog) Sync() error {
	c.syncMutex.Lock()
	defer c.syncMutex.Unlock()
	if !c.isDirty.Swap(false) {
		return nil
	}
	flushed, err := c.db.AsyncFlush()
	if err == nil {
		select {
		case <-flushed:
			return nil
		case err = <-c.failures:
		}
	}
	c.isDirty.Store(true)
	return err
}

func (c *catalog) Close() error { return c.db.Close() }

// quietLogger drops Pebble's messages. Its errors arrive through the event listener.
type quietLogger struct{}

func (quietLogger) Infof(string, ...any)  {}
func (quietLogger) Errorf(string, ...any) {}

// Fatalf must not return. Pebble calls it when it cannot write its manifest.
func (quietLogger) Fatalf(format string, arguments ...any) {
	panic("catalog: " + fmt.Sprintf(format, arguments...))
}
