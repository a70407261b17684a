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
	"time"

	"github.com/rivenmoor/chainstore/client"
)

// minResumableBytes is the least data for which a failed download keeps its partial file.
const minResumableBytes = 1 << 20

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

// downloadFile creates target only once its content is verified and synced.
func (c *Copier) downloadFile(ctx context.Context, name string, root *os.Root, target string, mayReplace bool) error {
	reader, err := c.Client.OpenObject(ctx, name)
	if err != nil {
		return err
	}
	if err := root.MkdirAll(path.Dir(target), 0o777); err != nil {
		return err
	}
	partial, err := openPartialFile(root, target, reader.Object)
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
	// A zero time changes nothing.
	if err := root.Chtimes(partial.path, time.Time{}, reader.ModificationTime); err != nil {
		c.warnOnce(&c.timeWarning, fmt.Errorf("cannot restore modification times: %w", err))
	}
	return partial.publish(target, mayReplace)
}

func (p *partialFile) publish(target string, mayReplace bool) error {
	err := p.Sync()
	// A link fails if target appeared meanwhile, whereas a rename would replace
	// it. Some filesystems have no links.
	if err == nil && !mayReplace {
		if err := p.root.Link(p.path, target); err == nil || errors.Is(err, fs.ErrExist) {
			return errors.Join(err, p.root.Remove(p.path))
		}
	}
	if err == nil {
		err = p.root.Rename(p.path, target)
	}
	if err != nil {
		_ = p.root.Remove(p.path) // After a failed sync, its content proves nothing.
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
