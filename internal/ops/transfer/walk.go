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

// Entry is a regular file of a Tree, or else the reason why its path cannot be stored.
type Entry struct {
	// Path is relative to the root, and has slashes on every operating system.
	Path    string
	Version FileVersion
	// SeenTime is a time of the local clock at which the file had Version.
	SeenTime time.Time
	// Digest, unless it is zero, is the SHA-256 that the file must have. Other content then counts as another version.
	Digest client.SHA256
	// Err matches fs.ErrNotExist if the path has vanished.
	Err error
	// IsDirectory is true for a directory that could not be listed completely.
	IsDirectory bool

	// acceptsAnyVersion makes the version at the time of reading count.
	acceptsAnyVersion bool
	// checksName makes PutEntry apply CheckName, which then needs no lookup of its own.
	checksName    bool
	assumesClosed bool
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

// Walk returns the entries at and below relativePath, in no particular order; "." is the root.
// It lists a directory only if enter, which may be nil, returns true for it. It omits the lists of sync.
func (t Tree) Walk(relativePath string, enter func(relativePath string) bool) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		if entry := t.Stat(relativePath); !entry.IsDirectory {
			if !t.isRunListFile(entry) {
				yield(entry)
			}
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
				} else if !t.isRunListFile(entry) && !yield(entry) {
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
			err = t.checkListed(file, directory)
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
func (t Tree) Stat(relativePath string) (entry Entry) {
	if relativePath == "." {
		return Entry{Path: relativePath, IsDirectory: true}
	}
	if err := t.withParent(relativePath, func(parent *os.File, name string) { entry = statChild(parent, name, relativePath) }); err != nil {
		return Entry{Path: relativePath, Err: err}
	}
	return entry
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
