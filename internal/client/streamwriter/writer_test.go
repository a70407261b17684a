package streamwriter

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/client/assembly"
	"github.com/rivenmoor/chainstore/internal/client/ordering"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// bubbleRuntime works inside a synctest bubble, which the pooled tasks and timers of platform.System would leave.
type bubbleRuntime struct{ platform.System }

type bubbleSignal chan struct{}

func (bubbleRuntime) Now() time.Time             { return time.Now() }
func (bubbleRuntime) Go(task func())             { go task() }
func (bubbleRuntime) NewSignal() platform.Signal { return make(bubbleSignal, 1) }

func (s bubbleSignal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (s bubbleSignal) Wait(ctx context.Context, timeout time.Duration) bool {
	var expiry <-chan time.Time
	if timeout != platform.NoTimeout {
		expiry = time.After(timeout)
	}
	select {
	case <-expiry:
		return false
	case <-s:
		return true
	case <-ctx.Done():
		return false
	}
}

// fakeCluster stores parts in one file, and checks what they state.
type fakeCluster struct {
	t *testing.T
	// beforeStore may block or fail. It may be nil.
	beforeStore func(ctx context.Context, write *record.Record) error

	mutex        sync.Mutex
	content      []byte
	records      []ordering.Record
	hasReceipt   map[record.RequestID]bool
	acknowledged map[uint64][]byte
	writerCount  byte
	warnings     []error
	// hasDamagedSpool lets a writer skip parts and acknowledgments.
	hasDamagedSpool bool
}

func newFakeCluster(t *testing.T) *fakeCluster {
	return &fakeCluster{t: t, hasReceipt: map[record.RequestID]bool{}, acknowledged: map[uint64][]byte{}}
}

func (c *fakeCluster) sendPart(ctx context.Context, write record.Record, payload *buffer.Buffer, _ bool) (protocol.Receipt, error) {
	c.checkStatedReceipts(&write)
	if c.beforeStore != nil {
		if err := c.beforeStore(ctx, &write); err != nil {
			return protocol.Receipt{}, err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if checksum.Compute(payload.Bytes) != write.Checksum {
		return protocol.Receipt{}, protocol.ChecksumMismatch
	}
	write.Offset = uint64(len(c.content))
	c.content = append(c.content, payload.Bytes...)
	c.records = append(c.records, ordering.NewRecord("file", &record.Entry{Record: write}))
	c.hasReceipt[write.Request] = true
	return protocol.Receipt{File: "file", Offset: write.Offset, Length: write.Length, Checksum: write.Checksum, Copies: 3}, nil
}

func (c *fakeCluster) checkStatedReceipts(write *record.Record) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	layout, err := record.DecodePart(write)
	if err != nil {
		c.t.Error(err)
	}
	for _, last := range []record.RequestID{{Writer: write.Request.Writer, Sequence: layout.ReceiptCount}, layout.Predecessor} {
		for id := last; id.Sequence > 0; id.Sequence-- {
			if !c.hasReceipt[id] && !c.hasDamagedSpool {
				c.t.Errorf("part %v states a receipt of part %v, which has none", write.Request, id)
				return
			}
		}
	}
}

// newConfig checks that acknowledgments are consecutive, and that their receipts match.
func (c *fakeCluster) newConfig() Config {
	c.writerCount++
	var next *uint64
	acknowledge := func(frames []Acknowledgment) error {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for _, frame := range frames {
			if next != nil && frame.Frame != *next && !c.hasDamagedSpool {
				c.t.Errorf("acknowledged frame = %d, expected %d", frame.Frame, *next)
			}
			next = new(frame.Frame + 1)
			data := []byte{}
			for _, receipt := range frame.Receipts {
				piece := c.content[receipt.Offset:][:receipt.Length]
				if checksum.Compute(piece) != receipt.Checksum {
					c.t.Errorf("receipt %+v of frame %d has the wrong checksum", receipt, frame.Frame)
				}
				data = append(data, piece...)
			}
			c.acknowledged[frame.Frame] = data
		}
		return nil
	}
	return Config{
		Runtime: bubbleRuntime{}, Prefix: "camera", Writer: record.Digest{c.writerCount}, WindowBytes: MinWindowBytes,
		Send: c.sendPart, Acknowledge: acknowledge, Warn: func(err error) { c.warnings = append(c.warnings, err) }, DescribeStop: func(cause error) error { return cause },
	}
}

func (c *fakeCluster) openWriter(ctx context.Context, config Config) *Writer {
	w, err := Open(ctx, config)
	if err != nil {
		c.t.Fatal(err)
	}
	return w
}

// readFrames returns what a reader would.
func (c *fakeCluster) readFrames() [][]byte { return c.takeFrames(c.newAssembler()) }

// readIntactFrames returns what a reader that accepts a loss would.
func (c *fakeCluster) readIntactFrames() [][]byte {
	a := c.newAssembler()
	a.SkipsLostParts = true
	frames := c.takeFrames(a)
	for isSuspected := true; isSuspected; frames = append(frames, c.takeFrames(a)...) {
		isSuspected, _ = a.EndScan()
	}
	return frames
}

func (c *fakeCluster) newAssembler() *assembly.Assembler {
	a := assembly.NewAssembler(assembly.Progress{})
	for _, r := range c.records {
		if err := a.Add(r); err != nil {
			c.t.Fatal(err)
		}
	}
	return a
}

func (c *fakeCluster) takeFrames(a *assembly.Assembler) (frames [][]byte) {
	for group, _ := a.TakeGroup(); group != nil; group, _ = a.TakeGroup() {
		var data []byte
		for _, part := range group.Parts {
			data = append(data, c.content[part.Offset:][:part.Length]...)
		}
		if len(group.Layout.Frames) == 0 {
			frames = append(frames, data)
		}
		for _, frame := range group.Layout.LocateFrames() {
			frames = append(frames, data[frame.Start:frame.End])
		}
	}
	return frames
}

// expectFrames requires that a reader returns exactly expected, and that each acknowledgment is of its frame.
func (c *fakeCluster) expectFrames(expected [][]byte) {
	c.t.Helper()
	if actual := c.readFrames(); !slices.EqualFunc(actual, expected, bytes.Equal) {
		c.t.Fatalf("a reader returns %d frames, expected %d others", len(actual), len(expected))
	}
	for number, data := range c.acknowledged {
		if number >= uint64(len(expected)) || !bytes.Equal(data, expected[number]) {
			c.t.Fatalf("the receipts of frame %d have %d other bytes", number, len(data))
		}
	}
}

// drawFrames returns empty, packed and split frames, and some that exceed the window.
func drawFrames(random *rand.Rand, count int) (frames [][]byte) {
	limits := []int{1, 10, 10, 3000, 3000, 20_000, 100_000}
	for range count {
		frame := make([]byte, random.IntN(limits[random.IntN(len(limits))]))
		for index := range frame {
			frame[index] = byte(random.Uint32())
		}
		frames = append(frames, frame)
	}
	return frames
}

func writeFrames(w *Writer, frames [][]byte) error {
	for index, frame := range frames {
		write := w.WriteFrame
		if index%3 == 0 {
			write = func(frame []byte) error { return w.CopyFrame(bytes.NewReader(frame), int64(len(frame))) }
		}
		if err := write(frame); err != nil {
			return err
		}
	}
	return nil
}

// delayRandomly makes the receipts arrive in any order.
func delayRandomly(_ context.Context, write *record.Record) error {
	time.Sleep(time.Duration(rand.NewPCG(write.Request.Sequence, write.Length).Uint64() % 1000))
	return nil
}

// holdPart keeps the part with sequence from its receipt until release yields its result.
func holdPart(sequence uint64, release <-chan error) func(context.Context, *record.Record) error {
	return func(ctx context.Context, write *record.Record) error {
		if write.Request.Sequence != sequence {
			return nil
		}
		select {
		case err := <-release:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func requireSuccess(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestFramesOfAnySizeAreAcknowledgedInOrder(t *testing.T) {
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			t.Logf("seed=%d", seed)
			c := newFakeCluster(t)
			c.beforeStore = delayRandomly
			frames := drawFrames(rand.New(rand.NewPCG(seed, 0)), 200)
			w := c.openWriter(t.Context(), c.newConfig())
			requireSuccess(t, writeFrames(w, frames), w.Close())
			c.expectFrames(frames)
			if len(c.acknowledged) != len(frames) || !errors.Is(w.WriteFrame(nil), ErrClosed) {
				t.Errorf("%d frames are acknowledged, expected %d and a closed stream", len(c.acknowledged), len(frames))
			}
		})
	}
}

func TestSmallFramesShareParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t)
		c.beforeStore = delayRandomly
		frames := slices.Repeat([][]byte{make([]byte, 64)}, 10_000)
		w := c.openWriter(t.Context(), c.newConfig())
		requireSuccess(t, writeFrames(w, frames))
		// The last frames need no Flush.
		time.Sleep(time.Second)
		synctest.Wait()
		if len(c.acknowledged) != len(frames) || len(c.records) > len(frames)/20 {
			t.Errorf("%d frames are acknowledged in %d parts, expected all in few", len(c.acknowledged), len(c.records))
		}
		requireSuccess(t, w.Close())
	})
}

