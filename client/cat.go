package client

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/client/ordering"
	"github.com/rivenmoor/chainstore/internal/client/timerange"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// catMemoryBlobs is the number of blobs that Cat sorts without a temporary file, and
	// whose copies it drops without a search.
	catMemoryBlobs = 1 << 18
	// lowMemoryBlobs replaces catMemoryBlobs with LowMemory.
	lowMemoryBlobs = 1 << 14
	// catBatchBlobs bounds the blobs of a batch, whose bytes are bounded by maxPieceBytes.
	catBatchBlobs = 4096
	// Up to catDepth batches of the largest size are in flight, or about twice as many of those that were
	// built for a smaller window. Each has up to catBatchConcurrency requests.
	catDepth            = 8
	catBatchConcurrency = 16

	minFollowInterval = 20 * time.Millisecond
	maxFollowInterval = 500 * time.Millisecond
	// followIdleRatio bounds the share of time that an idle Follow spends scanning, with pauses of up to maxFollowPause.
	followIdleRatio = 4
	maxFollowPause  = 5 * time.Second
)

// Blob is the data of one Append or Write.
type Blob struct {
	File   string `json:"file"`
	Offset int64  `json:"offset"`
	// Time is when the blob was stored, by a head's clock. It orders different writers.
	Time time.Time `json:"time,omitzero"`
	// Data belongs to the caller.
	Data []byte `json:"data"`
}

// CatOption changes one Cat.
type CatOption func(*catOptions)

type catOptions struct {
	isFollowing bool
	acceptsLoss bool
	times       timerange.Range
	processed   map[string]rangeset.Set
	// memoryBlobs and depth are catMemoryBlobs and catDepth, or less.
	memoryBlobs, depth int
}

func (o *catOptions) validate() error {
	if o.isFollowing && !o.times.Until.IsZero() {
		return protocol.Errorf(ErrInvalidArgument, "follow and until exclude each other, because a blob with an earlier time can always appear later")
	}
	return o.times.Validate()
}

// AppendedBetween selects the blobs with since <= Time < until. A zero time is no bound.
// Cat still lists the other blobs, but does not read them. Follow allows no until.
func AppendedBetween(since, until time.Time) CatOption {
	return func(o *catOptions) { o.times = timerange.Range{Since: since, Until: until} }
}

// ResumeFrom omits the blobs that position has now, and their duplicates. Cat lists
// those blobs again, but does not read them. A nil position is the start.
func ResumeFrom(position *Position) CatOption {
	processed := cmp.Or(position, &Position{}).copyRanges()
	return func(o *catOptions) { o.processed = processed }
}

// LowMemory makes Cat use about 16 MiB, and 3 bytes for each blob of the prefix. It then
// reads nothing ahead, and sorts in os.TempDir above 16,384 blobs.
func LowMemory() CatOption {
	return func(o *catOptions) {
		o.memoryBlobs = lowMemoryBlobs
		o.depth = 1
	}
}

// Follow makes Cat poll for new blobs. The iteration then ends only with an error,
// which wraps the context's error once that has ended.
func Follow() CatOption { return func(o *catOptions) { o.isFollowing = true } }

