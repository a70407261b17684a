package client

import (
	"cmp"
	"context"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Receipt proves that a range is durable on Copies servers.
type Receipt struct {
	File   string `json:"file"`
	Offset int64  `json:"offset"`
	Length int64  `json:"length"`
	// Checksum is zero for a reservation.
	Checksum Checksum `json:"checksum"`
	Copies   int      `json:"copies"`
}

// AppendOption changes one Append.
type AppendOption func(appendOptions) appendOptions

type appendOptions struct {
	isPinned, hasKey, hasChecksum bool
	key                           string
	checksum                      Checksum
	// placementName is set only for the blob of an object, and ranks the chains instead of the prefix.
	placementName string
}

// Pinned makes an append wait for its prefix's first chain instead of moving to
// another, so that it is never stored twice. A retry also waits while that chain
// cannot prove that the first attempt is absent. It skips a full chain that has
// stored none of its attempts.
//
// It is not the default, because the append then waits out every fault of that chain. Use it if
// a copy without a receipt costs more than that delay. See journal/deduplication.md.
func Pinned() AppendOption {
	return func(o appendOptions) appendOptions { o.isPinned = true; return o }
}

// WithIdempotencyKey makes every append of the same bytes with this prefix and key
// return the first one's receipt, from any client and at any later time. Other bytes
// are an error. The key selects the chain, and the append waits for it. A new key also
// waits while that chain cannot prove that the key is absent.
func WithIdempotencyKey(key string) AppendOption {
	return func(o appendOptions) appendOptions {
		o.hasKey = true
		o.key = key
		return o
	}
}

// WithChecksum makes an append fail with ErrChecksumMismatch unless its data has
// the expected checksum.
func WithChecksum(expected Checksum) AppendOption {
	return func(o appendOptions) appendOptions {
		o.hasChecksum = true
		o.checksum = expected
		return o
	}
}

// Append stores 1 to MaxBlobBytes of data atomically, in a file under prefix. It
// does not retain data.
//
// If the prefix's chain is stalled, overloaded or full, the append moves to another
// one. The first may then hold a copy without a receipt, which Cat drops.
func (c *Client) Append(ctx context.Context, prefix string, data []byte, options ...AppendOption) (Receipt, error) {
	platform.GrowCallStack()
	if err := refuseBlobPrefix(prefix); err != nil {
		return Receipt{}, err
	}
	var settings appendOptions
	for _, option := range options {
		settings = option(settings)
	}
	write := record.Record{Kind: record.KindAppend, Name: prefix}
	if settings.hasKey {
		if settings.key == "" {
			return Receipt{}, protocol.Errorf(ErrInvalidArgument, "the idempotency key is empty")
		}
		write.Key = record.ComputeKey(prefix, settings.key)
	}
	return c.writeBytes(ctx, write, data, settings)
}

// Reserve sets length bytes aside in a file under prefix, for later calls of Write.
func (c *Client) Reserve(ctx context.Context, prefix string, length int64) (Receipt, error) {
	if length < 0 {
		return Receipt{}, protocol.Errorf(ErrInvalidArgument, "length %d is negative", length)
	}
	if err := refuseBlobPrefix(prefix); err != nil {
		return Receipt{}, err
	}
	write := record.Record{Kind: record.KindReserve, Name: prefix, Length: uint64(length)}
	return c.writeRecord(ctx, write, nil, appendOptions{})
}

// Write stores data atomically at offset of file, inside one reservation. It fails
// with ErrWritten if any of those bytes is already written.
func (c *Client) Write(ctx context.Context, file string, offset int64, data []byte) (Receipt, error) {
	if offset < 0 {
		return Receipt{}, protocol.Errorf(ErrInvalidArgument, "offset %d is negative", offset)
	}
	write := record.Record{Kind: record.KindWrite, Name: file, Offset: uint64(offset)}
	return c.writeBytes(ctx, write, data, appendOptions{})
}

// writeBytes sends a copy of data, because an abandoned attempt may be sent after the call returns. Each attempt
// of a small write makes its own, which returns to its pool while it is still cached, so a queued one has none.
func (c *Client) writeBytes(ctx context.Context, write record.Record, data []byte, settings appendOptions) (Receipt, error) {
	if len(data) > MaxBlobBytes {
		return Receipt{}, protocol.Errorf(ErrTooLarge, "length is %d bytes, the limit is %d", len(data), MaxBlobBytes)
	}
	// A manifest is not refused, since its object's blobs are already stored.
	if write.Kind != record.KindObject {
		if err := c.pending.reserve(len(data)); err != nil {
			return Receipt{}, err
		}
		defer c.pending.release(len(data))
	}
	payload := buffer.Borrow(data)
	// A large copy would leave the window unused while it is made.
	if len(data) >= placement.LargeBlobBytes {
		payload = buffer.Copy(data)
		defer payload.Release()
	}
	return c.writeRecord(ctx, write, payload, settings)
}

// writeRecord completes record from payload, which may be nil, and stores it. It assigns
// a request ID unless the record has one.
func (c *Client) writeRecord(ctx context.Context, write record.Record, payload *buffer.Buffer, settings appendOptions) (Receipt, error) {
	call := c.acquireWriteCall()
	defer c.releaseWriteCall(call)
	o, r := &call.operation, &call.request
	r.Record, r.IsPinned, r.payload = write, settings.isPinned, payload
	if r.Request.Sequence == 0 {
		c.sequencer.assign(&r.Record)
		defer c.sequencer.finish(r.Request.Sequence)
	}
	if payload != nil {
		r.Length = uint64(len(payload.Bytes))
		r.Checksum = checksum.Compute(payload.Bytes)
	}
	if err := r.Validate(); err != nil {
		return Receipt{}, err
	}
	if settings.hasChecksum && settings.checksum != r.Checksum {
		return Receipt{}, protocol.Errorf(ErrChecksumMismatch, "data has checksum %v, expected %v", r.Checksum, settings.checksum)
	}
	o.start(ctx, c)
	o.spareCandidate = &call.firstCandidate
	if isAmbiguous, err := o.routeWrite(r, settings); err != nil {
		// No manifest points to a blob without a receipt, so its attempts cannot create the object.
		isObjectBlob := settings.placementName != ""
		return Receipt{}, reportAmbiguity(err, isAmbiguous && !isObjectBlob)
	}
	return Receipt{r.receipt.File, int64(r.receipt.Offset), int64(r.receipt.Length), r.receipt.Checksum, r.receipt.Copies}, nil
}

func (o *operation) routeWrite(r *writeRequest, settings appendOptions) (isAmbiguous bool, err error) {
	if o.client.direct != nil {
		return false, o.callDirect(r)
	}
	o.isWrite = true
	m, err := o.waitForMap(0)
	if m != nil && o.client.topology.acceptsStartTimes.Load() {
		r.StartMilliseconds = uint64(max(o.startTime.UnixMilli(), 0))
	}
	switch {
	case err != nil:
		return false, err
	case r.Kind == record.KindWrite:
		file, _ := protocol.ParseFileName(r.Name) // Validate has parsed it.
		return o.callChain(file.Chain, r)
	case r.Kind == record.KindObject:
		_, isAmbiguous, err = o.callSlot(cluster.ComputeSlot([]byte(r.Name)), r)
		return isAmbiguous, err
	case r.Key != record.Digest{}:
		return o.appendKeyed(r)
	}
	return o.callChainWithSpace(m, cmp.Or(settings.placementName, r.Name), r)
}

// writeRequest is a request that logs one record.
type writeRequest struct {
	protocol.WriteRequest
	payload *buffer.Buffer
	receipt protocol.Receipt
	// wasAmbiguous is true if an exchange that has ended may have stored the record.
	wasAmbiguous bool
	// encoding holds the encoded request without an allocation, unless its name is long.
	encoding [160]byte
}

func (r *writeRequest) describe() (protocol.Type, *buffer.Buffer, int) {
	return protocol.TypeWrite, r.payload, int(r.PayloadBytes())
}

func (r *writeRequest) encode(epoch cluster.EpochID, isRetry bool) []byte {
	// Another client may have sent the same key before.
	r.Epoch = epoch
	r.IsRetry = isRetry || r.wasAmbiguous || r.Key != record.Digest{}
	return r.Append(r.encoding[:0])
}

func (r *writeRequest) accept(body *buffer.Buffer) error {
	defer body.Release()
	if err := r.receipt.Decode(body.Bytes); err != nil {
		return protocol.Errorf(ErrUnavailable, "%s", protocol.AsError(err).Message)
	}
	if !r.matchesReceipt() {
		return protocol.Errorf(ErrUnavailable, "receipt %+v does not match the request with name=%q length=%d checksum=%v",
			r.receipt, r.Name, r.Length, r.Checksum)
	}
	return nil
}

func (r *writeRequest) matchesReceipt() bool {
	receipt := &r.receipt
	if receipt.Length != r.Length || receipt.Checksum != r.Checksum || protocol.ValidateRange(receipt.Offset, receipt.Length) != nil {
		return false
	}
	prefix, _ := record.SplitFileName(receipt.File)
	switch {
	case r.Kind == record.KindAppend || r.Kind == record.KindReserve || r.IsForward:
		return prefix == r.Name
	case r.Kind == record.KindRedirect:
		// The owner returns the first receipt that was bound to the key.
		expectedPrefix, _ := record.SplitFileName(r.Name)
		return prefix == expectedPrefix
	}
	return receipt.File == r.Name && receipt.Offset == r.Offset
}
