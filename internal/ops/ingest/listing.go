package ingest

// This file computes the identity of a run: the paths and digests of its settled tree.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/spill"
	"github.com/rivenmoor/chainstore/internal/format/runlist"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// maxHashWeightBytes lets a transfer.Group hash four large files at once. More would make a hard disk seek.
const maxHashWeightBytes = 24 << 20

// listedFile is a file with the version that had its digest.
type listedFile struct {
	runlist.File
	version transfer.FileVersion
}

// listing is the content of one list object. It is immutable.
type listing struct {
	// fileList is empty for a run without a marker.
	fileList
	hasMarker bool
	// digest covers the encoded list.
	digest client.SHA256
}

var listingWithoutMarker = &listing{digest: sha256.Sum256([]byte(runlist.WithoutMarker))}

// find is also valid for a nil listing, which has no files.
func (l *listing) find(path string) (file listedFile, isListed bool) {
	if l == nil {
		return listedFile{}, false
	}
	return l.findFile(path)
}

// findDigest returns the digest of entry, if l has that version of it.
func (l *listing) findDigest(entry transfer.Entry) (digest client.SHA256, isKnown bool) {
	file, isListed := l.find(entry.Path)
	return file.SHA256, isListed && file.version == entry.Version
}

func (l *listing) encode(w io.Writer) error {
	if l == listingWithoutMarker {
		_, err := io.WriteString(w, runlist.WithoutMarker)
		return err
	}
	err := runlist.Encode(w, func(yield func(runlist.File) bool) {
		for file := range l.listFiles() {
			if !yield(file.File) {
				return
			}
		}
	})
	return cmp.Or(err, l.checkReads())
}

// pipeOutput passes the output of write to read, so that a list of a million files is never in memory as text.
func pipeOutput(write func(io.Writer) error, read func(io.Reader) error) error {
	reader, writer := io.Pipe()
	var task sync.WaitGroup
	defer task.Wait()
	defer reader.Close()
	task.Go(func() { writer.CloseWithError(write(writer)) })
	return read(reader)
}

// listRun hashes the selected files. It passes those that can have no name to onUnstorable, and omits them.
func (s *syncer) listRun(ctx context.Context, onUnstorable func(transfer.Entry, error)) (*listing, error) {
	list := &listing{}
	sorter := spill.NewSorter(listedFileFormat, comparePaths, maxMemoryFiles)
	defer sorter.Close()
	var mutex sync.Mutex
	group, ctx := s.Copier.NewGroup(ctx)
	for entry := range s.walk(".", nil, nil) {
		isStarted := group.Go(min(entry.Version.SizeBytes, maxHashWeightBytes), func() {
			switch digest, err := s.computeDigest(ctx, entry); {
			case errors.Is(err, protocol.InvalidArgument):
				onUnstorable(entry, err)
			case err != nil:
				group.Stop(annotateFileError(entry.Path, err))
			default:
				mutex.Lock()
				defer mutex.Unlock()
				sorter.Add(listedFile{runlist.File{Path: entry.Path, SHA256: digest}, entry.Version})
				list.hasMarker = list.hasMarker || s.gate.isMarker(entry.Path)
			}
		})
		if !isStarted {
			break
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if err := list.fill(sorter); err != nil {
		return nil, err
	}
	hash := sha256.New()
	err := list.encode(hash)
	list.digest = client.SHA256(hash.Sum(nil))
	return list, err
}

// computeDigest does not read a file of the claimed list again, since its upload verifies that digest.
func (s *syncer) computeDigest(ctx context.Context, entry transfer.Entry) (client.SHA256, error) {
	// A listed file that can get no name would block the marker for ever.
	name := s.formatName(entry.Path)
	if err := cmp.Or(entry.Err, protocol.ValidateName(name)); err != nil {
		return client.SHA256{}, err
	}
	if err := s.Copier.Client.CheckNewName(ctx, name); err != nil {
		return client.SHA256{}, err
	}
	if digest, isKnown := s.claimed.findDigest(entry); isKnown {
		return digest, nil
	}
	entry.SeenTime = s.gate.quietStart
	return s.tree.ComputeSHA256(ctx, entry)
}

// checkListing fails with errTreeChanged unless the tree is still settledFiles, and list has its versions.
// All files of list have then existed at one time.
func (s *syncer) checkListing(list *listing, settledFiles *fingerprintSet) error {
	for file := range list.listFiles() {
		if !settledFiles.contains(transfer.Entry{Path: file.Path, Version: file.version}) {
			return fmt.Errorf("%w: %q is new or modified", errTreeChanged, file.Path)
		}
	}
	if list.count+len(s.problems) != settledFiles.summarize().count {
		return fmt.Errorf("%w: it has %d files, and had %d", errTreeChanged, list.count+len(s.problems), settledFiles.summarize().count)
	}
	return s.visitUnchanged(settledFiles, func(transfer.Entry) bool { return true })
}

// annotateFileError makes err match errTreeChanged if it shows that the file is still being written.
func annotateFileError(path string, err error) error {
	if isIncomplete(err) {
		return fmt.Errorf("%w: %q: %w", errTreeChanged, path, err)
	}
	return fmt.Errorf("%q: %w", path, err)
}
