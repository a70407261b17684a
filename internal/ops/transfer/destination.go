package transfer

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"syscall"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/rivenmoor/chainstore/internal/base/filelock"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// cachedDirectoryCount exceeds the directories of the files in flight, ancestors included.
const cachedDirectoryCount = 1024

// destination is the local directory of downloads. It is safe for concurrent use.
//
// A filesystem may take different names for the same one: by letter case, by Unicode
// normalization, or as a short name such as LONGNA~1. The rules vary even between directories,
// so none is assumed: a path belongs to an object only if the directory listings have exactly its bytes.
type destination struct {
	*os.Root

	listingMutex sync.Mutex
	// listings has some of the names in each recently used directory. Those of directories recur with a slash.
	listings *simplelru.LRU[string, map[string]bool]

	renameMutex sync.Mutex
}

func openDestination(directory string) (*destination, error) {
	listings, err := simplelru.NewLRU[string, map[string]bool](cachedDirectoryCount, nil)
	if err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	return &destination{Root: root, listings: listings}, nil
}

// createParents creates the directories above target, and checks the names of those that exist.
func (d *destination) createParents(target string) error {
	return d.visitPaths(path.Dir(target), true, func(directory string) error {
		err := d.Mkdir(directory, 0o777)
		if errors.Is(err, fs.ErrExist) {
			return d.findExactName(directory)
		}
		if err == nil {
			err = d.syncParent(directory)
		}
		return err
	})
}

// checkExactPath fails if the filesystem resolves the existing path target to a file of another name.
func (d *destination) checkExactPath(target string) error {
	return d.visitPaths(target, false, d.findExactName)
}

// visitPaths calls verify for each ancestor of target and for target, unless listings has it.
// It fails if an ancestor, or with isDirectory target, is a link, which would give one file two paths.
func (d *destination) visitPaths(target string, isDirectory bool, verify func(path string) error) error {
	if target == "." {
		return nil
	}
	d.listingMutex.Lock()
	defer d.listingMutex.Unlock()
	parent := "."
	for name := range strings.SplitSeq(target, "/") {
		names, isCached := d.listings.Get(parent)
		if !isCached {
			names = map[string]bool{}
			d.listings.Add(parent, names)
		}
		child := path.Join(parent, name)
		if !names[name] {
			if err := verify(child); err != nil {
				return err
			}
			names[name] = true
		}
		if (isDirectory || child != target) && !names[name+"/"] {
			if err := d.checkDirectory(child); err != nil {
				return err
			}
			names[name+"/"] = true
		}
		parent = child
	}
	return nil
}

func (d *destination) checkDirectory(target string) error {
	info, err := d.Lstat(target)
	if err == nil && !info.IsDir() {
		return protocol.Errorf(protocol.Written, "%q exists as a file or a link, expected a directory", filepath.Join(d.Name(), target))
	}
	return err
}

// syncParent makes the name of target durable. Windows and some filesystems cannot sync a directory, and need not.
func (d *destination) syncParent(target string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	directory, err := d.Open(path.Dir(target))
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := directory.Sync(); !errors.Is(err, syscall.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

// replaceEmptyFile renames source to target if that is still the empty file expected, and has no writer.
func (d *destination) replaceEmptyFile(source *partialFile, target string, expected fs.FileInfo) error {
	file, err := d.OpenFile(target, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return d.renameWithoutReplacing(source, target)
	} else if err != nil {
		return err
	}
	defer file.Close()
	// The lock excludes another download to the same file.
	isLocked := errors.Is(filelock.Lock(file), filelock.ErrLocked)
	writers := probeWriters(file)
	current, err := d.Lstat(target)
	if err != nil {
		return err
	}
	if isLocked || writers == WritersPresent || current.Size() > 0 || !os.SameFile(current, expected) {
		return protocol.Errorf(protocol.Written, "%q was empty, but another program is writing it or has done so; use --overwrite to replace it", filepath.Join(d.Name(), target))
	}
	if writers == WritersHidden {
		return protocol.Errorf(protocol.Written, "%q is empty, but may have a writer: it belongs to another account, or the system does not say, as on NFS, overlayfs and macOS; use --overwrite to replace it",
			filepath.Join(d.Name(), target))
	}
	if runtime.GOOS == "windows" {
		file.Close() // Windows may refuse to replace an open file.
	}
	return source.rename(target)
}

// findExactName lists the parent of target into listings. Only visitPaths calls it.
func (d *destination) findExactName(target string) error {
	directory, err := d.Open(path.Dir(target))
	if err != nil {
		return err
	}
	defer directory.Close()
	listed, err := directory.Readdirnames(0)
	if err != nil {
		return err
	}
	names, _ := d.listings.Get(path.Dir(target))
	for _, name := range listed {
		names[name] = true
	}
	if !names[path.Base(target)] {
		return protocol.Errorf(protocol.Written, "this filesystem does not distinguish %q from an existing name, such as one in another letter case or Unicode form; get the object under another name",
			filepath.Join(d.Name(), target))
	}
	return nil
}

// renameWithoutReplacing fails with fs.ErrExist if target exists.
func (d *destination) renameWithoutReplacing(source *partialFile, target string) error {
	switch err := d.Link(source.path, target); {
	// Some filesystems give each link its own inode number.
	case err == nil && !source.hasName(source.path) && !source.hasName(target):
		return errors.Join(source.newReplacedError(), d.Remove(target))
	case err == nil:
		source.remove()
		return nil
	case errors.Is(err, fs.ErrExist):
		return err
	}
	// Some filesystems have no links. The mutex excludes the download of a colliding name.
	d.renameMutex.Lock()
	defer d.renameMutex.Unlock()
	switch _, err := d.Lstat(target); {
	case err == nil:
		return &fs.PathError{Op: "rename", Path: target, Err: fs.ErrExist}
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	return source.rename(target)
}

// checkLocalPath fails unless this operating system takes each segment of relativePath for a plain file name.
func checkLocalPath(relativePath string) error {
	if runtime.GOOS == "windows" {
		return checkWindowsPath(relativePath)
	}
	return nil
}

var windowsDevicePattern = regexp.MustCompile(`(?i)^(CON|PRN|AUX|NUL|CONIN\$|CONOUT\$|(COM|LPT)[0-9¹²³]) *(\.|$)`)

func checkWindowsPath(relativePath string) error {
	for segment := range strings.SplitSeq(relativePath, "/") {
		var problem string
		switch {
		case strings.ContainsAny(segment, `\:*?"<>|`):
			problem = `contains one of \ : * ? " < > |`
		case strings.HasSuffix(segment, "."), strings.HasSuffix(segment, " "):
			problem = "ends with a period or a space"
		case windowsDevicePattern.MatchString(segment):
			problem = "names a device"
		default:
			continue
		}
		return protocol.Errorf(protocol.InvalidArgument, "%q is not a file name on Windows, because it %s; get the object under another name", segment, problem)
	}
	return nil
}
