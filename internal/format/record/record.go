// Package record defines the unit of writing, and how an index describes it. It does not
// encode records: package batch stores records, and package protocol sends them.
package record

import (
	"crypto/sha256"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

const (
	// MaxBlobBytes bounds the payload of one record and the length of one read request.
	MaxBlobBytes = 8 << 20
	// BlockBytes is the unit in which large payloads are checksummed.
	BlockBytes = 64 << 10
)

// Kind is the operation that a record stores.
type Kind uint8

const (
	// KindAppend stores a blob at the end of a file. In a request Name is the
	// prefix; in the log it is the file, and the head has assigned Offset.
	KindAppend Kind = iota + 1
	// KindReserve is like KindAppend without a payload: it sets Length bytes aside.
	KindReserve
	// KindWrite stores a blob at Offset of the file Name, inside a reservation.
	KindWrite
	// KindObject stores the manifest of the object Name. Offset is zero. The
	// payload and Attributes are opaque to servers.
	KindObject
	// KindRedirect binds Key to a blob that another chain stores because the key's
	// owner is full. Name is that blob's file; Offset, Length and Checksum are its
	// receipt's. It has no payload and is found only by Key.
	//
	// A forward is a redirect to a chain instead of a blob: Name is the prefix, Offset
	// is the chain's ID, and in the log Key is the result of ComputeForwardKey.
	KindRedirect
)

// IsValid reports whether k is one of the kinds above.
func (k Kind) IsValid() bool { return k >= KindAppend && k <= KindRedirect }

// HasPayload reports whether a record of kind k carries Length bytes.
func (k Kind) HasPayload() bool { return k != KindReserve && k != KindRedirect }

// Digest is a 128-bit identifier. The zero value means "none".
type Digest [16]byte

// ComputeKey returns the digest of an idempotency key within a prefix.
func ComputeKey(prefix, key string) Digest {
	digest := sha256.Sum256(codec.AppendString(codec.AppendString(nil, prefix), key))
	return Digest(digest[:len(Digest{})])
}

// ComputeForwardKey returns the digest under which a chain logs that it passed key on
// at hop. It differs from every idempotency key's, since no prefix is empty.
func ComputeForwardKey(key Digest, hop uint64) Digest {
	return ComputeKey("", string(codec.AppendVarint(key[:], hop)))
}

// RequestID identifies one write of one client instance. Sequence starts at 1.
type RequestID struct {
	Writer   Digest `json:"writer"`
	Sequence uint64 `json:"sequence"`
}

// Record describes one write, on the wire and in the log.
type Record struct {
	Kind     Kind         `json:"kind"`
	Name     string       `json:"name"`
	Offset   uint64       `json:"offset"`
	Length   uint64       `json:"length"`
	Checksum checksum.Sum `json:"checksum"`
	Request  RequestID    `json:"request,omitzero"`
	// Acknowledged is a sequence at or below which the writer retries nothing.
	Acknowledged uint64 `json:"-"`
	// Key, if set, replaces Request for deduplication.
	Key Digest `json:"key,omitzero"`
	// Attributes are returned by listings. Those of an append are a Part.
	Attributes []byte `json:"attributes,omitempty"`
}

// Range returns the file range that r covers.
func (r *Record) Range() rangeset.Range {
	return rangeset.Range{Start: r.Offset, End: r.Offset + r.Length}
}

// PayloadBytes returns the size of r's payload.
func (r *Record) PayloadBytes() uint64 {
	if r.Kind.HasPayload() {
		return r.Length
	}
	return 0
}

// Location is the position of a record in a log.
type Location struct {
	Log cluster.EpochID `json:"log"`
	// Batch is the log range of the batch that contains the record.
	Batch rangeset.Range `json:"batch"`
	// Position is the log offset of the payload.
	Position uint64 `json:"position"`
	// BlockChecksums has one checksum per BlockBytes of the payload. It is empty
	// if the payload is at most one block, which Record.Checksum covers.
	BlockChecksums []checksum.Sum `json:"block_checksums,omitempty"`
	// PackPosition is the position of the payload in this server's pack, or 0 if that is unknown.
	PackPosition uint64 `json:"-"`
}

// Entry is a record as an index returns it.
type Entry struct {
	Record
	// UnixNanos is the head's wall clock when it built the batch. It orders the
	// blobs of different writers for display, and no guarantee depends on it.
	UnixNanos int64    `json:"unix_nanos,omitempty"`
	Location  Location `json:"location,omitzero"`
}

// IsUnreadable reports whether e stands for an object of which only the name is left. No record has the length 0.
func (e *Entry) IsUnreadable() bool { return e.Kind == KindObject && e.Length == 0 }

// BlockChecksum returns the checksum of block index of the payload.
func (e *Entry) BlockChecksum(index uint64) checksum.Sum {
	if len(e.Location.BlockChecksums) == 0 {
		return e.Checksum
	}
	return e.Location.BlockChecksums[index]
}

// AlignToBlocks extends r, a range of the payload, to whole blocks.
func (e *Entry) AlignToBlocks(r rangeset.Range) rangeset.Range {
	return rangeset.Range{Start: r.Start / BlockBytes * BlockBytes, End: min((r.End+BlockBytes-1)/BlockBytes*BlockBytes, e.Length)}
}

// FindInvalidBlocks verifies data, which starts at a block boundary of the
// payload, and returns the payload ranges whose checksums do not match.
func (e *Entry) FindInvalidBlocks(payloadOffset uint64, data []byte) rangeset.Set {
	var invalid rangeset.Set
	for block := range slices.Chunk(data, BlockBytes) {
		end := payloadOffset + uint64(len(block))
		if checksum.Compute(block) != e.BlockChecksum(payloadOffset/BlockBytes) {
			invalid = invalid.Add(rangeset.Range{Start: payloadOffset, End: end})
		}
		payloadOffset = end
	}
	return invalid
}

// CountBlocks returns the length of Location.BlockChecksums for a payload size.
func CountBlocks(payloadBytes uint64) uint64 {
	if payloadBytes <= BlockBytes {
		return 0
	}
	return (payloadBytes + BlockBytes - 1) / BlockBytes
}

var blockShift = checksum.NewShift(BlockBytes)

// ComputeChecksums returns the checksum of payload and its block checksums.
func ComputeChecksums(payload []byte) (whole checksum.Sum, blocks []checksum.Sum) {
	blocks = make([]checksum.Sum, CountBlocks(uint64(len(payload))))
	if len(blocks) == 0 {
		return checksum.Compute(payload), nil
	}
	for index := range blocks {
		blocks[index] = checksum.Compute(payload[index*BlockBytes : min((index+1)*BlockBytes, len(payload))])
	}
	return CombineBlockChecksums(blocks, uint64(len(payload))), blocks
}

// CombineBlockChecksums returns the checksum of a payload of payloadBytes from its block checksums.
func CombineBlockChecksums(blocks []checksum.Sum, payloadBytes uint64) (whole checksum.Sum) {
	for _, sum := range blocks[:payloadBytes/BlockBytes] {
		whole = blockShift.Combine(whole, sum)
	}
	if lastBytes := payloadBytes % BlockBytes; lastBytes > 0 {
		whole = whole.Combine(blocks[len(blocks)-1], lastBytes)
	}
	return whole
}

// AppendLog appends the 16 bytes that name a log in stored data.
func AppendLog(data []byte, log cluster.EpochID) []byte {
	return codec.AppendUint64(codec.AppendUint64(data, log.Number), log.Checksum)
}

// ReadLog reads a field written by AppendLog.
func ReadLog(decoder *codec.Decoder) cluster.EpochID {
	return cluster.EpochID{Number: decoder.ReadUint64(), Checksum: decoder.ReadUint64()}
}
