package ingest

// This file implements a dry run.

import (
	"context"
	"errors"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
)

// plan reports what is left to store, without waiting for anything. It fails where a real pass would be refused.
func (s *syncer) plan(ctx context.Context) error {
	if err := s.checkName(ctx); err != nil {
		return err
	}
	hasMarker := s.gate != nil && s.gate.hasMarker()
	if hasMarker {
		if err := s.planRun(ctx); err != nil {
			return err
		}
	}
	group, groupContext := s.Copier.NewGroup(ctx)
	for entry := range transfer.ListAhead(s.walk(".", nil, nil)) {
		isStarted := group.Go(entry.Version.SizeBytes, func() {
			result, err := s.compareFile(groupContext, entry, s.compareWithOptionalCount)
			isMissing := errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrWritten)
			switch {
			case hasMarker && (errors.Is(err, client.ErrWritten) || err == nil && result.Status == StatusChanged):
				result = newProblem(entry, StatusFailed, errOtherBytes)
			case err == nil:
			case group.StopUnlessFileError(err):
				return
			case isMissing && s.isTemporary(entry) && !hasMarker:
				result = newProblem(entry, StatusWaiting, errTemporaryName)
			case isMissing:
				result = newResult(entry, StatusPlanned, transfer.Result{})
			case isIncomplete(err):
				result = newProblem(entry, StatusWaiting, err)
			default:
				result = newProblem(entry, StatusFailed, err)
			}
			s.report(result)
		})
		if !isStarted {
			break
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if s.gate == nil && s.summary.Counts[StatusPlanned] > 0 {
		if _, _, err := s.planClaim(ctx, listingWithoutMarker); err != nil {
			return err
		}
	}
	if err := s.checkResults(); !errors.Is(err, client.ErrUnwritten) {
		return err
	}
	return nil
}

// planRun fails if NAME would refuse the present tree.
func (s *syncer) planRun(ctx context.Context) error {
	list, err := s.listRun(ctx, func(transfer.Entry, error) {})
	if err != nil {
		return ctx.Err() // plan reports each file that is incomplete or unreadable.
	}
	_, _, err = s.planClaim(ctx, list)
	return s.excuseRefusal(ctx, list, err)
}

// compareWithOptionalCount omits the number of copies if a chain cannot count them, as an upload does.
func (s *syncer) compareWithOptionalCount(ctx context.Context, tree transfer.Tree, entry transfer.Entry, name string) (transfer.Result, error) {
	result, err := s.Copier.CompareEntry(ctx, tree, entry, name)
	// Those two errors precede the count.
	if err != nil && !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrWritten) {
		result.Object, err = s.Copier.CompareContent(ctx, tree, entry, name)
	}
	return result, err
}
