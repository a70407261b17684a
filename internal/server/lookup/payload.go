package lookup

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// ReadPayload fills destination with verified bytes of entry's payload, starting
// at payloadOffset. A block that is missing or damaged here comes from a peer.
func (f Finder) ReadPayload(entry *record.Entry, payloadOffset uint64, destination []byte) error {
	end := payloadOffset + uint64(len(destination))
	span := rangeset.Range{
		Start: payloadOffset / record.BlockBytes * record.BlockBytes,
		End:   min((end+record.BlockBytes-1)/record.BlockBytes*record.BlockBytes, entry.Length),
	}
	if span.Length() == uint64(len(destination)) {
		return f.readBlocks(entry, span, destination)
	}
	blocks := buffer.Get(int(span.Length()))
	defer blocks.Release()
	err := f.readBlocks(entry, span, blocks.Bytes)
	copy(destination, blocks.Bytes[payloadOffset-span.Start:])
	return err
}

// readBlocks fills data with the block-aligned range span of entry's payload.
func (f Finder) readBlocks(entry *record.Entry, span rangeset.Range, data []byte) error {
	n, location := f.Node, &entry.Location
	invalid := rangeset.Set{span}
	if n.Store.ReadAt(location.Log, location.Position+span.Start, data) == nil {
		if invalid = findInvalidBlocks(entry, span.Start, data); len(invalid) == 0 {
			return nil
		}
	}
	if n.Store.State(location.Log).Indexed.Contains(location.Batch) {
		n.Store.ReportDamage(location.Log, location.Batch)
	}

	for _, peer := range n.Topology().ListAnsweringPeers() {
		var remaining rangeset.Set
		for _, blocks := range invalid {
			logRange := rangeset.Range{Start: location.Position + blocks.Start, End: location.Position + blocks.End}
			body, err := peer.Fetch(protocol.FetchRequest{LogRange: protocol.LogRange{Log: location.Log, Range: logRange}, Mode: protocol.FetchBlocks}, peerTimeout)
			if err == nil && uint64(len(body.Bytes)) == blocks.Length() {
				copy(data[blocks.Start-span.Start:], body.Bytes)
				remaining = remaining.Union(findInvalidBlocks(entry, blocks.Start, body.Bytes))
			} else {
				remaining = remaining.Add(blocks)
			}
			body.Release()
		}
		if invalid = remaining; len(invalid) == 0 {
			n.Logger.Debug("block read from a peer", "epoch", location.Log.Number, "position", location.Position, "peer", peer.Name)
			return nil
		}
	}
	for _, blocks := range invalid {
		for start := blocks.Start; start < blocks.End; start += record.BlockBytes {
			block := data[start-span.Start : min(start+record.BlockBytes, blocks.End)-span.Start]
			if err := repeatAfterLoss(func() error { return f.searchCopies(entry, start, block) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// searchCopies fills block, which starts at payloadOffset, from any file of any server.
// It returns DataLost only if every server has proven that it has no valid copy (R14).
func (f Finder) searchCopies(entry *record.Entry, payloadOffset uint64, block []byte) error {
	n, position := f.Node, entry.Location.Position+payloadOffset
	target := protocol.LogRange{Log: entry.Location.Log, Range: rangeset.Range{Start: position, End: position + uint64(len(block))}}
	var damagedCopies [][]byte
	takeValidCopy := func(copies []byte) bool {
		for candidate := range slices.Chunk(copies, len(block)) {
			if len(findInvalidBlocks(entry, payloadOffset, candidate)) == 0 {
				copy(block, candidate)
				return true
			}
			if len(candidate) == len(block) {
				damagedCopies = append(damagedCopies, slices.Clone(candidate))
			}
		}
		return false
	}
	copies, err := n.Store.ReadCopies(target.Log, target.Range)
	if takeValidCopy(copies) {
		return nil
	}
	topology := n.Topology()
	peers := topology.ListAnsweringPeers()
	isProven := err == nil && len(peers) == len(topology.Peers)
	for _, peer := range peers {
		body, err := peer.Fetch(protocol.FetchRequest{LogRange: target, Mode: protocol.FetchCopies}, peerTimeout)
		isFound := err == nil && takeValidCopy(body.Bytes)
		body.Release()
		if isFound {
			return nil
		}
		isProven = isProven && err == nil
	}
	damaged := rangeset.Range{Start: payloadOffset, End: payloadOffset + uint64(len(block))}
	if isProven {
		cause := protocol.Errorf(protocol.DataLost, "bytes %v of the blob at offset %d of %q are missing or damaged on every server", damaged, entry.Offset, entry.Name)
		return &lostBlockError{cause, damagedCopies}
	}
	return protocol.Errorf(protocol.Unavailable, "bytes %v of the blob at offset %d of %q are missing or damaged on every server that could read its disks", damaged, entry.Offset, entry.Name)
}

// findInvalidBlocks verifies data, which starts at a block boundary of entry's
// payload, and returns the payload ranges whose checksums do not match.
func findInvalidBlocks(entry *record.Entry, payloadOffset uint64, data []byte) rangeset.Set {
	var invalid rangeset.Set
	for block := range slices.Chunk(data, record.BlockBytes) {
		end := payloadOffset + uint64(len(block))
		if checksum.Compute(block) != entry.BlockChecksum(payloadOffset/record.BlockBytes) {
			invalid = invalid.Add(rangeset.Range{Start: payloadOffset, End: end})
		}
		payloadOffset = end
	}
	return invalid
}
