package admission

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
)

func roundUpToChunk(sizeBytes int) int { return (sizeBytes + chunkBytes - 1) / chunkBytes * chunkBytes }

// tryReserveChunks extends chunkReservation so that it covers sizeBytes of the body.
func (b *Body) tryReserveChunks(sizeBytes int, ceiling float64) bool {
	missingBytes := roundUpToChunk(sizeBytes) - b.chunkReservation.SizeBytes()
	if missingBytes <= 0 {
		return true
	}
	slow := b.controller.Slow
	extension, isReserved := slow.TryAcquire(b.Caller.ID, missingBytes, slow.ComputeCeiling(ceiling))
	if isReserved {
		b.chunkReservation.Merge(extension)
	}
	return isReserved
}

// reserveNextChunk falls back to a reservation of the whole body, which needs no other to finish.
func (b *Body) reserveNextChunk() error {
	if b.tryReserveChunks(b.ReceivedBytes+1, chunkCeiling) {
		return nil
	}
	whole, err := b.controller.completion.Acquire(b.Caller, roundUpToChunk(b.SizeBytes), b.ObserveWait)
	if err != nil {
		return err
	}
	b.chunkReservation.Release()
	b.chunkReservation = whole
	return nil
}

// readIntoChunk reads once. chunkReservation covers the next byte.
func (b *Body) readIntoChunk() error {
	if b.ReceivedBytes == len(b.chunks)*chunkBytes {
		b.chunks = append(b.chunks, buffer.Get(chunkBytes))
	}
	free := b.chunks[len(b.chunks)-1].Bytes[b.ReceivedBytes%chunkBytes:]
	return b.read(free[:min(len(free), b.SizeBytes-b.ReceivedBytes)])
}

// splitIntoChunks must not wait, because the body still holds the memory of a fast transfer.
func (b *Body) splitIntoChunks(received []byte) error {
	if !b.tryReserveChunks(len(received), prefixCeiling) {
		return b.controller.Slow.Refuse(b.SizeBytes)
	}
	for part := range slices.Chunk(received, chunkBytes) {
		chunk := buffer.Get(chunkBytes)
		copy(chunk.Bytes, part)
		b.chunks = append(b.chunks, chunk)
	}
	return nil
}

// joinChunks moves the received bytes to the start of a buffer of SizeBytes.
func (b *Body) joinChunks() *buffer.Buffer {
	data := buffer.Get(b.SizeBytes)
	for index, chunk := range b.chunks {
		copy(data.Bytes[index*chunkBytes:b.ReceivedBytes], chunk.Bytes)
	}
	b.releaseChunks()
	return data
}

func (b *Body) releaseChunks() {
	for _, chunk := range b.chunks {
		chunk.Release()
	}
	b.chunks = nil
	b.chunkReservation.Release()
}