// Cat returns the blobs of exactly prefix, each once, in each writer's order. Different
// writers are interleaved by the heads' clocks. It includes every blob that had its
// receipt before the call, and never a blob without those that its writer had stored
// before sending it. If the clocks agree, that holds for the blobs of all writers, also across
// ResumeFrom. It fails if any chain is unreadable, or may have lost a blob of prefix. A Blob has the location and time of its
// earliest copy, which may differ from its receipt. With Follow, a writer's concurrent appends may come in commit order.
//
// An object is not part of a stream. Cat fails with ErrInvalidArgument if prefix is only
// an object's name, or if b6cd9d4 or an earlier release stored that object's blobs under it.
//
// Cat sorts the list of stored blobs before it returns the first. Above 262,144 blobs
// it does so in os.TempDir, with about 160 bytes for each, 150 per writer and 300 per key.
func (c *Client) Cat(ctx context.Context, prefix string, options ...CatOption) iter.Seq2[Blob, error] {
	settings := catOptions{memoryBlobs: catMemoryBlobs, depth: catDepth}
	for _, option := range options {
		option(&settings)
	}
	return iterate(ctx, c, func(emit func(Blob) error) error {
		if err := cmp.Or(protocol.ValidateName(prefix), settings.validate()); err != nil {
			return err
		}
		if c.direct != nil {
			return protocol.Errorf(ErrInvalidArgument, "prefix %q spans chains, and a Direct view has one server", prefix)
		}
		scanner := newPrefixScanner(c, prefix)
		scanner.acceptsLoss = settings.acceptsLoss
		if err := c.checkStreamPrefix(ctx, scanner); err != nil {
			return err
		}
		merger := ordering.NewMerger(settings.memoryBlobs)
		defer merger.Close()
		if err := scanner.restorePosition(ctx, merger, settings.processed); err != nil {
			return err
		}
		var previousScanTime time.Duration
		for scanCount, interval := 1, minFollowInterval; ; scanCount++ {
			start := c.runtime.Now()
			if err := scanner.scan(ctx, merger); err != nil {
				return err
			}
			scanTime := c.runtime.Now().Sub(start)
			if err := c.readBlobs(ctx, &settings, merger, emit); err != nil {
				return err
			}
			// The blobs of the first scan have been emitted after the second, or else after the third.
			isComplete := !merger.HasPending() || scanCount == 2 && !merger.HasDeferred() || scanCount == 3
			var delay time.Duration
			switch {
			case isComplete && !settings.isFollowing:
				return nil
			case !merger.HasPending():
				// A single slow scan has waited for an outage, and says nothing about the cost of a scan.
				delay = max(interval, min(followIdleRatio*min(scanTime, previousScanTime), maxFollowPause))
				interval = min(2*interval, maxFollowInterval)
			case scanCount > 1:
				delay = minFollowInterval
				interval = minFollowInterval
			}
			previousScanTime = scanTime
			if err := c.sleep(ctx, delay); err != nil {
				return err
			}
		}
	})
}

// sleep waits for duration, which Config.Timeout does not limit.
func (c *Client) sleep(ctx context.Context, duration time.Duration) error {
	o := c.startOperation(ctx)
	if !o.isDeadlineFixed {
		// The process may be suspended for any time.
		o.deadline = o.deadline.AddDate(100, 0, 0)
	}
	if cause := o.pause(duration); cause != nil {
		return newExpiryError(cause, protocol.Errorf(ErrUnavailable, "stopped waiting for blobs"))
	}
	return nil
}

