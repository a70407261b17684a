package transfer

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"hash/maphash"
	"io"
	"os"
	"time"

	"github.com/rivenmoor/chainstore/client"
)

var (
	// ErrSourceChanged reports that a file was modified while it was read.
	ErrSourceChanged = errors.New("file changed while it was read")
	// ErrSourceOpen reports that a file may be incomplete, because it still has a writer.
	ErrSourceOpen = errors.New("file is open for writing")
)

const (
	// timestampResolution is an upper bound of the kernel tick that stamps files.
	timestampResolution = 20 * time.Millisecond
	// quietPeriod is how long a file must be unchanged if its writers cannot be detected.
	// It is also the coarsest timestamp resolution of any filesystem.
	quietPeriod = 2 * time.Second
	// closeTimeout is how long a writer has to close the file before reading starts.
	closeTimeout      = time.Second
	closePollInterval = 20 * time.Millisecond
	// minWatchedBytes is the size from which a writerWatch is cheaper than a second read.
	minWatchedBytes = 16 << 20
)

// WriterState says whether a process has a file open or mapped for writing.
type WriterState int

const (
	// WritersUnknown means that the file counts as closed, but must also be unchanged for quietPeriod.
	WritersUnknown WriterState = iota
	// WritersAbsent is proven.
	WritersAbsent
	// WritersPresent is proven.
	WritersPresent
	// WritersHidden holds on macOS, most overlays and network filesystems, for a read-write descriptor, and for a user who does not own the file.
	WritersHidden
)

var errWritersHidden = fmt.Errorf("cannot tell whether the %w, because it belongs to another account, stdin is not read-only, "+
	"or the system does not say, as on NFS, overlayfs and macOS; run the command on its host as its owner or root, or add --assume-closed if no writer can be idle", ErrSourceOpen)

// resolveHidden takes hidden writers for unknown ones if assumesClosed, and otherwise fails.
func (s WriterState) resolveHidden(assumesClosed bool) (WriterState, error) {
	switch {
	case s != WritersHidden:
		return s, nil
	case assumesClosed:
		return WritersUnknown, nil
	}
	return s, errWritersHidden
}

// IsStoredFile reports whether file is a regular file whose size is that of its
// content. Any other file, such as a pipe or a file in /proc, is a stream.
func IsStoredFile(file *os.File) bool {
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular() && !isGeneratedByKernel(file)
}

// NewStableReader returns a reader of a stored file that fails with ErrSourceOpen or
// ErrSourceChanged instead of ending. Closing it leaves the file open. See Copier.AssumesClosed.
func NewStableReader(file *os.File, assumesClosed bool) (io.ReadCloser, error) {
	reader, err := newStableReader(file, assumesClosed)
	if err != nil {
		return nil, err
	}
	return reader, nil
}

// stableReader reads a regular file from its current offset. It returns an error instead
// of io.EOF if the file has a writer, or unless all bytes came from one version of it.
type stableReader struct {
	file    *os.File
	version FileVersion
	// sizeBytes counts from startOffset.
	startOffset, sizeBytes, readBytes int64
	// watch is nil if only a second read can exclude a write through a memory mapping.
	watch *writerWatch
	// hash covers the bytes that were read without a watch.
	hash maphash.Hash
	// digest is nil unless the bytes must have expectedDigest.
	digest         hash.Hash
	expectedDigest client.SHA256
	// endError is the result of every Read after the last byte.
	endError error
}

func newStableReader(file *os.File, assumesClosed bool) (*stableReader, error) {
	return newListedReader(file, Entry{assumesClosed: assumesClosed}, closeTimeout)
}

// newListedReader is newStableReader for a file that was seen as listed, and whose writer has timeout to close it.
func newListedReader(file *os.File, listed Entry, timeout time.Duration) (*stableReader, error) {
	r := &stableReader{file: file, expectedDigest: listed.Digest}
	if listed.Digest != (client.SHA256{}) {
		r.digest = sha256.New()
	}
	if err := r.start(listed, timeout); err != nil {
		r.stopWatch()
		return nil, err
	}
	return r, nil
}

