package manifest

import (
	"fmt"
	"maps"
	"slices"
	"unicode/utf8"

	"github.com/rivenmoor/chainstore/internal/base/codec"
)

const (
	// MaxMetadataBytes bounds the binary form of Metadata: 2 KiB of text and its lengths.
	MaxMetadataBytes = 2304
	// RootPointersWithMetadata bounds the root so that such a manifest still fits a full chain.
	RootPointersWithMetadata = 32
)

// Metadata holds the writer's own attributes of an object. It takes no part in the
// equality of content.
type Metadata map[string]string

// Validate checks that m is UTF-8, has no empty key and fits MaxMetadataBytes.
func (m Metadata) Validate() error {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if key == "" || !utf8.ValidString(key) || !utf8.ValidString(m[key]) {
			return fmt.Errorf("metadata with key=%.100q value=%.100q has an empty key or is not valid UTF-8", key, m[key])
		}
	}
	if sizeBytes := len(m.appendTo(nil)); sizeBytes > MaxMetadataBytes {
		return fmt.Errorf("metadata has %d bytes, the limit is %d", sizeBytes, MaxMetadataBytes)
	}
	return nil
}

func (m Metadata) appendTo(data []byte) []byte {
	data = codec.AppendVarint(data, uint64(len(m)))
	for _, key := range slices.Sorted(maps.Keys(m)) {
		data = codec.AppendString(codec.AppendString(data, key), m[key])
	}
	return data
}

func readMetadata(decoder *codec.Decoder) Metadata {
	count := decoder.ReadVarint()
	if count == 0 {
		return nil
	}
	m := Metadata{}
	for range min(count, MaxMetadataBytes) {
		key := decoder.ReadString()
		m[key] = decoder.ReadString()
	}
	if uint64(len(m)) != count {
		decoder.Fail(fmt.Errorf("metadata has %d distinct keys, expected %d", len(m), count))
	}
	if err := m.Validate(); err != nil {
		decoder.Fail(err)
	}
	return m
}
