package transfer

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// readDirectoryCount entries are read at once, so that a huge directory needs little memory.
const readDirectoryCount = 1024

// lookaheadCount files per quietPeriod is the rate of a tree whose writers cannot be detected.
const lookaheadCount = 16384

// errNotDirectory means that every path below the one that it describes has vanished.
var errNotDirectory = fmt.Errorf("it is not a directory, so the %w", fs.ErrNotExist)

// FileVersion changes with every write system call. A program can restore the
// modification time but not the change time. A write through a memory mapping may change neither.
type FileVersion struct {
	SizeBytes                              int64
	ModificationUnixNanos, ChangeUnixNanos int64
	// Inode is zero where the operating system has none.
	Inode uint64
}

// unknownUnixNanos stands for a time outside the years 1678 to 2262.
const unknownUnixNanos = math.MinInt64

func convertToUnixNanos(t time.Time) int64 {
	if unixNanos := t.UnixNano(); time.Unix(0, unixNanos).Equal(t) {
		return unixNanos
	}
	return unknownUnixNanos
}

// ModificationTime is zero if it is unknown.
func (v FileVersion) ModificationTime() time.Time {
	if v.ModificationUnixNanos == unknownUnixNanos {
		return time.Time{}
	}
	return time.Unix(0, v.ModificationUnixNanos)
}

// Tree is a local directory.
type Tree struct {
	// Root is an absolute path without symbolic links.
	Root string
	// AssumesClosed is like that of a Copier.
	AssumesClosed bool
}

// Entry is a regular file of a Tree, or else the reason why its path cannot be stored.
type Entry struct {
	// Path is relative to the root, and has slashes on every operating system.
	Path    string
	Version FileVersion
	// SeenTime is a time of the local clock at which the file had Version.
	SeenTime time.Time
	// Digest, unless it is zero, is the result of CheckClosed. Other content then counts as another version.
	Digest client.SHA256
	// Err matches fs.ErrNotExist if the path has vanished.
	Err error
	// IsDirectory is true for a directory that could not be listed completely.
	IsDirectory bool

	// acceptsAnyVersion makes the version at the time of reading count.
	acceptsAnyVersion bool
	assumesClosed     bool
}

// OpenTree follows symbolic links in directory itself. A Tree follows none below it.
func OpenTree(directory string) (Tree, error) {
	if info, err := os.Stat(directory); err != nil {
		return Tree{}, err
	} else if !info.IsDir() {
		return Tree{}, protocol.Errorf(protocol.InvalidArgument, "%q is not a directory; put without -r stores one file", directory)
	}
	root, err := resolvePath(directory)
	if err != nil {
		return Tree{}, err
	}
	if !isSameMountedDirectory(directory, root) {
		return Tree{}, protocol.Errorf(protocol.InvalidArgument, "%q is not the directory %q that its links name; if it is in a container, run the command there", directory, root)
	}
	return Tree{Root: root}, nil
}

// isSameMountedDirectory is false for a link of /proc that leads to another mount namespace.
func isSameMountedDirectory(first, second string) bool {
	firstInfo, firstError := os.Stat(first)
	secondInfo, secondError := os.Stat(second)
	return firstError == nil && secondError == nil && os.SameFile(firstInfo, secondInfo) && readMountID(first) == readMountID(second)
}

// splitPath is filepath.Dir and filepath.Base without their cleaning, which would remove
// "link/.." instead of resolving it.
func splitPath(localPath string) (directory, name string) {
	directory, name = filepath.Split(localPath)
	return cmp.Or(directory, "."), name
}

// resolvePath makes path absolute, and resolves the symbolic links in the part of it that exists.
func resolvePath(path string) (string, error) {
	resolved, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) && filepath.Dir(path) != path {
		directory, name := splitPath(strings.TrimRight(filepath.FromSlash(path), string(filepath.Separator)))
		resolved, err = resolvePath(directory)
		return filepath.Join(resolved, name), err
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

// ListAhead returns entries, but lists up to lookaheadCount of them early. Their quiet periods then overlap.
func ListAhead(entries iter.Seq[Entry]) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		var queue []Entry
		for entry := range entries {
			queue = append(queue, entry)
			for len(queue) > lookaheadCount || len(queue) > 0 && time.Since(queue[0].SeenTime) > quietPeriod {
				if !yield(queue[0]) {
					return
				}
				queue = queue[1:]
			}
		}
		slices.Values(queue)(yield)
	}
}

// openPath follows no link in relativePath. If a directory above it has become anything else, the path has vanished.
func (t Tree) openPath(relativePath string, isDirectory bool) (*os.File, error) {
	if relativePath == "." {
		return openChild(nil, t.Root, isDirectory)
	}
	parent, err := t.openPath(path.Dir(relativePath), true)
	if err != nil {
		return nil, err
	}
	defer parent.Close()
	return openChild(parent, path.Base(relativePath), isDirectory)
}

// listDirectory ends with an entry for directory itself if it fails.
func (t Tree) listDirectory(directory string) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		file, err := t.openPath(directory, true)
		if err == nil {
			defer file.Close()
		}
		for err == nil {
			var names []string
			names, err = file.Readdirnames(readDirectoryCount)
			for _, name := range names {
				if !yield(statChild(file, name, path.Join(directory, name))) {
					return
				}
			}
		}
		if errors.Is(err, io.EOF) {
			// Reading a directory that was deleted or replaced after it was opened just ends.
			err = checkNamed(file, func() (fs.FileInfo, error) { return os.Lstat(file.Name()) })
		}
		if err != nil {
			yield(Entry{Path: directory, Err: err, IsDirectory: true})
		}
	}
}

// checkNamed fails with fs.ErrNotExist unless lstat describes file.
func checkNamed(file *os.File, lstat func() (fs.FileInfo, error)) error {
	opened, err := file.Stat()
	if err != nil {
		return err
	}
	named, err := lstat()
	if err == nil && !os.SameFile(opened, named) {
		err = &fs.PathError{Op: "lstat", Path: file.Name(), Err: fs.ErrNotExist}
	}
	return err
}

// formatChildPath returns the path of name in parent. Without a parent, name is an absolute path.
func formatChildPath(parent *os.File, name string) string {
	if parent == nil {
		return name
	}
	return filepath.Join(parent.Name(), name)
}

// Stat describes relativePath. For a directory it sets only IsDirectory.
func (t Tree) Stat(relativePath string) Entry {
	if relativePath == "." {
		return statChild(nil, t.Root, relativePath)
	}
	parent, err := t.openPath(path.Dir(relativePath), true)
	if err != nil {
		return Entry{Path: relativePath, Err: err}
	}
	defer parent.Close()
	return statChild(parent, path.Base(relativePath), relativePath)
}

func statChild(parent *os.File, name, relativePath string) Entry {
	entry := Entry{Path: relativePath}
	var fileType fs.FileMode
	entry.Version, fileType, entry.Err = readChildVersion(parent, name)
	entry.SeenTime = time.Now()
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
// It fails with ErrSourceOpen if that is hidden.
func (t Tree) ProbeWriters(relativePath string) (WriterState, error) {
	file, err := t.openPath(relativePath, false)
	if errors.Is(err, ErrSourceOpen) {
		return WritersPresent, nil
	}
	if err != nil {
		return WritersUnknown, err
	}
	defer file.Close()
	return probeWriters(file).resolveHidden(t.AssumesClosed)
}
