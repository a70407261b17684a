package batcher

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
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
	var previous queuedWrite
	runCount := 0
	lastSubmissions := map[admission.ClientID]uint64{}
	for b.writeCount > 0 {
		write := b.selectRun().client.writes[0]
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

func TestOldestCallOfAClientGoesFirstInItsTurns(t *testing.T) {
	var b backlog
	start := time.Unix(1000, 0)
	for _, queued := range []struct {
		name         string
		client       admission.ClientID
		arrival, age time.Duration
	}{
		{"new", 1, 0, 0},
		{"other client", 2, 0, 0},
		{"canceled", 1, 0, 5 * time.Second},
		{"clock ahead", 1, time.Second, -time.Hour},
		{"old", 1, 2 * time.Second, 3 * time.Second},
		{"clock behind", 1, maxPriorityAge + 2*time.Second, 10 * time.Minute},
	} {
		write := newNamedWrite("a")
		write.Record.Name = queued.name
		write.Client, write.sizeBytes, write.ArrivalTime = queued.client, runBytes, start.Add(queued.arrival)
		write.StartMilliseconds = uint64(write.ArrivalTime.Add(-queued.age).UnixMilli())
		b.push(write)
	}
	var removed []*Write
	b.remove(func(write *Write) bool { return write.Record.Name == "canceled" }, &removed)
	var actual []string
	for b.writeCount > 0 {
		actual = append(actual, b.pop().Record.Name)
	}
	if expected := []string{"other client", "old", "new", "clock ahead", "clock behind"}; !slices.Equal(actual, expected) || len(removed) != 1 {
		t.Errorf("order=%q removed_count=%d, expected %q and 1", actual, len(removed), expected)
	}
}

func TestWritesOfAConnectionLeaveInBoundedGroups(t *testing.T) {
	// The letter of a write is its connection, and the digit its start. "-" takes a write, and "!" cancels a1.
	for _, testCase := range []struct{ steps, expected string }{
		{"a1 b2 c3 a4 b5 a6", "a1 a4 a6 b2 b5 c3"},
		{"b2 a1 b3 a4", "a1 a4 b2 b3"},
		{"a1 b2 a3 a4 a5 a6 a7", "a1 a3 a4 a5 b2 a6 a7"},
		{"a3 b2 a1", "a1 b2 a3"},
		{"a1 b2 - a3", "a1 b2 a3"},
		{"a1 b2 ! a3", "b2 a3"},
	} {
		b := &New(Config{Runtime: platform.System{}}).smallWrites.backlog
		var taken []*Write
		for step := range strings.FieldsSeq(testCase.steps) {
			switch step {
			case "-":
				taken = append(taken, b.pop())
			case "!":
				b.remove(func(write *Write) bool { return formatNames([]*Write{write}) == "a1" }, new([]*Write))
			default:
				arrivalTime := time.UnixMilli(int64(step[1]))
				b.push(&Write{Waiter: namedWaiter{name: step}, Connection: admission.ClientID(step[0]), ArrivalTime: arrivalTime, sizeBytes: runBytes / 4})
			}
		}
		for b.writeCount > 0 {
			taken = append(taken, b.pop())
		}
		if actual := formatNames(taken); actual != testCase.expected || len(b.openGroups) != 0 {
			t.Errorf("%q: order=%q open_group_count=%d, expected %q and 0", testCase.steps, actual, len(b.openGroups), testCase.expected)
		}
	}
}

func TestClientWithTheOldestCallsGetsABoundedExtraShare(t *testing.T) {
	const clientCount, writesPerClient, servedCount = 4, 1000, 1024
	for _, testCase := range []struct {
		age           time.Duration
		expectedShare float64
	}{
		{minAgeLead - time.Millisecond, 1.0 / clientCount},
		{time.Hour, (1 + (ageShareDivisor-1.0)/clientCount) / ageShareDivisor},
	} {
		b := &New(Config{Runtime: platform.System{}}).smallWrites.backlog
		arrivalTime := time.Unix(10_000, 0)
		for index := range clientCount * writesPerClient {
			write := &Write{Client: admission.ClientID(1 + index%clientCount), sizeBytes: 4096, ArrivalTime: arrivalTime}
			if write.Client == clientCount {
				write.StartMilliseconds = uint64(arrivalTime.Add(-testCase.age).UnixMilli())
			}
			b.push(write)
		}
		var actualShare float64
		for range servedCount {
			if b.pop().Client == clientCount {
				actualShare += 1.0 / servedCount
			}
		}
		if math.Abs(actualShare-testCase.expectedShare) > 0.02 {
			t.Errorf("age=%v: share = %.3f, expected %.3f", testCase.age, actualShare, testCase.expectedShare)
		}
	}
}
