package storage

// This file reads what is entirely in RAM, without a wait. See journal/small-reads.md.

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

const (
	// MaxCachedReadBytes is the longest destination of ReadCached.
	MaxCachedReadBytes = record.BlockBytes
	// maxCachedChunkCount bounds the system calls of one ReadCached.
	maxCachedChunkCount = 17
)

// ReadCached fills destination with verified, visible bytes of the file name from offset on, if they are in one run,
// and that run and the bytes are in RAM. It does not block. A result of false proves nothing, and records no damage.
func (s *Store) ReadCached(name string, offset uint64, destination []byte, visibleLength func(cluster.EpochID) uint64) (isFilled bool) {
	bounds := rangeset.Range{Start: offset, End: offset + uint64(len(destination))}
	run, isFound := s.findCachedRun(name, bounds)
	// A later write may have superseded a chunk of a waived range.
	if !isFound || slices.ContainsFunc(s.config.Chain.ListWaived(run.Log.Number), rangeset.Range{Start: run.ExtentStart, End: run.LastBatchEnd}.Overlaps) {
		return false
	}
	if run.PackEnd != 0 {
		return run.LastBatchEnd <= visibleLength(run.Log) && s.readCachedPack(&run, offset, destination)
	}
	var firstChunk [1]record.Entry
	chunks, err := run.AppendChunks(firstChunk[:0], bounds, visibleLength(run.Log))
	if err != nil || len(chunks) == 0 || len(chunks) > maxCachedChunkCount || chunks[len(chunks)-1].Range().End < bounds.End {
		return false
	}
	for index := range chunks {
		chunk := &chunks[index]
		part := chunk.Range().Intersect(bounds)
		if !s.readCachedChunk(chunk, part.Start-chunk.Offset, destination[part.Start-offset:part.End-offset]) {
			return false
		}
	}
	return true
}

func (s *Store) findCachedRun(name string, bounds rangeset.Range) (run index.Run, isFound bool) {
	if run, isFound = s.chunkRuns.Find(name, bounds); isFound {
		return run, true
	}
	for _, builder := range s.extents.ListBuilders() {
		if run, isFound = builder.FindChunkRun(name, bounds); isFound {
			break
		}
	}
	return run, isFound
}

func (s *Store) readCachedPack(run *index.Run, offset uint64, destination []byte) (isFilled bool) {
	view, _ := s.extents.Find(run.Log, run.ExtentStart) // Without an extent the view is empty.
	if !view.IsReadable || !isPackOf(view, run) {
		return false
	}
	reader := pack.Reader{ID: view.Segment.PackID(), File: s.files.NewCachedReader(segment.FileKey{Segment: view.Segment})}
	return reader.ReadContent(destination, run.LocatePayload(offset)) == nil
}

func (s *Store) readCachedChunk(chunk *record.Entry, payloadOffset uint64, destination []byte) (isFilled bool) {
	location := &chunk.Location
	view, _ := s.extents.Find(location.Log, location.Batch.Start) // Without an extent the view is empty.
	if !view.IsReadable || view.Segment.IsPack() {
		return false
	}
	requested := rangeset.Range{Start: payloadOffset, End: payloadOffset + uint64(len(destination))}
	span, blocks := chunk.AlignToBlocks(requested), destination
	if span != requested {
		private := buffer.Get(int(span.Length()))
		defer private.Release()
		blocks = private.Bytes
	}
	if !s.files.ReadCached(segment.FileKey{Segment: view.Segment}, blocks, location.Position+span.Start-view.Segment.Start) ||
		len(chunk.FindInvalidBlocks(span.Start, blocks)) > 0 {
		return false
	}
	if span != requested {
		copy(destination, blocks[payloadOffset-span.Start:])
	}
	return true
}
