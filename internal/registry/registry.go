// Package registry defines the arbiter of epoch changes and cluster maps: a set
// of streams of numbered, write-once values.
package registry

import (
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// MapStream holds the encoded cluster maps, numbered by version. It may drop all
// but the latest. A registry whose MapStream is empty is not
// initialized, and servers do not use it.
const MapStream = "map"

const chainStreamKind = "chain"

// ChainStream returns the stream of a chain's encoded projections, numbered by epoch.
func ChainStream(chain uint32) string { return fmt.Sprintf("%s-%d", chainStreamKind, chain) }

// RevocationStream returns the stream whose entry 1 is the encoded revocation list called name.
func RevocationStream(name string) string { return "revocations-" + name }

// Entry is one value of a stream.
type Entry struct {
	Number uint64
	Value  []byte
}

// Registry is the linearizable store of one cluster. It is safe for concurrent
// use, and every call returns within its timeout.
type Registry interface {
	// LatestNumber returns the highest number in stream, or 0 if it is empty.
	LatestNumber(stream string, timeout time.Duration) (uint64, error)
	// Read returns up to limit entries with numbers at or above from, in order.
	Read(stream string, from uint64, limit int, timeout time.Duration) ([]Entry, error)
	// Append stores entry unless stream has that number or a higher one, and
	// reports whether it did. After an error the entry may still be stored.
	Append(stream string, entry Entry, timeout time.Duration) (bool, error)
	// ListNodes returns the state of every node, also without a quorum.
	ListNodes(timeout time.Duration) []protocol.RegistryNode
}
