package tail

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// recordReads returns the time at which the period of the reads ends.
func recordReads(sizer *batchSizer, connectionCount, readCount int, now time.Time) time.Time {
	for index := range readCount {
		sizer.recordRead(admission.ClientID(index%connectionCount), now)
	}
	return now.Add(sizingPeriod)
}

func TestBatchSizeFollowsRecentConnections(t *testing.T) {
	for name, testCase := range map[string]struct {
		connectionCount int
		idleTime        time.Duration
		expected        int
	}{
		"one pipelined connection": {1, 0, 0},
		"few connections":          {minConnectionCount - 1, 0, 0},
		"many connections":         {400, 0, 100},
		"after an idle period":     {400, sizingPeriod, 0},
	} {
		var sizer batchSizer
		end := recordReads(&sizer, testCase.connectionCount, 1000, time.Unix(1, 0))
		if actual := sizer.recordRead(0, end.Add(testCase.idleTime)); actual != testCase.expected {
			t.Errorf("%s: size = %d, expected %d", name, actual, testCase.expected)
		}
	}
}

func TestBatchOfManyConnectionsWaitsUntilFullOrLate(t *testing.T) {
	servertest.RunCase(t, "a full batch and a late one", func(t *testing.T) {
		f, tail := newFixture(t, "b")
		epochs := &manualEpochs{Epochs: f, waiters: make(chan func(error), 3)}
		tail.Epochs = epochs
		client := servertest.Connect(t, func(request *transport.Request) {
			tail.Read(request, &protocol.ReadRequest{Name: f.file, Length: 1}, true)
		})
		startReads := func(readCount int) {
			for range readCount {
				client.Start(protocol.TypeRead, nil, nil, tail.Runtime.NewSignal())
				synctest.Wait()
				// A confirmation for another purpose does not end a batch that is filling.
				epochs.startedCount.Add(1)
			}
		}
		expectConfirmations := func(event string, expected int) {
			if actual := len(epochs.waiters); actual != expected {
				t.Errorf("%d confirmations were requested %s, expected %d", actual, event, expected)
			}
		}
		time.Sleep(time.Until(recordReads(&tail.batcher.sizer, minConnectionCount, minConnectionCount, time.Now())))
		startReads(minConnectionCount/connectionsPerRead - 1)
		expectConfirmations("before the batch was full", 0)
		startReads(1)
		expectConfirmations("for the full batch", 1)
		startReads(1)
		time.Sleep(maxFillDelay)
		synctest.Wait()
		expectConfirmations("after the next read's delay", 2)
		close(epochs.waiters)
		for done := range epochs.waiters {
			done(nil)
		}
	})
}
