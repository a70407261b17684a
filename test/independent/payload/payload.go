// Package payload generates test data from a short identity, so that a history
// can name the bytes of a request or a response without storing them.
//
// The first 8 bytes of a payload are its ID, and the rest is a random stream seeded
// by that ID. A payload with an odd ID ends in the CRC-64/NVME of the preceding
// bytes, so all such payloads of one size have the same checksum.
package payload

import (
	"bytes"
	"encoding/binary"
	"hash/crc64"
	"math/rand/v2"
)

const (
	idBytes       = 8
	checksumBytes = 8
	// MinSize is the size of the smallest payload.
	MinSize = idBytes + checksumBytes
)

var nvmeTable = crc64.MakeTable(0x9a6c9329ac4bc9b5)

// Payload identifies a sequence of bytes. ID 0 stands for bytes that are no payload.
type Payload struct {
	ID   uint64 `json:"id"`
	Size int64  `json:"size"`
}

// New returns a payload with a random ID. The size must be at least MinSize.
func New(random *rand.Rand, size int64) Payload {
	return Payload{ID: random.Uint64() &^ 1, Size: size}
}

// NewColliding is New for a payload that has the checksum of every other colliding payload of its size.
func NewColliding(random *rand.Rand, size int64) Payload {
	return Payload{ID: random.Uint64() | 1, Size: size}
}

// Generate returns the bytes of p.
func (p Payload) Generate() []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], p.ID)
	data := make([]byte, p.Size)
	copy(data, seed[:idBytes])
	_, _ = rand.NewChaCha8(seed).Read(data[idBytes:]) // It never fails.
	if p.ID&1 == 1 {
		bodySize := p.Size - checksumBytes
		binary.LittleEndian.PutUint64(data[bodySize:], ComputeChecksum(data[:bodySize]))
	}
	return data
}

// Identify returns the payload whose bytes are exactly data, or one with ID 0.
func Identify(data []byte) Payload {
	unidentified := Payload{Size: int64(len(data))}
	if len(data) < MinSize {
		return unidentified
	}
	candidate := Payload{ID: binary.LittleEndian.Uint64(data), Size: int64(len(data))}
	if !bytes.Equal(data, candidate.Generate()) {
		return unidentified
	}
	return candidate
}

// ComputeChecksum returns the CRC-64/NVME of data, without the product's implementation.
func ComputeChecksum(data []byte) uint64 {
	return crc64.Checksum(data, nvmeTable)
}
