package protocol

import (
	"errors"
	"fmt"
	"strings"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// Code classifies an Error. A Code is itself an error, so that
// errors.Is(err, Unwritten) matches every Error with that code.
type Code string

// The error codes. After WrongEpoch or Unavailable a write may still become
// visible. Any other code means that this attempt stored nothing.
const (
	InvalidArgument  Code = "invalid_argument"
	ChecksumMismatch Code = "checksum_mismatch"
	Unauthenticated  Code = "unauthenticated"
	PermissionDenied Code = "permission_denied"
	NotFound         Code = "not_found"
	Unwritten        Code = "unwritten"
	Written          Code = "written"
	TooLarge         Code = "too_large"
	Overloaded       Code = "overloaded"
	WrongEpoch       Code = "wrong_epoch"
	Unavailable      Code = "unavailable"
	NoSpace          Code = "no_space"
	DataLost         Code = "data_lost"
	QuotaExceeded    Code = "quota_exceeded"
)

func (c Code) Error() string { return strings.ReplaceAll(string(c), "_", " ") }

// Error is a failure with a code. It is the body of an error frame.
type Error struct {
	Code    Code   `json:"error"`
	Message string `json:"message"`
	// Projection is the server's latest projection, if Code is WrongEpoch and it
	// has one.
	Projection *cluster.Projection `json:"projection,omitempty"`
	// IsUnlogged is set, with WrongEpoch, if a write was in no batch. Its next attempt then needs no lookup.
	IsUnlogged bool `json:"is_unlogged,omitempty"`
	// IsFenced is set, with NoSpace, if the chain has stored no attempt of a pinned append and refuses every delayed one.
	IsFenced bool `json:"is_fenced,omitempty"`
	// RetryAfterMilliseconds is set, with Overloaded, if a quota limits the rate of the write. The chain itself is not overloaded.
	RetryAfterMilliseconds uint32 `json:"retry_after_ms,omitempty"`
	// QuotaName is that of the quota whose rate the write has exceeded. v0.6 omits it.
	QuotaName string `json:"quota,omitempty"`
	// MapVersion is set, with WrongEpoch, if a listing named an older cluster map. With SlotChain it is the server's.
	MapVersion uint64 `json:"map_version,omitempty"`
	// SlotChain is set, with InvalidArgument, if the request for a name or key must go to that chain instead.
	// For a listing it means that CoversAllChains is required.
	SlotChain *uint32 `json:"slot_chain,omitempty"`
	// NextChain is set, with NoSpace, if a keyed append must go to that chain as its next hop.
	NextChain *uint32 `json:"next_chain,omitempty"`
	// BoundBlob is set, with NextChain, if the key is bound to that blob of the same length and checksum.
	BoundBlob *Receipt `json:"bound_blob,omitempty"`
	// HasUnidentifiedLoss is set if the answer concerns records that were lost together with their names, and
	// waived. With NotFound, the object may have been among them. With DataLost, the requested bytes may have been.
	HasUnidentifiedLoss bool `json:"has_unidentified_loss,omitempty"`
}

// Errorf returns an Error with a formatted message.
func Errorf(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return e.Code.Error() + ": " + e.Message }

// Unwrap returns the code.
func (e *Error) Unwrap() error { return e.Code }

// AsError returns the Error in err's chain. Any other failure, such as a broken
// connection, becomes Unavailable.
func AsError(err error) *Error {
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded
	}
	return &Error{Code: Unavailable, Message: err.Error()}
}
