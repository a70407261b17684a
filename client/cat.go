package client

import (
	"cmp"
	"context"
	"iter"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/resources"
	"github.com/rivenmoor/chainstore/internal/client/assembly"
	"github.com/rivenmoor/chainstore/internal/client/timerange"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// catMemoryBlobs is the number of blobs that Cat sorts without a temporary file, and
	// whose copies it drops without a search.
	catMemoryBlobs = 1 << 18
	// lowMemoryBlobs replaces catMemoryBlobs with LowMemory.
	lowMemoryBlobs = 1 << 14
	// sortedBlobBytes is about what each of those takes in the sorters and maps.
	sortedBlobBytes = 512
	// A Position keeps up to catPositionWriters stream writers, in about 100 bytes of JSON each. With
	// LowMemory it keeps lowMemoryPositionWriters, which are compressed to about 15 KB of a gateway's URL.
	catPositionWriters       = 1 << 13
	lowMemoryPositionWriters = 1 << 9
)

// Blob is the data of one Append or Write, or one frame of a Stream.
type Blob struct {
	// File, Offset and Time of a frame are those of its start. A large frame may continue elsewhere.
	File   string `json:"file"`
	Offset int64  `json:"offset"`
	// Time is when the blob was stored, by a head's clock. It orders different writers.
	Time time.Time `json:"time,omitzero"`
	// Data belongs to the caller, except with ReuseData.
	Data []byte `json:"data"`
	// Remaining is zero, except with SplitFrames: the next Blobs have that many more bytes of this frame.
	Remaining int64 `json:"-"`
	// HasReadySuccessor promises that the next Blob needs no wait, so a caller that buffers its output need not flush yet.
	HasReadySuccessor bool `json:"-"`
	// Frame is nil unless this is a frame of a Stream.
	Frame *FrameID `json:"-"`
	// ID is nil for a frame.
	ID *BlobID `json:"-"`
}

// FrameID identifies a frame for Position.Add.
type FrameID struct {
	group *assembly.Group
	index uint64
}

// CatOption changes one Cat.
type CatOption func(*catOptions)

type catOptions struct {
	isFollowing bool
	acceptsLoss bool
	times       timerange.Range
	start       encodedPosition
	outages     outageReporter
	// reportOmission is not nil.
	reportOmission func(error)
	// These are set by ReuseData and SplitFrames.
	reusesData, splitsFrames bool
	// memoryBlobs, depth and positionWriters are catMemoryBlobs, catDepth and catPositionWriters, or less.
	memoryBlobs, depth, positionWriters int
	// heldFrameBytes is maxHeldFrameBytes, or less.
	heldFrameBytes uint64
	// A held frame moves to a temporary file beyond heldMemoryBytes.
	heldMemoryBytes int
}

func newCatOptions(limits resources.Limits) catOptions {
	// The held frame and the batches in flight each get half of the client's share. The sorted blobs get as much again.
	halfBytes := limits.LimitClientBytes(2*maxHeldFrameBytes) / 2
	return catOptions{
		memoryBlobs: min(max(halfBytes/sortedBlobBytes, lowMemoryBlobs), catMemoryBlobs), depth: min(max(halfBytes/maxPieceBytes, 1), catDepth),
		heldFrameBytes: maxHeldFrameBytes, heldMemoryBytes: halfBytes, positionWriters: catPositionWriters, reportOmission: func(error) {},
	}
}

func (o *catOptions) validate() error {
	if o.isFollowing && !o.times.Until.IsZero() {
		return protocol.Errorf(ErrInvalidArgument, "follow and until exclude each other, because a blob with an earlier time can always appear later")
	}
	return o.times.Validate()
}

// runRequests calls operation, and with Follow repeats it until an outage has ended.
func (o *catOptions) runRequests(ctx context.Context, c *Client, operation func() error) error {
	if o.isFollowing {
		return o.outages.repeat(ctx, c, operation)
	}
	return operation()
}

// AppendedBetween selects the blobs with since <= Time < until. A zero time is no bound.
// Cat still lists the other blobs, but does not read them, and sorts them only with Follow or ResumeFrom. Follow allows no until.
func AppendedBetween(since, until time.Time) CatOption {
	return func(o *catOptions) { o.times = timerange.Range{Since: since, Until: until} }
}

