package protocol

import (
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// StreamKind is the purpose of a replication stream. It also versions the stream: a release
// answers InvalidArgument to a kind that it does not know.
type StreamKind uint8

const (
	// StreamChain carries batches and offsets between neighbors. It is encoded by omission.
	StreamChain StreamKind = 0
	// StreamDirect carries one member's own durable offsets to the tail, and watermarks back.
	StreamDirect StreamKind = 2
	// StreamLane carries pieces of batches beside a StreamChain. v0.5 asks for kind 3 instead,
	// and sends whole batches on the StreamChain when that is refused.
	StreamLane StreamKind = 4
)

// ReplicateRequest opens a replication stream.
type ReplicateRequest struct {
	Epoch cluster.EpochID
	Kind  StreamKind
	// ID is the sender's index for StreamDirect, and the lane's for StreamLane.
	ID uint64
}

// Append appends the encoded request to data.
func (r *ReplicateRequest) Append(data []byte) []byte {
	data = AppendEpoch(data, r.Epoch)
	if r.Kind == StreamChain {
		return data
	}
	return codec.AppendVarint(append(data, byte(r.Kind)), r.ID)
}

// Decode sets r to the request in body.
func (r *ReplicateRequest) Decode(body []byte) error {
	decoder := codec.NewDecoder(body)
	*r = ReplicateRequest{Epoch: ReadEpoch(decoder)}
	if len(decoder.Remaining()) > 0 {
		r.Kind = StreamKind(decoder.ReadUint8())
		r.ID = decoder.ReadVarint()
		if r.Kind != StreamDirect && r.Kind != StreamLane {
			return Errorf(InvalidArgument, "replication stream has kind %d, expected %d or %d", r.Kind, StreamDirect, StreamLane)
		}
	}
	return finishDecoding(decoder, "replicate request")
}

// PiecePositionBytes is the size of an encoded PiecePosition.
const PiecePositionBytes = 16

// PiecePosition says that a piece has the bytes from Start of the batch of BatchBytes at log offset BatchOffset.
type PiecePosition struct {
	BatchOffset       uint64
	BatchBytes, Start uint32
}

// Append appends the encoded position to data.
func (p PiecePosition) Append(data []byte) []byte {
	return codec.AppendUint32(codec.AppendUint32(codec.AppendUint64(data, p.BatchOffset), p.BatchBytes), p.Start)
}

// DecodePiecePosition reverses PiecePosition.Append.
func DecodePiecePosition(data [PiecePositionBytes]byte) PiecePosition {
	decoder := codec.NewDecoder(data[:])
	return PiecePosition{decoder.ReadUint64(), decoder.ReadUint32(), decoder.ReadUint32()}
}
