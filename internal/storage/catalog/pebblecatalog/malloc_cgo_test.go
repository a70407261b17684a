//go:build linux && cgo && !race

package pebblecatalog

import (
	"errors"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func measureAnonymousBytes(t *testing.T) int {
	runtime.GC() // The second collection empties the pools.
	debug.FreeOSMemory()
	status, err := os.ReadFile("/proc/self/status")
	testutil.RequireNoError(t, err)
	sizeKiB, err := strconv.Atoi(string(regexp.MustCompile(`RssAnon:\s*(\d+)`).FindSubmatch(status)[1]))
	testutil.RequireNoError(t, err)
	return sizeKiB << 10
}

// replaceMemtables makes the catalog allocate and free memtables. Without an iterator it would reuse one.
func replaceMemtables(opened catalog.Catalog) error {
	for range 3 {
		rows, err := opened.NewIterator()
		if err != nil {
			return err
		}
		defer rows.Close()
		if err := errors.Join(opened.Insert(func(yield func(key, value []byte) bool) { yield([]byte("key"), make([]byte, memTableBytes/3)) }), opened.Sync()); err != nil {
			return err
		}
	}
	return nil
}

func TestFreedMemtablesStayWithNoThread(t *testing.T) {
	const threadCount, limitBytes = 24, 6 * memTableBytes
	opened, err := openOn(vfs.NewMem(), "/catalog", func(err error) { t.Error(err) })
	testutil.RequireNoError(t, err)
	initialBytes := measureAnonymousBytes(t)
	results := make(chan error)
	for range threadCount {
		go func() {
			runtime.LockOSThread()
			results <- errors.Join(replaceMemtables(opened), replaceMemtables(opened))
			<-t.Context().Done()
		}()
		testutil.RequireNoError(t, <-results)
	}
	testutil.RequireNoError(t, opened.Close())
	actual := measureAnonymousBytes(t) - initialBytes
	if actual > limitBytes {
		t.Errorf("resident bytes grew by %d, expected at most %d", actual, limitBytes)
	}
}
