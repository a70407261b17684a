package ingest

import (
	"context"
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Compare succeeds only if there are selected files, each is stored and readable with the same
// bytes on minCopies servers, and none has appeared, changed or vanished meanwhile. It uses no
// local state and stores nothing.
func Compare(ctx context.Context, config Config, minCopies int) (Summary, error) {
	r, err := newRun(config)
	if err != nil {
		return Summary{}, err
	}
	compared := fingerprintSet{}
	group, ctx := transfer.NewGroup(ctx)
	var excludedCount int64
	for entry := range r.walk(".", nil, func(string) { excludedCount++ }) {
		compared.add(entry)
		isStarted := group.Go(entry.Version.SizeBytes, func() {
			result, err := r.compareFile(ctx, entry)
			if group.StopUnlessFileError(err) {
				return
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
		err = r.checkUnchanged(compared)
	}
	if err != nil {
		err = fmt.Errorf("%w; keep %q", err, r.Directory)
	}
	return r.summary, err
}

// compareFile looks for the bytes of entry under its name, and then under its derived name.
func (r *run) compareFile(ctx context.Context, entry transfer.Entry) (FileResult, error) {
	if entry.Err != nil {
		return FileResult{}, entry.Err
	}
	stored, difference := r.Copier.CompareEntry(ctx, r.tree, entry, r.formatName(entry.Path))
	if !errors.Is(difference, client.ErrWritten) {
		return newResult(entry, StatusEqual, stored), difference
	}
	digest, err := r.tree.ComputeSHA256(ctx, entry)
	if err != nil {
		return FileResult{}, err
	}
	stored, err = r.Copier.CompareEntry(ctx, r.tree, entry, r.formatDerivedName(entry.Path, digest))
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrInvalidArgument) {
		err = difference
	}
	return newResult(entry, StatusChanged, stored), err
}

// errTreeChanged reports that a file has appeared, changed or vanished during a pass over the tree.
var errTreeChanged = errors.New("the directory has changed")

// checkUnchanged fails with errTreeChanged unless the selected files are exactly the expected ones.
func (r *run) checkUnchanged(expected fingerprintSet) error {
	count := 0
	for entry := range r.walk(".", nil, nil) {
		if entry.Err != nil || !expected.contains(entry) {
			return fmt.Errorf("%w: %q is new, modified or unreadable", errTreeChanged, entry.Path)
		}
		count++
	}
	if count != len(expected) {
		return fmt.Errorf("%w: it has %d files, and had %d", errTreeChanged, count, len(expected))
	}
	return nil
}
