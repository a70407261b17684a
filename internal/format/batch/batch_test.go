package batch

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

var sampleHeader = Header{Chain: 2, Log: cluster.EpochID{Number: 7, Checksum: 0xabc}, Offset: 2 * Alignment, Watermark: Alignment, UnixNanos: 5}

func newItem(sizeBytes int) Item {
	item := Item{Payload: make([]byte, sizeBytes), Record: record.Record{Kind: record.KindAppend, Name: "file", Length: uint64(sizeBytes)}}
	_, _ = rand.NewChaCha8([32]byte{byte(sizeBytes)}).Read(item.Payload)
	item.Record.Checksum, item.BlockChecksums = record.ComputeChecksums(item.Payload)
	return item
}

var reservation = Item{Record: record.Record{Kind: record.KindReserve, Name: "file", Length: protocol.MaxReservationBytes}}

func encodeItems(items ...Item) []byte {
	b, storage := Build(sampleHeader, items)
	defer storage.Release()
	return bytes.Clone(b.Bytes)
}

func decodeSample(data []byte) (*Batch, error) {
	return Decode(data, sampleHeader.Log, sampleHeader.Offset)
}

func TestDecodeReturnsBuiltBatch(t *testing.T) {
	largest := newItem(record.MaxBlobBytes)
	largest.Record.Name = strings.Repeat("n", record.MaxNameBytes)
	for name, items := range map[string][]Item{
		"watermark only": nil,
		"mixed":          {newItem(1), reservation, newItem(record.BlockBytes), newItem(record.BlockBytes + 1)},
		"largest blob":   {largest},
	} {
		t.Run(name, func(t *testing.T) {
			expected, storage := Build(sampleHeader, items)
			defer storage.Release()
			actual, err := decodeSample(append(bytes.Clone(expected.Bytes), "next batch"...))
			if err != nil {
				t.Fatal(err)
			}
			if actual.Header != sampleHeader || actual.Range() != expected.Range() || len(actual.Bytes)%Alignment != 0 {
				t.Errorf("batch = %+v %v, expected aligned %+v %v", actual.Header, actual.Range(), sampleHeader, expected.Range())
			}
			if difference := cmp.Diff(expected.Entries, actual.Entries, cmpopts.EquateEmpty()); difference != "" {
				t.Fatalf("entries differ (-expected +actual):\n%s", difference)
			}
			for index, item := range items {
				if !bytes.Equal(actual.Payload(&actual.Entries[index]), item.Payload) {
					t.Errorf("payload %d differs from its item", index)
				}
			}
		})
	}
}

func TestEstimateBytesBoundsLargestFields(t *testing.T) {
	item := Item{Record: record.Record{
		Name: strings.Repeat("n", 2*record.MaxNameBytes), Offset: math.MaxUint64, Length: math.MaxUint64, Acknowledged: math.MaxUint64,
		Request: record.RequestID{Sequence: math.MaxUint64}, Key: record.Digest{1}, Attributes: make([]byte, protocol.MaxAttributeBytes),
	}}
	if actual := len(appendRecord(nil, &item.Record)); actual > item.EstimateBytes() {
		t.Errorf("encoded size = %d, expected at most %d", actual, item.EstimateBytes())
	}
}

func TestDecodeDetectsEveryBitFlipAndTruncation(t *testing.T) {
	data := encodeItems(newItem(100), reservation, newItem(1))
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		if _, err := decodeSample(data); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("bit=%d: error = %v, expected %v", bit, err, ErrCorrupt)
		}
		data[bit/8] ^= 1 << (bit % 8)
		if _, err := decodeSample(data[:bit/8]); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("length=%d: error = %v, expected %v", bit/8, err, ErrCorrupt)
		}
	}
}

func TestDecodeDetectsMisdirectedWrite(t *testing.T) {
	data, log, offset := encodeItems(newItem(1)), sampleHeader.Log, sampleHeader.Offset
	for _, position := range []Header{
		{Log: log, Offset: offset + Alignment},
		{Log: cluster.EpochID{Number: log.Number + 1, Checksum: log.Checksum}, Offset: offset},
		{Log: cluster.EpochID{Number: log.Number, Checksum: log.Checksum + 1}, Offset: offset},
	} {
		if _, err := Decode(data, position.Log, position.Offset); !errors.Is(err, ErrCorrupt) {
			t.Errorf("log=%v offset=%d: error = %v, expected %v", position.Log, position.Offset, err, ErrCorrupt)
		}
	}
}

