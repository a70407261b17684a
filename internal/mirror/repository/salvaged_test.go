package repository

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
)

// buildSalvagedRange returns an intact batch with one blob of sizeBytes.
func buildSalvagedRange(t testing.TB, sizeBytes int) (layout.Key, SalvagedRange) {
	payload, log := make([]byte, sizeBytes), cluster.EpochID{Number: 1}
	sum, blockSums := record.ComputeChecksums(payload)
	item := batch.Item{Record: record.Record{Kind: record.KindAppend, Name: "file", Length: uint64(sizeBytes), Checksum: sum}, Payload: payload, BlockChecksums: blockSums}
	built, _ := batch.Build(batch.Header{Log: log, Offset: batch.Alignment}, []batch.Item{item})
	decoded, err := batch.Decode(built.Bytes, log, batch.Alignment)
	if err != nil {
		t.Fatal(err)
	}
	return layout.Key{Kind: layout.KindSalvaged, Log: log, Range: decoded.Range()}, SalvagedRange{decoded.Entries, decoded.Bytes}
}

func TestSalvagedRangeLosesOnlyItsDamagedBlock(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		key, salvaged := buildSalvagedRange(t, 1+random.IntN(4*record.BlockBytes))
		entry := &salvaged.Entries[0]
		damagedOffset := random.Uint64N(entry.Length)
		salvaged.Bytes[entry.Location.Position-key.Range.Start+damagedOffset] ^= 1
		blockStart := damagedOffset / record.BlockBytes * record.BlockBytes
		expected := rangeset.Set{{Start: blockStart, End: blockStart + record.BlockBytes}}.Gaps(rangeset.Range{End: entry.Length})
		if err, actual := salvaged.Validate(key), listValidBlocks(entry, salvaged.Bytes, key.Range.Start); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("seed=%d: valid blocks = %v, %v; expected %v", seed, actual, err, expected)
		}
	}
}

func FuzzSalvagedRange(f *testing.F) {
	key, valid := buildSalvagedRange(f, record.BlockBytes+1)
	encoded, _ := json.Marshal(valid.Entries) // It has only plain fields.
	f.Add(encoded)
	f.Fuzz(func(_ *testing.T, entries []byte) {
		salvaged := SalvagedRange{Bytes: valid.Bytes}
		if json.Unmarshal(entries, &salvaged.Entries) != nil || salvaged.Validate(key) != nil {
			return
		}
		// It panics for a record that Validate should have refused.
		for index := range salvaged.Entries {
			listValidBlocks(&salvaged.Entries[index], salvaged.Bytes, key.Range.Start)
		}
	})
}
