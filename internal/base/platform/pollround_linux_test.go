package platform

import (
	"runtime"
	"sync/atomic"
	"testing"
)

// With one processor, a task runs only once the caller waits. A call that returned at once would let none run.
func TestWaitForPollYieldsToRunnableTasksEachTime(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const roundCount, taskCount = 100, 20
	completeRoundCount := 0
	for range roundCount {
		var finishedCount atomic.Int64
		for range taskCount {
			go finishedCount.Add(1)
		}
		if actual := (System{}).WaitForPoll(); actual != 1 {
			t.Fatalf("processor count = %d, expected 1", actual)
		}
		if finishedCount.Load() == taskCount {
			completeRoundCount++
		}
	}
	// The runtime's monitor also polls, every 10 ms.
	if completeRoundCount < roundCount/2 {
		t.Errorf("all tasks had run after %d of %d waits, expected most", completeRoundCount, roundCount)
	}
}

func TestRepeatedWaitForPollStarvesNoOtherWaiter(t *testing.T) {
	const waitCount, maxOtherCount = 100, 100_000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var isDone atomic.Bool
	otherCounts := make(chan int)
	go func() {
		count := 0
		for ; count < maxOtherCount && !isDone.Load(); count++ {
			System{}.WaitForPoll()
		}
		otherCounts <- count
	}()
	for range waitCount {
		System{}.WaitForPoll()
		runtime.Gosched()
	}
	isDone.Store(true)
	if actual := <-otherCounts; actual == maxOtherCount {
		t.Errorf("another task waited %d times during %d waits, expected about as many", actual, waitCount)
	}
}
