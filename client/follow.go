package client

// This file is the source of a Cat with Follow, once that is current. The chains push the parts of known stream
// writers straight to the assembler. Every other record only starts a scan, which orders it among the other writers.

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/client/ordering"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// minScanInterval bounds the rate at which a busy prefix is listed.
	minScanInterval = 4 * time.Millisecond
	// A part that had a receipt, and is missing for lossCheckInterval, starts the scans that decide whether it is lost.
	lossCheckInterval = time.Second
)

// follower is the state of prefixReader.followChains.
type follower struct {
	*prefixReader
	subscription *subscription
	// needsScan is true if a record is visible that only a scan which starts from now on is sure to find.
	needsScan atomic.Bool
	// hasNewEpoch is true if a chain has changed its epoch since the running scan began, which may wait for another chain.
	hasNewEpoch atomic.Bool
	// The next scan continues one that isScanCanceled.
	cancelScan     context.CancelFunc
	isScanCanceled bool
	// scanResult is set when the running scan ends.
	isScanning bool
	scanResult atomic.Pointer[error]
	scanTime   time.Time
	// suspectedPart was missing at lossCheckTime.
	suspectedPart record.RequestID
	lossCheckTime time.Time
	// The lost parts were last read at retryTime, after the assembler had dropped retriedCopyCount copies.
	retryTime        time.Time
	retriedCopyCount uint64
	// gapCheckCounts has the gaps at gapCheckTime, and the number of checks in a row that have found each.
	gapCheckCounts map[record.RequestID]int
	gapCheckTime   time.Time
}

// followChains returns only an error. Scans run on a task of their own, so that a frame waits for no other chain.
func (r *prefixReader) followChains(ctx context.Context) error {
	f := &follower{prefixReader: r}
	r.scanner.isolatesChains = true
	r.output.isLive = true
	f.subscription = r.client.newSubscription(ctx, protocol.WatchRequest{Name: r.scanner.prefix + "/"}, &r.settings.outages, r.signal)
	f.subscription.onUnknownCursor = f.requestScan
	defer f.close()
	for {
		r.hasEvent.Store(false)
		f.subscription.watchNewChains(f.startChain)
		if err := f.subscription.checkFailure(); err != nil {
			return err
		}
		if err := f.collectScan(ctx); err != nil {
			return err
		}
		delay := f.startScanIfDue()
		if err := r.emitFrames(); err != nil {
			return err
		}
		if err := r.output.emitFetched(); err != nil {
			return err
		}
		if err := f.checkLostParts(); err != nil {
			return err
		}
		f.reportOpenGaps()
		// The output may have consumed the notification of an event.
		if !r.hasEvent.Load() {
			r.signal.Wait(context.Background(), min(delay, recheckInterval))
		}
	}
}

// reportOpenGaps warns once of each gap that lasts for Config.Timeout, if a waived loss may have had its part.
func (f *follower) reportOpenGaps() {
	now, report := f.client.runtime.Now(), f.settings.outages.report
	if report == nil || !f.hasWaivedLoss.Load() || now.Sub(f.gapCheckTime).Abs() < f.client.timeout {
		return
	}
	f.mutex.Lock()
	gaps := f.assembler.ListOpenGaps()
	f.mutex.Unlock()
	counts := map[record.RequestID]int{}
	for _, gap := range gaps {
		counts[gap] = f.gapCheckCounts[gap] + 1
		if counts[gap] == 2 {
			report(f.describeOpenGaps([]record.RequestID{gap}))
		}
	}
	f.gapCheckCounts, f.gapCheckTime = counts, now
}

func (f *follower) startChain(context.Context, uint32) (protocol.LogCursor, updateHandler, error) {
	return protocol.LogCursor{}, f.acceptUpdate, nil
}

// close waits for the running scan, which uses the merger.
func (f *follower) close() {
	f.subscription.close()
	for f.isScanning && f.scanResult.Load() == nil {
		f.signal.Wait(context.Background(), recheckInterval)
	}
}

func (f *follower) requestScan() {
	f.needsScan.Store(true)
	f.notifyOwner()
}

// acceptUpdate runs on a chain's task, and does not block.
func (f *follower) acceptUpdate(_ context.Context, update *chainUpdate) error {
	if update.NeedsListing {
		if update.interval.Start.Log != update.interval.End.Log {
			f.hasNewEpoch.Store(true)
		}
		f.requestScan()
	}
	for index := range update.Entries {
		found := ordering.NewRecord(update.Entries[index].Name, &update.Entries[index])
		isTaken, err := f.addKnownPart(found)
		if err != nil {
			return err
		}
		if isTaken {
			f.scanner.addPushedChunk(found.File, rangeset.Range{Start: found.Offset, End: found.Offset + found.Length})
		} else {
			f.requestScan()
		}
	}
	return nil
}

func (f *follower) collectScan(ctx context.Context) error {
	result := f.scanResult.Swap(nil)
	if result == nil {
		if f.isScanning && f.hasNewEpoch.Load() {
			f.isScanCanceled = true
			f.cancelScan()
		}
		return nil
	}
	f.isScanning = false
	f.cancelScan()
	if f.isScanCanceled && (errors.Is(*result, context.Canceled) || isOutage(*result)) {
		f.needsScan.Store(true)
		return nil
	}
	if *result != nil {
		return *result
	}
	return f.endScan(ctx)
}

// startScanIfDue returns the time after which it must be called again.
func (f *follower) startScanIfDue() (delay time.Duration) {
	runtime := f.client.runtime
	now := runtime.Now()
	if now.Sub(f.lossCheckTime).Abs() >= lossCheckInterval {
		suspected := f.findSuspectedPart()
		if suspected == f.suspectedPart && suspected.Sequence > 0 {
			f.needsScan.Store(true)
		}
		f.suspectedPart, f.lossCheckTime = suspected, now
	}
	if f.isScanning || !f.needsScan.Load() && !f.merger.HasPending() {
		return lossCheckInterval
	}
	if delay := minScanInterval - now.Sub(f.scanTime).Abs(); delay > 0 {
		return delay
	}
	f.needsScan.Store(false)
	f.hasNewEpoch.Store(false)
	f.isScanning, f.isScanCanceled, f.scanTime = true, false, now
	var ctx context.Context
	ctx, f.cancelScan = context.WithCancel(f.subscription.ctx)
	runtime.Go(func() {
		f.scanResult.Store(new(f.scanChains(ctx)))
		f.notifyOwner()
	})
	return lossCheckInterval
}
