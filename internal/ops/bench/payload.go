package bench

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
)

const (
	smallBlobBytes = 64 << 10
	largeBlobBytes = 8 << 20
	// stampInterval is the distance between the copies of a payload's ID. It
	// divides every blob size, and keeps a device from deduplicating blocks.
	stampInterval = 4 << 10
	stampBytes    = 8
	// poolBytes exceeds the window of common compressors.
	poolBytes = 32 << 20
)

// profile is a distribution of blob sizes. Its weights sum to 1000.
type profile []struct{ sizeBytes, weight int }

func findProfile(name string) (profile, error) {
	switch name {
	case "4k":
		return profile{{4 << 10, 1000}}, nil
	case "mixed":
		return profile{{4 << 10, 900}, {32 << 10, 80}, {256 << 10, 19}, {2 << 20, 1}}, nil
	case "1m":
		return profile{{1 << 20, 1000}}, nil
	case "8m":
		return profile{{largeBlobBytes, 1000}}, nil
	}
	return nil, fmt.Errorf("profile is %q, expected 4k, mixed, 1m or 8m", name)
}

func (p profile) drawSize() int {
	remainder := rand.IntN(1000)
	index := 0
	for remainder >= p[index].weight {
		remainder -= p[index].weight
		index++
	}
	return p[index].sizeBytes
}

// payloadGenerator derives incompressible payloads from 64-bit IDs at the speed
// of a memory copy. A payload is a slice of a random pool, with its ID stamped
// into every block. It is safe for concurrent use.
type payloadGenerator struct {
	pool []byte
}

func newPayloadGenerator() *payloadGenerator {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], rand.Uint64())
	pool := make([]byte, poolBytes+largeBlobBytes)
	_, _ = rand.NewChaCha8(seed).Read(pool) // It never fails.
	return &payloadGenerator{pool: pool}
}

// generate returns the payload of id, which the caller releases.
func (g *payloadGenerator) generate(id uint64, sizeBytes int) *buffer.Buffer {
	payload := buffer.Copy(g.pool[id%poolBytes:][:sizeBytes])
	for offset := 0; offset < sizeBytes; offset += stampInterval {
		binary.LittleEndian.PutUint64(payload.Bytes[offset:], id)
	}
	return payload
}

// matches reports whether data is the payload of id with that length.
func (g *payloadGenerator) matches(id uint64, data []byte) bool {
	source := g.pool[id%poolBytes:]
	for offset := 0; offset < len(data); offset += stampInterval {
		start, end := offset+stampBytes, offset+stampInterval
		if binary.LittleEndian.Uint64(data[offset:]) != id || !bytes.Equal(data[start:end], source[start:end]) {
			return false
		}
	}
	return true
}
