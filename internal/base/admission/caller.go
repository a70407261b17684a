package admission

import (
	"context"
	"hash/crc32"
	"sync/atomic"
)

// ClientID is the unit of fair scheduling: a token, or a connection that has none.
// Zero is the server's own work. An ID below 1<<32 is a Tag.
type ClientID uint64

// Tag is a ClientID that every server derives alike, so that a gateway can pass it on.
// Two clients with the same Tag share one allocation. Zero is no tag.
type Tag uint32

// ComputeTag returns the tag of a token ID or of a remote address.
func ComputeTag(identity string) Tag { return Tag(max(crc32.ChecksumIEEE([]byte(identity)), 1)) }

// NewConnectionID returns the ID of the connection with a server's sequenceNumber, which starts at 1.
func NewConnectionID(sequenceNumber uint64) ClientID { return ClientID(sequenceNumber << 32) }

type tagKey struct{}

// WithTag returns a context whose requests are scheduled as those of tag. Servers honor
// it only from another server.
func WithTag(ctx context.Context, tag Tag) context.Context {
	return context.WithValue(ctx, tagKey{}, tag)
}

// ExtractTag returns the argument of WithTag, or zero.
func ExtractTag(ctx context.Context) Tag {
	tag, _ := ctx.Value(tagKey{}).(Tag)
	return tag
}

type excessKey struct{}

// WithExcessReserver returns a context for which ReserveExcess calls reserve.
func WithExcessReserver(ctx context.Context, reserve func(sizeBytes int) (Reservation, error)) context.Context {
	return context.WithValue(ctx, excessKey{}, reserve)
}

// HasExcessReserver reports whether ctx is from WithExcessReserver.
func HasExcessReserver(ctx context.Context) bool { return ctx.Value(excessKey{}) != nil }

// ReserveExcess lets a transfer hold sizeBytes besides its stream's buffer, but not while it waits for its caller.
// HasExcessReserver must be true.
func ReserveExcess(ctx context.Context, sizeBytes int) (Reservation, error) {
	return ctx.Value(excessKey{}).(func(int) (Reservation, error))(sizeBytes)
}

// Cancellation reports that a result is no longer needed. The zero value and nil are not
// canceled. It is safe for concurrent use.
type Cancellation struct {
	// Parent may be nil. Canceling it cancels this one too.
	Parent     *Cancellation
	isCanceled atomic.Bool
}

// Cancel is permanent. It wakes no task: each queue drops canceled work when it reaches it.
func (c *Cancellation) Cancel() { c.isCanceled.Store(true) }

// IsCanceled reports whether Cancel was called on c or on an ancestor.
func (c *Cancellation) IsCanceled() bool {
	return c != nil && (c.isCanceled.Load() || c.Parent.IsCanceled())
}

// Caller identifies the origin of one request to every queue that it passes. The zero
// value is the server's own work, which is never canceled.
type Caller struct {
	ID ClientID
	*Cancellation
}
