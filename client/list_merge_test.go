package client

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/record"
)

func TestListingKeepsTheLaterEntryOfAName(t *testing.T) {
	for _, times := range [][]int64{{1, 2}, {2, 1}} {
		var cursors []*nameCursor
		for _, unixNanos := range times {
			cursors = append(cursors, &nameCursor{entries: []record.Entry{{Record: record.Record{Name: "object"}, UnixNanos: unixNanos}}, isExhausted: true})
		}
		if ready, _ := takeReadyEntries(cursors); len(ready) != 1 || ready[0].UnixNanos != 2 {
			t.Errorf("entries of the times %v = %+v, expected only the later one", times, ready)
		}
	}
}
