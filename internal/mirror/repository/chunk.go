package repository

import (
	"context"
	"fmt"

	"github.com/klauspost/compress/zstd"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
)

// codecConcurrency bounds the memory of the compressors, each of which handles about 1 GB/s.
const codecConcurrency = 8

// The options are valid, so neither constructor fails. Batches and age have their own checksums.
var (
	encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithEncoderConcurrency(codecConcurrency), zstd.WithWindowSize(1<<20))
	decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(codecConcurrency), zstd.WithDecodeAllCapLimit(true))
)

// CompressChunk returns the content of the chunk with batches.
func CompressChunk(batches []byte) *buffer.Buffer {
	content := buffer.Get(encoder.MaxEncodedSize(len(batches)))
	content.Bytes = encoder.EncodeAll(batches, content.Bytes[:0])
	return content
}

// ReadChunk calls visit for each batch of a chunk, in log order. A batch is verified, and valid only during the call.
// After an error, the chunk is invalid as a whole.
func (r *Repository) ReadChunk(ctx context.Context, key layout.Key, visit func(*batch.Batch)) error {
	batches := buffer.Get(int(key.Range.Length()))
	defer batches.Release()
	return r.decodeChunk(ctx, key, batches.Bytes, visit)
}

// decodeChunk is ReadChunk that leaves the batches in destination, which has their length.
func (r *Repository) decodeChunk(ctx context.Context, key layout.Key, destination []byte, visit func(*batch.Batch)) error {
	compressed := buffer.Get(encoder.MaxEncodedSize(int(key.Range.Length())))
	defer compressed.Release()
	content := &boundedWriter{compressed.Bytes[:0], 2 * layout.MaxChunkBytes}
	if err := r.copyContent(ctx, key, content); err != nil {
		return err
	}
	data, err := decoder.DecodeAll(content.data, destination[:0])
	if err == nil && uint64(len(data)) != key.Range.Length() {
		err = fmt.Errorf("it has %d bytes, expected %d", len(data), key.Range.Length())
	}
	// The decoder does not promise to use the memory that it is given.
	if err == nil && len(data) > 0 && &data[0] != &destination[0] {
		copy(destination, data)
	}
	for offset := key.Range.Start; err == nil && offset < key.Range.End; {
		var decoded *batch.Batch
		if decoded, err = batch.Decode(data[offset-key.Range.Start:], key.Log, offset); err == nil {
			visit(decoded)
			offset = decoded.Range().End
		}
	}
	return r.classifyReadError(key, nil, err)
}
