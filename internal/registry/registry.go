// Package registry defines the arbiter of epoch changes and cluster maps: a set
// of streams of numbered, write-once values.
package registry

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// MapStream holds the encoded cluster maps, numbered by version. It may drop all
// but the latest. A registry whose MapStream is empty is not
// initialized, and servers do not use it.
const MapStream = "map"

const chainStreamKind = "chain"

// ChainStream returns the stream of a chain's encoded projections, numbered by epoch.
func ChainStream(chain uint32) string { return fmt.Sprintf("%s-%d", chainStreamKind, chain) }

// IsChainStream reports whether stream is a result of ChainStream.
func IsChainStream(stream string) bool { return strings.HasPrefix(stream, chainStreamKind+"-") }

// RevocationStream returns the stream whose entry 1 is the encoded revocation list called name.
func RevocationStream(name string) string { return "revocations-" + name }

// Entry is one value of a stream.
type Entry struct {
	Number uint64
	Value  []byte
	// ParentPrefix, unless empty, makes Append require an entry Number-1 whose value starts with it. It is not stored.
	ParentPrefix []byte
}

// parentPrefixBytes of an encoded projection include its format and the checksum of its EpochID. Each node evaluates
// the comparison on its own database, so a longer prefix would let more damage change the outcome (journal/bugs/registry-parent.md).
const parentPrefixBytes = 40

// NewProjectionEntry returns the entry of next, which can follow only that of parent. A nil parent requires nothing.
func NewProjectionEntry(parent, next *cluster.Projection) Entry {
	entry := Entry{Number: next.Epoch, Value: next.Encoded()}
	if parent != nil {
		entry.ParentPrefix = parent.Encoded()[:parentPrefixBytes]
	}
	return entry
}

// CanFollow reports whether Append stores e in a stream that ends with latest, which is zero for an empty one.
func (e Entry) CanFollow(latest Entry) bool {
	if len(e.ParentPrefix) > 0 {
		return e.Number == latest.Number+1 && bytes.HasPrefix(latest.Value, e.ParentPrefix)
	}
	return e.Number > latest.Number
}

// Registry is the linearizable store of one cluster. It is safe for concurrent
// use, and every call returns within its timeout.
type Registry interface {
	// LatestNumber returns the highest number in stream, or 0 if it is empty.
	LatestNumber(stream string, timeout time.Duration) (uint64, error)
	// Read returns up to limit entries with numbers at or above from, in order.
	Read(stream string, from uint64, limit int, timeout time.Duration) ([]Entry, error)
	// Append stores entry if it can follow the last one of stream, and
	// reports whether it did. After an error the entry may still be stored.
	Append(stream string, entry Entry, timeout time.Duration) (bool, error)
	// ListNodes returns the state of every node, also without a quorum.
	ListNodes(timeout time.Duration) []protocol.RegistryNode
}
