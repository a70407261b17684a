package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Compare succeeds only if there are selected files, each is stored under its name and readable with the
// same bytes on minCopies servers, and none has appeared, changed, vanished or been opened meanwhile.
// With config.AcceptsDerivedNames, a derived name will do. It uses no local state and stores nothing.
func Compare(ctx context.Context, config Config, minCopies int) (Summary, error) {
	r, err := newRun(config)
	if err != nil {
		return Summary{}, err
	}
	defer r.tree.Close()
	if err := r.checkRules(r.warn); err != nil {
		return Summary{}, err
	}
	compared := newFingerprintSet()
	digests := &digestRecord{digests: map[fingerprint]client.SHA256{}}
	group, groupContext := r.Copier.NewGroup(ctx)
	var excludedCount int64
	for entry := range transfer.ListAhead(r.walk(".", nil, func(string) { excludedCount++ })) {
		compared.add(entry)
		isStarted := group.Go(entry.Version.SizeBytes, func() {
			var result FileResult
			err := digests.add(groupContext, r.tree, entry)
			if err == nil {
				result, err = r.compareFile(groupContext, entry, r.Copier.CompareEntry)
			}
			if group.StopUnlessFileError(err) {
				return
			}
			if err == nil && result.Status == StatusChanged && !r.AcceptsDerivedNames {
				err = protocol.Errorf(protocol.Written, "its name holds other bytes, and the present ones are only in %q; sync to another NAME, or add --accept-derived-names", result.Name)
			}
			if err == nil && result.Copies < minCopies {
				err = protocol.Errorf(protocol.Unavailable, "object %q has %d complete copies, expected at least %d", result.Name, result.Copies, minCopies)
			}
			if err != nil {
				result = newProblem(entry, StatusFailed, err)
			}
			r.report(result)
		})
		if !isStarted {
			break
		}
	}
	err = group.Wait()
	r.summary.ExcludedCount = excludedCount
	if err == nil {
		err = r.checkResults()
	}
	if err == nil && r.WaitUntilDurable != nil {
		err = r.WaitUntilDurable()
	}
	if err == nil {
		err = r.checkRoot()
	}
	if err == nil {
		err = r.checkUnchanged(ctx, compared, digests.find)
	}
	if err != nil {
		err = fmt.Errorf("%w; keep %q", err, r.Directory)
	}
	return r.summary, err
}

// entryComparator has the signature of transfer.Copier.CompareEntry.
type entryComparator func(ctx context.Context, tree transfer.Tree, entry transfer.Entry, name string) (transfer.Result, error)

// compareFile looks for the bytes of entry under its name, and then under its derived name.
func (r *run) compareFile(ctx context.Context, entry transfer.Entry, compareEntry entryComparator) (FileResult, error) {
	if entry.Err != nil {
		return FileResult{}, entry.Err
	}
	stored, difference := compareEntry(ctx, r.tree, entry, r.formatName(entry.Path))
	if !errors.Is(difference, client.ErrWritten) {
		return newResult(entry, StatusEqual, stored), difference
	}
	digest, err := r.tree.ComputeSHA256(ctx, entry)
	if err != nil {
		return FileResult{}, err
	}
	stored, err = compareEntry(ctx, r.tree, entry, r.formatDerivedName(entry.Path, digest))
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrInvalidArgument) {
		err = difference
	}
	return newResult(entry, StatusChanged, stored), err
}

// errTreeChanged reports that a file has appeared, changed or vanished during a pass over the tree.
var errTreeChanged = errors.New("the directory has changed")

// errMappedWrite reports a change that the version of a file does not show.
var errMappedWrite = errors.New("it was modified through a memory mapping")

// digestFinder returns the digest that entry had before it was read.
type digestFinder func(entry transfer.Entry) (digest client.SHA256, isKnown bool)

// digestRecord has the content of the files whose versions do not show every write. It is safe for concurrent use.
type digestRecord struct {
	mutex   sync.Mutex
	digests map[fingerprint]client.SHA256
}

// add precedes the read of entry that checkUnchanged is to confirm.
func (d *digestRecord) add(ctx context.Context, tree transfer.Tree, entry transfer.Entry) error {
	if entry.Err != nil {
		return entry.Err
	}
	digest, err := tree.CheckClosed(ctx, entry)
	if err == nil && !digest.IsZero() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.digests[computeFingerprint("", entry)] = digest
	}
	return err
}

func (d *digestRecord) find(entry transfer.Entry) (digest client.SHA256, isKnown bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	digest, isKnown = d.digests[computeFingerprint("", entry)]
	return digest, isKnown
}

// checkRoot fails if Directory, which the caller of Compare deletes, no longer leads to the compared tree.
func (r *run) checkRoot() error {
	if isAtDirectory, _ := r.tree.IsAt(r.Directory); !isAtDirectory {
		return fmt.Errorf("%w: %q no longer leads to the directory that was compared", errTreeChanged, r.Directory)
	}
	return nil
}

// visitUnchanged fails with errTreeChanged unless the selected entries are exactly the expected ones, and visit accepts each.
func (r *run) visitUnchanged(expected *fingerprintSet, visit func(transfer.Entry) bool) error {
	count := 0
	for entry := range r.walk(".", nil, nil) {
		if !expected.contains(entry) || !visit(entry) {
			return cmp.Or(expected.checkFile(), fmt.Errorf("%w: %q is new, modified or unreadable", errTreeChanged, entry.Path))
		}
		count++
	}
	if count != expected.summarize().count {
		return fmt.Errorf("%w: it has %d files, and had %d", errTreeChanged, count, expected.summarize().count)
	}
	return nil
}

// checkUnchanged fails with errTreeChanged unless the selected files are exactly the expected ones, and closed.
// No task may be running.
func (r *run) checkUnchanged(ctx context.Context, expected *fingerprintSet, findDigest digestFinder) error {
	group, ctx := r.Copier.NewGroup(ctx)
	err := r.visitUnchanged(expected, func(entry transfer.Entry) bool {
		return entry.Err == nil && group.Go(0, func() { r.confirmFile(ctx, group, entry, findDigest) })
	})
	if err != nil {
		group.Stop(err)
	}
	return group.Wait()
}

// confirmFile stops group if entry has a writer, or other bytes than before it was read.
func (r *run) confirmFile(ctx context.Context, group *transfer.Group, entry transfer.Entry, findDigest digestFinder) {
	digest, err := r.tree.CheckClosed(ctx, entry)
	// A writer may have closed the file just before the probe.
	if err == nil && r.tree.Stat(entry.Path).Version != entry.Version {
		err = transfer.ErrSourceChanged
	}
	if err == nil && !digest.IsZero() {
		if recorded, isKnown := findDigest(entry); isKnown && digest != recorded {
			err = errMappedWrite
		}
	}
	if err != nil {
		group.Stop(fmt.Errorf("%w: %q: %w", errTreeChanged, entry.Path, err))
	}
}
