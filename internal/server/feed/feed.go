// Package feed answers the requests of subscribers, which wait for the next records of a prefix or for new objects.
//
// While anyone subscribes, a member keeps its last committed records in memory. A subscriber that is further
// behind, or comes from another epoch, is sent to the index. So no subscriber has state beyond its one held
// request, and the index decides what seals, handovers and repairs mean. See journal/subscriptions.md.
package feed

import (
	"cmp"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	// The requests that expire within sweepInterval share one confirmation.
	sweepInterval = time.Second
	// After idleTimeout without a request, the recent records are dropped.
	idleTimeout = time.Minute
	// commitRecordTimeout is how long an answer waits for a stalled chain to record a commit.
	commitRecordTimeout = time.Second
	// maxWatchCount bounds the memory of held requests, which no pool covers.
	maxWatchCount = 1 << 15
	// entryOverheadBytes is about what an entry of a response has beside its name.
	entryOverheadBytes = 256
)

// Epochs fences requests. See epoch.Tracker.
type Epochs interface {
	View() *epoch.View
	Admit(requested cluster.EpochID) (*epoch.View, error)
	Confirm(view *epoch.View) error
	Subscribe() platform.Signal
	Unsubscribe(signal platform.Signal)
}

// Config holds the dependencies of a Feed.
type Config struct {
	// Name is the server's.
	Name   string
	Tasks  *platform.TaskGroup
	Epochs Epochs
}

// Feed is safe for concurrent use.
type Feed struct {
	Config

	// mutex is taken before that of a replica, and logFeed.mutex after it.
	mutex sync.Mutex
	// current is nil, or observes the latest replica that had a request.
	current *logFeed
}

// New returns a feed without subscribers.
func New(config Config) *Feed { return &Feed{Config: config} }

// logFeed serves the requests of one epoch.
type logFeed struct {
	*Feed
	view *epoch.View

	mutex           sync.Mutex
	recent          recentLog
	watchCount      int
	lastRequestTime time.Time
	isClosed        bool
}

// Watch answers an authorized request. It does not block. It calls authorize again before it answers. Unless
// includesSystem, it omits the names in record.SystemDirectory.
func (f *Feed) Watch(request *transport.Request, query protocol.WatchRequest, authorize func() error, includesSystem bool) {
	w := &watch{WatchRequest: query, request: request, authorize: authorize, includesSystem: includesSystem, arrivalTime: f.Tasks.Now(), start: query.After.Offset}
	f.Tasks.Go(func() {
		if err := f.admitWatch(w); err != nil {
			request.Fail(err)
		}
	})
}

func (f *Feed) admitWatch(w *watch) error {
	view, err := f.Epochs.Admit(w.Epoch)
	switch {
	case err != nil:
		return err
	case !view.Replica.MayServeBytes():
		return view.NewWrongEpochError("%s is behind the tail", f.Name)
	case view.History.Contradicts(w.After.Log):
		return protocol.Errorf(protocol.InvalidArgument, "the position names epoch %v, which is not in the history of chain %d", w.After.Log, view.Projection.Chain)
	case w.After.Log.Number > view.Projection.Epoch:
		// If this epoch is the latest, the position is from before a restore, or from another cluster.
		return cmp.Or(f.Epochs.Confirm(view), error(protocol.Errorf(protocol.InvalidArgument,
			"the position names epoch %v, but the history of chain %d ends with epoch %d", w.After.Log, view.Projection.Chain, view.Projection.Epoch)))
	}
	w.Epoch = view.Projection.ID()
	l := f.openLog(view)
	isWaiting, err := l.addWatch(w)
	if !isWaiting && err == nil {
		l.answerWatch(w)
	}
	return err
}