func TestMerge(t *testing.T) {
	const block = record.BlockBytes
	expected := encodeItems(newItem(3*block), reservation, newItem(10))
	damage := func(positions ...int) []byte {
		data := bytes.Clone(expected)
		for _, position := range positions {
			data[position] ^= 1
		}
		return data
	}
	for _, testCase := range []struct {
		name   string
		copies [][]byte
		err    error
	}{
		{"one intact copy", [][]byte{expected}, nil},
		{"each block intact once", [][]byte{damage(block, 2*block), damage(2*block, 3*block), damage(block, 3*block)}, nil},
		{"header, metadata and payload damaged", [][]byte{damage(0), damage(HeaderBytes + 3), damage(block)}, nil},
		{"metadata only in a truncated copy", [][]byte{nil, damage(0), expected[:Alignment]}, nil},
		{"padding damaged everywhere", [][]byte{damage(len(expected) - 1)}, nil},
		{"different bits of one block", [][]byte{damage(block), damage(block - 1)}, nil},
		{"different bits of the header", [][]byte{damage(60), damage(1)}, nil},
		{"different bits of the metadata", [][]byte{damage(HeaderBytes), damage(HeaderBytes + 1)}, nil},
		{"no copy", nil, ErrCorrupt},
		{"same bit damaged everywhere", [][]byte{damage(block), damage(block), expected[:block]}, ErrCorrupt},
		{"metadata damaged everywhere", [][]byte{damage(HeaderBytes), damage(HeaderBytes)}, ErrCorrupt},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			actual, storage, err := Merge(testCase.copies, sampleHeader.Log, sampleHeader.Offset)
			defer storage.Release()
			if !errors.Is(err, testCase.err) || err == nil && !bytes.Equal(actual.Bytes, expected) {
				t.Errorf("error = %v, expected %v and otherwise the original bytes", err, testCase.err)
			}
		})
	}
}

// FuzzDecode corrects the metadata checksum, so that mutations reach the record decoder.
func FuzzDecode(f *testing.F) {
	f.Add(bytes.TrimRight(encodeItems(newItem(20), reservation), "\x00"))
	f.Fuzz(func(t *testing.T, input []byte) {
		data := make([]byte, alignLength(len(input)+1))
		copy(data, input)
		if header, err := decodeFixedHeader(data, sampleHeader.Log, sampleHeader.Offset); err == nil && header.metadataBytes <= len(data) {
			binary.LittleEndian.PutUint64(data[len(magicAndVersion):], uint64(checksum.Compute(data[checksumStart:header.metadataBytes])))
		}
		b, err := decodeSample(data)
		if err != nil {
			if !errors.Is(err, ErrCorrupt) {
				t.Errorf("error = %v, expected %v", err, ErrCorrupt)
			}
			return
		}
		for _, entry := range b.Entries {
			if actual := checksum.Compute(b.Payload(&entry)); entry.Kind.HasPayload() && actual != entry.Checksum {
				t.Errorf("payload checksum = %v, expected %v", actual, entry.Checksum)
			}
		}
	})
}

// FuzzMerge checks that a damaged copy never hides or alters an intact one.
func FuzzMerge(f *testing.F) {
	expected := encodeItems(newItem(200), newItem(30))
	f.Add(uint16(60), []byte{0, 0x20})
	f.Fuzz(func(t *testing.T, position uint16, noise []byte) {
		damaged := bytes.Clone(expected)
		copy(damaged[int(position)%len(damaged):], noise)
		actual, storage, err := Merge([][]byte{noise, damaged, expected}, sampleHeader.Log, sampleHeader.Offset)
		defer storage.Release()
		if err != nil || !bytes.Equal(actual.Bytes, expected) {
			t.Errorf("error = %v, expected the original bytes", err)
		}
	})
}

func TestPrepareCompletesThePrefixOfEveryBlock(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		items := []Item{reservation}
		for range random.IntN(200) {
			items = append(items, newItem(1+random.IntN(1<<random.IntN(15))))
		}
		expected := encodeItems(items...)
		_, err := decodeSample(expected)
		if err != nil {
			t.Fatalf("seed=%d: %v", seed, err)
		}
		// Prepare may get the same buffer, whose old content must not be the expected one.
		previous, previousStorage := Build(sampleHeader, items)
		clear(previous.Bytes)
		previousStorage.Release()

		prepared, storage := Prepare(sampleHeader, items)
		for start := 0; start < len(expected); start += Alignment {
			if !bytes.Equal(prepared.Bytes[start:][:HeaderBytes], expected[start:][:HeaderBytes]) {
				t.Fatalf("seed=%d: the block at offset %d has another prefix than after Build", seed, start)
			}
		}
		storage.Release()
	}
}
