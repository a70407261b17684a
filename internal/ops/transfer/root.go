package transfer

// This file ties a Tree to one directory, whatever happens to its path.

import (
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Tree is a local directory. It stays the same directory if that or a parent is moved, or replaced by a link.
// On Windows it vanishes instead, because an open directory would prevent the renaming of its parents.
type Tree struct {
	// Root is the absolute path, without symbolic links, that the directory had in OpenTree.
	Root string
	// AssumesClosed is like that of a Copier.
	AssumesClosed bool

	// root is nil on Windows.
	root     *os.File
	rootInfo fs.FileInfo
	names    *nameChecker
}

// OpenTree follows symbolic links in directory itself. A Tree follows none below it. The caller closes it.
func OpenTree(directory string) (Tree, error) {
	if info, err := os.Stat(directory); err != nil {
		return Tree{}, err
	} else if !info.IsDir() {
		return Tree{}, protocol.Errorf(protocol.InvalidArgument, "%q is not a directory; put without -r stores one file", directory)
	}
	rootPath, err := resolvePath(directory)
	if err != nil {
		return Tree{}, err
	}
	if !isSameMountedDirectory(directory, rootPath) {
		return Tree{}, protocol.Errorf(protocol.InvalidArgument, "%q is not the directory %q that its links name; if it is in a container, run the command there", directory, rootPath)
	}
	root, err := openChild(nil, rootPath, true)
	if err != nil {
		return Tree{}, err
	}
	tree := Tree{Root: rootPath, root: root, names: &nameChecker{}}
	tree.rootInfo, err = root.Stat()
	if err != nil || runtime.GOOS == "windows" {
		tree.Close()
		tree.root = nil
	}
	return tree, err
}

// Close must follow every other use of t.
func (t Tree) Close() {
	if t.root != nil {
		t.root.Close()
	}
}

// RootInfo identifies the directory of t for os.SameFile.
func (t Tree) RootInfo() fs.FileInfo { return t.rootInfo }

// IsAt reports whether localPath leads to the directory of t. It fails if localPath leads to nothing.
func (t Tree) IsAt(localPath string) (bool, error) {
	info, err := os.Stat(localPath)
	return err == nil && os.SameFile(info, t.rootInfo), err
}

// IsDeleted reports whether the directory of t no longer exists at any path.
func (t Tree) IsDeleted() bool {
	// Some filesystems count no links of a directory, so its path decides first.
	isAtRoot, _ := t.IsAt(t.Root)
	return !isAtRoot && hasNoLinks(t.root)
}

// openRoot returns a new descriptor, because listings must not share an offset.
func (t Tree) openRoot() (*os.File, error) {
	if t.root != nil {
		return openChild(t.root, ".", true)
	}
	root, err := openChild(nil, t.Root, true)
	if err != nil {
		return nil, err
	}
	if err := checkNamed(root, func() (fs.FileInfo, error) { return t.rootInfo, nil }); err != nil {
		root.Close()
		return nil, err
	}
	return root, nil
}

// withParent calls use with the directory that contains relativePath, and the name in it.
func (t Tree) withParent(relativePath string, use func(parent *os.File, name string)) error {
	parent := t.root
	if directory := path.Dir(relativePath); directory != "." || parent == nil {
		var err error
		if parent, err = t.openPath(directory, true); err != nil {
			return err
		}
		defer parent.Close()
	}
	use(parent, path.Base(relativePath))
	return nil
}

// openPath follows no link in relativePath. If a directory above it has become anything else, the path has vanished.
func (t Tree) openPath(relativePath string, isDirectory bool) (file *os.File, err error) {
	if relativePath == "." {
		return t.openRoot()
	}
	if err := t.withParent(relativePath, func(parent *os.File, name string) { file, err = openChild(parent, name, isDirectory) }); err != nil {
		return nil, err
	}
	return file, err
}

// checkListed fails with fs.ErrNotExist unless relativePath is still the open directory. Reading
// a directory that was deleted or replaced after it was opened just ends.
func (t Tree) checkListed(directory *os.File, relativePath string) error {
	if relativePath == "." {
		if t.IsDeleted() {
			return &fs.PathError{Op: "open", Path: t.Root, Err: fs.ErrNotExist}
		}
		return nil
	}
	current, err := t.openPath(relativePath, true)
	if err != nil {
		return err
	}
	defer current.Close()
	return checkNamed(directory, current.Stat)
}

// Glob returns the relative paths that may match pattern, as for path.Match. It does not look up a segment without wildcards.
func (t Tree) Glob(pattern string) []string {
	matches := []string{"."}
	for segment := range strings.SplitSeq(pattern, "/") {
		var children []string
		for _, directory := range matches {
			for _, name := range t.matchNames(directory, segment) {
				children = append(children, path.Join(directory, name))
			}
		}
		matches = children
	}
	return matches
}

// matchNames ignores errors, as a shell does.
func (t Tree) matchNames(directory, pattern string) (matches []string) {
	if !strings.ContainsAny(pattern, `*?[\`) {
		return []string{pattern}
	}
	file, err := t.openPath(directory, true)
	if err != nil {
		return nil
	}
	defer file.Close()
	for err == nil {
		var names []string
		names, err = file.Readdirnames(readDirectoryCount)
		for _, name := range names {
			if isMatch, _ := path.Match(pattern, name); isMatch {
				matches = append(matches, name)
			}
		}
	}
	return matches
}

// isSameMountedDirectory is false for a link of /proc that leads to another mount namespace.
func isSameMountedDirectory(first, second string) bool {
	firstInfo, firstError := os.Stat(first)
	secondInfo, secondError := os.Stat(second)
	return firstError == nil && secondError == nil && os.SameFile(firstInfo, secondInfo) && readMountID(first) == readMountID(second)
}

// Contains reports whether localPath, which need not exist, is Root or lies below it.
func (t Tree) Contains(localPath string) bool {
	resolved, err := resolvePath(localPath)
	if err != nil {
		return false
	}
	relativePath, err := filepath.Rel(t.Root, resolved)
	return err == nil && filepath.IsLocal(relativePath)
}

// LocalPath converts the Path of an entry for the operating system. It is outdated once the tree is moved.
func (t Tree) LocalPath(relativePath string) string {
	return filepath.Join(t.Root, filepath.FromSlash(relativePath))
}
