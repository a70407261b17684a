package repair

import (
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// fragmentStore has one fragment, which starts at offset 0, and accepts every write.
type fragmentStore struct {
	LogReader
	LogWriter
	data []byte
}

func (s fragmentStore) ReadFragment(_ cluster.EpochID, part protocol.Fragment) (*buffer.Buffer, error) {
	return buffer.Copy(s.data[part.Range.Start:part.Range.End]), nil
}

func (fragmentStore) WriteIntoMargin([]*batch.Batch) error { return nil }

func TestMergeFromAnUnprovenStartStoresNoAmbiguousBatch(t *testing.T) {
	log := cluster.EpochID{Number: 1}
	var data []byte
	for len(data) < batch.MaxBytes+3*batch.Alignment {
		b, _ := batch.Build(batch.Header{Log: log, Offset: uint64(len(data))}, nil)
		data = append(data, b.Bytes...)
	}
	merged := rangeset.Range{Start: batch.Alignment, End: uint64(len(data))}
	r := &Repairer{Config: Config{Name: "a", Runtime: platform.NewTaskGroup(platform.System{}), Reader: fragmentStore{data: data}, Writer: fragmentStore{}}}
	for _, testCase := range []struct {
		mayHaveImitations bool
		unprovenStarts    []uint64
		expectedStart     uint64
	}{
		{false, []uint64{merged.Start}, merged.Start},
		{true, nil, merged.Start},
		{true, []uint64{merged.Start}, merged.Start + batch.MaxBytes},
	} {
		actual, err := r.MergeFragments(MergeRequest{
			Log: log, Ranges: rangeset.Set{merged}, Sources: []FragmentSource{{Name: "a", Fragments: []protocol.Fragment{{Range: merged}}}},
			MayHaveImitations: testCase.mayHaveImitations, UnprovenStarts: testCase.unprovenStarts,
		})
		expected := rangeset.Set{{Start: testCase.expectedStart, End: merged.End}}
		if err != nil || !slices.Equal(actual.Held, expected) || !slices.Equal(actual.Ambiguous, expected.Gaps(merged)) {
			t.Errorf("%+v: result = %+v, %v; expected held=%v, and the rest ambiguous", testCase, actual, err, expected)
		}
	}
}
