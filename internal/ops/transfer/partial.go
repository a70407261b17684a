package transfer

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"regexp"
	"syscall"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// minResumableBytes is the least data for which a failed download keeps its partial file.
const minResumableBytes = 1 << 20

var errLocked = errors.New("another process has locked the file")

var partialNamePattern = regexp.MustCompile(`^\.chainstore-[0-9a-f]{32}\.partial$`)

// checkNotPartial refuses the name of a resumable download, which would take over a file there.
func checkNotPartial(relativePath string) error {
	if partialNamePattern.MatchString(path.Base(relativePath)) {
		return protocol.Errorf(protocol.InvalidArgument, "%q is the name of an unfinished download; finish or delete that download, or use another name", path.Base(relativePath))
	}
	return nil
}

// partialFile holds a download until it is verified. Its content is its only state: the
// next attempt keeps the leading blobs that have the manifest's checksums.
type partialFile struct {
	*os.File
	root *os.Root
	path string
	// isResumable is true if a later attempt finds the file by its name.
	isResumable bool
}

// openPartialFile returns a file beside target that no other process is writing.
func openPartialFile(root *os.Root, target string, object client.Object) (*partialFile, error) {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %d %v %v", path.Base(target), object.Size, object.Checksum, object.SHA256))
	formatPath := func(id string) string { return path.Join(path.Dir(target), ".chainstore-"+id+".partial") }
	p := &partialFile{root: root, path: formatPath(fmt.Sprintf("%x", digest[:16])), isResumable: true}
	if p.File = openPrivateFile(root, p.path); p.File != nil {
		return p, nil
	}
	p = &partialFile{root: root, path: formatPath(rand.Text())}
	var err error
	p.File, err = root.OpenFile(p.path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o666)
	return p, err
}

// openPrivateFile opens or creates path and locks it. It returns nil unless that is a regular
// file of this user, which has no other name and which no other process has locked.
func openPrivateFile(root *os.Root, path string) *os.File {
	file, err := root.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o666)
	isNew := err == nil
	if errors.Is(err, fs.ErrExist) {
		file, err = root.OpenFile(path, os.O_RDWR|syscall.O_NONBLOCK, 0)
	}
	if err != nil {
		return nil
	}
	// Where locks are unsupported, only the creator uses the file.
	err = lockFile(file)
	isLocked := err == nil || isNew && !errors.Is(err, errLocked)
	// The previous holder of the lock may have renamed the file to its final name.
	opened, openedError := file.Stat()
	named, namedError := root.Lstat(path)
	if isLocked && openedError == nil && namedError == nil && os.SameFile(opened, named) && named.Mode().IsRegular() && (isNew || isPrivate(file)) {
		return file
	}
	file.Close()
	return nil
}

// downloadFile creates target only once its content is verified and synced.
func (c *Copier) downloadFile(ctx context.Context, name string, root *destination, target string, mayReplace bool) error {
	reader, err := c.Client.OpenObject(ctx, name)
	if err != nil {
		return err
	}
	if err := root.createParents(target); err != nil {
		return err
	}
	partial, err := openPartialFile(root.Root, target, reader.Object)
	if err != nil {
		return err
	}
	// Closing releases the lock, so it follows the rename or the removal.
	defer partial.Close()
	if err := c.completePartialFile(ctx, reader, partial); err != nil {
		if info, _ := partial.Stat(); !partial.isResumable || info == nil || info.Size() < minResumableBytes || errors.Is(err, client.ErrChecksumMismatch) {
			_ = root.Remove(partial.path) // The download's error is the one to report.
		}
		return err
	}
	if !reader.ModificationTime.IsZero() {
		if err := partial.setModificationTime(reader.ModificationTime); err != nil {
			c.warnOnce(&c.timeWarning, fmt.Errorf("cannot restore modification times: %w", err))
		}
	}
	err = partial.Sync()
	if err == nil && mayReplace {
		err = root.Rename(partial.path, target)
	} else if err == nil {
		err = root.renameWithoutReplacing(partial.path, target)
	}
	if err != nil {
		_ = root.Remove(partial.path) // After a failed sync, its content proves nothing.
	}
	return err
}

func (c *Copier) completePartialFile(ctx context.Context, reader *client.ObjectReader, partial *partialFile) error {
	info, err := partial.Stat()
	if err != nil {
		return err
	}
	var offset int64
	if info.Size() > 0 {
		if offset, err = reader.MeasureMatchingPrefix(ctx, c.trackProgress(ctx, partial)); err != nil {
			return err
		}
	}
	if offset > 0 {
		if isEqual, err := c.resumeDownload(ctx, reader, partial, offset); isEqual || err != nil {
			return err
		}
	}
	return c.fillFile(ctx, reader, partial.File, 0)
}

// resumeDownload fills the file from offset, and reports whether all of it then has the object's SHA-256.
func (c *Copier) resumeDownload(ctx context.Context, reader *client.ObjectReader, partial *partialFile, offset int64) (bool, error) {
	if err := c.fillFile(ctx, reader, partial.File, offset); err != nil {
		return false, err
	}
	// The partial file's own descriptor may allow only aligned reads by now.
	content, err := partial.root.Open(partial.path)
	if err != nil {
		return false, err
	}
	defer content.Close()
	return c.Client.MatchObject(ctx, reader.Object, content)
}

// fillFile replaces the content of file from offset on with the object's.
func (c *Copier) fillFile(ctx context.Context, reader *client.ObjectReader, file *os.File, offset int64) error {
	if reader.Size >= directThresholdBytes {
		output := newDirectWriter(file, reader.Size)
		output.sizeBytes = offset / directWriteBytes * directWriteBytes
		return cmp.Or(c.writeObject(ctx, reader, output, output.sizeBytes), output.Close())
	}
	if end, err := file.Seek(0, io.SeekEnd); err != nil {
		return err
	} else if end > offset {
		if err := file.Truncate(offset); err != nil {
			return err
		}
	}
	return c.writeObject(ctx, reader, io.NewOffsetWriter(file, offset), offset)
}
