package bench

// This file replaces the appends of each connection with the frames of one stream writer.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/client"
)

const (
	// A frame's number has its connection above frameIndexBits, and its index in that stream below.
	frameIndexBits = 44
	// The product of these is 1 modulo 2^64. A payload's ID is its frame's number times frameIDFactor, plus a seed.
	frameIDFactor, frameNumberFactor = 0x9e3779b97f4a7c15, 0xf1de83e19937733d
	// The streams share maxOutstandingBytes, but each has a window of at least minWindowBytes.
	minWindowBytes = 1 << 20
	// followerTimeout is how long a follower may receive nothing once the streams have ended.
	followerTimeout = 30 * time.Second
	// verifiedPrefixCount prefixes are read back at once.
	verifiedPrefixCount = 8
)

// FollowStatistics has the times from the scheduled start of a frame until a follower has received it.
type FollowStatistics struct {
	FollowP50Milliseconds float64 `json:"follow_p50_ms"`
	FollowP99Milliseconds float64 `json:"follow_p99_ms"`
	FollowMaxMilliseconds float64 `json:"follow_max_ms"`
}

func (c *Config) validateStreams() error {
	switch {
	case !c.IsStream && c.Followers != 0:
		return errors.New("followers need stream")
	case c.IsStream && (c.ReadFraction != 0 || c.LargeBlobRate != 0 || c.InFlight != 0 || c.Pin || c.OnAppend != nil):
		return errors.New("stream excludes read-fraction, large-blob-rate, in-flight, pin and history")
	}
	return checkRange("followers", c.Followers, 0, maxConnections)
}

// streamLoad is the part of a Load with Config.IsStream.
type streamLoad struct {
	*Load
	seed      uint64
	writers   []*frameWriter
	followers []*follower
	// prefixNames are those that have a writer.
	prefixNames []string
	// cancel ends the streams and the followers.
	cancel context.CancelFunc
}

// frameWriter is the stream of one connection. Its frame 0 is untimed.
type frameWriter struct {
	load   *streamLoad
	index  int
	prefix string
	stream *client.Stream
	// pool is nil, or a copy of the generator's that takes the stamps of one frame at a time.
	pool []byte

	mutex             sync.Mutex
	frames            []writtenFrame
	acknowledgedCount atomic.Int64
}

type writtenFrame struct {
	// scheduled counts from the start of the timed interval.
	scheduled time.Duration
	sizeBytes int
}

// prepareStreams returns once each stream has stored its first frame, and each follower has received those.
func (l *Load) prepareStreams(ctx context.Context) (err error) {
	s := &streamLoad{Load: l, seed: rand.Uint64()}
	l.streams = s
	ctx, s.cancel = context.WithCancel(ctx)
	var group errgroup.Group
	group.SetLimit(preparationConcurrency)
	for _, c := range l.connections {
		w := &frameWriter{load: s, index: c.index, prefix: l.prefixes.choosePrefix(c.index)}
		s.writers = append(s.writers, w)
		s.prefixNames = append(s.prefixNames, w.prefix)
		group.Go(func() error { return w.open(ctx, c.client) })
	}
	slices.Sort(s.prefixNames)
	s.prefixNames = slices.Compact(s.prefixNames)
	err = group.Wait()
	for index := 0; index < l.config.Followers && err == nil; index++ {
		err = s.startFollower(ctx, s.prefixNames[index%len(s.prefixNames)])
	}
	if err = cmp.Or(err, s.waitForFollowers()); err != nil {
		s.cancel()
	}
	return err
}

func (w *frameWriter) open(ctx context.Context, store *client.Client) (err error) {
	windowBytes := min(max(maxOutstandingBytes/w.load.config.Connections, minWindowBytes), client.DefaultStreamWindowBytes)
	if w.stream, err = store.OpenStream(ctx, w.prefix, client.StreamConfig{WindowBytes: windowBytes, OnAcknowledgment: w.recordAcknowledgments}); err != nil {
		return err
	}
	return cmp.Or(w.writeFrame(writtenFrame{sizeBytes: stampInterval}), w.stream.Flush())
}

