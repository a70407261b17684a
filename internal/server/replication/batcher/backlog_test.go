package batcher

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/admission"
)

func TestBacklogServesEachClientInBoundedRuns(t *testing.T) {
	const clientCount, writesPerClient, payloadBytes = 10, 64, 4096
	var b backlog
	for index := range clientCount * writesPerClient {
		write := newNamedWrite("a")
		write.Payload = write.Payload[:payloadBytes]
		write.sizeBytes = write.EstimateBytes()
		write.Client = admission.ClientID(1 + index%clientCount)
		b.push(write)
	}
	var previous backlogEntry
	runCount := 0
	lastSubmissions := map[admission.ClientID]uint64{}
	for len(b.writes) > 0 {
		write := b.writes[0]
		if b.pop() != write.Write {
			t.Fatal("pop returned another write than the first")
		}
		if previous.Write == nil || write.Client != previous.Client {
			runCount++
		}
		if write.submission < lastSubmissions[write.Client] {
			t.Fatalf("submission %d of client %d follows %d, expected their order", write.submission, write.Client, lastSubmissions[write.Client])
		}
		lastSubmissions[write.Client] = write.submission
		previous = write
	}
	if expected := clientCount * writesPerClient * payloadBytes / runBytes; runCount != expected {
		t.Errorf("the writes left in %d runs, expected %d", runCount, expected)
	}
}
