package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// transferBytes is the size of one read or write.
	transferBytes = 1 << 20
	// syncIntervalBytes keeps each sync of a large file far below progressTimeout.
	syncIntervalBytes = 64 << 20
	listingBatchSize  = 4096
	// errCorruptMetadata is Linux's EUCLEAN, which package syscall lacks on other systems.
	errCorruptMetadata = syscall.Errno(117)
)

// Directory is a Store with one file per object.
type Directory struct {
	root       string
	detacher   timeoutDetacher
	fileSystem filesystem.FileSystem
	// durableDirectories has the directories that this process has synced up to root.
	durableDirectories sync.Map
}

// NewDirectory returns the store in root, which must exist.
func NewDirectory(root string) *Directory {
	detacher := timeoutDetacher{progressTimeout}
	return &Directory{root: filepath.Clean(root), detacher: detacher, fileSystem: filesystem.Detach(filesystem.OS{}, detacher)}
}

func (d *Directory) String() string { return d.root }

func (d *Directory) locate(key string) string { return filepath.Join(d.root, filepath.Clean("/"+key)) }

func (d *Directory) classifyError(err error) error {
	switch {
	case err == nil:
		return nil
	case filesystem.IsNoSpace(err):
		return protocol.Errorf(protocol.NoSpace, "store %s is full: %v", d, err)
	case errors.Is(err, fs.ErrPermission), errors.Is(err, syscall.EROFS):
		return protocol.Errorf(protocol.PermissionDenied, "store %s refuses access: %v", d, err)
	case errors.Is(err, syscall.ENOTDIR):
		return protocol.Errorf(protocol.InvalidArgument, "store %s is not a directory: %v", d, err)
	case errors.Is(err, fs.ErrNotExist):
		return protocol.Errorf(protocol.NotFound, "store %s: %v", d, err)
	}
	return protocol.Errorf(protocol.Unavailable, "store %s: %v", d, err)
}

