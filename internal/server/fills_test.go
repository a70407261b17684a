package server

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

func TestOnlyConcurrentFillsOfOneKeyAreShared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount, keyCount, roundCount = 50, 2, 3
		var group fillGroup
		var fillCount atomic.Int64
		expected := errors.New("injected failure")
		for range roundCount {
			platform.RunParallel(platform.System{}, callCount, callCount, func(index int) {
				actual := group.share(platform.System{}, fillKey{epoch: cluster.EpochID{Number: uint64(index % keyCount)}}, func() error {
					fillCount.Add(1)
					time.Sleep(time.Second)
					return expected
				})
				if !errors.Is(actual, expected) {
					t.Errorf("error = %v, expected %v", actual, expected)
				}
			})
		}
		if actual := fillCount.Load(); actual != keyCount*roundCount {
			t.Errorf("fill_count = %d, expected %d", actual, keyCount*roundCount)
		}
	})
}
