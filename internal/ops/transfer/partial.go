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
	"math"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"syscall"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/filelock"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// minResumableBytes is the least data for which a failed download keeps its partial file.
const minResumableBytes = 1 << 20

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
//
// Where locks are local to each host, two downloads may share the file, and one may have published it.
// So a download writes only the object's bytes at their offsets, and never cuts the file below the object's size.
type partialFile struct {
	*os.File
	root *os.Root
	path string
	// isResumable is true if a later attempt finds the file by its name.
	isResumable bool
	// progressBytes is the end of what this download has found or written.
	progressBytes int64
}

func formatPartialPath(target string, id []byte) string {
	return path.Join(path.Dir(target), fmt.Sprintf(".chainstore-%x.partial", id[:16]))
}

func formatResumablePath(target string, object client.Object) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %d %v %v", path.Base(target), object.Size, object.Checksum, object.SHA256))
	return formatPartialPath(target, digest[:])
}

// removePartialLink removes the second name that target, which has info, keeps if its download was killed as it ended.
func removePartialLink(root *os.Root, target string, object client.Object, info fs.FileInfo) {
	partialPath := formatResumablePath(target, object)
	if partial, err := root.Lstat(partialPath); err == nil && os.SameFile(partial, info) {
		_ = root.Remove(partialPath) // The target is complete in any case.
	}
}

// hasName reports whether name leads to the open file.
func (p *partialFile) hasName(name string) bool {
	return checkNamed(p.File, func() (fs.FileInfo, error) { return p.root.Lstat(name) }) == nil
}

func (p *partialFile) newReplacedError() error {
	return fmt.Errorf("the unfinished download %q was deleted or replaced meanwhile; repeat the command", filepath.Join(p.root.Name(), p.path))
}

// rename succeeds only if target is then the open file.
func (p *partialFile) rename(target string) error {
	err := p.root.Rename(p.path, target)
	if err == nil && !p.hasName(target) {
		return p.newReplacedError()
	}
	return err
}

// remove leaves a file alone that another download has created under the same name.
func (p *partialFile) remove() {
	if p.hasName(p.path) {
		_ = p.root.Remove(p.path) // A name that stays changes no outcome.
	}
}

