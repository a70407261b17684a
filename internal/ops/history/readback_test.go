package history

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// refusingNetwork has no listener.
type refusingNetwork struct{ platform.Network }

func (refusingNetwork) Dial(string, time.Duration) (platform.Conn, error) {
	return nil, syscall.ECONNREFUSED
}

func TestReadBackStopsWhenClusterIsUnavailable(t *testing.T) {
	store, err := client.New(platform.Inject(client.Config{Endpoints: []string{"server:1"}, Timeout: 10 * time.Millisecond}, platform.System{}, refusingNetwork{}))
	testutil.RequireNoError(t, err)
	defer store.Close()
	workload := NewWorkload(WorkloadConfig{Runtime: platform.System{}, Prefix: "recorded"})
	for index := range 100 {
		workload.objectNames[fmt.Sprintf("recorded/objects/%d", index)] = true
	}
	var operationCount atomic.Int32
	recorder := NewRecorder(platform.System{}, func(Operation) { operationCount.Add(1) })
	err = workload.ReadBack(t.Context(), recorder.Wrap("reader", store))
	if actual := operationCount.Load(); !errors.Is(err, protocol.Unavailable) || actual != 1 {
		t.Errorf("ReadBack = %v after %d operations, expected unavailable after 1", err, actual)
	}
}
