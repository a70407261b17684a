package tail

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

// A response to a slow client is read again in parts.
func TestEveryPartOfAResponseWithRangesIsReadExactly(t *testing.T) {
	const expected = "7890123123"
	tail := New(Config{Runtime: platform.System{}})
	ranges := []rangeset.Range{{Start: 7, End: 10}, {End: 4}, {Start: 1, End: 4}}
	for start := range len(expected) {
		for end := start; end <= len(expected); end++ {
			actual := make([]byte, end-start)
			err := tail.readRanges(ranges, uint64(start), actual, func(fileOffset uint64, destination []byte) error {
				copy(destination, fileContent[fileOffset:])
				return nil
			})
			if err != nil || string(actual) != expected[start:end] {
				t.Errorf("bytes [%d, %d) = %q, %v; expected %q", start, end, actual, err, expected[start:end])
			}
		}
	}
}
