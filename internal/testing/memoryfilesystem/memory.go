// Package memoryfilesystem implements filesystem.FileSystem in RAM, with the crash behavior
// that POSIX permits and with fault injection. It is deterministic.
package memoryfilesystem

import (
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
)

// Operation names a call for FileSystem.Hook.
type Operation string

// The operations. Close is not one: it never blocks or fails.
const (
	OperationOpen          Operation = "open"
	OperationCreate        Operation = "create"
	OperationRead          Operation = "read"
	OperationReadCached    Operation = "read_cached"
	OperationWrite         Operation = "write"
	OperationAllocate      Operation = "allocate"
	OperationTruncate      Operation = "truncate"
	OperationSync          Operation = "sync"
	OperationSize          Operation = "size"
	OperationMakeDirectory Operation = "mkdir"
	OperationList          Operation = "list"
	OperationRemove        Operation = "remove"
	OperationRename        Operation = "rename"
	OperationSyncDirectory Operation = "sync_directory"
	OperationLock          Operation = "lock"
	OperationMeasureSpace  Operation = "measure_space"
)

const defaultCapacityBytes = 1 << 40

// FileSystem holds the disks of one machine. It is safe for concurrent use.
type FileSystem struct {
	// Hook, if set, is called before each operation with no mutex held, so it may
	// sleep. An error fails the operation. With io.ErrShortWrite a write first stores
	// half of its bytes, and a failed sync loses the file's unsynced bytes.
	Hook func(operation Operation, path string) error

	mutex sync.Mutex
	root  *node
	// generation invalidates the handles of earlier processes.
	generation uint64
	// clock numbers the creations and changes of files.
	clock      int64
	locks      map[*node]bool
	capacities map[string]uint64
}

// node is a directory if entries is not nil, and a file otherwise.
type node struct {
	content
	inode uint64
	// A power loss reverts changeTime to durableChangeTime, unless it drops no change of the content.
	changeTime, durableChangeTime int64

	entries, durableEntries map[string]*node
	pendingChanges          []change
}

// change is one atomic, unsynced directory operation. Either name may be empty.
type change struct {
	removedName, addedName string
	added                  *node
}

func (c change) apply(entries map[string]*node) {
	delete(entries, c.removedName)
	if c.added != nil {
		entries[c.addedName] = c.added
	}
}

func newDirectory() *node {
	return &node{entries: map[string]*node{}, durableEntries: map[string]*node{}}
}

func (n *node) applyChange(c change) {
	c.apply(n.entries)
	n.pendingChanges = append(n.pendingChanges, c)
}

func (n *node) listNames() []string { return slices.Sorted(maps.Keys(n.entries)) }

func (n *node) countUsedBytes() uint64 {
	usedBytes := uint64(n.size())
	for _, child := range n.entries {
		usedBytes += child.countUsedBytes()
	}
	return usedBytes
}

// New returns an empty filesystem.
func New() *FileSystem {
	return &FileSystem{root: newDirectory(), locks: map[*node]bool{}, capacities: map[string]uint64{}}
}

func splitPath(path string) []string {
	return strings.FieldsFunc(filepath.Clean("/"+path), func(character rune) bool { return character == '/' })
}

// findNode returns the node at path, or nil.
func (f *FileSystem) findNode(path string) *node {
	current := f.root
	for _, name := range splitPath(path) {
		if current = current.entries[name]; current == nil {
			return nil
		}
	}
	return current
}

// run calls the hook, then action with the mutex held.
func (f *FileSystem) run(operation Operation, path string, action func() error) error {
	if err := f.callHook(operation, path); err != nil {
		return wrapError(operation, path, err)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return wrapError(operation, path, action())
}

// runInDirectory is run for an action that needs directory to exist.
func (f *FileSystem) runInDirectory(operation Operation, path, directory string, action func(directory *node) error) error {
	return f.run(operation, path, func() error {
		switch found := f.findNode(directory); {
		case found == nil:
			return syscall.ENOENT
		case found.entries == nil:
			return syscall.ENOTDIR
		default:
			return action(found)
		}
	})
}

func (f *FileSystem) callHook(operation Operation, path string) error {
	if f.Hook == nil {
		return nil
	}
	return f.Hook(operation, path)
}

func wrapError(operation Operation, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: string(operation), Path: path, Err: err}
}

