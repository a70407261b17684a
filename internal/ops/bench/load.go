package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/client"
)

// preparationConcurrency keeps the connection rate below the listen backlog.
const preparationConcurrency = 256

// Result describes a whole run. Errors includes the failed reads of the verification.
type Result struct {
	Statistics
	// FollowStatistics is nil without followers.
	*FollowStatistics
	// Verified is the number of acknowledged appends that were read back and compared.
	Verified uint64 `json:"verified"`
	// Mismatches counts the blobs that any read returned wrong or as unwritten.
	Mismatches uint64 `json:"mismatches"`
	// FirstFailure describes the first error or mismatch.
	FirstFailure string `json:"first_failure,omitempty"`
}

// Err returns an error if the run had errors or mismatches.
func (r *Result) Err() error {
	if r.Errors == 0 && r.Mismatches == 0 {
		return nil
	}
	return fmt.Errorf("errors=%d mismatches=%d; the first: %s", r.Errors, r.Mismatches, r.FirstFailure)
}

// Load is a running load. It is safe for concurrent use.
type Load struct {
	config        Config
	profile       profile
	payloads      *payloadGenerator
	prefixes      *prefixTable
	appendOptions []client.AppendOption
	clients       []*client.Client
	connections   []*connection
	meter         *meter
	// streams is nil without Config.IsStream.
	streams *streamLoad

	sentBytes    atomic.Uint64
	mismatches   atomic.Uint64
	firstFailure atomic.Pointer[string]

	// stopTime is set before isStopped, and endTime before done is closed.
	stopOnce          sync.Once
	isStopped         atomic.Bool
	stopped, done     chan struct{}
	stopTime, endTime time.Time
}

// Start connects every client, writes the data set of a read-only load, and
// begins the timed interval. The end of ctx aborts the load.
func Start(ctx context.Context, config Config) (*Load, error) {
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrInvalidArgument, err)
	}
	parent := cmp.Or(config.Prefix, fmt.Sprintf("bench/%08x", rand.Uint32()))
	l := &Load{
		config:   config,
		payloads: newPayloadGenerator(),
		prefixes: newPrefixTable(parent, cmp.Or(config.Prefixes, config.Connections), config.Connections, config.Zipf),
		stopped:  make(chan struct{}),
		done:     make(chan struct{}),
	}
	l.profile, _ = findProfile(config.Profile) // The name was validated.
	if config.Pin {
		l.appendOptions = []client.AppendOption{client.Pinned()}
	}
	if err := l.prepare(ctx); err != nil {
		l.closeConnections()
		return nil, err
	}
	l.meter = newMeter()
	go l.generate(ctx)
	return l, nil
}

