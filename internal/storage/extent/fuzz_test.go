package extent

import (
	"reflect"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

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
