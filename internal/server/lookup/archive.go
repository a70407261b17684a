package lookup

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// forwardTimeout covers a wait in a peer's disk queue. A hung disk is refused sooner.
const forwardTimeout = 6 * time.Second

// ReadArchived fills a prefix of destination with verified, visible bytes of the file name from
// packs, and returns its length. It proves nothing about the rest. It fails only if the disk's
// queue refuses the client. view must have a replica.
func (f *Finder) ReadArchived(requester diskqueue.Requester, view *epoch.View, name string, offset uint64, destination []byte) (count int, err error) {
	watermark := view.FindReadWatermark()
	count, err = f.Store.ReadArchived(requester, name, offset, destination, func(log cluster.EpochID) uint64 { return view.History.VisibleLength(log, watermark) })
	// Only the tail forwards, so that no read circulates.
	if refusal := convertRefusal(err); err == nil || refusal != nil || !view.Replica.IsTail() {
		return count, refusal
	}
	rest := destination[count:]
	request := protocol.ReadRequest{Epoch: view.Projection.ID(), Name: name, Offset: offset + uint64(count), Length: uint64(len(rest))}
	if f.forwardRead(request, rest) {
		count = len(destination)
	}
	return count, nil
}

// FindArchivedEnd returns the end of the prefix of bounds that ReadArchived would read, which needs no index of a run. view must have a replica.
func (f *Finder) FindArchivedEnd(view *epoch.View, name string, bounds rangeset.Range) uint64 {
	watermark := view.FindReadWatermark()
	return f.Store.FindArchivedEnd(name, bounds, func(log cluster.EpochID) uint64 { return view.History.VisibleLength(log, watermark) })
}

// forwardRead reports whether another member filled destination. That costs the member one seek
// per run of its pack, whereas fetching the blocks by log offset costs two per blob.
func (f *Finder) forwardRead(request protocol.ReadRequest, destination []byte) (isFilled bool) {
	for _, peer := range f.Topology.Snapshot().ListAnsweringPeers() {
		body, err := peer.Reads.Call(context.Background(), protocol.TypeRead, request.Append(nil), nil, forwardTimeout)
		if err == nil && len(body.Bytes) == protocol.ReadChecksumBytes+len(destination) {
			copy(destination, body.Bytes[protocol.ReadChecksumBytes:])
			isFilled = checksum.Compute(destination) == checksum.Sum(binary.LittleEndian.Uint64(body.Bytes))
		}
		body.Release()
		if isFilled {
			f.Logger.Debug("archived range read from a peer", "file", request.Name, "offset", request.Offset, "peer", peer.Name)
			break
		}
	}
	return isFilled
}
