package protocol

import (
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// appendRecord appends the wire form of r to data. The stored form is defined by package
// batch, so a change here alters no stored data.
func appendRecord(data []byte, r *record.Record) []byte {
	hasKey := r.Key != record.Digest{}
	data = codec.AppendFlags(append(data, byte(r.Kind)), hasKey)
	data = codec.AppendString(data, r.Name)
	data = codec.AppendVarint(data, r.Offset)
	data = codec.AppendVarint(data, r.Length)
	data = codec.AppendUint64(data, uint64(r.Checksum))
	data = append(data, r.Request.Writer[:]...)
	data = codec.AppendVarint(data, r.Request.Sequence)
	data = codec.AppendVarint(data, r.Acknowledged)
	if hasKey {
		data = append(data, r.Key[:]...)
	}
	return codec.AppendString(data, string(r.Attributes))
}

// readRecord is the inverse of appendRecord. r then shares no memory with the input.
func readRecord(decoder *codec.Decoder, r *record.Record) {
	var hasKey bool
	r.Kind = record.Kind(decoder.ReadUint8())
	decoder.ReadFlags(&hasKey)
	r.Name = decoder.ReadString()
	r.Offset = decoder.ReadVarint()
	r.Length = decoder.ReadVarint()
	r.Checksum = checksum.Sum(decoder.ReadUint64())
	copy(r.Request.Writer[:], decoder.ReadBytes(uint64(len(r.Request.Writer))))
	r.Request.Sequence = decoder.ReadVarint()
	r.Acknowledged = decoder.ReadVarint()
	if hasKey {
		copy(r.Key[:], decoder.ReadBytes(uint64(len(r.Key))))
	}
	r.Attributes = append([]byte(nil), decoder.ReadBytes(decoder.ReadVarint())...)
	if !r.Kind.IsValid() {
		decoder.Fail(fmt.Errorf("record kind %d is unknown", r.Kind))
	}
}
