package index

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

func drawRun(random *rand.Rand) Run {
	start := random.Uint64N(1<<30) * batch.Alignment
	batchEnd := start + (1+random.Uint64N(1000))*batch.Alignment
	run := Run{
		Log: cluster.EpochID{Number: random.Uint64N(1 << 20), Checksum: random.Uint64()}, ExtentStart: start, Range: rangeset.Range{End: 1 + random.Uint64N(1<<16)},
		FirstBatchEnd: batchEnd, LastBatchEnd: batchEnd, Offset: random.Uint64N(1 << 32), Length: random.Uint64N(2000),
	}
	if random.IntN(2) == 0 {
		run.PackEnd = batchEnd
	}
	return run
}

// Earlier releases have only decodeDescriptor, so they must fail instead of misreading a row.
func TestDescribedRowDecodesOnlyAsACatalogValue(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		expected := drawRun(random)
		expected.description = bytes.Repeat([]byte{byte(seed)}, random.IntN(100))
		value := appendDescription(expected.appendDescriptor(nil), expected.PackEnd != 0, expected.description)
		if actual, err := decodeCatalogValue(value); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("seed=%d: run = %+v, %v; expected %+v", seed, actual, err, expected)
		}
		if _, err := decodeDescriptor(value); err == nil {
			t.Fatalf("seed=%d: decodeDescriptor = nil, expected an error", seed)
		}
		value[len(value)-len(expected.description)-1]++
		if _, err := decodeCatalogValue(value); err == nil {
			t.Fatalf("seed=%d: decodeCatalogValue of a later version = nil, expected an error", seed)
		}
	}
}

func FuzzDescription(f *testing.F) {
	run := drawRun(rand.New(rand.NewPCG(0, 0)))
	f.Add(appendDescription(run.appendDescriptor(nil), run.PackEnd != 0, []byte("attributes")))
	f.Fuzz(func(t *testing.T, data []byte) {
		FindExtentNumber(data)
		if attributes := readAttributes(data); !bytes.HasSuffix(data, attributes) {
			t.Errorf("attributes = %x, expected the end of the run", attributes)
		}
		if run, err := decodeCatalogValue(data); err == nil && !bytes.HasSuffix(data, run.description) {
			t.Errorf("description = %x, expected the end of the value", run.description)
		}
	})
}
