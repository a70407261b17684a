package index

import (
	"errors"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

const sampleBlobCount = 3*maxRunRecords + 1

// buildSample indexes one-byte appends to one file, by a writer that has acknowledged
// all but its last two requests.
func buildSample() *Builder {
	items := make([]batch.Item, sampleBlobCount)
	for position := range items {
		sequence := uint64(position + 2)
		items[position] = batch.Item{Payload: []byte{1}, Record: record.Record{
			Kind: record.KindAppend, Name: "file", Offset: uint64(position), Length: 1, Request: record.RequestID{Sequence: sequence}, Acknowledged: sequence - 2,
		}}
	}
	b, _ := batch.Build(batch.Header{}, items)
	builder := NewBuilder(b.Log, 0)
	builder.Add(b)
	return builder
}

func TestCatalogHasOneRowPerRunAndPerUnacknowledgedRequest(t *testing.T) {
	builder := buildSample()
	summary, err := DecodeSummary(builder.Encode(), builder.summary.Log, builder.summary.Range)
	if err != nil {
		t.Fatal(err)
	}
	actual := map[table]int{}
	for key := range summary.Rows() {
		actual[table(key[0])]++
	}
	if expected := (map[table]int{tableChunks: 4, tableSequences: 2}); !maps.Equal(actual, expected) {
		t.Errorf("row counts = %v, expected %v", actual, expected)
	}
}

func TestIndexOfAnotherRangeIsRejected(t *testing.T) {
	builder := buildSample()
	if _, err := DecodeSummary(builder.Encode(), cluster.EpochID{Number: 1}, builder.summary.Range); !errors.Is(err, ErrCorrupt) {
		t.Errorf("error = %v, expected %v", err, ErrCorrupt)
	}
}

func FuzzDecodeSummary(f *testing.F) {
	builder := buildSample()
	encoded := builder.Encode()
	f.Add(encoded[:len(encoded)-8])
	f.Fuzz(func(t *testing.T, data []byte) {
		// A valid checksum lets the input reach the rows.
		summary, err := DecodeSummary(codec.AppendUint64(slices.Clip(data), uint64(checksum.Compute(data))), builder.summary.Log, builder.summary.Range)
		if err != nil {
			return
		}
		for _, value := range summary.Rows() {
			if expected, err := decodeDescriptor(value); err == nil {
				if actual, err := decodeDescriptor(expected.appendDescriptor(nil)); err != nil || actual.Range.Start != expected.Range.Start || actual.Checksum != expected.Checksum {
					t.Errorf("run = %+v, %v; expected %+v", actual, err, expected)
				}
			}
		}
	})
}

func FuzzDecodeRun(f *testing.F) {
	f.Add(buildSample().runs[3].data)
	f.Fuzz(func(t *testing.T, data []byte) {
		entries, _ := (&Run{}).appendEntries(nil, data, everyOffset, math.MaxUint64)
		for _, entry := range entries {
			if actual, expected := uint64(len(entry.Location.BlockChecksums)), record.CountBlocks(entry.PayloadBytes()); actual != expected {
				t.Errorf("block checksum count = %d, expected %d", actual, expected)
			}
		}
	})
}
