package simulation

import (
	"encoding/binary"
	"iter"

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

// frameDecoder holds the number of bytes that remain of each connection's current frame.
type frameDecoder map[*network.Conn]int

// decodeFrames splits one write. Only a batch may span writes, and its body is then cut short.
func (d frameDecoder) decodeFrames(conn *network.Conn, data []byte) iter.Seq[frame] {
	const headerBytes = 16
	if remainingBytes := d[conn]; remainingBytes > 0 {
		d[conn] = max(remainingBytes-len(data), 0)
		data = data[min(remainingBytes, len(data)):]
	}
	return func(yield func(frame) bool) {
		for len(data) > 0 {
			end := headerBytes + int(binary.LittleEndian.Uint32(data[4:]))
			if end > len(data) && protocol.Type(data[3]) == protocol.TypeBatch {
				d[conn] = end - len(data)
				end = len(data)
			}
			if !yield(frame{protocol.Type(data[3]), binary.LittleEndian.Uint64(data[8:]), data[headerBytes:end], len(data) - end}) {
				return
			}
			data = data[end:]
		}
	}
}
