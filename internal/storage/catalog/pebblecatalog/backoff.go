package pebblecatalog

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// retryDelay separates the attempts of a compaction that cannot read a table.
const retryDelay = 100 * time.Millisecond

// backoffFS slows Pebble, which repeats a failed compaction of level 0 at once. It reports the failure under the
// mutex that lookups can need, so the wait is in the next failed read instead. A read that succeeds never waits.
type backoffFS struct {
	vfs.FS
	retryTime atomic.Pointer[time.Time]
}

// startBackoff does not block.
func (f *backoffFS) startBackoff() {
	retryTime := time.Now().Add(retryDelay)
	f.retryTime.Store(&retryTime)
}

func (f *backoffFS) delayError(err error) error {
	if retryTime := f.retryTime.Load(); err != nil && retryTime != nil {
		time.Sleep(time.Until(*retryTime))
	}
	return err
}

func (f *backoffFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil || !isTable(path) {
		return file, f.delayError(err)
	}
	return backoffTable{file, f}, nil
}

type backoffTable struct {
	vfs.File
	fileSystem *backoffFS
}

func (t backoffTable) ReadAt(destination []byte, offset int64) (int, error) {
	count, err := t.File.ReadAt(destination, offset)
	return count, t.fileSystem.delayError(err)
}

func (t backoffTable) Stat() (vfs.FileInfo, error) {
	information, err := t.File.Stat()
	return information, t.fileSystem.delayError(err)
}