// Open implements filesystem.FileSystem.
func (f *FileSystem) Open(path string, flags filesystem.Flags) (filesystem.File, error) {
	operation := OperationOpen
	opened := &file{fileSystem: f, path: path, flags: flags}
	if flags&filesystem.Create != 0 {
		operation = OperationCreate
	}
	err := f.runInDirectory(operation, path, filepath.Dir(path), func(directory *node) error {
		opened.node = directory.entries[filepath.Base(path)]
		opened.generation = f.generation
		switch {
		case operation == OperationCreate && opened.node != nil:
			return syscall.EEXIST
		case operation == OperationCreate:
			opened.node = &node{}
			f.assignInodes(opened.node)
			directory.applyChange(change{addedName: filepath.Base(path), added: opened.node})
		case opened.node == nil:
			return syscall.ENOENT
		case opened.node.entries != nil:
			return syscall.EISDIR
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// MakeDirectory implements filesystem.FileSystem.
func (f *FileSystem) MakeDirectory(path string) error {
	return f.run(OperationMakeDirectory, path, func() error {
		current := f.root
		for _, name := range splitPath(path) {
			if current.entries[name] == nil {
				current.applyChange(change{addedName: name, added: newDirectory()})
			}
			if current = current.entries[name]; current.entries == nil {
				return syscall.ENOTDIR
			}
		}
		return nil
	})
}

// List implements filesystem.FileSystem.
func (f *FileSystem) List(directory string) (names []string, err error) {
	err = f.runInDirectory(OperationList, directory, directory, func(found *node) error {
		names = found.listNames()
		return nil
	})
	return names, err
}

// Remove implements filesystem.FileSystem.
func (f *FileSystem) Remove(path string) error {
	return f.run(OperationRemove, path, func() error {
		if f.findNode(path) != nil {
			f.findNode(filepath.Dir(path)).applyChange(change{removedName: filepath.Base(path)})
		}
		return nil
	})
}

// Rename implements filesystem.FileSystem.
func (f *FileSystem) Rename(oldPath, newPath string) error {
	return f.runInDirectory(OperationRename, newPath, filepath.Dir(newPath), func(directory *node) error {
		renamed := f.findNode(oldPath)
		if renamed == nil {
			return syscall.ENOENT
		}
		renaming := change{filepath.Base(oldPath), filepath.Base(newPath), renamed}
		// A power loss can leave a file that moves to another directory with both names, or with neither.
		if source := f.findNode(filepath.Dir(oldPath)); source != directory {
			source.applyChange(change{removedName: renaming.removedName})
			renaming.removedName = ""
		}
		directory.applyChange(renaming)
		f.recordChange(renamed)
		return nil
	})
}

// SyncDirectory implements filesystem.FileSystem.
func (f *FileSystem) SyncDirectory(directory string) error {
	return f.runInDirectory(OperationSyncDirectory, directory, directory, func(found *node) error {
		found.syncEntries(func() bool { return true })
		return nil
	})
}

// syncEntries makes the pending changes that isKept selects durable, and forgets the others.
func (n *node) syncEntries(isKept func() bool) {
	for _, pending := range n.pendingChanges {
		if isKept() {
			pending.apply(n.durableEntries)
		}
	}
	n.pendingChanges = nil
}

// Lock implements filesystem.FileSystem.
func (f *FileSystem) Lock(directory string) (io.Closer, error) {
	var lock *directoryLock
	err := f.runInDirectory(OperationLock, directory, directory, func(found *node) error {
		if f.locks[found] {
			return filesystem.ErrLocked
		}
		f.locks[found] = true
		lock = &directoryLock{f, found, f.generation}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return lock, nil
}

type directoryLock struct {
	fileSystem *FileSystem
	directory  *node
	generation uint64
}

func (l *directoryLock) Close() error {
	l.fileSystem.mutex.Lock()
	defer l.fileSystem.mutex.Unlock()
	if l.generation == l.fileSystem.generation {
		delete(l.fileSystem.locks, l.directory)
	}
	l.directory = nil
	return nil
}

// MeasureSpace implements filesystem.FileSystem.
func (f *FileSystem) MeasureSpace(directory string) (space filesystem.Space, err error) {
	err = f.runInDirectory(OperationMeasureSpace, directory, directory, func(*node) error {
		space = f.computeSpace(directory)
		return nil
	})
	return space, err
}

// computeSpace returns the space of the innermost directory around path that has a capacity.
func (f *FileSystem) computeSpace(path string) filesystem.Space {
	for path = filepath.Clean("/" + path); len(f.capacities) > 0; path = filepath.Dir(path) {
		if capacity, isLimited := f.capacities[path]; isLimited && f.findNode(path) != nil {
			return filesystem.Space{TotalBytes: capacity, AvailableBytes: capacity - min(capacity, f.findNode(path).countUsedBytes())}
		}
		if path == "/" {
			break
		}
	}
	return filesystem.Space{TotalBytes: defaultCapacityBytes, AvailableBytes: defaultCapacityBytes}
}
