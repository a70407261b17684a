package batch

import (
	"encoding/binary"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// Metadata returns the bytes of b that precede its payloads.
func (b *Batch) Metadata() []byte { return b.Bytes[:b.metadataBytes] }

// ReadMetadataChecksum returns the checksum that metadata states for itself.
func ReadMetadataChecksum(metadata []byte) checksum.Sum {
	return checksum.Sum(binary.LittleEndian.Uint64(metadata[len(magicAndVersion):]))
}

// EncodeMetadata returns the bytes that precede the payloads in a batch of lengthBytes. It
// reuses the memory of scratch, which may be nil.
func EncodeMetadata(scratch []byte, header Header, lengthBytes int, entries []record.Entry) []byte {
	data := append(scratch[:0], make([]byte, HeaderBytes)...)
	for index := range entries {
		data = appendRecordAndChecksums(data, &entries[index].Record, entries[index].Location.BlockChecksums)
	}
	encodeHeader(data, header, lengthBytes, len(entries))
	return data
}

func appendRecordAndChecksums(data []byte, r *record.Record, blockChecksums []checksum.Sum) []byte {
	data = appendRecord(data, r)
	for _, sum := range blockChecksums {
		data = codec.AppendUint64(data, uint64(sum))
	}
	return data
}
