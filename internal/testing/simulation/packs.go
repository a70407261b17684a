package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// This file decodes packs as the comments of the packages pack and index specify them. It shares
// no code with either, so an error that their encoder and decoder have in common shows here.

const (
	packSuffix            = ".pack"
	packBlockBytes        = 4096
	packBlockContentBytes = packBlockBytes - 8
	packMagicAndVersion   = "CSPK\x01\x00\x00\x00"
	packHeaderBytes       = 80
)

// packedBatch is a batch that a pack reproduces from valid blocks only.
type packedBatch struct {
	storedBatch
	// dependencies are the file ranges of those blocks. They include every section that all batches share.
	dependencies rangeset.Set
}

// decodedPack is the content of a pack file.
type decodedPack struct {
	log      cluster.EpochID
	logRange rangeset.Range
	// batches is reproducible if the summary is intact too, and otherwise empty: a server holds only such a pack.
	batches, reproducible []packedBatch
	// records has every record of an intact pack.
	records []packedRecord

	content     []byte
	validBlocks rangeset.Set
}

// decodePack returns the intact part of data, the file at path.
func decodePack(path string, data []byte) *decodedPack {
	p := &decodedPack{}
	header := codec.NewDecoder(data)
	magicAndVersion := string(header.ReadBytes(uint64(len(packMagicAndVersion))))
	p.log = cluster.EpochID{Number: header.ReadUint64(), Checksum: header.ReadUint64()}
	p.logRange = rangeset.Range{Start: header.ReadUint64(), End: header.ReadUint64()}
	_ = header.ReadUint64() // The highest watermark.
	table := rangeset.Range{Start: header.ReadUint64(), End: header.ReadUint64()}
	summary := rangeset.Range{Start: header.ReadUint64(), End: header.ReadUint64()}
	log, start := parseSegmentPath(path)
	if header.Err() != nil || magicAndVersion != packMagicAndVersion || p.log != log || p.logRange.Start != start {
		return p
	}
	// The header repeats the identity that seeds each block's checksum.
	p.verifyBlocks(checksum.Compute(data[len(packMagicAndVersion):][:4*8]), data)
	shared := addBlocks(addBlocks(nil, rangeset.Range{End: packHeaderBytes}), rangeset.Range{Start: table.Start, End: summary.Start})
	if !p.isValid(shared) {
		return p
	}
	decoder := codec.NewDecoder(p.content[table.Start:table.End])
	for offset := p.logRange.Start; len(decoder.Remaining()) > 0 && decoder.Err() == nil; {
		offset += p.decodeBatch(path, decoder, offset, shared)
	}
	if p.isValid(addBlocks(nil, summary)) {
		for _, b := range p.reproducible {
			p.batches = append(p.batches, packedBatch{b.storedBatch, addBlocks(b.dependencies, summary)})
		}
	}
	return p
}

// packedRecord locates a record's run index and payload in decodedPack.content.
type packedRecord struct {
	key          receiptKey
	batchOffset  uint64
	run, payload rangeset.Range
}

// holdsPackedRecord is holdsSalvagedRecord for a synced pack with injected or inherited damage. The record's
// run index and payload must equal those of the intact pack.
func (s *simulation) holdsPackedRecord(m *machine, id batchID, expected receiptKey) (isHeld bool) {
	m.disks.VisitDurable("/", func(path string, data []byte) {
		if isHeld || classifyFile(path) != "pack" || !holdsBatches(path) || parsePackID(path).log != id.log || len(m.ledger.damagedPackBlocks[parsePackStart(path)]) == 0 {
			return
		}
		intactFile := s.findIntactPack(path)
		if intactFile == nil || len(data) != len(intactFile) {
			return
		}
		intact, actual := decodePack(path, intactFile), &decodedPack{}
		actual.verifyBlocks(0, data) // Only its content is used.
		isEqual := func(r rangeset.Range) bool {
			return bytes.Equal(actual.content[r.Start:r.End], intact.content[r.Start:r.End])
		}
		isHeld = slices.ContainsFunc(intact.records, func(r packedRecord) bool {
			return r.key == expected && r.batchOffset == id.logRange.Start && isEqual(r.run) && isEqual(r.payload)
		})
	})
	return isHeld
}

func (p *decodedPack) verifyBlocks(seed checksum.Sum, data []byte) {
	p.content = make([]byte, 0, len(data))
	for offset := uint64(0); offset+packBlockBytes <= uint64(len(data)); offset += packBlockBytes {
		content := data[offset:][:packBlockContentBytes]
		p.content = append(p.content, content...)
		actual := seed.Extend(binary.LittleEndian.AppendUint64(nil, offset/packBlockBytes)).Extend(content)
		if uint64(actual) == binary.LittleEndian.Uint64(data[offset+packBlockContentBytes:]) {
			p.validBlocks = p.validBlocks.Add(rangeset.Range{Start: offset, End: offset + packBlockBytes})
		}
	}
}

