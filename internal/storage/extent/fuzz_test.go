package extent

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

func TestRandomExtentRowsRoundTrip(t *testing.T) {
	d := &disk.Disk{ID: "disk"}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		start, length := random.Uint64N(1<<40), 1+random.Uint64N(1<<30)
		expected := &Extent{
			Range:   rangeset.Range{Start: start, End: start + length},
			segment: segment.Segment{Disk: d, Log: cluster.EpochID{Number: random.Uint64(), Checksum: random.Uint64()}, Start: start, ID: random.Uint64()},
		}
		if random.IntN(2) == 0 {
			expected.damaged = rangeset.Set{{Start: start, End: start + 1 + random.Uint64N(length)}}
		}
		if expected.isDescribed = random.IntN(2) == 0; expected.isDescribed {
			expected.objectTimes.First, expected.objectTimes.Last = -random.Int64(), random.Int64()
		}
		key, value := encodeExtentRow(expected, seed)
		actual, watermark, err := decodeExtentRow(key, value, func(string) *disk.Disk { return d })
		if err != nil || watermark != seed || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("seed=%d: extent = %+v, watermark=%d, %v; expected %+v", seed, actual, watermark, err, expected)
		}
	}
}

func FuzzDecodeExtentRow(f *testing.F) {
	disks := map[string]*disk.Disk{"disk": {ID: "disk"}}
	findDisk := func(id string) *disk.Disk { return disks[id] }
	key, value := encodeExtentRow(&Extent{Range: rangeset.Range{End: 8192}, segment: segment.Segment{Disk: disks["disk"], ID: 9}, damaged: rangeset.Set{{End: 4096}}}, 4096)
	f.Add(key, value)
	f.Fuzz(func(t *testing.T, key, value []byte) {
		expected, watermark, err := decodeExtentRow(key, value, findDisk)
		if err != nil {
			return
		}
		key, value = encodeExtentRow(expected, watermark)
		if actual, _, err := decodeExtentRow(key, value, findDisk); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("extent = %+v, %v; expected %+v", actual, err, expected)
		}
	})
}
