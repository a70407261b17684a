// Package layout defines the keys and records of the off-site mirror. It does no I/O.
// docs/mirror-format.md is the specification.
package layout

import (
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

const (
	// FormatVersion is that of every object of a generation.
	FormatVersion = 1
	// MaxChunkBytes bounds the log range of a chunk, and of a salvaged range.
	MaxChunkBytes = 32 << 20
)

// Root names one generation of one cluster's mirror.
type Root struct {
	ClusterID  string `json:"cluster_id"`
	Generation uint32 `json:"generation"`
}

// ClusterPrefix returns the start of the keys of all generations of a cluster.
func ClusterPrefix(clusterID string) string { return url.PathEscape(clusterID) + "/" }

// Prefix returns the start of all keys of r.
func (r Root) Prefix() string {
	return fmt.Sprintf("%s%08x/", ClusterPrefix(r.ClusterID), r.Generation)
}

func (r Root) String() string {
	return fmt.Sprintf("generation %d of cluster %s", r.Generation, r.ClusterID)
}

// ParseRoot is the inverse of Root.Prefix.
func ParseRoot(prefix string) (root Root, isValid bool) {
	escapedID, generation, _ := strings.Cut(prefix, "/")
	root.ClusterID, _ = url.PathUnescape(escapedID) // The comparison detects every error.
	root.Generation = uint32(parseHex(strings.TrimSuffix(generation, "/")))
	return root, root.ClusterID != "" && root.Generation > 0 && root.Prefix() == prefix
}

// Kind is the first segment of a key after its root.
type Kind string

// The kinds of objects.
const (
	KindGeneration  Kind = "generation"
	KindMap         Kind = "maps"
	KindRevocations Kind = "revocations"
	// KindAuthority records, by its key alone, a certificate authority that an agent has trusted.
	KindAuthority  Kind = "authorities"
	KindCheckpoint Kind = "checkpoints"
	KindProjection Kind = "projections"
	KindChunk      Kind = "chunks"
	KindPack       Kind = "packs"
	// KindSalvaged holds damaged batches that were declared lost, for the sake of their intact records.
	KindSalvaged Kind = "salvaged"
	// These two record that the pack with the same log, range and attempt was read back. It has only
	// valid blocks, or some that no server supplied.
	KindVerified   Kind = "verified"
	KindIncomplete Kind = "incomplete"
	// KindDamaged records that a pack has failed a later read. Any process may write one, so it has an attempt of its own.
	KindDamaged Kind = "damaged"
	// KindAbandoned records that an operator has given up an unreadable chunk, pack or salvaged range. Its key is like that of KindDamaged.
	KindAbandoned Kind = "abandoned"
)

// IsInherited reports whether a generation includes the objects of kind k that its ancestors have.
func (k Kind) IsInherited() bool {
	return slices.Contains([]Kind{KindChunk, KindPack, KindSalvaged, KindVerified, KindIncomplete, KindDamaged, KindAbandoned}, k)
}

// Key names an object within its Root. The fields that its Kind does not use are zero.
type Key struct {
	Kind Kind
	// Number is the sequence of a generation record, the version of a map, the order of a checkpoint, the
	// attempt of the object that a DamageRecord describes, or the encrypted size of the pack of another record.
	Number uint64
	// Name is that of a revocation list, or the fingerprint of an authority.
	Name  string
	Chain uint32
	Log   cluster.EpochID
	Range rangeset.Range
	// Attempt is random, so that no upload overwrites another.
	Attempt uint64
	// Ancestor is zero, or the other generation that has the object. It is no part of String.
	Ancestor uint32
}

// LocateRecord returns the key of the KindVerified or KindIncomplete record of the pack k.
func (k Key) LocateRecord(kind Kind, encryptedBytes int64) Key {
	k.Kind, k.Number = kind, uint64(encryptedBytes)
	return k
}

// LocatePack returns the key of the pack that the record k describes.
func (k Key) LocatePack() Key {
	if k.Kind == KindDamaged {
		k.Attempt = k.Number
	}
	k.Kind, k.Number = KindPack, 0
	return k
}

// Prefix returns the start of all keys of kind k.
func (k Kind) Prefix() string { return string(k) + "/" }

// ChainPrefix returns the start of the keys of kind k that belong to a chain.
func (k Kind) ChainPrefix(chain uint32) string { return fmt.Sprintf("%s/%04x/", k, chain) }

// LogPrefix returns the start of the keys of kind k that belong to a log.
func (k Kind) LogPrefix(chain uint32, log cluster.EpochID) string {
	return fmt.Sprintf("%s%08x-%016x/", k.ChainPrefix(chain), log.Number, log.Checksum)
}

func (k Key) String() string {
	switch k.Kind {
	case KindGeneration, KindMap, KindCheckpoint:
		return fmt.Sprintf("%s/%016x.%016x", k.Kind, k.Number, k.Attempt)
	case KindRevocations, KindAuthority:
		return fmt.Sprintf("%s/%s.%016x", k.Kind, k.Name, k.Attempt)
	case KindProjection:
		return fmt.Sprintf("%s%08x-%016x.%016x", k.Kind.ChainPrefix(k.Chain), k.Log.Number, k.Log.Checksum, k.Attempt)
	case KindVerified, KindIncomplete, KindDamaged, KindAbandoned:
		return fmt.Sprintf("%s%016x-%016x.%016x.%016x", k.Kind.LogPrefix(k.Chain, k.Log), k.Range.Start, k.Range.End, k.Number, k.Attempt)
	}
	return fmt.Sprintf("%s%016x-%016x.%016x", k.Kind.LogPrefix(k.Chain, k.Log), k.Range.Start, k.Range.End, k.Attempt)
}

// ParseKey is the inverse of Key.String. It accepts only the exact text that String returns.
func ParseKey(text string) (key Key, isValid bool) {
	fields := strings.FieldsFunc(text, func(character rune) bool { return character == '/' || character == '-' || character == '.' })
	if len(fields) < 3 {
		return Key{}, false
	}
	key = Key{Kind: Kind(fields[0]), Attempt: parseHex(fields[len(fields)-1])}
	// The missing fields of a short key are zero, which the final comparison detects.
	var values [6]uint64
	for index, field := range fields[1:min(len(fields), 1+len(values))] {
		values[index] = parseHex(field)
	}
	switch key.Kind {
	case KindGeneration, KindMap, KindCheckpoint:
		key.Number, isValid = values[0], true
	case KindRevocations, KindAuthority:
		key.Name, isValid = fields[1], strings.Trim(fields[1], "0123456789abcdef") == ""
	case KindProjection, KindChunk, KindPack, KindSalvaged, KindVerified, KindIncomplete, KindDamaged, KindAbandoned:
		key.Chain, key.Log = uint32(values[0]), cluster.EpochID{Number: values[1], Checksum: values[2]}
		isValid = key.Chain < cluster.MaxChainCount && key.Log.Number > 0
		if key.Kind == KindVerified || key.Kind == KindIncomplete || key.Kind == KindDamaged || key.Kind == KindAbandoned {
			key.Number = values[5]
		}
		if key.Kind != KindProjection {
			key.Range = rangeset.Range{Start: values[3], End: values[4]}
			isValid = isValid && !key.Range.IsEmpty() && (key.Range.Start|key.Range.End)%batch.Alignment == 0 &&
				(key.Kind != KindChunk && key.Kind != KindSalvaged || key.Range.Length() <= MaxChunkBytes)
		}
	}
	if !isValid || key.String() != text {
		return Key{}, false
	}
	return key, true
}

// parseHex returns an arbitrary value for invalid digits.
func parseHex(digits string) uint64 {
	value, _ := strconv.ParseUint(digits, 16, 64)
	return value
}
