package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// PutStream stores everything that content returns as the object name.
func (c *Copier) PutStream(ctx context.Context, content io.Reader, name string) (Result, error) {
	object, err := c.Client.PutObject(ctx, name, c.trackProgress(ctx, content))
	return Result{Object: object}, err
}

// PutFile stores the file at path as the object name. It follows a symbolic link
// and reads a pipe or a device to its end.
func (c *Copier) PutFile(ctx context.Context, path, name string) (Result, error) {
	file, err := os.Open(path)
	if err != nil {
		return Result{}, err
	}
	defer file.Close()
	switch info, err := file.Stat(); {
	case err != nil:
		return Result{}, err
	case info.IsDir():
		return Result{}, protocol.Errorf(protocol.InvalidArgument, "%q is a directory; use -r to store a tree", path)
	case !info.Mode().IsRegular():
		return c.PutStream(ctx, file, name)
	default:
		c.setTotal(info.Size())
	}
	result, err := c.putRegularFile(ctx, file, name)
	return result, annotateError("put", path, err)
}

// PutTree stores each regular file below directory as name + "/" + its relative
// path. Any other kind of file is a failure.
func (c *Copier) PutTree(ctx context.Context, directory, name string) (Summary, error) {
	name = strings.TrimSuffix(name, "/")
	if err := protocol.ValidateName(name); err != nil {
		return Summary{}, err
	}
	if info, err := os.Stat(directory); err != nil {
		return Summary{}, err
	} else if !info.IsDir() {
		return Summary{}, protocol.Errorf(protocol.InvalidArgument, "%q is not a directory; omit -r to store one file", directory)
	}
	directory, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return Summary{}, err
	}
	return c.runTasks(ctx, func(yield func(task, error) bool) {
		// The callback turns each error into a task, so WalkDir returns none.
		_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.IsDir() {
				return nil
			}
			var sizeBytes int64
			if err == nil {
				sizeBytes, err = measureRegularFile(entry)
			}
			if !yield(task{sizeBytes, func(ctx context.Context) (result Result, _ error) {
				if err == nil {
					result, err = c.putTreeFile(ctx, directory, path, name)
				}
				return result, annotateError("put", path, err)
			}}, nil) {
				return fs.SkipAll
			}
			return nil
		})
	})
}

func measureRegularFile(entry fs.DirEntry) (sizeBytes int64, err error) {
	switch info, err := entry.Info(); {
	case err != nil:
		return 0, err
	case info.Mode().IsRegular():
		return info.Size(), nil
	case info.Mode().Type() == fs.ModeSymlink:
		return 0, protocol.Errorf(protocol.InvalidArgument, "a symbolic link is not stored")
	}
	return 0, protocol.Errorf(protocol.InvalidArgument, "a pipe, socket or device is not stored")
}

func (c *Copier) putTreeFile(ctx context.Context, directory, path, treeName string) (Result, error) {
	relativePath, err := filepath.Rel(directory, path)
	if err != nil {
		return Result{}, err
	}
	// The flags cover a file that became a link or a pipe after it was listed.
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return Result{}, err
	}
	defer file.Close()
	return c.putRegularFile(ctx, file, treeName+"/"+filepath.ToSlash(relativePath))
}

func (c *Copier) putRegularFile(ctx context.Context, file *os.File, name string) (Result, error) {
	content, err := newStableReader(file)
	if err != nil {
		return Result{}, err
	}
	defer content.Close()
	stored, err := c.Client.StatObject(ctx, name)
	// An upload can restore a lost manifest.
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrDataLost) {
		return c.PutStream(ctx, content, name)
	}
	if err != nil {
		return Result{}, err
	}
	if content.version.sizeBytes != stored.Size {
		return Result{}, protocol.Errorf(protocol.Written, "object %q exists with other bytes (size %d, the file has %d)", name, stored.Size, content.version.sizeBytes)
	}
	// The client compares the content of an existing name instead of uploading it.
	result, err := c.PutStream(ctx, content, name)
	result.IsSkipped = true
	return result, err
}

func annotateError(operation, subject string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %q: %w", operation, subject, err)
}