func (w *frameWriter) writeFrame(frame writtenFrame) error {
	w.mutex.Lock()
	number := uint64(w.index)<<frameIndexBits | uint64(len(w.frames))
	w.frames = append(w.frames, frame)
	w.mutex.Unlock()
	id := number*frameIDFactor + w.load.seed
	if frame.sizeBytes == largeBlobBytes {
		return w.writeFromPool(id)
	}
	payload := w.load.payloads.generate(id, frame.sizeBytes)
	defer payload.Release()
	return w.stream.WriteFrame(payload.Bytes)
}

// writeFromPool writes a large frame that is already in memory, as a camera's is. A copy by this task would limit the rate.
func (w *frameWriter) writeFromPool(id uint64) error {
	shared := w.load.payloads.pool
	if w.pool == nil {
		w.pool = slices.Clone(shared)
	}
	start := int(id % poolBytes)
	for offset := start; offset < start+largeBlobBytes; offset += stampInterval {
		binary.LittleEndian.PutUint64(w.pool[offset:], id)
	}
	err := w.stream.WriteFrame(w.pool[start:][:largeBlobBytes])
	for offset := start; offset < start+largeBlobBytes; offset += stampInterval {
		copy(w.pool[offset:][:stampBytes], shared[offset:])
	}
	return err
}

// listFrames returns the frames that were written so far. They never change.
func (w *frameWriter) listFrames() []writtenFrame {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.frames
}

func (w *frameWriter) recordAcknowledgments(acknowledgments []client.Acknowledgment) error {
	frames, now := w.listFrames(), time.Now()
	for _, acknowledged := range acknowledgments {
		if acknowledged.Frame > 0 {
			frame, meter := frames[acknowledged.Frame], w.load.meter
			copies := slices.MinFunc(acknowledged.Receipts, func(a, b client.Receipt) int { return a.Copies - b.Copies }).Copies
			meter.recordAppend(w.index, frame.sizeBytes, copies, meter.start.Add(frame.scheduled), now)
		}
	}
	w.acknowledgedCount.Add(int64(len(acknowledgments)))
	return nil
}

// run writes frames as fast as the window allows, or at the connection's share of Config.Rate.
func (w *frameWriter) run() {
	l := w.load
	var err error
	for count := w.index; err == nil; count += len(l.writers) {
		frame := writtenFrame{time.Since(l.meter.start), l.profile.drawSize()}
		if l.config.Rate > 0 {
			frame.scheduled = time.Duration(float64(count) / l.config.Rate * float64(time.Second))
		}
		if l.config.Duration > 0 && frame.scheduled >= l.config.Duration || !l.waitUntil(l.meter.start.Add(frame.scheduled)) || !l.admitBytes(frame.sizeBytes) {
			break
		}
		err = w.writeFrame(frame)
	}
	if err := cmp.Or(err, w.stream.Close()); err != nil {
		l.meter.recordError(w.index)
		l.reportFailure(fmt.Errorf("stream to %q: %w", w.prefix, err))
	}
}

// frameChecker requires the frames of each writer of a prefix once, in order and with their bytes.
type frameChecker struct {
	load   *streamLoad
	prefix string
	// nextIndexes has the next frame of each connection.
	nextIndexes map[int]int
	frameCount  atomic.Int64
}

var errWrongFrame = errors.New("a frame is repeated, out of order or has other bytes")

