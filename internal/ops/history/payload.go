package history

import (
	"bytes"
	"encoding/binary"
)

// A payload is a sequence of pseudo-random cells. Each cell is a reversible
// function of the payload's seed and the cell's index, so any whole cell that a
// read returns identifies the write that it came from.
const (
	cellBytes    = 16
	maxCellIndex = 1<<24 - 1
)

func mixBits(value uint64) uint64 {
	value += 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func encodeCell(cell []byte, seed, index uint64) {
	first := seed ^ mixBits(index)
	binary.LittleEndian.PutUint64(cell, first)
	binary.LittleEndian.PutUint64(cell[8:], index^mixBits(first))
}

func decodeCell(cell []byte) (seed, index uint64) {
	first := binary.LittleEndian.Uint64(cell)
	index = binary.LittleEndian.Uint64(cell[8:]) ^ mixBits(first)
	return first ^ mixBits(index), index
}

// GeneratePayload returns the first length bytes of the payload with this seed.
func GeneratePayload(seed, length uint64) []byte {
	payload := make([]byte, (length+cellBytes-1)/cellBytes*cellBytes)
	for start := 0; start < len(payload); start += cellBytes {
		encodeCell(payload[start:], seed, uint64(start/cellBytes))
	}
	return payload[:length]
}

// Span is Length bytes: either Literal, or the payload of Seed from Position on.
type Span struct {
	Length   uint64 `json:"length"`
	Seed     uint64 `json:"seed,omitempty"`
	Position uint64 `json:"position,omitempty"`
	Literal  []byte `json:"literal,omitempty"`
}

func (s Span) getByte(index uint64) byte {
	if len(s.Literal) > 0 {
		return s.Literal[index]
	}
	var cell [cellBytes]byte
	encodeCell(cell[:], s.Seed, (s.Position+index)/cellBytes)
	return cell[(s.Position+index)%cellBytes]
}

// encodeSpans compresses data without loss. A span may extend a few bytes into a
// neighboring blob that happens to continue it.
func encodeSpans(data []byte) []Span {
	var spans []Span
	appendLiteral := func(literal []byte) {
		if len(literal) > 0 {
			spans = append(spans, Span{Length: uint64(len(literal)), Literal: bytes.Clone(literal)})
		}
	}
	for cellStart := 0; cellStart+cellBytes <= len(data); cellStart++ {
		seed, index := decodeCell(data[cellStart:])
		if index > maxCellIndex {
			continue
		}
		payload := Span{Seed: seed}
		position := index * cellBytes
		start := cellStart
		for start > 0 && position > 0 && data[start-1] == payload.getByte(position-1) {
			start--
			position--
		}
		end := cellStart + measureMatch(data[cellStart:], seed, index)
		appendLiteral(data[:start])
		spans = append(spans, Span{Length: uint64(end - start), Seed: seed, Position: position})
		data = data[end:]
		cellStart = -1
	}
	appendLiteral(data)
	return spans
}

// measureMatch returns how many leading bytes of data equal the payload of seed
// from the cell at index on.
func measureMatch(data []byte, seed, index uint64) int {
	var cell [cellBytes]byte
	for length := 0; ; length, index = length+cellBytes, index+1 {
		encodeCell(cell[:], seed, index)
		if bytes.HasPrefix(data[length:], cell[:]) {
			continue
		}
		for length < len(data) && data[length] == cell[length%cellBytes] {
			length++
		}
		return length
	}
}