// ResumeFrom omits the blobs and frames that position has now, and their duplicates. Cat lists
// those blobs again, but not those frames, unless position has had over 8,192 stream writers, or 512 with LowMemory.
// It then fails with ErrDataLost if a processed part of the earlier ones is lost. A nil position is the start.
func ResumeFrom(position *Position) CatOption {
	start := cmp.Or(position, &Position{}).encode()
	return func(o *catOptions) { o.start = start }
}

// ReuseData makes Blob.Data valid only until the iteration continues, which saves allocations. It is not
// the default, because a retained slice would change. Use it for large frames. See journal/cat.md.
func ReuseData() CatOption { return func(o *catOptions) { o.reusesData = true } }

// SplitFrames makes Cat return a large frame as consecutive Blobs of at most MaxBlobBytes, so that it
// need not fit into memory. See Blob.Remaining. The end of the context can stop the iteration between two
// of them. So can a failed read, if the frame exceeds 256 MiB or with LowMemory.
// A smaller frame is fetched whole first, into os.TempDir if it exceeds an eighth of the cgroup's memory limit.
// With AllowIncomplete, any other frame is read twice, so that it can be omitted whole.
// It is not the default. Use it if a frame may exceed the memory. See journal/cat.md.
func SplitFrames() CatOption { return func(o *catOptions) { o.splitsFrames = true } }

// LowMemory makes Cat use about 16 MiB, and 3 bytes for each blob of the prefix. It then
// reads nothing ahead, and sorts in os.TempDir above 16,384 blobs. That is slower, so it is not
// the default. Use it for many concurrent calls, as in a gateway. See journal/cat.md.
func LowMemory() CatOption {
	return func(o *catOptions) {
		o.memoryBlobs = lowMemoryBlobs
		o.positionWriters = lowMemoryPositionWriters
		o.depth = 1
		o.heldFrameBytes = 0
	}
}

// ReportOutages makes a Cat with Follow call report, once per Config.Timeout, while it waits for a chain. It must not block.
func ReportOutages(report func(error)) CatOption {
	return func(o *catOptions) { o.outages.report = report }
}

// ReportOmissions makes a Cat with AllowIncomplete call report with an ErrDataLost for each run of frames that it omits.
func ReportOmissions(report func(error)) CatOption {
	return func(o *catOptions) {
		if report != nil {
			o.reportOmission = report
		}
	}
}

// Follow makes Cat wait for new blobs and frames, which the servers push. Once it has reached the cluster, it waits out every
// outage. The iteration then ends only with an error, which wraps the context's error once that has ended.
func Follow() CatOption { return func(o *catOptions) { o.isFollowing = true } }

// Cat returns the blobs of exactly prefix, each once, in each writer's order. Different
// writers are interleaved by the heads' clocks. It includes every blob that had its
// receipt before the call, and never a blob without those that its writer had stored
// before sending it. If the clocks agree, that holds for the blobs of all writers, also across
// ResumeFrom. It fails if any chain is unreadable, or may have lost a blob of prefix. A Blob has the location and time of its
// earliest copy, which may differ from its receipt. With Follow, a writer's concurrent appends may come in commit order.
//
// The frames of a Stream come whole, once and in order, up to its first missing part. If that had a receipt,
// Cat fails with ErrDataLost. With Follow, a Stream's next frame does not wait for other writers.
// If no copy of a part is readable, Cat fails with ErrDataLost after the other writers' frames. With Follow, it first
// waits Config.Timeout for another copy, unless the part had a receipt. AllowIncomplete removes that limit,
// and omits the frames of a missing or unreadable part that had a receipt. A Position then counts those as processed.
//
// An object is not part of a stream. Cat fails with ErrInvalidArgument if prefix is only
// an object's name, or if v0.2 or an earlier release stored that object's blobs under it.
//
// Cat sorts the list of stored blobs before it returns the first. Above 262,144 blobs, or fewer in a cgroup below 1 GiB,
// it does so in os.TempDir, with about 160 bytes for each, 150 per writer and 300 per key.
func (c *Client) Cat(ctx context.Context, prefix string, options ...CatOption) iter.Seq2[Blob, error] {
	settings := newCatOptions(resources.ReadLimits())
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
		return c.readPrefix(ctx, prefix, &settings, emit)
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

// classifySortError gives a code to the error of a merger whose context has ended.
func classifySortError(ctx context.Context, err error) error {
	if err != nil && err == ctx.Err() { //nolint:errorlint // Only the bare error lacks a code.
		return newExpiryError(err, protocol.Errorf(ErrUnavailable, "stopped sorting blobs"))
	}
	return err
}