// checkFrames calls observe for each timed frame that Cat returns with options.
func (c *frameChecker) checkFrames(ctx context.Context, store *client.Client, observe func(writtenFrame), options ...client.CatOption) error {
	s := c.load
	c.nextIndexes = map[int]int{}
	for blob, err := range store.Cat(ctx, c.prefix, append(options, client.ReuseData())...) {
		if err != nil {
			return fmt.Errorf("cat %q: %w", c.prefix, err)
		}
		var stamp [stampBytes]byte
		copy(stamp[:], blob.Data)
		id := binary.LittleEndian.Uint64(stamp[:])
		number := (id - s.seed) * frameNumberFactor
		connection, index := int(number>>frameIndexBits), int(number%(1<<frameIndexBits))
		var frames []writtenFrame
		if connection < len(s.writers) {
			frames = s.writers[connection].listFrames()
		}
		// An earlier run may have used the prefix. A frame of this run with a damaged ID shows as a gap.
		if index >= len(frames) {
			continue
		}
		if index != c.nextIndexes[connection] || len(blob.Data) != frames[index].sizeBytes || !s.payloads.matches(id, blob.Data) {
			return fmt.Errorf("%w at offset %d of file %q", errWrongFrame, blob.Offset, blob.File)
		}
		if index > 0 {
			observe(frames[index])
		}
		c.nextIndexes[connection]++
		c.frameCount.Add(1)
	}
	if actual, expected := c.frameCount.Load(), s.countAcknowledged(c.prefix); actual < expected {
		return fmt.Errorf("%w: prefix %q has %d frames, expected %d", errWrongFrame, c.prefix, actual, expected)
	}
	return nil
}

func (s *streamLoad) countAcknowledged(prefix string) (count int64) {
	for _, w := range s.writers {
		if w.prefix == prefix {
			count += w.acknowledgedCount.Load()
		}
	}
	return count
}

// follower is an independent client that follows one prefix.
type follower struct {
	frameChecker
	lags latencyHistogram
	// err is set before done is closed.
	err  error
	done chan struct{}
}

func (s *streamLoad) startFollower(ctx context.Context, prefix string) error {
	store, err := s.config.NewClient()
	if err != nil {
		return err
	}
	f := &follower{frameChecker: frameChecker{load: s, prefix: prefix}, lags: newLatencyHistogram(), done: make(chan struct{})}
	s.followers = append(s.followers, f)
	go func() {
		defer close(f.done)
		defer store.Close()
		f.err = f.checkFrames(ctx, store, func(frame writtenFrame) { f.lags.record(time.Since(s.meter.start) - frame.scheduled) }, client.Follow())
	}()
	return nil
}

// waitForFollowers returns once every follower has received the acknowledged frames.
func (s *streamLoad) waitForFollowers() error {
	for _, f := range s.followers {
		expected := s.countAcknowledged(f.prefix)
		for count, progressTime := int64(0), time.Now(); count < expected; {
			if latest := f.frameCount.Load(); latest > count {
				count, progressTime = latest, time.Now()
				continue
			}
			if time.Since(progressTime) > followerTimeout {
				return fmt.Errorf("a follower of %q has received %d frames, expected %d", f.prefix, count, expected)
			}
			select {
			case <-f.done:
				return f.err
			case <-time.After(errorBackoff):
			}
		}
	}
	return nil
}

// finish stops the followers, reads every prefix back, and completes result.
func (s *streamLoad) finish(ctx context.Context, result *Result) (verifiedCount, failureCount uint64, err error) {
	failures := []error{s.waitForFollowers()}
	s.cancel()
	lags := newLatencyHistogram()
	for _, f := range s.followers {
		<-f.done
		lags.Merge(f.lags.Histogram)
	}
	if len(s.followers) > 0 {
		result.FollowStatistics = &FollowStatistics{lags.milliseconds(50), lags.milliseconds(99), lags.milliseconds(100)}
	}
	store, err := s.config.NewClient()
	if err != nil {
		return 0, 0, err
	}
	defer store.Close()
	var verified atomic.Uint64
	var group errgroup.Group
	group.SetLimit(verifiedPrefixCount)
	for _, prefix := range s.prefixNames {
		checker := &frameChecker{load: s, prefix: prefix}
		group.Go(func() error { return checker.checkFrames(ctx, store, func(writtenFrame) { verified.Add(1) }) })
	}
	for _, failure := range append(failures, group.Wait()) {
		if errors.Is(failure, errWrongFrame) {
			s.mismatches.Add(1)
		} else if failure != nil {
			failureCount++
		}
		if failure != nil {
			s.reportFailure(failure)
		}
	}
	return verified.Load(), failureCount, ctx.Err()
}
