package scenario

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/ops/bench"
	"github.com/rivenmoor/chainstore/internal/ops/history"
)

const (
	// loadPrefix is the parent of the prefixes whose copies are counted.
	loadPrefix    = "load"
	loadBlobBytes = 4 << 10
	// verifyInterval keeps the read-back short on a limited cluster.
	verifyInterval = 20
	// maxUnreceiptedPercent bounds the stored blobs without a receipt, relative to the receipts.
	maxUnreceiptedPercent = 1
)

type timedAppend struct {
	start, end  time.Time
	err         error
	hasDeadline bool
}

// timeline holds the appends of open loops. Its other methods are called after the loops have ended.
type timeline struct {
	testbed *Testbed
	mutex   sync.Mutex
	appends []timedAppend
}

// openLoop is a load that does not slow down when its appends do.
type openLoop struct {
	name             string
	clientCount      int
	appendsPerSecond float64
	// appendTimeout is zero for appends without a deadline.
	appendTimeout time.Duration
}

// runOpenLoop calls during while load runs, and waits for its last append. Every append is
// added to l and to the history.
func (l *timeline) runOpenLoop(ctx context.Context, load openLoop, during func(*bench.Load) error) error {
	config := bench.Config{
		Profile: "4k", Prefix: loadPrefix + "/" + load.name, Connections: load.clientCount, Rate: load.appendsPerSecond,
		AppendTimeout: load.appendTimeout, VerifyEvery: verifyInterval,
		OnAppend: func(ended bench.Append) { l.addAppend(ended, load.appendTimeout > 0) },
	}
	_, err := l.testbed.RunLoad(ctx, config, during)
	return err
}

func (l *timeline) addAppend(ended bench.Append, hasDeadline bool) {
	l.testbed.addOperation(ended.Operation())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.appends = append(l.appends, timedAppend{ended.Start, ended.End, ended.Err, hasDeadline})
}

func (l *timeline) countAppends(isCounted func(timedAppend) bool) (count int) {
	for _, appended := range l.appends {
		if isCounted(appended) {
			count++
		}
	}
	return count
}

// countPending returns the number of appends in flight at moment.
func (l *timeline) countPending(moment time.Time) int {
	return l.countAppends(func(a timedAppend) bool { return a.start.Before(moment) && a.end.After(moment) })
}

// computeGoodput returns the receipts per second from start to end.
func (l *timeline) computeGoodput(start, end time.Time) float64 {
	receiptCount := l.countAppends(func(a timedAppend) bool { return a.err == nil && a.end.After(start) && a.end.Before(end) })
	return float64(receiptCount) / end.Sub(start).Seconds()
}

// computeLatency returns a quantile of the latency of the appends that started from start to end, or 0 if there are none.
func (l *timeline) computeLatency(start, end time.Time, quantile float64) time.Duration {
	var latencies []time.Duration
	for _, appended := range l.appends {
		if appended.start.After(start) && appended.start.Before(end) {
			latencies = append(latencies, appended.end.Sub(appended.start))
		}
	}
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[int(quantile*float64(len(latencies)-1))]
}

// logIntervals logs the goodput, the backlog and the latency from start to end.
func (l *timeline) logIntervals(start, end time.Time) {
	const interval = 2 * time.Second
	for from := start; from.Before(end); from = from.Add(interval) {
		to := from.Add(interval)
		l.testbed.options.Logger.Info("interval", "end_s", to.Sub(start).Seconds(), "receipts_per_s", int(l.computeGoodput(from, to)), "pending", l.countPending(to),
			"p50_ms", l.computeLatency(from, to, 0.5).Milliseconds(), "p99_ms", l.computeLatency(from, to, 0.99).Milliseconds(), "max_ms", l.computeLatency(from, to, 1).Milliseconds())
	}
}

func (l *timeline) countFailures() int {
	return l.countAppends(func(a timedAppend) bool { return a.err != nil })
}

// reportSuccess adds the figures of a load in which every append must succeed in time.
func (l *timeline) reportSuccess(report *Report) {
	report.add(newFigure("failed_appends", l.countFailures()).atMost(0),
		newFigure("slowest_append_s", l.computeLatency(time.Time{}, time.Now(), 1).Seconds()).atMost(history.RecoveryTimeout.Seconds()))
}

func (l *timeline) reportCopies(ctx context.Context, report *Report, maxPercent float64) error {
	return l.testbed.reportCopies(ctx, report, len(l.appends)-l.countFailures(), maxPercent)
}

// reportCopies compares the number of blobs that are stored below loadPrefix with receiptCount.
func (t *Testbed) reportCopies(ctx context.Context, report *Report, receiptCount int, maxPercent float64) error {
	storedCount := 0
	for file, err := range t.admin.ListFiles(ctx, loadPrefix) {
		if err != nil {
			return err
		}
		storedCount += int(file.Size / loadBlobBytes)
	}
	report.add(newFigure("receipts", receiptCount), newFigure("stored_blobs", storedCount).atLeast(float64(receiptCount)),
		newFigure("copies_without_receipt_percent", 100*float64(storedCount-receiptCount)/float64(receiptCount)).atMost(maxPercent))
	return nil
}
