package disk

import (
	"bytes"
	"testing"
)

func FuzzDecodeMetadata(f *testing.F) {
	f.Add(EncodeMetadata(7, []byte("projection")))
	f.Fuzz(func(t *testing.T, data []byte) {
		if number, payload, err := DecodeMetadata(data); err == nil && !bytes.Equal(encodeEnvelope(uint32(data[len(metadataMagic)]), number, payload), data) {
			t.Errorf("%x decodes to number=%d payload=%x, which has another encoding", data, number, payload)
		}
	})
}
