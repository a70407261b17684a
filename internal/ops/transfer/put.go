package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// PutStream stores everything that content returns as the object name.
func (c *Copier) PutStream(ctx context.Context, content io.Reader, name string, options ...client.PutOption) (result Result, err error) {
	options = slices.Concat(options, c.listPutOptions(), []client.PutOption{client.ReportCopies(&result.Copies)})
	if c.Expected.SHA256 != nil {
		options = append(options, client.ExpectSHA256(*c.Expected.SHA256))
	}
	result.Object, err = c.Client.PutObject(ctx, name, c.trackProgress(ctx, c.Expected.checkSize(content)), options...)
	return result, err
}

// PutFile stores the file at path as the object name. It follows a symbolic link
// and reads a pipe or a device to its end.
func (c *Copier) PutFile(ctx context.Context, path, name string) (Result, error) {
	file, err := OpenSourceUntilCanceled(ctx, path)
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
		if err := c.Expected.CheckInput(file); err != nil {
			return Result{}, err
		}
		stream := NewStreamReader(ctx, file)
		defer stream.Close()
		return c.PutStream(ctx, stream, name)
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
	tree, err := OpenTree(directory)
	if err != nil {
		return Summary{}, err
	}
	defer tree.Close()
	tree.AssumesClosed = c.AssumesClosed
	if c.StateDirectory != "" && tree.Contains(c.StateDirectory) {
		c.warnOnce(&c.checkpointWarning, fmt.Errorf("an interrupted file will start again, because the state directory %q is inside %q", c.StateDirectory, directory))
		c.StateDirectory = ""
	}
	return c.runTasks(ctx, func(yield func(task, error) bool) {
		for entry := range ListAhead(tree.Walk(".", nil)) {
			put := func(ctx context.Context) (result Result, err error) {
				err = entry.Err
				if err == nil {
					// The version at the time of reading counts, not the listed one.
					entry.acceptsAnyVersion, entry.checksName = true, true
					result, err = c.PutEntry(ctx, tree, entry, name+"/"+entry.Path)
				}
				return result, annotateError("put", filepath.Join(directory, filepath.FromSlash(entry.Path)), err)
			}
			if !yield(task{entry.Version.SizeBytes, put}, nil) {
				return
			}
		}
	})
}

func (c *Copier) putRegularFile(ctx context.Context, file *os.File, name string) (Result, error) {
	content, err := newStableReader(file, c.AssumesClosed)
	if err != nil {
		return Result{}, err
	}
	defer content.Close()
	return c.putContent(ctx, content, name, nil)
}

// putContent resumes the upload of content, and keeps its checkpoint unless the name is bound. checker may be nil.
func (c *Copier) putContent(ctx context.Context, content *stableReader, name string, checker *nameChecker, options ...client.PutOption) (Result, error) {
	if c.StateDirectory == "" || content.sizeBytes <= int64(manifest.DefaultLayout.InlineBytes) {
		return c.putOrCompare(ctx, content, name, checker, options...)
	}
	checkpoint, err := c.openCheckpoint(ctx, name, content.sizeBytes)
	if err != nil {
		return Result{}, err
	}
	result, err := c.putOrCompare(ctx, content, name, checker, append(options, client.WithCheckpoint(checkpoint))...)
	if err == nil || errors.Is(err, client.ErrWritten) {
		checkpoint.remove()
	} else if warning := checkpoint.close(); warning != nil {
		c.warnOnce(&c.checkpointWarning, warning)
	}
	return result, err
}

func (c *Copier) putOrCompare(ctx context.Context, content *stableReader, name string, checker *nameChecker, options ...client.PutOption) (Result, error) {
	stored, err := c.Client.StatObject(ctx, name)
	if checker != nil && errors.Is(err, client.ErrNotFound) {
		if err := checker.checkNewName(ctx, c, name, true); err != nil {
			return Result{}, err
		}
	}
	// An upload can restore a lost manifest.
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrDataLost) {
		return c.PutStream(ctx, content, name, append(options, client.WithModificationTime(content.version.ModificationTime()))...)
	}
	if err != nil {
		return Result{}, err
	}
	if content.sizeBytes != stored.Size {
		return Result{}, protocol.Errorf(protocol.Written, "object %q exists with other bytes (size %d, the file has %d)", name, stored.Size, content.sizeBytes)
	}
	// The client compares the content of an existing name instead of uploading it.
	result, err := c.PutStream(ctx, content, name, options...)
	result.IsSkipped = true
	return result, err
}

func annotateError(operation, subject string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %q: %w", operation, subject, err)
}
