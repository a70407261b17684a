package transfer

import (
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// readDirectoryCount entries are read at once, so that a huge directory needs little memory.
const readDirectoryCount = 1024

// FileVersion changes with every write system call. A program can restore the
// modification time but not the change time. A write through a memory mapping may change neither.
type FileVersion struct {
	SizeBytes                              int64
	ModificationUnixNanos, ChangeUnixNanos int64
	// Inode is zero where the operating system has none.
	Inode uint64
}

// ChangeTime returns when the file last changed, by the clock of its filesystem.
func (v FileVersion) ChangeTime() time.Time { return time.Unix(0, v.ChangeUnixNanos) }

// Tree is a local directory.
type Tree struct {
	// Root is an absolute path without symbolic links.
	Root string
}

// Entry is a regular file of a Tree, or else the reason why its path cannot be stored.
type Entry struct {
	// Path is relative to the root, and has slashes on every operating system.
	Path    string
	Version FileVersion
	// Err matches fs.ErrNotExist if the path has vanished.
	Err error
	// IsDirectory is true for a directory that could not be listed completely.
	IsDirectory bool
}

// OpenTree follows symbolic links in directory itself. A Tree follows none below it.
func OpenTree(directory string) (Tree, error) {
	if info, err := os.Stat(directory); err != nil {
		return Tree{}, err
	} else if !info.IsDir() {
		return Tree{}, protocol.Errorf(protocol.InvalidArgument, "%q is not a directory; put without -r stores one file", directory)
	}
	root, err := resolvePath(directory)
	return Tree{root}, err
}

// resolvePath makes path absolute, and resolves the symbolic links in the part of it that exists.
func resolvePath(path string) (string, error) {
	resolved, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) && filepath.Dir(path) != path {
		resolved, err = resolvePath(filepath.Dir(path))
		return filepath.Join(resolved, filepath.Base(path)), err
	}
	if err != nil || filepath.IsAbs(resolved) {
		return resolved, err
	}
	workingDirectory, err := os.Getwd()
	if err != nil {
		return "", err
	}
	workingDirectory, err = filepath.EvalSymlinks(workingDirectory)
	return filepath.Join(workingDirectory, resolved), err
}

// Contains reports whether localPath, which need not exist, is the root or lies below it.
func (t Tree) Contains(localPath string) bool {
	resolved, err := resolvePath(localPath)
	if err != nil {
		return false
	}
	relativePath, err := filepath.Rel(t.Root, resolved)
	return err == nil && filepath.IsLocal(relativePath)
}

// LocalPath converts the Path of an entry for the operating system.
func (t Tree) LocalPath(relativePath string) string {
	return filepath.Join(t.Root, filepath.FromSlash(relativePath))
}

// Walk returns the entries at and below relativePath, in no particular order; "." is the root.
// It lists a directory only if enter, which may be nil, returns true for it.
func (t Tree) Walk(relativePath string, enter func(relativePath string) bool) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		if entry := t.Stat(relativePath); !entry.IsDirectory && relativePath != "." {
			yield(entry)
			return
		}
		for stack := []string{relativePath}; len(stack) > 0; {
			directory := stack[len(stack)-1]
			stack = stack[:len(stack)-1]
			if enter != nil && !enter(directory) {
				continue
			}
			for entry := range t.listDirectory(directory) {
				if entry.IsDirectory && entry.Err == nil {
					stack = append(stack, entry.Path)
				} else if !yield(entry) {
					return
				}
			}
		}
	}
}

// listDirectory ends with an entry for directory itself if it fails.
func (t Tree) listDirectory(directory string) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		file, err := openWithoutFollowing(t.LocalPath(directory))
		if err == nil {
			defer file.Close()
		}
		for err == nil {
			var names []string
			names, err = file.Readdirnames(readDirectoryCount)
			for _, name := range names {
				if !yield(t.Stat(path.Join(directory, name))) {
					return
				}
			}
		}
		if errors.Is(err, io.EOF) {
			// Reading a directory that was deleted after it was opened just ends.
			_, err = os.Lstat(file.Name())
		}
		if err != nil {
			yield(Entry{Path: directory, Err: err, IsDirectory: true})
		}
	}
}

// Stat describes relativePath. For a directory it sets only IsDirectory.
func (t Tree) Stat(relativePath string) Entry {
	entry := Entry{Path: relativePath}
	var fileType fs.FileMode
	entry.Version, fileType, entry.Err = readPathVersion(t.LocalPath(relativePath))
	switch {
	case entry.Err != nil || fileType.IsRegular():
	case fileType.IsDir():
		return Entry{Path: relativePath, IsDirectory: true}
	case fileType == fs.ModeSymlink:
		entry.Err = protocol.Errorf(protocol.InvalidArgument, "a symbolic link is not stored")
	default:
		entry.Err = protocol.Errorf(protocol.InvalidArgument, "a pipe, socket or device is not stored")
	}
	return entry
}

// ProbeWriters reports whether a process has the file at relativePath open for writing.
func (t Tree) ProbeWriters(relativePath string) (WriterState, error) {
	file, err := openWithoutFollowing(t.LocalPath(relativePath))
	if errors.Is(err, ErrSourceOpen) {
		return WritersPresent, nil
	}
	if err != nil {
		return WritersUnknown, err
	}
	defer file.Close()
	return probeWriters(file), nil
}