// limitAccess keeps the content from users who could not read target, which replaced describes.
func (p *partialFile) limitAccess(target string, replaced fs.FileInfo) {
	info, err := p.Stat()
	if err != nil {
		return
	}
	mode := info.Mode() & (replaced.Mode() | 0o700)
	hasGroup := copyGroup(p.File, replaced)
	hasACL := false
	original, err := p.root.OpenFile(target, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err == nil {
		hasACL, err = copyACL(p.File, original)
		original.Close()
	}
	switch {
	case err != nil || hasACL && !hasGroup:
		mode &^= 0o077
	case !hasGroup:
		// Users move between the group and the others, so each gets only what both had.
		commonBits := mode & (mode >> 3) & 0o007
		mode = mode&^0o077 | commonBits<<3 | commonBits
	}
	_ = p.Chmod(mode) // Not every filesystem has modes.
}

// openPartialFile returns a file beside target that no other process on this host is writing.
func openPartialFile(root *os.Root, target string, object client.Object) (*partialFile, error) {
	p := &partialFile{root: root, path: formatResumablePath(target, object), isResumable: true}
	if p.File = openPrivateFile(root, p.path); p.File != nil {
		return p, nil
	}
	var id [16]byte
	_, _ = rand.Read(id[:]) // It never fails.
	p = &partialFile{root: root, path: formatPartialPath(target, id[:])}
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
	err = filelock.Lock(file)
	isLocked := err == nil || isNew && !errors.Is(err, filelock.ErrLocked)
	// The previous holder of the lock may have renamed the file to its final name.
	opened, openedError := file.Stat()
	named, namedError := root.Lstat(path)
	if isLocked && openedError == nil && namedError == nil && os.SameFile(opened, named) && named.Mode().IsRegular() && (isNew || isPrivate(file)) {
		return file
	}
	file.Close()
	return nil
}

// downloadFile creates target only once its content is verified and synced. replaced describes
// the file that is there, or is nil.
func (c *Copier) downloadFile(ctx context.Context, name string, root *destination, target string, replaced fs.FileInfo) error {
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
	if replaced != nil {
		partial.limitAccess(target, replaced)
	}
	if err := c.completePartialFile(ctx, reader, partial); err != nil {
		if !partial.isResumable || partial.progressBytes < minResumableBytes || errors.Is(err, client.ErrChecksumMismatch) {
			partial.remove()
		}
		return err
	}
	if !reader.ModificationTime.IsZero() {
		if err := partial.setModificationTime(reader.ModificationTime); err != nil {
			c.warnOnce(&c.timeWarning, fmt.Errorf("cannot restore modification times: %w", err))
		}
	}
	err = partial.Sync()
	if err == nil {
		err = c.publishPartialFile(partial, root, target, replaced)
	}
	if err != nil {
		partial.remove() // After a failed sync, its content proves nothing.
		return err
	}
	return root.syncParent(target)
}

// publishPartialFile succeeds only if target is then the file that was verified.
func (c *Copier) publishPartialFile(partial *partialFile, root *destination, target string, replaced fs.FileInfo) error {
	switch {
	case partial.hasName(target):
		partial.remove() // A download on another host has published it.
		return nil
	case !partial.hasName(partial.path):
		return partial.newReplacedError()
	case replaced == nil:
		return root.renameWithoutReplacing(partial, target)
	case c.Overwrite:
		return partial.rename(target)
	}
	return root.replaceEmptyFile(partial, target, replaced)
}

func (c *Copier) completePartialFile(ctx context.Context, reader *client.ObjectReader, partial *partialFile) error {
	info, err := partial.Stat()
	if err != nil {
		return err
	}
	var offset int64
	if info.Size() > 0 {
		partial.progressBytes = info.Size() // An interruption during the comparison keeps the file.
		if offset, err = reader.MeasureMatchingPrefix(ctx, c.trackProgress(ctx, partial)); err != nil {
			return err
		}
	}
	if offset > 0 {
		if isEqual, err := c.resumeDownload(ctx, reader, partial, offset); isEqual || err != nil {
			return err
		}
	}
	return c.fillFile(ctx, reader, partial, 0)
}

// resumeDownload fills the file from offset, and reports whether all of it then has the object's SHA-256.
func (c *Copier) resumeDownload(ctx context.Context, reader *client.ObjectReader, partial *partialFile, offset int64) (bool, error) {
	if err := c.fillFile(ctx, reader, partial, offset); err != nil {
		return false, err
	}
	return c.Client.MatchObject(ctx, reader.Object, io.NewSectionReader(partial, 0, math.MaxInt64))
}

// fillFile replaces the content of partial from offset on with the object's.
func (c *Copier) fillFile(ctx context.Context, reader *client.ObjectReader, partial *partialFile, offset int64) error {
	if info, err := partial.Stat(); err != nil {
		return err
	} else if info.Size() > reader.Size {
		if err := partial.Truncate(reader.Size); err != nil {
			return err
		}
	}
	if reader.Size >= directThresholdBytes {
		output := newDirectWriter(partial.File, reader.Size)
		output.sizeBytes = offset / directWriteBytes * directWriteBytes
		err := cmp.Or(c.writeObject(ctx, reader, output, output.sizeBytes), output.Close())
		partial.progressBytes = output.sizeBytes
		return err
	}
	output := io.NewOffsetWriter(partial, offset)
	err := c.writeObject(ctx, reader, output, offset)
	writtenBytes, _ := output.Seek(0, io.SeekCurrent) // It fails only for an invalid argument.
	partial.progressBytes = offset + writtenBytes
	return err
}
