// Package mark stores persist marks. A member's mark is the offset below which it has synced a log. It is written after
// that sync, so it shows a later seal that damage below it is not a torn write. See journal/persist-mark.md.
//
// A mark file has two slots of 4,096 bytes, which are overwritten alternately. Each of a slot's 8 sectors
// of 512 bytes has the same record, followed by zeros. Integers are little-endian.
//
//	Offset  Size  Field
//	0       4     "CSPM"
//	4       4     format version, 1
//	8       8     epoch number
//	16      8     epoch checksum
//	24      8     the mark
//	32      8     CRC-64/NVME of the previous bytes
//
// Every record that was ever written is true, also in a torn or stale slot, so the highest one counts.
package mark

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

const (
	// SlotBytes is the size of a slot. A file has SlotCount of them.
	SlotBytes = batch.Alignment
	SlotCount = 2

	magic         = "CSPM"
	formatVersion = 1
	contentBytes  = 32
	recordBytes   = contentBytes + 8
)

// EncodeSlots fills slots, whose length is a multiple of SlotBytes, with the mark offset of log.
func EncodeSlots(slots []byte, log cluster.EpochID, offset uint64) {
	clear(slots)
	encoded := codec.AppendUint32(append(slots[:0], magic...), formatVersion)
	encoded = codec.AppendUint64(record.AppendLog(encoded, log), offset)
	encoded = codec.AppendUint64(encoded, uint64(checksum.Compute(encoded)))
	for start := batch.SectorBytes; start < len(slots); start += batch.SectorBytes {
		copy(slots[start:], encoded)
	}
}

// DecodeFile returns the highest mark of log in a file, which may be torn, damaged or truncated, or 0 if it has none.
// It fails only for an intact record of a later format version.
func DecodeFile(data []byte, log cluster.EpochID) (highest uint64, err error) {
	highest, _, err = decodeSlots(data, log)
	return highest, err
}

// decodeSlots is DecodeFile. isIntact is true if each slot has a valid record.
func decodeSlots(data []byte, log cluster.EpochID) (highest uint64, isIntact bool, err error) {
	validSlotCount := 0
	for slot := range slices.Chunk(data[:min(len(data), SlotCount*SlotBytes)], SlotBytes) {
		var copies [][]byte
		for sector := range slices.Chunk(slot, batch.SectorBytes) {
			if len(sector) >= recordBytes {
				copies = append(copies, sector[:recordBytes])
			}
		}
		hasValidRecord := false
		for _, candidate := range append(copies, mergeCopies(copies)) {
			offset, isValid, err := decodeRecord(candidate, log)
			if err != nil {
				return 0, false, err
			}
			highest, hasValidRecord = max(highest, offset), hasValidRecord || isValid
		}
		if hasValidRecord {
			validSlotCount++
		}
	}
	return highest, validSlotCount == SlotCount, nil
}

// mergeCopies returns the record that has each bit of the majority of copies.
func mergeCopies(copies [][]byte) []byte {
	merged := make([]byte, recordBytes)
	for bit := range 8 * recordBytes {
		setCount := 0
		for _, data := range copies {
			setCount += int(data[bit/8] >> (bit % 8) & 1)
		}
		if 2*setCount > len(copies) {
			merged[bit/8] |= 1 << (bit % 8)
		}
	}
	return merged
}

// decodeRecord corrects one flipped bit. isValid is false for other damage, and for the record of another log.
func decodeRecord(data []byte, log cluster.EpochID) (offset uint64, isValid bool, err error) {
	content := bytes.Clone(data[:contentBytes])
	stored := checksum.Sum(binary.LittleEndian.Uint64(data[contentBytes:]))
	difference := checksum.Compute(content) ^ stored
	isContentIntact := difference&(difference-1) == 0 // At most one bit of the checksum is flipped.
	if !isContentIntact && !checksum.CorrectFlippedBit(content, stored) || string(content[:len(magic)]) != magic {
		return 0, false, nil
	}
	decoder := codec.NewDecoder(content[len(magic):])
	if version := decoder.ReadUint32(); version != formatVersion {
		return 0, false, fmt.Errorf("a mark has format version %d, expected %d: upgrade this server", version, formatVersion)
	}
	if record.ReadLog(decoder) != log {
		return 0, false, nil
	}
	return decoder.ReadUint64(), true, nil
}
