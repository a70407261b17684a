package httpapi

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/rivenmoor/chainstore/client"
)

func TestSharedUsageSurveyIncludesEveryEarlierWrite(t *testing.T) {
	var group usageSurveyGroup
	var storedBytes atomic.Uint64
	survey := func() (client.Usage, error) {
		defer runtime.Gosched()
		return client.Usage{Prefixes: []client.UsageEntry{{Bytes: storedBytes.Load()}}}, nil
	}
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			for range 200 {
				expected := storedBytes.Add(1)
				if actual, err := group.shareSurvey(survey); err != nil || actual.Prefixes[0].Bytes < expected {
					t.Errorf("usage = %+v, %v; expected at least %d bytes", actual, err, expected)
					return
				}
			}
		})
	}
	callers.Wait()
}
