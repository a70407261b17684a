package bench

import (
	"io"
	"testing"
)

func TestPayloadReaderMatchesTheGeneratorAtAnySplit(t *testing.T) {
	generator := newPayloadGenerator()
	const id = 0x0102030405060708
	for _, split := range []int{0, 1, stampBytes, stampInterval - 1, stampInterval + 3, 2 * stampInterval} {
		payload := make([]byte, 3*stampInterval)
		reader := &payloadReader{pool: generator.pool, id: id}
		_, _ = io.ReadFull(reader, payload[:split])
		_, _ = io.ReadFull(reader, payload[split:])
		if !generator.matches(id, payload) {
			t.Errorf("split=%d: the payload does not match its ID", split)
		}
	}
}
