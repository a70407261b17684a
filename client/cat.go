package client

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/client/ordering"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// catMemoryBlobs is the number of blobs that Cat sorts without a temporary file, and
	// whose copies it drops without a search.
	catMemoryBlobs = 1 << 18
	// catBatchBlobs bounds the blobs of a batch, whose bytes are bounded by maxPieceBytes.
	catBatchBlobs = 4096
	// Up to catDepth batches are in flight, each with up to catBatchConcurrency requests.
	catDepth            = 8
	catBatchConcurrency = 16

	minFollowInterval = 20 * time.Millisecond
	maxFollowInterval = 500 * time.Millisecond
	// followIdleRatio bounds the share of time that an idle Follow spends scanning.
	followIdleRatio = 4
)

// Blob is the data of one Append or Write.
type Blob struct {
	File   string
	Offset int64
	// Data belongs to the caller.
	Data []byte
}

// CatOption changes one Cat.
type CatOption func(*catOptions)

type catOptions struct{ isFollowing bool }

// Follow makes Cat go on with new blobs. The iteration then ends only with an error,
// which wraps the context's error once that has ended.
func Follow() CatOption { return func(o *catOptions) { o.isFollowing = true } }

// Cat returns the blobs of exactly prefix, each once, in each writer's order. Different
// writers are interleaved by the heads' clocks. It includes every blob that had its
// receipt before the call, and never a blob without those that its writer had stored
// before sending it. It fails if any chain is unreadable.
//
// An object is not part of a stream. Cat fails with ErrInvalidArgument if prefix is only
// an object's name, or if the first release stored that object's blobs under it.
//
// Cat sorts the list of stored blobs before it returns the first. Above 262,144 blobs
// it does so in os.TempDir, with about 150 bytes for each.
func (c *Client) Cat(ctx context.Context, prefix string, options ...CatOption) iter.Seq2[Blob, error] {
	var settings catOptions
	for _, option := range options {
		option(&settings)
	}
	return iterate(func(emit func(Blob) error) error {
		if err := protocol.ValidateName(prefix); err != nil {
			return err
		}
		if c.direct != nil {
			return protocol.Errorf(ErrInvalidArgument, "prefix %q spans chains, and a Direct view has one server", prefix)
		}
		if err := c.checkStreamPrefix(ctx, prefix); err != nil {
			return err
		}
		scanner := newPrefixScanner(c, prefix)
		merger := ordering.NewMerger(catMemoryBlobs)
		defer merger.Close()
		for scanCount, interval := 1, minFollowInterval; ; scanCount++ {
			start := c.runtime.Now()
			if err := scanner.scan(ctx, merger); err != nil {
				return err
			}
			scanTime := c.runtime.Now().Sub(start)
			advance := merger.Advance
			isLastScan := !settings.isFollowing && scanCount == 2
			if isLastScan {
				advance = merger.Finish
			}
			if err := c.readBlobs(ctx, advance, emit); err != nil {
				return err
			}
			var delay time.Duration
			switch {
			case isLastScan, !settings.isFollowing && !merger.HasPending():
				return nil
			case !merger.HasPending():
				delay = max(interval, followIdleRatio*scanTime)
				interval = min(2*interval, maxFollowInterval)
			case scanCount > 1:
				delay = minFollowInterval
				interval = minFollowInterval
			}
			if err := c.sleep(ctx, delay); err != nil {
				return err
			}
		}
	})
}

// sleep waits for duration, which Config.Timeout does not limit.
func (c *Client) sleep(ctx context.Context, duration time.Duration) error {
	o := c.startOperation(ctx)
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		o.deadline = o.deadline.Add(duration)
	}
	if cause := o.pause(duration); cause != nil {
		return newExpiryError(cause, protocol.Errorf(ErrUnavailable, "stopped waiting for blobs"))
	}
	return nil
}

// readBlobs emits the data of the records that advance releases, fetched ahead in batches.
func (c *Client) readBlobs(ctx context.Context, advance func(context.Context, func(ordering.Record) error) error, emit func(Blob) error) error {
	batches := newPipeline(ctx, c.runtime, catDepth, func(blobs []Blob) error {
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
	selectLimit := func() uint64 { return uint64(c.downloads.selectPieceBytes(catDepth, minPieceBytes, maxPieceBytes)) }
	limitBytes := selectLimit()
	// A backlog of several batches is spread over the members. New blobs are visible at the tail first.
	isSpread := false
	submitBatch := func() error {
		isSpread := isSpread
		records := batch
		batchBytes := int(sizeBytes)
		batch = nil
		sizeBytes = 0
		limitBytes = selectLimit()
		batches.depth = c.downloads.selectDepth(batchBytes, catDepth)
		return batches.submit(func(ctx context.Context) (blobs []Blob, err error) {
			err = c.downloads.measure(batchBytes, func() error {
				blobs, err = c.readBatch(ctx, records, isSpread)
				return err
			})
			return blobs, err
		})
	}
	err := advance(ctx, func(r ordering.Record) (err error) {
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
	if err != nil && err == ctx.Err() { //nolint:errorlint // Only the bare error lacks a code.
		return newExpiryError(err, protocol.Errorf(ErrUnavailable, "stopped sorting blobs"))
	} else if err != nil {
		return err
	}
	return batches.drain()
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
			blobs[index] = Blob{r.File, int64(r.Offset), data}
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
