package ingest

import (
	"context"
	"errors"
	"fmt"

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
	compared := fingerprintSet{}
	group, groupContext := transfer.NewGroup(ctx)
	var excludedCount int64
	for entry := range transfer.ListAhead(r.walk(".", nil, func(string) { excludedCount++ })) {
		compared.add(entry)
		isStarted := group.Go(entry.Version.SizeBytes, func() {
			var result FileResult
			err := r.recordDigest(groupContext, entry)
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
	if err == nil {
		err = r.checkRoot()
	}
	if err == nil {
		err = r.checkUnchanged(ctx, compared)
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

// recordDigest precedes the read of entry that checkUnchanged is to confirm.
func (r *run) recordDigest(ctx context.Context, entry transfer.Entry) error {
	if entry.Err != nil {
		return entry.Err
	}
	digest, err := r.tree.CheckClosed(ctx, entry)
	if err == nil && digest != (client.SHA256{}) {
		r.digestMutex.Lock()
		defer r.digestMutex.Unlock()
		r.digests[computeFingerprint("", entry)] = digest
	}
	return err
}

// checkRoot fails if Directory, which the caller of Compare deletes, no longer resolves to the compared tree.
func (r *run) checkRoot() error {
	if current, err := transfer.OpenTree(r.Directory); err != nil || current.Root != r.tree.Root {
		return fmt.Errorf("%w: %q no longer leads to %q", errTreeChanged, r.Directory, r.tree.Root)
	}
	return nil
}

// checkUnchanged fails with errTreeChanged unless the selected files are exactly the expected ones, and closed.
// No task may be running.
func (r *run) checkUnchanged(ctx context.Context, expected fingerprintSet) error {
	count := 0
	group, ctx := transfer.NewGroup(ctx)
	for entry := range r.walk(".", nil, nil) {
		if entry.Err != nil || !expected.contains(entry) {
			group.Stop(fmt.Errorf("%w: %q is new, modified or unreadable", errTreeChanged, entry.Path))
		}
		if !group.Go(0, func() { r.confirmFile(ctx, group, entry) }) {
			break
		}
		count++
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if count != len(expected) {
		return fmt.Errorf("%w: it has %d files, and had %d", errTreeChanged, count, len(expected))
	}
	return nil
}

// confirmFile stops group if entry has a writer, or other bytes than recordDigest found.
func (r *run) confirmFile(ctx context.Context, group *transfer.Group, entry transfer.Entry) {
	digest, err := r.tree.CheckClosed(ctx, entry)
	// A writer may have closed the file just before the probe.
	if err == nil && r.tree.Stat(entry.Path).Version != entry.Version {
		err = transfer.ErrSourceChanged
	}
	if recorded, isRecorded := r.digests[computeFingerprint("", entry)]; err == nil && isRecorded && digest != recorded {
		err = errMappedWrite
	}
	if err != nil {
		group.Stop(fmt.Errorf("%w: %q: %w", errTreeChanged, entry.Path, err))
	}
}
