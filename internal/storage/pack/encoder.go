package pack

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/index"
)

const (
	// stepBytes of a chunk are read, verified and encoded while they are in the processor's cache. See journal/large-blobs.md.
	stepBytes = 64 * BlockBytes
	// maxPendingReads bounds the memory of a step of tiny payloads.
	maxPendingReads = 4096
)

// LogRead asks for the bytes of the pack's log at Offset, which lie in one batch.
type LogRead struct {
	Offset      uint64
	Destination []byte
}

// DamagedPayloadError reports that the bytes that were read for a payload do not have its checksum.
type DamagedPayloadError struct {
	// Batch is the log range of the payload's batch.
	Batch rangeset.Range
}

func (e *DamagedPayloadError) Error() string {
	return fmt.Sprintf("payload checksum mismatch in the batch at log range %v", e.Batch)
}

// Streams connects Encode to the log and to the pack's file.
type Streams struct {
	// ReadLog performs reads, which are sorted by offset.
	ReadLog func(reads []LogRead) error
	// WriteChunk receives the file from start to end, and releases each chunk.
	WriteChunk func(chunk *buffer.Buffer, fileOffset uint64) error
	// ChunkBytes is the size of every chunk but the last. It is a multiple of BlockBytes.
	ChunkBytes int
}

// pendingBlock is a checksummed block of a payload that has room in the content, but was not read yet.
type pendingBlock struct {
	LogRead
	expected checksum.Sum
	batch    rangeset.Range
}

// encoder turns content into chunks. After the first failure it does nothing.
type encoder struct {
	Streams
	id        ID
	fileBytes uint64
	// content is not encoded yet. It has capacity for a step and a payload block, and is never reallocated.
	content []byte
	pending []pendingBlock
	reads   []LogRead
	// chunk is nil, or has the blocks from the last multiple of ChunkBytes up to fileOffset.
	chunk      *buffer.Buffer
	fileOffset uint64
	err        error
}

// Encode produces the pack's file, and verifies each payload on the way. Besides the chunks that
// WriteChunk has not released, it needs the memory of one chunk.
func (l *Layout) Encode(streams Streams) error {
	storage := buffer.Get(stepBytes + record.BlockBytes)
	defer storage.Release()
	e := &encoder{Streams: streams, id: l.ID, fileBytes: l.Header.FileBytes(), content: storage.Bytes[:0]}
	e.appendBytes(l.Header.encode(l.ID))
	for _, run := range l.sortedRuns {
		e.appendRun(run)
	}
	l.builder.encodeTable(func(_ rangeset.Range, encoded []byte) { e.appendBytes(encoded) })
	e.appendBytes(l.directory)
	l.builder.runs.EncodeRows(e.appendBytes)
	if len(e.content) > 0 {
		e.encodeStep(len(e.content))
	}
	e.chunk.Release()
	return e.err
}

func (e *encoder) appendBytes(data []byte) {
	for part := range slices.Chunk(data, record.BlockBytes) {
		if e.err != nil {
			return
		}
		e.content = append(e.content, part...)
		e.encodeFullSteps()
	}
}

func (e *encoder) appendRun(run *index.Run) {
	e.appendBytes(run.Encoded())
	decoder, err := index.NewRunDecoder(run.Encoded(), e.id.Log, e.id.Start)
	if err != nil {
		panic(fmt.Sprintf("pack: a run in memory is invalid: %v", err))
	}
	var entry record.Entry
	for slot := decoder.FirstSlot(); slot.IndexOffset < run.Length && e.err == nil; {
		slot, e.err = decoder.DecodeEntry(slot, &entry)
		e.appendPayload(&entry)
	}
}

func (e *encoder) appendPayload(entry *record.Entry) {
	for offset := uint64(0); offset < entry.PayloadBytes() && e.err == nil; offset += record.BlockBytes {
		start := len(e.content)
		e.content = e.content[:start+int(min(record.BlockBytes, entry.Length-offset))]
		read := LogRead{Offset: entry.Location.Position + offset, Destination: e.content[start:]}
		e.pending = append(e.pending, pendingBlock{read, entry.BlockChecksum(offset / record.BlockBytes), entry.Location.Batch})
		if len(e.pending) == maxPendingReads {
			e.readPendingBlocks()
		}
		e.encodeFullSteps()
	}
}

// readPendingBlocks reads in log order, with one read for the blocks that are adjacent in the log and in the content.
func (e *encoder) readPendingBlocks() {
	if len(e.pending) == 0 || e.err != nil {
		return
	}
	e.reads = e.reads[:0]
	for position, block := range e.pending {
		if position > 0 && block.batch == e.pending[position-1].batch {
			last := &e.reads[len(e.reads)-1]
			// Slices of one array are adjacent if their capacities differ by the length of the first.
			length := len(last.Destination)
			if last.Offset+uint64(length) == block.Offset && cap(last.Destination)-length == cap(block.Destination) {
				last.Destination = last.Destination[:length+len(block.Destination)]
				continue
			}
		}
		e.reads = append(e.reads, block.LogRead)
	}
	slices.SortFunc(e.reads, func(a, b LogRead) int { return cmp.Compare(a.Offset, b.Offset) })
	e.err = e.ReadLog(e.reads)
	for _, block := range e.pending {
		if e.err == nil && checksum.Compute(block.Destination) != block.expected {
			e.err = &DamagedPayloadError{Batch: block.batch}
		}
	}
	e.pending = e.pending[:0]
}

// encodeFullSteps leaves less content than the next step takes. A step ends with its chunk.
func (e *encoder) encodeFullSteps() {
	for e.err == nil {
		contentBytes := min(stepBytes, e.ChunkBytes-e.findChunkOffset()) / BlockBytes * blockContentBytes
		if len(e.content) < contentBytes {
			return
		}
		e.encodeStep(contentBytes)
	}
}

func (e *encoder) findChunkOffset() int { return int(e.fileOffset % uint64(e.ChunkBytes)) }

// encodeStep moves the first contentBytes of the content to the chunk, and writes that if it is complete.
func (e *encoder) encodeStep(contentBytes int) {
	e.readPendingBlocks()
	if e.err != nil {
		return
	}
	if e.chunk == nil {
		e.chunk = buffer.Get(int(min(uint64(e.ChunkBytes), e.fileBytes-e.fileOffset)))
	}
	start := e.findChunkOffset()
	end := start + int(LocateBlocks(rangeset.Range{End: uint64(contentBytes)}).End)
	e.id.encodeBlocks(e.chunk.Bytes[start:end], e.content[:contentBytes], e.fileOffset)
	e.content = append(e.content[:0], e.content[contentBytes:]...)
	e.fileOffset += uint64(end - start)
	if end == len(e.chunk.Bytes) {
		e.err = e.WriteChunk(e.chunk, e.fileOffset-uint64(end))
		e.chunk = nil
	}
}
