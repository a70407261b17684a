package pack

import (
	"bytes"

	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

const (
	magicAndVersion = "CSPK\x01\x00\x00\x00"
	headerBytes     = len(magicAndVersion) + 9*8
	// maxSectionBytes bounds the table and the summary, and so what a decoder allocates.
	maxSectionBytes = 1 << 30
)

// Header locates the sections of a pack.
type Header struct {
	// Watermark is the highest commit watermark in the batch headers.
	Watermark uint64

	tableStart, directoryStart, summaryStart, contentEnd uint64
	// isSubstitute means that the pack has no directory, and that only tableStart is an original position.
	isSubstitute bool
}

// FileBytes returns the size of the pack's file.
func (h Header) FileBytes() uint64 { return LocateBlocks(rangeset.Range{End: h.contentEnd}).End }

// RunsEnd returns the position after the last run and its payloads.
func (h Header) RunsEnd() uint64 { return h.tableStart }

func (h Header) encode(id ID) []byte {
	data := id.appendTo([]byte(magicAndVersion))
	for _, field := range [...]uint64{h.Watermark, h.tableStart, h.directoryStart, h.summaryStart, h.contentEnd} {
		data = codec.AppendUint64(data, field)
	}
	return data
}

func decodeHeader(data []byte, id ID) (Header, error) {
	fields, hasPrefix := bytes.CutPrefix(data, id.appendTo([]byte(magicAndVersion)))
	if !hasPrefix {
		return Header{}, id.newCorruptError("no header of format version 1 names this pack")
	}
	var h Header
	decoder := codec.NewDecoder(fields)
	for _, field := range [...]*uint64{&h.Watermark, &h.tableStart, &h.directoryStart, &h.summaryStart, &h.contentEnd} {
		*field = decoder.ReadUint64()
	}
	// Differences wrap around, so these bounds also establish the order of the sections.
	isValid := h.tableStart >= uint64(headerBytes) && h.tableStart <= 2*id.Length()+maxSectionBytes &&
		h.directoryStart-h.tableStart <= maxSectionBytes &&
		h.summaryStart-h.directoryStart == countDirectoryEntries(id)*directoryEntryBytes &&
		h.contentEnd-h.summaryStart <= maxSectionBytes
	if decoder.Finish() != nil || !isValid {
		return Header{}, id.newCorruptError("header has invalid positions: %+v", h)
	}
	return h, nil
}