// readBlobs emits the data of the selected records that merger releases, fetched ahead in batches.
func (c *Client) readBlobs(ctx context.Context, settings *catOptions, merger *ordering.Merger, emit func(Blob) error) error {
	// pendingSizes has the share of the window of each batch in flight.
	var pendingSizes []int
	isWindowFull := func() bool {
		pendingBytes := 0
		for _, sizeBytes := range pendingSizes {
			pendingBytes += sizeBytes
		}
		return len(pendingSizes) >= min(minTransferDepth, settings.depth) && pendingBytes >= min(c.downloads.getWindowBytes(), settings.depth*maxPieceBytes)
	}
	batches := newPipeline(ctx, c.runtime, 2*settings.depth-1, func(blobs []Blob) error {
		pendingSizes = pendingSizes[1:]
		for _, blob := range blobs {
			if err := emit(blob); err != nil {
				return err
			}
		}
		return nil
	})
	defer batches.close()
	var batch []ordering.Record
	var sizeBytes uint64
	selectLimit := func() uint64 {
		return uint64(c.downloads.selectPieceBytes(settings.depth, minPieceBytes, maxPieceBytes))
	}
	limitBytes := selectLimit()
	// A backlog of several batches is spread over the members. New blobs are visible at the tail first.
	isSpread := false
	submitBatch := func() error {
		isSpread := isSpread
		records := batch
		batchBytes := int(sizeBytes)
		batch = nil
		sizeBytes = 0
		pendingSizes = append(pendingSizes, max(batchBytes, int(limitBytes)))
		limitBytes = selectLimit()
		err := batches.submit(func(ctx context.Context) (blobs []Blob, err error) {
			err = c.downloads.measure(batchBytes, func() error {
				blobs, err = c.readBatch(ctx, records, isSpread)
				return err
			})
			return blobs, err
		})
		for err == nil && isWindowFull() {
			err = batches.consumeUntil(len(batches.pending) - 1)
		}
		return err
	}
	err := merger.Advance(ctx, func(r ordering.Record) (err error) {
		if !settings.times.Contains(time.Unix(0, r.UnixNanos)) {
			return c.checkDelivery(ctx)
		}
		if len(batch) == catBatchBlobs || len(batch) > 0 && sizeBytes+r.Length > limitBytes {
			isSpread = true
			err = submitBatch()
		}
		batch = append(batch, r)
		sizeBytes += r.Length
		return err
	})
	if err == nil && len(batch) > 0 {
		err = submitBatch()
	}
	if err != nil {
		return classifySortError(ctx, err)
	}
	return batches.drain()
}

// classifySortError gives a code to the error of a merger whose context has ended.
func classifySortError(ctx context.Context, err error) error {
	if err != nil && err == ctx.Err() { //nolint:errorlint // Only the bare error lacks a code.
		return newExpiryError(err, protocol.Errorf(ErrUnavailable, "stopped sorting blobs"))
	}
	return err
}

// readBatch returns the verified blobs of records, with one request per contiguous run.
func (c *Client) readBatch(ctx context.Context, records []ordering.Record, isSpread bool) ([]Blob, error) {
	runs := groupContiguous(records)
	blobs := make([]Blob, len(records))
	return blobs, runParallel(ctx, c.runtime, len(runs), catBatchConcurrency, func(ctx context.Context, runIndex int) error {
		run := runs[runIndex]
		first := &records[run[0]]
		last := &records[run[len(run)-1]]
		whole, err := parseFileRange(first.File, int64(first.Offset), int64(last.Offset+last.Length-first.Offset))
		if err != nil {
			return err
		}
		// The blobs share this buffer, which is left to the garbage collector.
		var piece *buffer.Buffer
		if isSpread {
			// A file's runs in packs are shorter than a stripe, and on different disks already.
			piece, err = c.readStripe(ctx, whole, 0)
		} else {
			piece, err = c.readPiece(ctx, whole)
		}
		if err != nil {
			return err
		}
		for _, index := range run {
			r := &records[index]
			data := slices.Clip(piece.Bytes[r.Offset-first.Offset:][:r.Length])
			if err := verifyBlob(r.File, r.Offset, data, r.Checksum); err != nil {
				return err
			}
			blobs[index] = Blob{r.File, int64(r.Offset), time.Unix(0, r.UnixNanos).UTC(), data}
		}
		return nil
	})
}

// groupContiguous partitions the indexes of records into runs without a gap in one file.
func groupContiguous(records []ordering.Record) (runs [][]int) {
	indexes := make([]int, len(records))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(a, b int) int { return ordering.CompareLocations(records[a], records[b]) })
	start := 0
	for end := 1; end <= len(indexes); end++ {
		previous := &records[indexes[end-1]]
		if end == len(indexes) || records[indexes[end]].File != previous.File || records[indexes[end]].Offset != previous.Offset+previous.Length {
			runs = append(runs, indexes[start:end])
			start = end
		}
	}
	return runs
}
