package simulation

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/rivenmoor/chainstore/internal/testing/simulation/network"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

type frame struct {
	frameType protocol.Type
	callID    uint64
	body      []byte
	// followingBytes is the length of the rest of the write.
	followingBytes int
}

// frameDecoder holds the frame of each connection whose end is not written yet.
type frameDecoder map[*network.Conn]partialFrame

type partialFrame struct {
	frame
	remainingBytes int
}

// decodeFrames splits one write. A batch is reported with its first write, and its body is
// then cut short. Any other frame is reported whole, with its last write.
func (d frameDecoder) decodeFrames(conn *network.Conn, data []byte) iter.Seq[frame] {
	const headerBytes = 16
	return func(yield func(frame) bool) {
		for len(data) > 0 {
			current := d[conn]
			isContinued := current.remainingBytes > 0
			if !isContinued {
				current.frame = frame{frameType: protocol.Type(data[3]), callID: binary.LittleEndian.Uint64(data[8:])}
				current.remainingBytes = int(binary.LittleEndian.Uint32(data[4:]))
				data = data[headerBytes:]
			}
			part := slices.Clip(data[:min(current.remainingBytes, len(data))])
			data = data[len(part):]
			current.remainingBytes -= len(part)
			current.followingBytes = len(data)
			isBatch := current.frameType == protocol.TypeBatch
			if isContinued && !isBatch {
				part = slices.Concat(current.body, part)
			}
			current.body = part
			delete(d, conn)
			if current.remainingBytes > 0 {
				d[conn] = current
			}
			isReported := isBatch && !isContinued || !isBatch && current.remainingBytes == 0
			if isReported && !yield(current.frame) {
				return
			}
		}
	}
}
