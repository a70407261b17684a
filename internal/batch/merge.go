package batch

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/buffer"
	"github.com/rivenmoor/chainstore/internal/checksum"
	"github.com/rivenmoor/chainstore/internal/cluster"
	"github.com/rivenmoor/chainstore/internal/protocol"
)

// Merge reconstructs the batch at offset of log from copies that start there and
// may each be damaged or truncated. It succeeds if the metadata and each block
// are intact in some copy. The batch is valid until the caller releases storage.
func Merge(copies [][]byte, log cluster.EpochID, offset uint64) (b *Batch, storage *buffer.Buffer, err error) {
	err = newCorruptError(log, offset, "no copy exists")
	for _, source := range copies {
		var length int
		if length, err = PeekLength(source, log, offset); err != nil {
			continue
		}
		storage = buffer.Get(length)
		clear(storage.Bytes[copy(storage.Bytes, source):])
		if b, err = DecodeMetadata(storage.Bytes, log, offset); err == nil {
			if err = b.mergePayloads(copies); err == nil {
				return b, storage, nil
			}
		}
		storage.Release()
	}
	return nil, nil, err
}

func (b *Batch) mergePayloads(copies [][]byte) error {
	position := b.metadataBytes
	for index := range b.Entries {
		entry, blockIndex := &b.Entries[index], uint64(0)
		for block := range slices.Chunk(b.Payload(entry), protocol.BlockBytes) {
			end := position + len(block)
			for _, source := range copies {
				if len(source) >= end && checksum.Compute(source[position:end]) == entry.BlockChecksum(blockIndex) {
					copy(block, source[position:end])
					break
				}
			}
			position, blockIndex = end, blockIndex+1
		}
	}
	clear(b.Bytes[position:])
	return b.VerifyPayloads()
}
