package protocol

import (
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// ConfirmRequest is an epoch, and optionally the sender's commit watermark (8 bytes). v0.5 refuses
// the latter, so only an epoch with persist marks has it.
type ConfirmRequest struct {
	Epoch        cluster.EpochID
	Watermark    uint64
	HasWatermark bool
}

// Append encodes r.
func (r ConfirmRequest) Append(data []byte) []byte {
	return appendOptionalOffset(AppendEpoch(data, r.Epoch), r.Watermark, r.HasWatermark)
}

// Decode is the inverse of Append.
func (r *ConfirmRequest) Decode(body []byte) error {
	decoder := codec.NewDecoder(body)
	r.Epoch = ReadEpoch(decoder)
	r.Watermark, r.HasWatermark = readOptionalOffset(decoder)
	return finishDecoding(decoder, "confirmation request")
}

// ConfirmAnswer is a ConfirmResponse (1 byte). A serving member adds its watermark (8 bytes) if the request had one.
type ConfirmAnswer struct {
	Response     ConfirmResponse
	Watermark    uint64
	HasWatermark bool
}

// Append encodes a.
func (a ConfirmAnswer) Append(data []byte) []byte {
	return appendOptionalOffset(append(data, byte(a.Response)), a.Watermark, a.HasWatermark)
}

// Decode is the inverse of Append.
func (a *ConfirmAnswer) Decode(body []byte) error {
	decoder := codec.NewDecoder(body)
	if a.Response = ConfirmResponse(decoder.ReadUint8()); a.Response > ConfirmServing {
		return Errorf(InvalidArgument, "confirmation response is %d, expected at most %d", a.Response, ConfirmServing)
	}
	a.Watermark, a.HasWatermark = readOptionalOffset(decoder)
	return finishDecoding(decoder, "confirmation answer")
}

func appendOptionalOffset(data []byte, offset uint64, isPresent bool) []byte {
	if !isPresent {
		return data
	}
	return codec.AppendUint64(data, offset)
}

func readOptionalOffset(decoder *codec.Decoder) (offset uint64, isPresent bool) {
	if len(decoder.Remaining()) == 0 {
		return 0, false
	}
	return decoder.ReadUint64(), true
}
