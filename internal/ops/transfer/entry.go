package transfer

// This file has the operations on one listed version of a file. Each fails with
// ErrSourceChanged if the file has another version by then.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// readEntry calls read with the content of entry.
func (t Tree) readEntry(entry Entry, read func(*stableReader) error) error {
	file, err := t.openPath(entry.Path, false)
	if err != nil {
		return err
	}
	defer file.Close()
	var timeout time.Duration
	if entry.acceptsAnyVersion {
		timeout = closeTimeout
	}
	entry.assumesClosed = t.AssumesClosed
	content, err := newListedReader(file, entry, timeout)
	if err != nil {
		return err
	}
	defer content.Close()
	if !entry.acceptsAnyVersion && entry.Version != content.version {
		return fmt.Errorf("%w (it had %d bytes when it was listed, and has %d)", ErrSourceChanged, entry.Version.SizeBytes, content.version.SizeBytes)
	}
	if err := checkNotPartial(entry.Path); err != nil {
		return err
	}
	return read(content)
}

// ComputeSHA256 returns the digest of entry.
func (t Tree) ComputeSHA256(ctx context.Context, entry Entry) (client.SHA256, error) {
	hash := sha256.New()
	err := t.readEntry(entry, func(content *stableReader) error {
		_, err := io.Copy(io.MultiWriter(hash, progressWriter{ctx: ctx}), content)
		return err
	})
	return client.SHA256(hash.Sum(nil)), err
}

// CheckClosed fails with ErrSourceOpen if entry has a writer. Where a write through a memory mapping may
// leave the version unchanged, it returns the digest of entry, which then belongs to its version. Otherwise that is zero.
func (t Tree) CheckClosed(ctx context.Context, entry Entry) (client.SHA256, error) {
	file, err := t.openPath(entry.Path, false)
	if err != nil {
		return client.SHA256{}, err
	}
	defer file.Close()
	switch state, err := probeWriters(file).resolveHidden(t.AssumesClosed); {
	case err != nil:
		return client.SHA256{}, err
	case state == WritersPresent:
		return client.SHA256{}, ErrSourceOpen
	case hidesMappedWrites(file):
		return t.ComputeSHA256(ctx, entry)
	}
	return client.SHA256{}, nil
}

// HidesMappedWrites reports whether CheckClosed returns digests for the files in directory.
func (t Tree) HidesMappedWrites(directory string) bool {
	file, err := t.openPath(directory, true)
	if err != nil {
		return false
	}
	defer file.Close()
	return hidesMappedWrites(file)
}

// PutEntry stores entry as the object name.
func (c *Copier) PutEntry(ctx context.Context, tree Tree, entry Entry, name string) (result Result, err error) {
	// The upload hashes the content anyway, so the reader need not.
	var options []client.PutOption
	if !entry.Digest.IsZero() {
		options = append(options, client.ExpectSHA256(entry.Digest))
		entry.Digest = client.SHA256{}
	}
	var checker *nameChecker
	if entry.checksName {
		checker = tree.names
	}
	err = tree.readEntry(entry, func(content *stableReader) (err error) {
		result, err = c.putContent(ctx, content, name, checker, options...)
		return err
	})
	if options != nil && errors.Is(err, client.ErrChecksumMismatch) {
		err = fmt.Errorf("%w (%s)", ErrSourceChanged, protocol.AsError(err).Message)
	}
	return result, err
}

// StageEntry stores the blobs of entry for a later PutEntry, and creates no object. It needs a StateDirectory.
func (c *Copier) StageEntry(ctx context.Context, tree Tree, entry Entry, name string) error {
	return tree.readEntry(entry, func(content *stableReader) error {
		// The file gets its name only later, with the bytes that it has then, so a power loss must not take them.
		_ = content.file.Sync() // Some systems refuse that for a reader.
		checkpoint, err := c.openCheckpoint(ctx, name, content.sizeBytes)
		if err != nil {
			return err
		}
		checkpoint.flush() // Every line must reach the disk anyway, so a delay would only risk it.
		err = c.Client.StageObject(ctx, name, c.trackProgress(ctx, content), checkpoint, c.listPutOptions()...)
		return errors.Join(err, checkpoint.close())
	})
}

// CompareEntry is CompareContent that also counts the copies, and fails if a chain cannot count them.
func (c *Copier) CompareEntry(ctx context.Context, tree Tree, entry Entry, name string) (result Result, err error) {
	result.IsSkipped = true
	result.Object, err = c.CompareContent(ctx, tree, entry, name, client.ReportCopies(&result.Copies))
	return result, err
}

// CompareContent is client.CompareObject for entry.
func (c *Copier) CompareContent(ctx context.Context, tree Tree, entry Entry, name string, options ...client.PutOption) (object client.Object, err error) {
	err = tree.readEntry(entry, func(content *stableReader) (err error) {
		object, err = c.Client.CompareObject(ctx, name, c.trackProgress(ctx, content), append(options, client.BufferBytes(c.selectBufferBytes()))...)
		return err
	})
	return object, err
}