// isUnreadable reports whether err may concern only one file or directory. XFS and ext4 return EBADMSG and EUCLEAN for corrupt metadata.
func isUnreadable(err error) bool {
	// With O_DIRECT, Linux reports a medium error as ENODATA, and a failed integrity check as EILSEQ.
	causes := []error{syscall.EIO, syscall.EBADMSG, syscall.ENODATA, syscall.EILSEQ, errCorruptMetadata, fs.ErrPermission}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

// classifyReadError is classifyError for a read of one file or directory.
func (d *Directory) classifyReadError(err error) error {
	if isUnreadable(err) {
		return fmt.Errorf("%w: %w", ErrUnreadable, d.classifyError(err))
	}
	return d.classifyError(err)
}

// checkRoot tells a missing store, as after an unmount, from an empty one.
func (d *Directory) checkRoot() error {
	err := filesystem.RunDetached(d.detacher, func() error {
		_, err := os.Stat(d.root)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return protocol.Errorf(protocol.InvalidArgument, "store %s does not exist: create or mount that directory", d)
	}
	return d.classifyError(err)
}

// Put implements Store. The file gets its name once it is synced.
func (d *Directory) Put(ctx context.Context, key string, content io.Reader) error {
	if err := d.checkRoot(); err != nil {
		return err
	}
	finalPath := d.locate(key)
	temporaryPath := finalPath + filesystem.TemporarySuffix
	if err := d.makeDirectory(filepath.Dir(finalPath)); err != nil {
		return d.classifyError(err)
	}
	file, err := d.fileSystem.Open(temporaryPath, filesystem.Create)
	if err != nil {
		d.durableDirectories.Clear()
		return d.classifyError(err)
	}
	if err = errors.Join(copyToFile(ctx, file, content), file.Close()); err == nil {
		err = d.fileSystem.Rename(temporaryPath, finalPath)
	}
	if err != nil {
		_ = d.fileSystem.Remove(temporaryPath) // Listings omit it.
		return d.classifyError(err)
	}
	return d.classifyError(d.fileSystem.SyncDirectory(filepath.Dir(finalPath)))
}

func (d *Directory) makeDirectory(directory string) error {
	if _, isDurable := d.durableDirectories.Load(directory); isDurable {
		return nil
	}
	err := d.fileSystem.MakeDirectory(directory)
	for child := directory; err == nil && child != d.root; child = filepath.Dir(child) {
		err = d.fileSystem.SyncDirectory(filepath.Dir(child))
	}
	if err == nil {
		d.durableDirectories.Store(directory, true)
	}
	return err
}

func copyToFile(ctx context.Context, file filesystem.File, content io.Reader) error {
	data := buffer.Get(transferBytes)
	defer data.Release()
	for offset := int64(0); ctx.Err() == nil; {
		count, isLast, err := fillBuffer(content, data.Bytes)
		if err == nil {
			// Only the last write is short, and only one that fails may still be using data.
			data.Bytes = data.Bytes[:count]
			err = filesystem.WriteShared(file, data, offset)
		}
		offset += int64(count)
		if err == nil && (isLast || offset%syncIntervalBytes == 0) {
			err = file.Sync()
		}
		if err != nil || isLast {
			return err
		}
	}
	return ctx.Err()
}

// fillBuffer reads until data is full or content ends. Unlike io.ReadFull, it tells that end from an
// io.ErrUnexpectedEOF of content itself.
func fillBuffer(content io.Reader, data []byte) (count int, isLast bool, err error) {
	for count < len(data) && err == nil {
		var added int
		added, err = content.Read(data[count:])
		count += added
	}
	if err == io.EOF { // A wrapped EOF is a failure of the source.
		return count, true, nil
	}
	return count, false, err
}

// Get implements Store with direct I/O.
func (d *Directory) Get(ctx context.Context, key string, offset, lengthBytes int64) (io.ReadCloser, error) {
	file, err := d.fileSystem.Open(d.locate(key), filesystem.Direct)
	if err != nil {
		if rootErr := d.checkRoot(); rootErr != nil {
			return nil, rootErr
		}
		return nil, d.classifyReadError(err)
	}
	end, err := file.Size()
	if err != nil {
		return nil, d.classifyReadError(errors.Join(err, file.Close()))
	}
	if lengthBytes > 0 {
		end = min(end, offset+lengthBytes)
	}
	return &directReader{ctx: ctx, store: d, file: file, offset: offset, end: end}, nil
}

// directReader reads [offset, end) of a file in aligned blocks.
type directReader struct {
	ctx         context.Context
	store       *Directory
	file        filesystem.File
	offset, end int64
	// blocks is the result of the last read, or nil.
	blocks *buffer.Buffer
	// unread is the part of blocks that precedes offset and was not returned yet.
	unread []byte
}

func (r *directReader) Read(destination []byte) (int, error) {
	if len(r.unread) == 0 {
		if r.offset >= r.end {
			return 0, io.EOF
		}
		start := r.offset / buffer.Alignment * buffer.Alignment
		lengthBytes := min(transferBytes, (r.end-start+buffer.Alignment-1)/buffer.Alignment*buffer.Alignment)
		r.blocks.Release()
		var err error
		r.blocks, err = filesystem.ReadOwned(r.file, int(lengthBytes), start)
		nextOffset := min(start+lengthBytes, r.end)
		if r.blocks != nil && start+int64(len(r.blocks.Bytes)) >= nextOffset {
			err = r.ctx.Err()
		}
		if err != nil {
			return 0, r.store.classifyReadError(err)
		}
		r.unread, r.offset = r.blocks.Bytes[r.offset-start:nextOffset-start], nextOffset
	}
	count := copy(destination, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

func (r *directReader) Close() error {
	r.blocks.Release()
	return r.file.Close()
}

// listEntries returns nothing for a directory that does not exist.
func (d *Directory) listEntries(directory string) ([]fs.DirEntry, error) {
	var entries []fs.DirEntry
	err := filesystem.RunDetached(d.detacher, func() (err error) {
		entries, err = os.ReadDir(d.locate(directory))
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, d.checkRoot()
	}
	if err != nil {
		return nil, d.classifyReadError(err)
	}
	return entries, nil
}

// List implements Store. It holds only listingBatchSize entries of each directory at a time.
func (d *Directory) List(ctx context.Context, directory string, visit func(Object)) error {
	opened, err := filesystem.OpenDetached(d.detacher.RunCall, func() (*os.File, error) { return os.Open(d.locate(directory)) })
	if errors.Is(err, fs.ErrNotExist) {
		return d.checkRoot()
	} else if err != nil {
		return d.classifyReadError(err)
	}
	defer func() { _ = filesystem.RunDetached(d.detacher, opened.Close) }() // Nothing was written.
	for {
		var entries []fs.DirEntry
		if err := filesystem.RunDetached(d.detacher, func() (err error) {
			entries, err = opened.ReadDir(listingBatchSize)
			return err
		}); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return d.classifyReadError(err)
		}
		slices.SortFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(a.Name(), b.Name()) })
		for _, entry := range entries {
			key := path.Join(directory, entry.Name())
			switch {
			case ctx.Err() != nil:
				err = ctx.Err()
			case entry.IsDir():
				err = d.List(ctx, key+"/", visit)
			case !strings.HasSuffix(key, filesystem.TemporarySuffix):
				err = d.visitFile(key, visit)
			}
			if err != nil {
				return err
			}
		}
	}
}

func (d *Directory) visitFile(key string, visit func(Object)) error {
	var info fs.FileInfo
	err := filesystem.RunDetached(d.detacher, func() (err error) {
		info, err = os.Stat(d.locate(key))
		return err
	})
	switch {
	case err == nil:
		visit(Object{key, info.Size()})
	case isUnreadable(err):
		visit(Object{key, UnknownSize})
	case !errors.Is(err, fs.ErrNotExist):
		return d.classifyError(err)
	}
	return nil
}

// ListDirectories implements Store.
func (d *Directory) ListDirectories(_ context.Context, directory string) (directories []string, err error) {
	entries, err := d.listEntries(directory)
	for _, entry := range entries {
		// Only the superuser can read that directory at the root of a filesystem.
		if entry.IsDir() && entry.Name() != "lost+found" {
			directories = append(directories, directory+entry.Name()+"/")
		}
	}
	return directories, err
}

// Delete implements Store.
func (d *Directory) Delete(_ context.Context, key string) error {
	return d.classifyError(d.fileSystem.Remove(d.locate(key)))
}

// timeoutDetacher abandons a call that takes longer than timeout, as on a hung network filesystem.
type timeoutDetacher struct{ timeout time.Duration }

func (d timeoutDetacher) RunCall(call, discard func()) error {
	finished, abandoned := make(chan struct{}), make(chan struct{})
	go func() {
		call()
		select {
		case finished <- struct{}{}:
		case <-abandoned:
			if discard != nil {
				discard()
			}
		}
	}()
	select {
	case <-finished:
		return nil
	case <-time.After(d.timeout):
		close(abandoned)
		return fmt.Errorf("the filesystem has not answered for %v", d.timeout)
	}
}

func (d timeoutDetacher) RunRead(call, discard func()) error { return d.RunCall(call, discard) }

func (d timeoutDetacher) CloseFile(file filesystem.File) error {
	return filesystem.RunDetached(d, file.Close)
}
