package streamwriter

import (
	"context"
	"fmt"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// BenchmarkWriteFrame measures the limit of one writer whose cluster answers at once. The frames exceed the caches.
func BenchmarkWriteFrame(b *testing.B) {
	source := make([]byte, 1<<30)
	for index := range source {
		source[index] = byte(index)
	}
	for _, frameBytes := range []int{64, 4 << 10, 8 << 20} {
		b.Run(fmt.Sprint(frameBytes), func(b *testing.B) {
			w, err := Open(b.Context(), Config{
				Runtime: platform.System{}, WindowBytes: 256 << 20, Acknowledge: func([]Acknowledgment) error { return nil },
				DescribeStop: func(cause error) error { return cause },
				Send: func(context.Context, record.Record, *buffer.Buffer, bool) (protocol.Receipt, error) {
					return protocol.Receipt{Copies: 3}, nil
				},
			})
			b.SetBytes(int64(frameBytes))
			for offset := 0; err == nil && b.Loop(); offset = (offset + frameBytes) % len(source) {
				err = w.WriteFrame(source[offset:][:frameBytes])
			}
			if err != nil || w.Close() != nil {
				b.Fatal(err)
			}
		})
	}
}
