package transfer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filelock"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// checkpointDelay is how long the upload of a file below budgetBytes keeps its checkpoint in
// memory. On a fast link all of it is in flight at once, and it needs no sync of the local disk.
const checkpointDelay = 250 * time.Millisecond

// ErrCheckpoint reports that a later upload may have to send the same blobs again.
var ErrCheckpoint = errors.New("cannot save the progress of an upload")

// FormatStatePath returns the path of the file with the given kind of state about name in this cluster.
func (c *Copier) FormatStatePath(ctx context.Context, kind, name string) (string, error) {
	clusterID, err := c.Client.ClusterID(ctx)
	directory := c.StateDirectory
	// A directory that cannot be resolved fails when it is opened.
	if resolved, err := resolvePath(directory); err == nil {
		directory = resolved
	}
	digest := sha256.Sum256([]byte(clusterID + "\x00" + name))
	return filepath.Join(directory, kind, fmt.Sprintf("%x", digest[:16])), err
}

// checkpointFile is the storage of client.WithCheckpoint. Read and Write hide the errors of
// the disk, since an upload can end without a checkpoint. It is safe for concurrent writes.
type checkpointFile struct {
	*bytes.Reader
	path  string
	timer *time.Timer
	// existed is true if an earlier attempt has left a file.
	existed bool

	// flushMutex is shared by flushes, so that their syncs overlap. It precedes mutex.
	flushMutex sync.RWMutex
	isClosed   bool

	mutex     sync.Mutex
	isDelayed bool
	unwritten []byte
	file      *os.File
	err       error
}

// openCheckpoint returns the checkpoint of the object name. The caller ends with close or remove.
func (c *Copier) openCheckpoint(ctx context.Context, name string, sizeBytes int64) (*checkpointFile, error) {
	path, err := c.FormatStatePath(ctx, "uploads", name)
	if err != nil {
		return nil, err
	}
	lines, err := os.ReadFile(path) // An unreadable checkpoint is an empty one.
	f := &checkpointFile{Reader: bytes.NewReader(lines), path: path, existed: !errors.Is(err, fs.ErrNotExist), isDelayed: sizeBytes < budgetBytes}
	f.timer = time.AfterFunc(checkpointDelay, f.flush)
	return f, nil
}

func (f *checkpointFile) Write(line []byte) (int, error) {
	f.mutex.Lock()
	f.unwritten = append(f.unwritten, line...)
	isDelayed := f.isDelayed
	f.mutex.Unlock()
	if !isDelayed {
		f.flush()
	}
	return len(line), nil
}

// flush makes the lines durable, and ends the delay.
func (f *checkpointFile) flush() {
	f.flushMutex.RLock()
	defer f.flushMutex.RUnlock()
	if f.isClosed {
		return
	}
	if file := f.writeLines(); file != nil {
		err := file.Sync()
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.err = cmp.Or(f.err, err)
	}
}

// writeLines returns the file if it needs a sync.
func (f *checkpointFile) writeLines() *os.File {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isDelayed = false
	lines := f.unwritten
	f.unwritten = nil
	if len(lines) == 0 || f.err != nil {
		return nil
	}
	if f.file == nil {
		f.file, f.err = OpenStateFile(f.path)
	}
	if f.err == nil {
		_, f.err = f.file.Write(lines)
	}
	return f.file
}

// close returns an error if a line may not be durable.
func (f *checkpointFile) close() error {
	f.flush()
	f.stopWriting()
	if f.err != nil {
		// The cause is not wrapped, so that a full state directory does not stop the other files.
		return fmt.Errorf("%w: %s", ErrCheckpoint, f.err.Error())
	}
	return nil
}

func (f *checkpointFile) remove() {
	f.stopWriting()
	if f.existed || f.file != nil {
		_ = os.Remove(f.path) // A checkpoint that stays is harmless.
	}
}

func (f *checkpointFile) stopWriting() {
	f.timer.Stop()
	f.flushMutex.Lock()
	defer f.flushMutex.Unlock()
	f.isClosed = true
	if f.file != nil {
		f.file.Close()
	}
}

// OpenStateFile opens path for reading and appending. It creates the file and its
// directories durably, for their owner only.
func OpenStateFile(path string) (*os.File, error) {
	if err := createDirectoryDurably(filepath.Dir(path)); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err == nil {
		syncDirectory(filepath.Dir(path))
	}
	return file, err
}

// LockStateFile fails if another process has locked path. The lock is on path+".lock", because ReplaceStateFile
// changes the inode of path. On a filesystem without locks it excludes nobody.
func LockStateFile(path string) (unlock func(), err error) {
	file, err := os.OpenFile(path+".lock", os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := filelock.Lock(file); errors.Is(err, filelock.ErrLocked) {
		file.Close()
		return nil, protocol.Errorf(protocol.Unavailable, "%v %q", err, file.Name())
	}
	return func() { file.Close() }, nil
}

// ReplaceStateFile gives path the content durably and atomically, for its owner only.
func ReplaceStateFile(path string, content []byte) error {
	return replaceFile(path, bytes.NewReader(content))
}

// CreateStateFile is ReplaceStateFile for a result of FormatStatePath, whose directories it creates.
func CreateStateFile(path string, content io.Reader) error {
	if err := createDirectoryDurably(filepath.Dir(path)); err != nil {
		return err
	}
	return replaceFile(path, content)
}

func replaceFile(path string, content io.Reader) error {
	directory, _ := splitPath(path)
	file, err := os.CreateTemp(directory, ".chainstore-*.tmp")
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	err = cmp.Or(err, file.Sync(), file.Close())
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name()) // The first error is the one to report.
		return err
	}
	syncDirectory(directory)
	return nil
}

func createDirectoryDurably(directory string) error {
	parent := filepath.Dir(directory)
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) || parent == directory {
		return err
	}
	if err := createDirectoryDurably(parent); err != nil {
		return err
	}
	defer syncDirectory(parent)
	return os.MkdirAll(directory, 0o700)
}

// syncDirectory ignores errors, because not every filesystem can sync a directory.
func syncDirectory(directory string) {
	if file, err := os.Open(directory); err == nil {
		_ = file.Sync()
		file.Close()
	}
}
