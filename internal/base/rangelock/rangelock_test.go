package rangelock

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

// Each task asks for its range after the previous one, and holds it for a second.
func TestRangesAreAcquiredInOrderUnlessTheyAreApart(t *testing.T) {
	for name, testCase := range map[string]struct {
		ranges          []rangeset.Range
		expectedSeconds []int
	}{
		"apart":              {[]rangeset.Range{{End: 10}, {Start: 11, End: 20}}, []int{0, 0}},
		"adjacent":           {[]rangeset.Range{{Start: 10, End: 20}, {End: 10}, {Start: 20, End: 30}}, []int{0, 1, 1}},
		"equal":              {[]rangeset.Range{{End: 10}, {End: 10}, {End: 10}}, []int{0, 1, 2}},
		"behind a long wait": {[]rangeset.Range{{End: 10}, everyOffset, {Start: 20, End: 30}}, []int{0, 1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var lock Lock
				start, actualSeconds := time.Now(), make([]int, len(testCase.ranges))
				for index, r := range testCase.ranges {
					go func() {
						lock.AcquireRange(platform.System{}, r)
						actualSeconds[index] = int(time.Since(start) / time.Second)
						time.Sleep(time.Second)
						lock.ReleaseRange(r)
					}()
					synctest.Wait()
				}
				lock.Acquire(platform.System{})
				lock.Release()
				if !slices.Equal(actualSeconds, testCase.expectedSeconds) {
					t.Errorf("ranges %v were acquired after %v s, expected %v s", testCase.ranges, actualSeconds, testCase.expectedSeconds)
				}
			})
		})
	}
}
