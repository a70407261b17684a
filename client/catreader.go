package client

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/client/assembly"
	"github.com/rivenmoor/chainstore/internal/client/ordering"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// rescanDelay precedes each scan of a Cat after its second.
	rescanDelay = 20 * time.Millisecond
	// maxNamedGaps bounds the gaps that one error lists.
	maxNamedGaps = 16
)

// prefixReader is the state of one Cat. Records pass from a source through the merger, which orders
// different writers, and the assembler, which completes the frames of stream writers, to the output.
//
// The task that called Cat owns it. With Follow, other tasks scan and add parts: see follower.
type prefixReader struct {
	client   *Client
	settings *catOptions
	scanner  *prefixScanner
	merger   *ordering.Merger
	output   *catOutput
	// filter is nil unless the reader may skip the blobs outside its time range.
	filter *ordering.TimeFilter
	// copies belongs to the task that uses merger.
	copies []copyPair
	// mutex guards assembler.
	mutex     sync.Mutex
	assembler *assembly.Assembler
	// omissions are reported once mutex is released.
	omissions []error
	// signal wakes the owner. It is also that of output, so hasEvent is set before it is notified.
	signal   platform.Signal
	hasEvent atomic.Bool

	scanCount int
	// isCurrent is true once everything that had a receipt before the call has been emitted.
	isCurrent bool
	// isLossSuspected is true if another scan must decide whether a part is lost.
	isLossSuspected bool
	// hasWaivedLoss is true if a listing has omitted the records of a waived loss.
	hasWaivedLoss atomic.Bool
}

// readPrefix emits the blobs and frames of prefix.
func (c *Client) readPrefix(ctx context.Context, prefix string, settings *catOptions, emit func(Blob) error) error {
	r := &prefixReader{client: c, settings: settings, assembler: assembly.NewAssembler(settings.start.Writers), output: c.newCatOutput(ctx, settings, emit)}
	r.signal = r.output.batches.signal
	r.assembler.WriterLimit, r.assembler.MemoryLimit = settings.positionWriters, settings.memoryBlobs
	defer r.output.close()
	defer r.closeAssembler()
	if settings.acceptsLoss {
		r.assembler.SkipsLostParts = true
		r.assembler.OnOmission = func(err error) { r.omissions = append(r.omissions, err) }
		r.output.maySkipPart = r.hasReceipt
	}
	// A follower waits out only the outages of a cluster that it has reached.
	if _, err := c.startOperation(ctx).waitForMap(0); err != nil {
		return err
	}
	if err := settings.runRequests(ctx, c, func() error { return r.prepareScans(ctx, prefix) }); err != nil {
		return err
	}
	defer r.merger.Close()
	callerContext := ctx
	ctx = WithLossReport(ctx, func() {
		r.hasWaivedLoss.Store(true)
		reportLoss(callerContext, true)
	})
	for !r.isCurrent || r.isLossSuspected {
		if err := r.readNextScan(ctx); err != nil {
			return err
		}
	}
	if settings.isFollowing {
		return r.followChains(ctx)
	}
	if err := r.output.retryLostParts(); err != nil {
		return err
	}
	if len(r.output.lostParts) > 0 {
		return r.output.lostParts[0].loss
	}
	return r.checkFinalGaps()
}

// prepareScans creates the scanner and the merger. It may be repeated after a failure.
func (r *prefixReader) prepareScans(ctx context.Context, prefix string) error {
	r.scanner = newPrefixScanner(r.client, prefix)
	r.scanner.acceptsLoss = r.settings.acceptsLoss
	if err := r.client.checkStreamPrefix(ctx, r.scanner); err != nil {
		return err
	}
	r.merger = ordering.NewMerger(r.settings.memoryBlobs)
	err := r.scanner.restorePosition(ctx, r.merger, &r.settings.start)
	if err == nil {
		err = r.recallWriters(ctx)
	}
	if err != nil {
		r.merger.Close()
		return err
	}
	r.merger.OnCopy = r.addCopy
	// A follower could have to list the skipped blobs again for each new one, and those of a position are in the merger already.
	if !r.settings.times.IsUnbounded() && !r.settings.isFollowing && len(r.settings.start.Files) == 0 {
		r.filter = ordering.NewTimeFilter(r.settings.times)
	}
	return nil
}

// recallWriters precedes the first scan, when the scanned chunks are those of the position.
func (r *prefixReader) recallWriters(ctx context.Context) error {
	return r.assembler.RecallWriters(r.settings.memoryBlobs, func(visit func(record.RequestID)) error {
		return r.scanner.listScannedChunks(ctx, r.scanner.listWholeSpans(), true, func(part ordering.Record) error {
			visit(part.Request)
			return nil
		})
	})
}

func (r *prefixReader) readNextScan(ctx context.Context) error {
	if r.scanCount > 1 {
		if err := r.client.sleep(ctx, rescanDelay); err != nil {
			return err
		}
	}
	if err := r.scanChains(ctx); err != nil {
		return err
	}
	if err := r.endScan(ctx); err != nil {
		return err
	}
	return r.output.flush()
}

