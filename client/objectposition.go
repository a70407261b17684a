package client

// This file defines which objects of a chain a subscriber has had. See journal/subscriptions.md.

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// A position has objectPositionVersion, which v0.6 reads, unless it has an earlier interval.
	objectPositionVersion       = 1
	waivedObjectPositionVersion = 2
)

// ObjectEventID is the position of one chain after an event.
type ObjectEventID struct {
	namePrefix string
	chain      uint32
	position   chainPosition
}

// Chain returns the chain of the event. Of several events of one chain, ObjectPosition.Add needs only the last.
func (id *ObjectEventID) Chain() int { return int(id.chain) }

// openInterval is an interval of a chain's logs that may have objects that were not returned.
type openInterval struct {
	Interval protocol.LogInterval `json:"interval"`
	// The objects up to the name After were returned.
	After string `json:"after,omitempty"`
	// WasWaived is true if a listing has omitted records of Interval, which a backup may restore.
	WasWaived bool `json:"waived,omitempty"`
	// Returned has the digests of the names that were still known then, as in a partial pack. Its elements never change.
	Returned []byte `json:"returned,omitempty"`
}

// shortDigest stands for a name or a blob in a position.
type shortDigest [8]byte

func collectDigests(encoded []byte) map[shortDigest]bool {
	digests := map[shortDigest]bool{}
	for ; len(encoded) >= len(shortDigest{}); encoded = encoded[len(shortDigest{}):] {
		digests[shortDigest(encoded)] = true
	}
	return digests
}

func computeNameDigest(name string) shortDigest {
	digest := record.ComputeKey(name, "")
	return shortDigest(digest[:])
}

// splitAtWaivers divides o at the bounds of waived, which is in log order. isWaived has one element for each piece.
func (o openInterval) splitAtWaivers(waived []protocol.LogInterval) (pieces []openInterval, isWaived []bool) {
	start := o.Interval.Start
	addPiece := func(end protocol.LogCursor, isPieceWaived bool) {
		end = slices.MinFunc([]protocol.LogCursor{o.Interval.End, end}, protocol.LogCursor.Compare)
		if start.Compare(end) < 0 {
			pieces = append(pieces, openInterval{protocol.LogInterval{Start: start, End: end}, o.After, o.WasWaived || isPieceWaived, slices.Clip(o.Returned)})
			isWaived = append(isWaived, isPieceWaived)
			start = end
		}
	}
	for _, interval := range waived {
		addPiece(interval.Start, false)
		addPiece(interval.End, true)
	}
	addPiece(o.Interval.End, false)
	return pieces, isWaived
}

// chainPosition covers the objects before Interval.Start, apart from Earlier, and those of Interval up to the name After.
type chainPosition struct {
	// Interval has no End between two intervals.
	Interval protocol.LogInterval `json:"interval"`
	After    string               `json:"after,omitempty"`
	Earlier  []openInterval       `json:"earlier,omitempty"`
}

// newChainPosition returns the position that covers the objects before cursor, apart from open, which is in log order.
func newChainPosition(cursor protocol.LogCursor, open []openInterval) chainPosition {
	position := chainPosition{Interval: protocol.LogInterval{Start: cursor}}
	if last := len(open) - 1; last >= 0 && !open[last].WasWaived && open[last].Interval.End == cursor {
		position.Interval, position.After = open[last].Interval, open[last].After
		open = open[:last]
	}
	position.Earlier = append(position.Earlier, open...)
	return position
}

// decompose is the inverse of newChainPosition.
func (p chainPosition) decompose() (cursor protocol.LogCursor, open []openInterval) {
	for _, earlier := range p.Earlier {
		earlier.Returned = slices.Clip(earlier.Returned)
		open = append(open, earlier)
	}
	if p.Interval.End == (protocol.LogCursor{}) {
		return p.Interval.Start, open
	}
	return p.Interval.End, append(open, openInterval{Interval: p.Interval, After: p.After})
}

// ObjectPosition says which objects of WatchObjects a reader has processed. Its JSON has about 100 bytes for each chain,
// and more for each waived loss that it has passed. The zero value is the start. It is not safe for concurrent use.
type ObjectPosition struct {
	namePrefix string
	chains     map[uint32]chainPosition
}

// Add records event, and every earlier one of its call of WatchObjects that came from the same chain, as processed.
func (p *ObjectPosition) Add(event ObjectEvent) {
	if p.chains == nil {
		p.chains = map[uint32]chainPosition{}
	}
	p.namePrefix = event.ID.namePrefix
	p.chains[event.ID.chain] = event.ID.position
}

type encodedObjectPosition struct {
	Version    int                      `json:"objects_version"`
	NamePrefix string                   `json:"name_prefix"`
	Chains     map[uint32]chainPosition `json:"chains"`
}

func selectObjectPositionVersion(chains map[uint32]chainPosition) int {
	for position := range maps.Values(chains) {
		if len(position.Earlier) > 0 {
			return waivedObjectPositionVersion
		}
	}
	return objectPositionVersion
}

// MarshalJSON implements json.Marshaler.
func (p ObjectPosition) MarshalJSON() ([]byte, error) {
	return json.Marshal(encodedObjectPosition{selectObjectPositionVersion(p.chains), p.namePrefix, p.chains})
}

// UnmarshalJSON implements json.Unmarshaler.
func (p *ObjectPosition) UnmarshalJSON(data []byte) error {
	var encoded encodedObjectPosition
	if err := json.Unmarshal(data, &encoded); err != nil {
		return protocol.Errorf(ErrInvalidArgument, "decode position: %v", err)
	}
	if expected := selectObjectPositionVersion(encoded.Chains); encoded.Version != expected {
		return protocol.Errorf(ErrInvalidArgument, "position has objects_version %d, expected %d", encoded.Version, expected)
	}
	*p = ObjectPosition{encoded.NamePrefix, encoded.Chains}
	return nil
}