// start records the version, and returns once any further write would be detected.
func (r *stableReader) start(listed Entry, timeout time.Duration) error {
	info, err := r.file.Stat()
	if err != nil {
		return err
	}
	state := r.watchWriters(info.Size())
	for deadline := time.Now().Add(timeout); state == WritersPresent && time.Now().Before(deadline); {
		time.Sleep(closePollInterval)
		state = r.watchWriters(info.Size())
	}
	if state == WritersPresent {
		return newSourceOpenError()
	}
	if state, err = state.resolveHidden(listed.assumesClosed); err != nil {
		return err
	}
	r.startOffset, err = r.file.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	r.version, err = readVersion(r.file)
	if err != nil {
		return err
	}
	r.sizeBytes = max(r.version.SizeBytes-r.startOffset, 0)

	// A second modification within one tick leaves the version unchanged, so
	// reading starts after the tick of the last one.
	minAge := timestampResolution
	if state == WritersUnknown {
		minAge = quietPeriod
	}
	var age time.Duration
	if r.version == listed.Version {
		age = time.Since(listed.SeenTime)
	}
	// The clock of a file server may be slow, which would make every file look old.
	if state == WritersAbsent || hasLocalClock(r.file) {
		age = max(age, time.Since(time.Unix(0, r.version.ChangeUnixNanos)))
	}
	if age >= minAge {
		return nil
	}
	time.Sleep(minAge - age)
	// This spares the upload of a file that is still growing.
	return r.checkVersion(r.sizeBytes)
}

// watchWriters probes for writers. If a large file has none, it leaves a watch for later ones.
func (r *stableReader) watchWriters(sizeBytes int64) WriterState {
	// The watch starts before the probe, so that each writer is seen by one of them.
	if sizeBytes >= minWatchedBytes {
		r.watch = startWriterWatch(r.file)
	}
	state := probeWriters(r.file)
	if state != WritersAbsent {
		r.stopWatch()
	}
	return state
}

func newSourceOpenError() error {
	return fmt.Errorf("%w; nothing was stored: repeat the command once the writer has closed it", ErrSourceOpen)
}

// Close is needed only if Read has not reached the end. The file stays open.
func (r *stableReader) Close() error {
	r.stopWatch()
	r.endError = os.ErrClosed
	return nil
}

func (r *stableReader) stopWatch() {
	if r.watch != nil {
		r.watch.close()
		r.watch = nil
	}
}

func (r *stableReader) Read(data []byte) (int, error) {
	if r.endError != nil {
		return 0, r.endError
	}
	count, err := r.file.Read(data)
	r.readBytes += int64(count)
	if !errors.Is(err, io.EOF) && r.readBytes <= r.sizeBytes {
		if r.watch == nil {
			_, _ = r.hash.Write(data[:count]) // It never fails.
		}
		if r.digest != nil {
			_, _ = r.digest.Write(data[:count]) // It never fails.
		}
		return count, err
	}
	defer r.stopWatch()
	r.endError = r.checkUnchanged()
	if r.endError == nil {
		r.endError = io.EOF
	}
	return 0, r.endError
}

// checkUnchanged decides whether the bytes that were read are the file's final content.
func (r *stableReader) checkUnchanged() error {
	if err := r.checkVersion(r.readBytes); err != nil {
		return err
	}
	if r.digest != nil && client.SHA256(r.digest.Sum(nil)) != r.expectedDigest {
		return fmt.Errorf("%w (its digest differs, as after a write through a memory mapping); nothing was stored", ErrSourceChanged)
	}
	// The probe precedes the watch, so that a writer that closes the file now is seen by one of them.
	switch {
	case probeWriters(r.file) == WritersPresent:
		return newSourceOpenError()
	case r.watch == nil:
		return r.compareSecondRead()
	case r.watch.hasSeenWriter():
		return fmt.Errorf("%w (a process opened it for writing); nothing was stored", ErrSourceChanged)
	}
	return nil
}

func (r *stableReader) compareSecondRead() error {
	var secondHash maphash.Hash
	secondHash.SetSeed(r.hash.Seed())
	buffer := make([]byte, min(r.sizeBytes+1, 1<<20))
	if _, err := io.CopyBuffer(&secondHash, io.NewSectionReader(r.file, r.startOffset, r.sizeBytes), buffer); err != nil {
		return err
	}
	if secondHash.Sum64() != r.hash.Sum64() {
		return fmt.Errorf("%w (a second read returned other bytes); nothing was stored", ErrSourceChanged)
	}
	return r.checkVersion(r.readBytes)
}

func (r *stableReader) checkVersion(sizeBytes int64) error {
	version, err := readVersion(r.file)
	if err != nil {
		return err
	}
	if version != r.version || sizeBytes != r.sizeBytes {
		return fmt.Errorf("%w (%d bytes before, %d after); nothing was stored", ErrSourceChanged, r.version.SizeBytes, version.SizeBytes)
	}
	return nil
}