func (l *Load) prepare(ctx context.Context) (err error) {
	if l.clients, err = openClients(l.config.NewClient, l.config.Connections); err != nil {
		return err
	}
	for index, opened := range l.clients {
		l.connections = append(l.connections, &connection{load: l, index: index, client: opened})
	}
	if err := l.prepareBareWriters(ctx); err != nil {
		return err
	}
	if l.config.isReadOnly() {
		if err := l.writeDataSet(ctx); err != nil {
			return err
		}
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(preparationConcurrency)
	if l.config.IsStream {
		group.Go(func() error { return l.prepareStreams(ctx) })
	} else {
		for _, c := range l.connections {
			group.Go(func() error { return c.warmUp(groupContext) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	runtime.GC() // The garbage of the handshakes would start a collection in the timed interval.
	if l.config.BeforeTiming == nil {
		return nil
	}
	return l.config.BeforeTiming(ctx)
}

// writeDataSet writes Config.DataSetBytes and gives each connection an adjacent
// part to read, which keeps the number of its sockets small.
func (l *Load) writeDataSet(ctx context.Context) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(min(preparationConcurrency, (256<<20)/l.profile[0].sizeBytes))
	for index, sentBytes := 0, uint64(0); sentBytes < l.config.DataSetBytes && groupContext.Err() == nil; index++ {
		c := l.connections[index%len(l.connections)]
		sizeBytes := l.profile.drawSize()
		sentBytes += uint64(sizeBytes)
		group.Go(func() error {
			stored, _, err := c.appendBlob(groupContext, sizeBytes)
			c.keepBlob(stored, 1)
			return err
		})
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	runs := groupBlobRuns(l.collectBlobs(), int64(l.config.ReadBytes))
	for index, c := range l.connections {
		start, end := index*len(runs)/len(l.connections), (index+1)*len(runs)/len(l.connections)
		c.dataSet = runs[start:max(end, start+1)]
	}
	return nil
}

func (l *Load) generate(ctx context.Context) {
	defer context.AfterFunc(ctx, l.Stop)()
	var loops sync.WaitGroup
	if l.config.Duration > 0 {
		loops.Go(func() {
			l.waitUntil(l.meter.start.Add(l.config.Duration))
			l.Stop()
		})
	}
	if l.config.LargeBlobRate > 0 {
		loops.Go(func() { l.runOpenLoop(ctx, l.config.LargeBlobRate, func() int { return largeBlobBytes }) })
	}
	if l.config.IsStream {
		for _, w := range l.streams.writers {
			loops.Go(w.run)
		}
	} else if perSecond := l.config.Rate; perSecond > 0 {
		if !l.config.isReadOnly() {
			perSecond /= 1 - l.config.ReadFraction
		}
		loops.Go(func() { l.runOpenLoop(ctx, perSecond, l.drawOperationSize) })
	} else {
		for _, c := range l.connections {
			for range max(l.config.InFlight, 1) {
				loops.Go(func() { l.runClosedLoop(ctx, c) })
			}
		}
	}
	loops.Wait()
	l.endTime = time.Now()
	l.closeConnections()
	close(l.done)
}

// Stop ends the timed interval. Operations in flight still complete and count.
func (l *Load) Stop() {
	l.stopOnce.Do(func() {
		l.stopTime = time.Now()
		l.isStopped.Store(true)
		close(l.stopped)
	})
}

// Done is closed once the timed interval and its last operation have ended.
func (l *Load) Done() <-chan struct{} { return l.done }

// Sample returns the statistics since the previous call, or since the start.
func (l *Load) Sample() Statistics {
	end := time.Now()
	select {
	case <-l.done:
		end = l.endTime
	default:
	}
	statistics, _ := l.meter.sample(end)
	return statistics
}

// Finish waits for Done and verifies the acknowledged appends. Failed
// operations are reported in the Result, not as an error.
func (l *Load) Finish(ctx context.Context) (Result, error) {
	<-l.done
	var result Result
	_, result.Statistics = l.meter.sample(l.endTime)
	if l.config.isReadOnly() && result.Appends == 0 {
		result.MaxGapMilliseconds = 0
	}
	verify := l.verifyBlobs
	if l.config.IsStream {
		verify = func(ctx context.Context) (uint64, uint64, error) { return l.streams.finish(ctx, &result) }
	}
	verified, failedReads, err := verify(ctx)
	result.Verified = verified
	result.Mismatches = l.mismatches.Load()
	result.Errors += failedReads
	if failure := l.firstFailure.Load(); failure != nil {
		result.FirstFailure = *failure
	}
	return result, err
}

func (l *Load) reportFailure(err error) {
	if l.firstFailure.Load() == nil {
		l.firstFailure.CompareAndSwap(nil, new(err.Error()))
	}
}

func (l *Load) closeConnections() {
	closeClients(l.clients)
	for _, c := range l.connections {
		if c.bare != nil {
			c.bare.disconnect()
		}
	}
}

// openClients returns the clients that it opened, also after an error.
func openClients(newClient func() (*client.Client, error), count int) ([]*client.Client, error) {
	clients := make([]*client.Client, 0, count)
	for range count {
		opened, err := newClient()
		if err != nil {
			return clients, err
		}
		clients = append(clients, opened)
	}
	return clients, nil
}

func closeClients(clients []*client.Client) {
	for _, opened := range clients {
		opened.Close()
	}
}
