package protocol

import (
	"errors"
	"fmt"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// MaxFrozenQueries bounds the queries of one FrozenRequest.
const MaxFrozenQueries = 256

// FrozenQuery names an object or, if Key is set, an idempotency key in the prefix Name.
// A Name that ends in "/" stands for any object below it.
type FrozenQuery struct {
	Name string
	Key  record.Digest
}

// IsForKey reports whether q names an idempotency key.
func (q FrozenQuery) IsForKey() bool { return q.Key != record.Digest{} }

// IsForDirectory reports whether q stands for any object below Name.
func (q FrozenQuery) IsForDirectory() bool { return strings.HasSuffix(q.Name, "/") }

// Slot returns the hash slot of the name or key.
func (q FrozenQuery) Slot() uint32 {
	if q.IsForKey() {
		return cluster.ComputeSlot(q.Key[:])
	}
	return cluster.ComputeSlot([]byte(q.Name))
}

// FrozenRequest asks any server of a chain what its logs before the epoch End hold. Those
// never change, so the request needs no membership and no confirmation. A zero End asks for
// all logs instead, which only the tail of the slots' owner answers, in a confirmed epoch.
type FrozenRequest struct {
	End cluster.EpochID
	// NeedsManifest asks for the manifest of the only query, which names an object.
	NeedsManifest bool
	Queries       []FrozenQuery
}

// Append appends the binary form of r to data.
func (r *FrozenRequest) Append(data []byte) []byte {
	data = codec.AppendFlags(AppendEpoch(data, r.End), r.NeedsManifest)
	for _, query := range r.Queries {
		data = append(codec.AppendString(data, query.Name), query.Key[:]...)
	}
	return data
}

// Decode reads and validates a request.
func (r *FrozenRequest) Decode(body []byte) error {
	decoder := codec.NewDecoder(body)
	*r = FrozenRequest{End: ReadEpoch(decoder)}
	decoder.ReadFlags(&r.NeedsManifest)
	for decoder.Err() == nil && len(decoder.Remaining()) > 0 && len(r.Queries) < MaxFrozenQueries {
		query := FrozenQuery{Name: decoder.ReadString()}
		copy(query.Key[:], decoder.ReadBytes(uint64(len(query.Key))))
		r.Queries = append(r.Queries, query)
	}
	if len(r.Queries) == 0 || r.NeedsManifest && (len(r.Queries) > 1 || r.Queries[0].IsForKey() || r.Queries[0].IsForDirectory()) {
		decoder.Fail(fmt.Errorf("it has %d queries and needs_manifest=%t", len(r.Queries), r.NeedsManifest))
	}
	return finishDecoding(decoder, "frozen request")
}

// FrozenOutcome is what frozen logs hold of a name or key. The zero value is none of them.
type FrozenOutcome uint8

const (
	// FrozenAbsent is a proven absence.
	FrozenAbsent FrozenOutcome = iota + 1
	// FrozenPresent is the object, or the key's blob or redirect.
	FrozenPresent
	// FrozenForwarded is only a forward of the key's first hop.
	FrozenForwarded
	// FrozenFailed proves nothing.
	FrozenFailed
	// FrozenWaived is an absence that rests on a waiver. It answers only a read of a manifest and a query for a directory.
	FrozenWaived
	// FrozenSupersedable is FrozenPresent in a range that was ever waived, so that a later owner's record has precedence.
	FrozenSupersedable
)

// FrozenAnswer answers one FrozenQuery.
type FrozenAnswer struct {
	Outcome FrozenOutcome
	// NextChain belongs to FrozenForwarded, and Failure to FrozenFailed.
	NextChain uint32
	Failure   *Error
	// Manifest belongs to FrozenPresent, if the request needs it.
	Manifest []byte
}

// Append appends the binary form of a to data.
func (a *FrozenAnswer) Append(data []byte) []byte {
	data = append(data, byte(a.Outcome))
	switch a.Outcome {
	case FrozenPresent, FrozenSupersedable:
		data = codec.AppendUint64(data, uint64(checksum.Compute(a.Manifest)))
		return append(codec.AppendVarint(data, uint64(len(a.Manifest))), a.Manifest...)
	case FrozenForwarded:
		return codec.AppendUint32(data, a.NextChain)
	case FrozenFailed:
		return codec.AppendString(codec.AppendString(data, string(a.Failure.Code)), a.Failure.Message)
	}
	return data
}

// DecodeFrozenAnswers reads count answers, which share no memory with body.
func DecodeFrozenAnswers(body []byte, count int) ([]FrozenAnswer, error) {
	decoder := codec.NewDecoder(body)
	answers := make([]FrozenAnswer, count)
	for index := range answers {
		answer := &answers[index]
		answer.Outcome = FrozenOutcome(decoder.ReadUint8())
		switch answer.Outcome {
		case FrozenAbsent, FrozenWaived:
		case FrozenPresent, FrozenSupersedable:
			expected := checksum.Sum(decoder.ReadUint64())
			answer.Manifest = append([]byte(nil), decoder.ReadBytes(decoder.ReadVarint())...)
			if checksum.Compute(answer.Manifest) != expected {
				decoder.Fail(errors.New("the manifest does not match its checksum"))
			}
		case FrozenForwarded:
			answer.NextChain = decoder.ReadUint32()
		case FrozenFailed:
			answer.Failure = &Error{Code: Code(decoder.ReadString()), Message: decoder.ReadString()}
		default:
			decoder.Fail(fmt.Errorf("outcome %d is unknown", answer.Outcome))
		}
	}
	return answers, finishDecoding(decoder, "frozen response")
}
