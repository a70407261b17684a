package lookup

import (
	"errors"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// ReadCached is storage.Store.ReadCached for the records whose commit is recorded. view must have a replica.
func (f *Finder) ReadCached(view *epoch.View, name string, offset uint64, destination []byte) (isFilled bool) {
	watermark := min(view.FindReadWatermark(), view.FindRecordedWatermark())
	return f.Store.ReadCached(name, offset, destination, func(log cluster.EpochID) uint64 { return view.History.VisibleLength(log, watermark) })
}

// ReadPayload fills destination with verified bytes of entry's payload, starting
// at payloadOffset. A block that is missing or damaged here comes from a peer.
func (f *Finder) ReadPayload(requester diskqueue.Requester, entry *record.Entry, payloadOffset uint64, destination []byte) error {
	return f.ReadPayloads(requester, []storage.PayloadRead{{Entry: entry, Offset: payloadOffset, Destination: destination}})
}

// ReadPayloads is ReadPayload for many entries, which the store can read together.
func (f *Finder) ReadPayloads(requester diskqueue.Requester, reads []storage.PayloadRead) error {
	blockReads := slices.Clone(reads)
	for index, read := range reads {
		span := read.Entry.AlignToBlocks(read.Range())
		if span != read.Range() {
			blocks := buffer.Get(int(span.Length()))
			defer blocks.Release()
			blockReads[index] = storage.PayloadRead{Entry: read.Entry, Offset: span.Start, Destination: blocks.Bytes}
		}
	}
	errs := make([]error, len(reads))
	f.Store.ReadPayloads(requester, blockReads, func(index int, readError error) {
		read, blocks := reads[index], blockReads[index]
		errs[index] = f.completeBlocks(requester, blocks, readError)
		if blocks.Range() != read.Range() {
			copy(read.Destination, blocks.Destination[read.Offset-blocks.Offset:])
		}
	})
	if len(errs) == 1 {
		return errs[0]
	}
	return errors.Join(errs...)
}

// completeBlocks verifies the result of a local read of whole blocks, and replaces the invalid ones.
func (f *Finder) completeBlocks(requester diskqueue.Requester, read storage.PayloadRead, readError error) error {
	entry, span, data := read.Entry, read.Range(), read.Destination
	location := &entry.Location
	invalid := rangeset.Set{span}
	if readError == nil {
		if invalid = entry.FindInvalidBlocks(span.Start, data); len(invalid) == 0 {
			return nil
		}
	}
	if refusal := convertRefusal(readError); refusal != nil {
		return refusal
	}
	if !disk.IsInconclusive(readError) && f.Store.State(location.Log).Indexed.Contains(location.Batch) {
		f.Store.ReportDamage(location.Log, location.Batch)
	}

	for _, peer := range f.Topology.Snapshot().ListAnsweringPeers() {
		var remaining rangeset.Set
		for _, blocks := range invalid {
			body, err := peer.Fetch(protocol.FetchRequest{LogRange: storage.LocatePayload(location, blocks), Mode: protocol.FetchBlocks}, peerTimeout)
			if err == nil && uint64(len(body.Bytes)) == blocks.Length() {
				copy(data[blocks.Start-span.Start:], body.Bytes)
				remaining = remaining.Union(entry.FindInvalidBlocks(blocks.Start, body.Bytes))
			} else {
				remaining = remaining.Add(blocks)
			}
			body.Release()
		}
		invalid = remaining
		if len(invalid) == 0 {
			f.Logger.Debug("block read from a peer", "epoch", location.Log.Number, "batch", location.Batch, "peer", peer.Name)
			return nil
		}
	}
	for _, blocks := range invalid {
		for start := blocks.Start; start < blocks.End; start += record.BlockBytes {
			block := data[start-span.Start : min(start+record.BlockBytes, blocks.End)-span.Start]
			if err := repeatAfterLoss(func() error { return f.searchCopies(requester, entry, start, block) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// convertRefusal returns the error for a client that the disk's queue has refused, or nil if a
// peer should be asked. Passing on the reads of a full queue would only overload the peer too.
func convertRefusal(err error) error {
	if errors.Is(err, diskqueue.ErrOverloaded) || errors.Is(err, diskqueue.ErrCanceled) {
		return protocol.Errorf(protocol.Overloaded, "%v", err)
	}
	return nil
}

// searchCopies fills block, which starts at payloadOffset, from any file of any server.
// It returns DataLost only if every server and the mirror have proven that they have no valid copy, and theirs cannot be merged.
func (f *Finder) searchCopies(requester diskqueue.Requester, entry *record.Entry, payloadOffset uint64, block []byte) error {
	damaged := rangeset.Range{Start: payloadOffset, End: payloadOffset + uint64(len(block))}
	target := storage.LocatePayload(&entry.Location, damaged)
	var damagedCopies [][]byte
	takeValidCopy := func(copies []byte) bool {
		for candidate := range slices.Chunk(copies, len(block)) {
			if len(entry.FindInvalidBlocks(payloadOffset, candidate)) == 0 {
				copy(block, candidate)
				return true
			}
			if len(candidate) == len(block) {
				damagedCopies = append(damagedCopies, slices.Clone(candidate))
			}
		}
		return false
	}
	copies, err := f.Store.ReadCopies(requester, target.Log, target.Range)
	if takeValidCopy(copies) {
		return nil
	}
	snapshot := f.Topology.Snapshot()
	peers := snapshot.ListAnsweringPeers()
	isProven := err == nil && len(peers) == len(snapshot.Peers)
	for _, peer := range peers {
		body, err := peer.Fetch(protocol.FetchRequest{LogRange: target, Mode: protocol.FetchCopies}, peerTimeout)
		isFound := err == nil && takeValidCopy(body.Bytes)
		body.Release()
		if isFound {
			return nil
		}
		isProven = isProven && err == nil
	}
	var mirrorErr error
	if f.hasMirror() {
		var body *buffer.Buffer
		body, mirrorErr = f.Mirror.FetchCopies(target)
		defer body.Release()
		if mirrorErr == nil && takeValidCopy(body.Bytes) {
			f.Logger.Debug("block read from the mirror", "epoch", target.Log.Number, "batch", entry.Location.Batch)
			return nil
		}
	}
	// Repair merges such copies, so the block is not lost.
	if merged := batch.MergeBlock(damagedCopies, len(block), entry.BlockChecksum(payloadOffset/record.BlockBytes)); merged != nil {
		copy(block, merged)
		return nil
	}
	if isProven && mirrorErr != nil {
		return newSilentMirrorError(mirrorErr)
	}
	if isProven {
		cause := protocol.Errorf(protocol.DataLost, "bytes %v of the blob at offset %d of %q are missing or damaged on every server", damaged, entry.Offset, entry.Name)
		return &lostBlockError{cause, damagedCopies}
	}
	return protocol.Errorf(protocol.Unavailable, "bytes %v of the blob at offset %d of %q are missing or damaged on every server that could read its disks", damaged, entry.Offset, entry.Name)
}
