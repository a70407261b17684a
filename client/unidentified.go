package client

import (
	"context"
	"errors"
)

// An unidentified loss is one of records together with their names, so that no server can say which objects or
// blobs are missing. Requests that depend on it fail with ErrDataLost until an operator waives it. From then on
// its names count as absent, and such answers are flagged. Its byte ranges never count as unwritten.

type lossReportKey struct{}

// WithLossReport returns a context whose operations call report if their answer may omit records of a waived
// unidentified loss: a listing, Cat with AllowIncomplete, and a lookup that fails with ErrNotFound. A listing calls it
// before its first entry, unless the waiver is given later. It may be called repeatedly and concurrently, and must not block.
func WithLossReport(ctx context.Context, report func()) context.Context {
	return context.WithValue(ctx, lossReportKey{}, report)
}

// HasUnidentifiedLoss reports whether err is due to a waived unidentified loss. With ErrNotFound
// the object may have been among its records, and with ErrDataLost the requested bytes.
func HasUnidentifiedLoss(err error) bool {
	failure, hasCode := errors.AsType[*Error](err)
	return hasCode && failure.HasUnidentifiedLoss
}

// AllowIncomplete lets Cat omit the blobs of a waived unidentified loss. Any of
// them may be of the prefix, so without this option Cat fails with ErrDataLost. It also omits lost frames: see ReportOmissions.
// With ResumeFrom, Cat can repeat a plain append whose returned copy is lost, if its second copy appeared only
// after the position's last blob, and that is more than 256 blobs later.
func AllowIncomplete() CatOption { return func(o *catOptions) { o.acceptsLoss = true } }

// AllowIncompleteChunks is AllowIncomplete for ListChunks. Other listings need no option.
func AllowIncompleteChunks() ListOption { return func(o *listOptions) { o.acceptsLoss = true } }

func reportLoss(ctx context.Context, hasUnidentifiedLoss bool) {
	if !hasUnidentifiedLoss {
		return
	}
	if report, isSet := ctx.Value(lossReportKey{}).(func()); isSet {
		report()
	}
}
