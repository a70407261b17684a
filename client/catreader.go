package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/client/assembly"
	"github.com/rivenmoor/chainstore/internal/client/ordering"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	minFollowInterval = 20 * time.Millisecond
	maxFollowInterval = 500 * time.Millisecond
	// followIdleRatio bounds the share of time that an idle Follow spends scanning, with pauses of up to maxFollowPause.
	followIdleRatio = 4
	maxFollowPause  = 5 * time.Second
)

// prefixReader is the state of one Cat. Records pass from a source through the merger, which orders
// different writers, and the assembler, which completes the frames of stream writers, to the output.
//
// A source gives each visible record once to addRecord. It calls emitFrames whenever it likes, and endScan
// after it has added everything that was visible on every chain at some time after the previous endScan.
type prefixReader struct {
	client    *Client
	settings  *catOptions
	scanner   *prefixScanner
	merger    *ordering.Merger
	assembler *assembly.Assembler
	output    *catOutput

	scanCount int
	// isCurrent is true once everything that had a receipt before the call has been emitted.
	isCurrent bool
	// isLossSuspected is true if another scan must decide whether a part is lost.
	isLossSuspected bool
	// hasNewParts is true if a part has bypassed the merger. The source resets it.
	hasNewParts bool
	// hasWaivedLoss is true if a listing has omitted the records of a waived loss.
	hasWaivedLoss atomic.Bool
}

// readPrefix emits the blobs and frames of prefix.
func (c *Client) readPrefix(ctx context.Context, prefix string, settings *catOptions, emit func(Blob) error) error {
	r := &prefixReader{
		client: c, settings: settings, scanner: newPrefixScanner(c, prefix), merger: ordering.NewMerger(settings.memoryBlobs),
		assembler: assembly.NewAssembler(settings.start.Writers), output: c.newCatOutput(ctx, settings, emit),
	}
	defer r.merger.Close()
	defer r.output.close()
	r.scanner.acceptsLoss = settings.acceptsLoss
	if err := c.checkStreamPrefix(ctx, r.scanner); err != nil {
		return err
	}
	if err := r.scanner.restorePosition(ctx, r.merger, &settings.start); err != nil {
		return err
	}
	return r.pollChains(WithLossReport(ctx, func() {
		r.hasWaivedLoss.Store(true)
		reportLoss(ctx, true)
	}))
}

// pollChains is the source that lists every chain, until the reader is current or, with Follow, fails.
func (r *prefixReader) pollChains(ctx context.Context) error {
	runtime := r.client.runtime
	var previousScanTime time.Duration
	for interval := minFollowInterval; ; {
		start := runtime.Now()
		r.hasNewParts = false
		if err := r.scanner.scan(ctx, r.merger, r.addRecord); err != nil {
			return err
		}
		scanTime := runtime.Now().Sub(start)
		if err := r.endScan(ctx); err != nil {
			return err
		}
		var delay time.Duration
		switch {
		case r.isCurrent && !r.isLossSuspected && !r.settings.isFollowing:
			return r.checkFinalGaps()
		case r.hasNewParts:
			delay = minFollowInterval - runtime.Now().Sub(start).Abs()
			interval = minFollowInterval
		case !r.merger.HasPending() && !r.isLossSuspected:
			// A single slow scan has waited for an outage, and says nothing about the cost of a scan.
			delay = max(interval, min(followIdleRatio*min(scanTime, previousScanTime), maxFollowPause))
			interval = min(2*interval, maxFollowInterval)
		case r.scanCount > 1:
			delay = minFollowInterval
			interval = minFollowInterval
		}
		previousScanTime = scanTime
		if err := r.client.sleep(ctx, delay); err != nil {
			return err
		}
	}
}

// addRecord does not block. A follower's next frame of a known stream writer waits for no other chain, so its parts
// bypass the merger, unless they need its temporary files.
func (r *prefixReader) addRecord(found ordering.Record) error {
	if found.IsPart() && r.settings.isFollowing && r.isCurrent && r.assembler.HasStarted(found.Request.Writer) && r.assembler.WaitingCount() < r.settings.memoryBlobs {
		r.hasNewParts = true
		return r.assembler.Add(found)
	}
	return r.scanner.addRecord(r.merger, found)
}

// emitFrames gives the output every frame that is complete. Those are emitted by output.flush at the latest.
func (r *prefixReader) emitFrames() error {
	for {
		group, err := r.assembler.TakeGroup()
		if group == nil {
			return err
		}
		if err := r.output.addGroup(group); err != nil {
			return err
		}
	}
}

// endScan emits what the merger releases, and fails if a part that had a receipt is lost.
func (r *prefixReader) endScan(ctx context.Context) error {
	if err := r.emitFrames(); err != nil {
		return err
	}
	err := r.merger.Advance(ctx, func(released ordering.Record) error {
		if !released.IsPart() {
			return r.output.addBlob(released)
		}
		if err := r.assembler.Add(released); err != nil {
			return err
		}
		return r.emitFrames()
	})
	if err != nil {
		return classifySortError(ctx, err)
	}
	if err := r.output.flush(); err != nil {
		return err
	}
	r.scanCount++
	// The blobs of the first scan have been emitted after the second, or else after the third.
	r.isCurrent = r.isCurrent || !r.merger.HasPending() || r.scanCount == 2 && !r.merger.HasDeferred() || r.scanCount == 3
	r.isLossSuspected, err = r.assembler.EndScan()
	return err
}

// checkFinalGaps fails if the read would end at a gap whose part may be among the records of a waived loss.
func (r *prefixReader) checkFinalGaps() error {
	if r.assembler.WaitingCount() == 0 || !r.hasWaivedLoss.Load() {
		return nil
	}
	failure := protocol.Errorf(ErrDataLost, "a stream writer of prefix %q has a gap, and a waived loss may have had that part", r.scanner.prefix)
	failure.HasUnidentifiedLoss = true
	return failure
}