// parsePackID returns the log and the range in the name of a pack or a temporary pack.
func parsePackID(path string) (id batchID) {
	const endDigitCount = 16
	id.log, id.logRange.Start = parseSegmentPath(path)
	name, _, _ := strings.Cut(path, packSuffix)
	if _, err := fmt.Sscanf(name[len(name)-endDigitCount:], "%x", &id.logRange.End); err != nil {
		panic(fmt.Sprintf("pack path %s: %v", path, err))
	}
	return id
}

// findValidBlocks returns the valid blocks of data, the file of the pack at path. It needs no header.
func findValidBlocks(path string, data []byte) rangeset.Set {
	id := parsePackID(path)
	var identity []byte
	for _, field := range []uint64{id.log.Number, id.log.Checksum, id.logRange.Start, id.logRange.End} {
		identity = binary.LittleEndian.AppendUint64(identity, field)
	}
	p := &decodedPack{}
	p.verifyBlocks(checksum.Compute(identity), data)
	return p.validBlocks
}

// addBlocks adds the file range of the blocks that hold a range of the content.
func addBlocks(blocks rangeset.Set, positions rangeset.Range) rangeset.Set {
	if positions.IsEmpty() {
		return blocks
	}
	firstNumber := positions.Start / packBlockContentBytes
	lastNumber := (positions.End - 1) / packBlockContentBytes
	return blocks.Union(rangeset.Set{{Start: firstNumber * packBlockBytes, End: (lastNumber + 1) * packBlockBytes}})
}

func (p *decodedPack) isValid(blocks rangeset.Set) bool {
	return len(blocks.Subtract(p.validBlocks)) == 0
}

// decodeBatch reads one entry of the batch table, adds its batch if that is intact, and returns its length.
func (p *decodedPack) decodeBatch(path string, table *codec.Decoder, offset uint64, dependencies rangeset.Set) (lengthBytes uint64) {
	lengthBytes = table.ReadVarint() * batch.Alignment
	header := batch.Header{Log: p.log, Offset: offset, Watermark: offset - table.ReadVarint(), Chain: uint32(table.ReadVarint())}
	_ = table.ReadVarint() // The length of the metadata.
	items := make([]batch.Item, table.ReadVarint())
	header.UnixNanos = int64(table.ReadUint64())
	_ = table.ReadUint64() // The checksum of the metadata.
	for index := range items {
		run := rangeset.Range{Start: table.ReadVarint()}
		run.End = run.Start + table.ReadVarint()
		recordOffset := table.ReadVarint()
		payload := rangeset.Range{Start: run.End + table.ReadVarint()}
		payload.End = payload.Start + table.ReadVarint()
		unacknowledgedCount := table.ReadVarint()
		dependencies = addBlocks(addBlocks(dependencies, run), payload)
		if p.isValid(dependencies) {
			items[index] = decodeItem(p.content[run.Start:run.End], recordOffset, p.content[payload.Start:payload.End])
			items[index].Record.Acknowledged = items[index].Record.Request.Sequence - unacknowledgedCount
			p.records = append(p.records, packedRecord{newReceiptKey(&items[index].Record), offset, run, payload})
		}
	}
	if p.isValid(dependencies) {
		b, storage := batch.Build(header, items)
		stored := storedBatch{batchKey: batchKey{p.log.Number, b.Range()}, log: p.log, checksum: checksum.Compute(b.Bytes), path: path}
		p.reproducible = append(p.reproducible, packedBatch{stored, dependencies})
		storage.Release()
	}
	return lengthBytes
}

// decodeItem returns the record at recordOffset of the index of a run.
func decodeItem(run []byte, recordOffset uint64, payload []byte) batch.Item {
	decoder := codec.NewDecoder(run)
	r := record.Record{Kind: record.Kind(decoder.ReadUint8()), Name: decoder.ReadString(), Offset: decoder.ReadVarint()}
	for uint64(len(run)-len(decoder.Remaining())) < recordOffset && decoder.Err() == nil {
		r.Offset += decoder.ReadVarint()
		_ = decoder.ReadBytes(decoder.ReadVarint())
	}
	r.Length = decoder.ReadVarint()
	body := codec.NewDecoder(decoder.ReadBytes(decoder.ReadVarint()))
	for range 3 {
		_ = body.ReadVarint() // The record's location in the log.
	}
	_ = body.ReadUint64() // The time of its batch.
	r.Checksum = checksum.Sum(body.ReadUint64())
	copy(r.Request.Writer[:], body.ReadBytes(uint64(len(r.Request.Writer))))
	r.Request.Sequence = body.ReadVarint()
	if body.ReadUint8() != 0 {
		copy(r.Key[:], body.ReadBytes(uint64(len(r.Key))))
	}
	blockChecksums := make([]checksum.Sum, record.CountBlocks(uint64(len(payload))))
	for index := range blockChecksums {
		blockChecksums[index] = checksum.Sum(body.ReadUint64())
	}
	r.Attributes = slices.Clone(body.Remaining())
	return batch.Item{Record: r, BlockChecksums: blockChecksums, Payload: payload}
}
