package transfer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// GetStream writes the object name to output.
func (c *Copier) GetStream(ctx context.Context, name string, output io.Writer) (Result, error) {
	reader, err := c.Client.OpenObject(ctx, name)
	if err != nil {
		return Result{}, err
	}
	c.setTotal(reader.Size)
	return Result{Object: reader.Object}, c.writeObject(ctx, reader, output, 0)
}

// GetFile copies the object name to target, or into it if it is a directory, a
// pipe or a device.
func (c *Copier) GetFile(ctx context.Context, name, target string) (Result, error) {
	directory, fileName := splitPath(target)
	if info, err := os.Stat(target); err == nil && info.IsDir() {
		if err := checkLocalPath(path.Base(name)); err != nil {
			return Result{}, err
		}
		directory = target
		fileName = path.Base(name)
	} else if err == nil && !info.Mode().IsRegular() {
		output, err := openUntilCanceled(ctx, func() (*os.File, error) { return os.OpenFile(target, os.O_WRONLY, 0) })
		if err != nil {
			return Result{}, err
		}
		stop := context.AfterFunc(ctx, func() { _ = output.SetWriteDeadline(time.Now()) }) // A device may have no deadlines.
		defer stop()
		result, err := c.GetStream(ctx, name, output)
		return result, errors.Join(err, output.Close())
	}
	object, err := c.Client.StatObject(ctx, name)
	if err != nil {
		return Result{}, err
	}
	root, err := openDestination(directory)
	if err != nil {
		return Result{}, err
	}
	defer root.Close()
	c.setTotal(object.Size)
	return c.getObject(ctx, object, root, fileName)
}

// GetTree copies each object whose name starts with name + "/" to its relative
// path below directory, which it creates. An empty name selects all objects. It
// follows no symbolic link below directory.
func (c *Copier) GetTree(ctx context.Context, name, directory string) (Summary, error) {
	namePrefix := strings.TrimSuffix(name, "/")
	if namePrefix != "" {
		namePrefix += "/"
	}
	// The directory is created once there is an object to put in it.
	var root *destination
	openRoot := sync.OnceValue(func() (err error) {
		if err = os.MkdirAll(directory, 0o777); err == nil {
			root, err = openDestination(directory)
		}
		return err
	})
	summary, err := c.runTasks(ctx, func(yield func(task, error) bool) {
		for object, err := range markDirectoryConflicts(ListTree(ctx, c.Client, namePrefix)) {
			if err == nil {
				err = openRoot()
			}
			if !yield(task{object.Size, func(ctx context.Context) (Result, error) {
				if object.isAlsoDirectory {
					return Result{}, protocol.Errorf(protocol.Written, "object %q is not copied, because other objects need its path as a directory; get it without -r", object.Name)
				}
				return c.getObject(ctx, object.Object, root, strings.TrimPrefix(object.Name, namePrefix))
			}}, err) {
				return
			}
		}
	})
	if err == nil && summary == (Summary{}) {
		return summary, protocol.Errorf(protocol.NotFound, "no object name starts with %q", namePrefix)
	}
	if summary != (Summary{}) {
		defer root.Close()
	}
	return summary, err
}

// getObject copies object to target in root.
func (c *Copier) getObject(ctx context.Context, object client.Object, root *destination, target string) (Result, error) {
	result, err := c.compareOrDownload(ctx, object, root, target)
	if errors.Is(err, fs.ErrExist) {
		// A colliding name may have been downloaded meanwhile.
		err = cmp.Or(root.checkExactPath(target), err)
	}
	if errors.Is(err, syscall.ENOTDIR) || errors.Is(err, fs.ErrExist) {
		err = protocol.Errorf(protocol.Written, "another file or directory occupies the path %q: %v", filepath.Join(root.Name(), target), err)
	}
	return result, annotateError("get", object.Name, err)
}

func (c *Copier) compareOrDownload(ctx context.Context, object client.Object, root *destination, target string) (Result, error) {
	if err := cmp.Or(checkLocalPath(target), checkNotPartial(target)); err != nil {
		return Result{}, err
	}
	info, err := root.Lstat(target)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return c.downloadOrAccept(ctx, object, root, target, nil)
	case err != nil:
		return Result{}, err
	case !info.Mode().IsRegular():
		return Result{}, protocol.Errorf(protocol.Written, "%q exists as a directory, link or special file", filepath.Join(root.Name(), target))
	}
	if err := root.checkExactPath(target); err != nil {
		return Result{}, err
	}
	if info.Size() == object.Size {
		isEqual, err := c.matchFile(ctx, object, root, target)
		if isEqual && err == nil {
			removePartialLink(root.Root, target, object, info)
		}
		if isEqual || err != nil {
			return Result{Object: object, IsSkipped: true}, err
		}
	}
	// Replacing an empty file, such as one from mktemp, loses nothing.
	if !c.Overwrite && info.Size() > 0 {
		return Result{}, protocol.Errorf(protocol.Written, "%q exists with other bytes; use --overwrite to replace it", filepath.Join(root.Name(), target))
	}
	return c.downloadOrAccept(ctx, object, root, target, info)
}

// downloadOrAccept is downloadFile, but accepts the object's bytes if another process has put them at target meanwhile.
func (c *Copier) downloadOrAccept(ctx context.Context, object client.Object, root *destination, target string, replaced fs.FileInfo) (Result, error) {
	conflict := c.downloadFile(ctx, object.Name, root, target, replaced)
	if !errors.Is(conflict, fs.ErrExist) && !errors.Is(conflict, protocol.Written) {
		return Result{Object: object}, conflict
	}
	if info, err := root.Lstat(target); err != nil || !info.Mode().IsRegular() || info.Size() != object.Size || root.checkExactPath(target) != nil {
		return Result{}, conflict
	}
	// Progress has counted the object's bytes already.
	if isEqual, err := (&Copier{Client: c.Client}).matchFile(ctx, object, root, target); !isEqual || err != nil {
		return Result{}, cmp.Or(err, conflict)
	}
	return Result{Object: object, IsSkipped: true}, root.syncParent(target)
}

// matchFile closes target again, because Windows may refuse to replace an open file.
func (c *Copier) matchFile(ctx context.Context, object client.Object, root *destination, target string) (bool, error) {
	existing, err := root.Open(target)
	if err != nil {
		return false, err
	}
	defer existing.Close()
	return c.Client.MatchObject(ctx, object, c.trackProgress(ctx, existing))
}

// writeObject writes the object from offset to its end.
func (c *Copier) writeObject(ctx context.Context, reader *client.ObjectReader, output io.Writer, offset int64) error {
	return reader.WriteRange(ctx, io.MultiWriter(output, progressWriter{ctx, c.Progress}), offset, reader.Size-offset)
}