// scanChains adds every record that is visible on any chain, and that no earlier scan has found.
func (r *prefixReader) scanChains(ctx context.Context) error {
	mayBypassMerger := r.settings.isFollowing && r.isCurrent
	addRecord := func(found ordering.Record) error {
		if mayBypassMerger {
			if isTaken, err := r.addKnownPart(found); isTaken {
				return err
			}
		}
		if r.scanner.isCopyOfLostBlob(&found) {
			r.addCopy(&ordering.Record{}, &found)
			return nil
		}
		if r.filter != nil && !r.filter.Admit(&found) {
			return nil
		}
		return r.scanner.addRecord(r.merger, found)
	}
	err := r.settings.runRequests(ctx, r.client, func() error { return r.scanner.scan(ctx, r.merger, addRecord) })
	if err != nil || r.filter == nil {
		return err
	}
	return r.addSkippedCopies(ctx)
}

// addSkippedCopies gives the merger the skipped records that may be earlier copies of what the latest scan has selected.
func (r *prefixReader) addSkippedCopies(ctx context.Context) error {
	defer r.filter.EndScan()
	if !r.filter.NeedsSkippedRecords() {
		return nil
	}
	err := r.scanner.listScannedChunks(ctx, r.scanner.listWholeSpans(), false, func(skipped ordering.Record) error {
		if !r.filter.Readmit(&skipped) {
			return nil
		}
		return r.scanner.addRecord(r.merger, skipped)
	})
	if err != nil {
		return err
	}
	return r.scanner.addKeyCopies(ctx, r.merger)
}

// addKnownPart takes a part of a stream writer that has had a frame, since its next frame waits for no other
// writer. It leaves a large backlog to the merger's temporary files. Any task may call it, and it does not block.
func (r *prefixReader) addKnownPart(found ordering.Record) (isTaken bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !found.IsPart() || !r.assembler.HasStarted(found.Request.Writer) || r.assembler.WaitingCount() >= r.settings.memoryBlobs {
		return false, nil
	}
	defer r.notifyOwner()
	return true, r.assembler.Add(found)
}

func (r *prefixReader) notifyOwner() {
	r.hasEvent.Store(true)
	r.signal.Notify()
}

func (r *prefixReader) findSuspectedPart() record.RequestID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.assembler.FindSuspectedPart()
}

func (r *prefixReader) hasReceipt(part record.RequestID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.assembler.HasReceipt(part)
}

// emitFrames gives the output every frame that is complete. Those are emitted by output.flush at the latest.
func (r *prefixReader) emitFrames() error {
	for {
		r.mutex.Lock()
		group, err := r.assembler.TakeGroup()
		isRetirementDue := r.assembler.IsRetirementDue()
		r.mutex.Unlock()
		for ; len(r.omissions) > 0; r.omissions = r.omissions[1:] {
			r.settings.reportOmission(r.omissions[0])
		}
		if group == nil && err == nil && isRetirementDue && len(r.output.lostParts) == 0 {
			return r.retireWriters()
		}
		if group == nil {
			return err
		}
		if err := r.output.addGroup(group); err != nil {
			return err
		}
		if err := r.output.limitDeferred(); err != nil {
			return err
		}
	}
}

// retireWriters does nothing while frames are deferred, since the successors of their writers must be deferred too.
func (r *prefixReader) retireWriters() error {
	if err := r.output.flush(); err != nil || len(r.output.lostParts) > 0 {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.assembler.RetireIdleWriters(r.settings.memoryBlobs)
	return nil
}

// closeAssembler may precede the end of a chain's task.
func (r *prefixReader) closeAssembler() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.assembler.Close()
}

// endScan emits what the merger releases, and fails if a part that had a receipt is lost.
func (r *prefixReader) endScan(ctx context.Context) error {
	if err := r.emitFrames(); err != nil {
		return err
	}
	err := r.merger.Advance(ctx, func(released ordering.Record) error {
		if !released.IsPart() {
			return r.output.addBlob(released, &r.copies)
		}
		r.mutex.Lock()
		err := r.assembler.Add(released)
		r.mutex.Unlock()
		if err != nil {
			return err
		}
		return r.emitFrames()
	})
	if err != nil {
		return classifySortError(ctx, err)
	}
	r.scanCount++
	// The blobs of the first scan have been emitted after the second, or else after the third.
	r.isCurrent = r.isCurrent || !r.merger.HasPending() || r.scanCount == 2 && !r.merger.HasDeferred() || r.scanCount == 3
	r.mutex.Lock()
	r.isLossSuspected, err = r.assembler.EndScan()
	r.mutex.Unlock()
	if err != nil {
		// The frames before the gap come first.
		return cmp.Or(r.output.flush(), err)
	}
	return r.emitFrames()
}

// checkFinalGaps fails if the read would end at a gap whose part may be among the records of a waived loss.
func (r *prefixReader) checkFinalGaps() error {
	if r.assembler.WaitingCount() == 0 || !r.hasWaivedLoss.Load() {
		return nil
	}
	return r.describeOpenGaps(r.assembler.ListOpenGaps())
}

func (r *prefixReader) describeOpenGaps(gaps []record.RequestID) error {
	var names strings.Builder
	for _, gap := range gaps[:min(len(gaps), maxNamedGaps)] {
		fmt.Fprintf(&names, "; the frames of writer %x from part %d on are withheld", gap.Writer, gap.Sequence)
	}
	failure := protocol.Errorf(ErrDataLost, "a stream writer of prefix %q has a gap, and a waived loss may have had that part%s", r.scanner.prefix, &names)
	failure.HasUnidentifiedLoss = true
	return failure
}
