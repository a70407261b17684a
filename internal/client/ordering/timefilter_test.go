package ordering

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/client/timerange"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

func TestTimeFilterPassesEachEarlierCopyOfASelectedRecordOnce(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		filter := NewTimeFilter(timerange.Range{Since: time.Unix(0, 10), Until: time.Unix(0, 12)})
		var records []Record
		passCounts, isSelected := map[int]int{}, map[Identity]bool{}
		for range 4 {
			for range 10 {
				r := Record{UnixNanos: random.Int64N(14), Request: record.RequestID{Writer: record.Digest{byte(random.IntN(3))}, Sequence: random.Uint64N(6)}}
				isSelected[r.Identity()] = isSelected[r.Identity()] || r.UnixNanos/2 == 5
				if filter.Admit(&r) {
					passCounts[len(records)]++
				}
				records = append(records, r)
			}
			for index := range records {
				r := &records[index]
				if filter.NeedsSkippedRecords() && filter.Readmit(r) {
					passCounts[index]++
				}
				if isNeeded := isSelected[r.Identity()] && r.UnixNanos < 12; passCounts[index] > 1 || isNeeded && passCounts[index] == 0 {
					t.Fatalf("seed=%d: record %+v was passed %d times, expected once", seed, r, passCounts[index])
				}
			}
			filter.EndScan()
		}
	}
}