// openLog returns the feed of view, which is closed if that is outdated.
func (f *Feed) openLog(view *epoch.View) *logFeed {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.current != nil && f.current.view == view {
		return f.current
	}
	l := &logFeed{Feed: f, view: view, recent: recentLog{byDirectory: map[string][]*watch{}}, lastRequestTime: f.Tasks.Now()}
	if l.isClosed = view != f.Epochs.View(); l.isClosed {
		return l
	}
	start := view.Replica.ObserveCommits(l.observeBatch)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// Batches may have been observed already.
	l.recent.start, l.recent.end = max(l.recent.start, start), max(l.recent.end, start)
	f.current = l
	f.Tasks.Go(l.run)
	return l
}

func (l *logFeed) newClosedError() error {
	return l.Epochs.View().NewWrongEpochError("%s no longer watches epoch %d", l.Name, l.view.Projection.Epoch)
}

func (l *logFeed) addWatch(w *watch) (isWaiting bool, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.isClosed:
		return false, l.newClosedError()
	case l.watchCount >= maxWatchCount:
		return false, protocol.Errorf(protocol.Overloaded, "%s holds the requests of %d subscribers", l.Name, l.watchCount)
	}
	l.lastRequestTime = w.arrivalTime
	l.watchCount++
	return l.recent.addWatch(w), nil
}

// observeBatch implements replication.CommitObserver.
func (l *logFeed) observeBatch(entries []record.Entry, end uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.startAnswers(l.recent.addBatch(entries, end))
}

func (l *logFeed) startAnswers(watches []*watch) {
	for _, w := range watches {
		l.Tasks.Go(func() { l.answerWatch(w) })
	}
}

// answerWatch sends the records that are visible now, after a confirmation that starts later.
func (l *logFeed) answerWatch(w *watch) {
	l.mutex.Lock()
	response := l.recent.buildResponse(w)
	l.watchCount--
	l.mutex.Unlock()
	if err := l.confirmResponse(w, &response); err != nil {
		w.request.Fail(err)
		return
	}
	w.request.Reply(response.Append(nil), nil)
}

func (l *logFeed) confirmResponse(w *watch, response *protocol.WatchResponse) error {
	if w.request.Caller().IsCanceled() {
		return protocol.Errorf(protocol.Overloaded, "the request was canceled")
	}
	if err := l.Epochs.Confirm(l.view); err != nil {
		return err
	}
	if count := len(response.Entries); count > 0 {
		// A subscriber that finds its data stored takes that for a receipt.
		if end := response.Entries[count-1].Location.Batch.End; !l.view.Replica.WaitForCommitRecord(end, commitRecordTimeout) {
			return protocol.Errorf(protocol.Unavailable, "the commit of log offset %d of epoch %d was not recorded in time", end, l.view.Projection.Epoch)
		}
		if err := w.request.ReserveResponse(count * (len(response.Entries[0].Name) + entryOverheadBytes)); err != nil {
			return err
		}
	}
	return w.authorize()
}

// run answers the expired requests, until the epoch ends or no subscriber is left.
func (l *logFeed) run() {
	adopted := l.Epochs.Subscribe()
	defer l.Epochs.Unsubscribe(adopted)
	for l.sweepWatches() {
		adopted.Wait(l.Tasks.Context(), sweepInterval)
	}
	l.Feed.mutex.Lock()
	defer l.Feed.mutex.Unlock()
	if l.current == l {
		l.current = nil
	}
	if l.current == nil || l.current.view.Replica != l.view.Replica {
		l.view.Replica.ObserveCommits(nil)
	}
}

// sweepWatches reports whether l stays open. The confirmation fails for the requests of an epoch that has ended.
func (l *logFeed) sweepWatches() (isOpen bool) {
	now := l.Tasks.Now()
	hasEnded := l.Epochs.View() != l.view || !l.view.IsServing() || l.Tasks.IsStopped()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = hasEnded || l.watchCount == 0 && now.Sub(l.lastRequestTime).Abs() >= idleTimeout
	l.startAnswers(l.recent.takeAll(func(w *watch) bool {
		return hasEnded || now.Sub(w.arrivalTime).Abs() >= protocol.WatchHoldTime || w.request.Caller().IsCanceled()
	}))
	return !l.isClosed
}
