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
	// StreamStripe carries pieces of the batches that the StreamChain beside it announces.
	StreamStripe StreamKind = 3
)

// ReplicateRequest opens a replication stream.
type ReplicateRequest struct {
	Epoch cluster.EpochID
	Kind  StreamKind
	// ID is the sender's index for StreamDirect. For StreamStripe it is a number that the
	// sender has not used in the epoch.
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
		if r.Kind != StreamDirect && r.Kind != StreamStripe {
			return Errorf(InvalidArgument, "replication stream has kind %d, expected %d or %d", r.Kind, StreamDirect, StreamStripe)
		}
	}
	return finishDecoding(decoder, "replicate request")
}

// PieceAnnouncement says that the next piece of a batch of BatchBytes is on the stripe stream StreamID.
type PieceAnnouncement struct {
	BatchBytes, StreamID uint64
}

// Append appends the encoded announcement to data.
func (a *PieceAnnouncement) Append(data []byte) []byte {
	return codec.AppendVarint(codec.AppendVarint(data, a.BatchBytes), a.StreamID)
}

// Decode sets a to the announcement in body.
func (a *PieceAnnouncement) Decode(body []byte) error {
	decoder := codec.NewDecoder(body)
	a.BatchBytes = decoder.ReadVarint()
	a.StreamID = decoder.ReadVarint()
	return finishDecoding(decoder, "piece announcement")
}