func TestStalledPartHoldsAcknowledgmentsButNotTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t)
		release := make(chan error)
		c.beforeStore = holdPart(2, release)
		frames := [][]byte{{1}, {2}, make([]byte, 8*MinWindowBytes), {3}}
		w := c.openWriter(t.Context(), c.newConfig())
		requireSuccess(t, writeFrames(w, frames))
		synctest.Wait()
		if len(c.acknowledged) != 1 {
			t.Errorf("%d frames are acknowledged without part 2, expected 1", len(c.acknowledged))
		}
		close(release)
		requireSuccess(t, w.Close())
		c.expectFrames(frames)
	})
}

func TestWindowBoundsThePartsInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t)
		var sentBytes uint64
		c.beforeStore = func(ctx context.Context, write *record.Record) error {
			c.mutex.Lock()
			sentBytes += write.Length
			c.mutex.Unlock()
			<-ctx.Done()
			return ctx.Err()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := c.openWriter(ctx, c.newConfig()).WriteFrame(make([]byte, 4*MinWindowBytes))
		if !errors.Is(err, context.DeadlineExceeded) || sentBytes > MinWindowBytes || sentBytes < MinWindowBytes/2 {
			t.Errorf("WriteFrame = %v after %d bytes, expected a wait with a full window of %d", err, sentBytes, MinWindowBytes)
		}
	})
}

func TestNothingIsAcknowledgedAfterAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t)
		failure, late := make(chan error), make(chan struct{})
		c.beforeStore = func(ctx context.Context, write *record.Record) error {
			if write.Request.Sequence == 2 {
				<-late
			}
			return holdPart(3, failure)(ctx, write)
		}
		w := c.openWriter(t.Context(), c.newConfig())
		requireSuccess(t, writeFrames(w, [][]byte{{1}, {2}, {3}, {4}}))
		synctest.Wait()
		failure <- protocol.NoSpace
		synctest.Wait()
		close(late)
		for _, err := range []error{w.WriteFrame([]byte{5}), w.Flush(), w.Close(), w.Err()} {
			if !errors.Is(err, protocol.NoSpace) || len(c.acknowledged) != 1 {
				t.Errorf("error = %v with %d acknowledged frames, expected no space and 1", err, len(c.acknowledged))
			}
		}
	})
}

func TestIncompleteFrameEndsTheStream(t *testing.T) {
	for _, lengthBytes := range []int{10, 100_000} {
		synctest.Test(t, func(t *testing.T) {
			c := newFakeCluster(t)
			c.beforeStore = delayRandomly
			w := c.openWriter(t.Context(), c.newConfig())
			requireSuccess(t, w.WriteFrame([]byte{1}))
			copyError := w.CopyFrame(strings.NewReader(strings.Repeat("x", lengthBytes-1)), int64(lengthBytes))
			for _, err := range []error{copyError, w.WriteFrame([]byte{2}), w.Close()} {
				if !errors.Is(err, io.ErrUnexpectedEOF) || len(c.acknowledged) != 1 {
					t.Errorf("error = %v with %d acknowledged frames, expected an unexpected EOF and 1", err, len(c.acknowledged))
				}
			}
			c.expectFrames([][]byte{{1}})
		})
	}
}

func TestLargeFramesAreCopiedByManyTasks(t *testing.T) {
	c := newFakeCluster(t)
	config := c.newConfig()
	config.WindowBytes = 64 << 20
	source := make([]byte, 11<<20+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(source)
	frames := [][]byte{source, source[:2<<20+1], source[:3<<20+2]}
	w := c.openWriter(t.Context(), config)
	for _, frame := range frames {
		requireSuccess(t, w.WriteFrame(frame))
	}
	requireSuccess(t, w.Close())
	c.expectFrames(frames)
}

func TestAcknowledgmentsOfTinyFramesComeInBoundedBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t)
		c.beforeStore = delayRandomly
		config, largestCount := c.newConfig(), 0
		config.WindowBytes = 8 << 20
		config.Acknowledge = func(frames []Acknowledgment) error {
			largestCount = max(largestCount, len(frames))
			return nil
		}
		w := c.openWriter(t.Context(), config)
		requireSuccess(t, writeFrames(w, slices.Repeat([][]byte{{1}}, 100_000)), w.Close())
		if largestCount != 8192 {
			t.Errorf("the largest batch has %d frames, expected 8192", largestCount)
		}
	})
}
