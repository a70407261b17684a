package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

func TestCongestionMovesAreRareInUniformOverload(t *testing.T) {
	var detector CongestionDetector
	var chain ChainCongestion
	now, random := time.Unix(1000, 0), rand.New(rand.NewPCG(1, 1))
	expectMoves := func(receiptCount, sizeBytes int, latency time.Duration, expected int) {
		t.Helper()
		actual := 0
		for range receiptCount {
			if now = now.Add(latency); detector.Observe(&chain, sizeBytes, latency, now, random.Uint64) {
				actual, chain = actual+1, ChainCongestion{}
			}
		}
		if actual != expected {
			t.Errorf("%d receipts of %d bytes after %v caused %d moves, expected %d", receiptCount, sizeBytes, latency, actual, expected)
		}
	}
	expectMoves(100, 4096, 100*time.Millisecond, 0)
	expectMoves(100, 8<<20, time.Second, 0)
	expectMoves(130, 4096, 500*time.Millisecond, 6)
	expectMoves(100, 4096, 500*time.Millisecond, 0)
	expectMoves(3, 4096, 10*time.Millisecond, 0)
	expectMoves(3, 4096, 500*time.Millisecond, 1)
}

// queueModel is an open loop of clients on chains that are first-in, first-out queues.
type queueModel struct {
	serviceTimes []time.Duration
	latencies    []time.Duration
	moveCount    int
}

type modelClient struct {
	ranking  []uint32
	detector CongestionDetector
	chains   []ChainCongestion
}

type modelReceipt struct {
	client  *modelClient
	latency time.Duration
	time    time.Time
}

func (m *queueModel) run(clientCount, appendsPerSecond int, duration time.Duration) {
	const baseLatency = 10 * time.Millisecond
	random, chains := rand.New(rand.NewPCG(1, 1)), slices.Repeat([]cluster.Chain{{Weight: 1}}, len(m.serviceTimes))
	clients := make([]modelClient, clientCount)
	for index := range clients {
		clients[index] = modelClient{ranking: Rank(chains, fmt.Append(nil, index)), chains: make([]ChainCongestion, len(chains))}
	}
	queues, idleTimes := make([][]modelReceipt, len(chains)), make([]time.Time, len(chains))
	for step := range appendsPerSecond * int(duration.Seconds()) {
		now := time.Unix(1000, 0).Add(time.Duration(step) * time.Second / time.Duration(appendsPerSecond))
		for id := range queues {
			for ; len(queues[id]) > 0 && !queues[id][0].time.After(now); queues[id] = queues[id][1:] {
				if r := queues[id][0]; r.client.detector.Observe(&r.client.chains[id], 4096, r.latency, r.time, random.Uint64) {
					m.moveCount++
				}
			}
		}
		client := &clients[step%clientCount]
		id := client.ranking[Choose(len(chains), 4096, func(index int) Condition {
			return Condition{IsCongested: client.chains[client.ranking[index]].IsAvoided(now)}
		})]
		idleTimes[id] = now.Add(max(idleTimes[id].Sub(now), 0) + m.serviceTimes[id])
		latency := idleTimes[id].Sub(now) + baseLatency
		queues[id], m.latencies = append(queues[id], modelReceipt{client, latency, now.Add(latency)}), append(m.latencies, latency)
	}
	slices.Sort(m.latencies)
}

func TestUnequalChainsShareLoadWithoutOscillation(t *testing.T) {
	// The chains take 500 to 1,165 appends/s. Each is offered 750, and all together 90% of their capacity.
	const clientCount = 900
	var model queueModel
	for index := range 20 {
		model.serviceTimes = append(model.serviceTimes, time.Second/time.Duration(500+35*index))
	}
	model.run(clientCount, 15000, time.Minute)
	p99, p999 := model.latencies[len(model.latencies)*99/100], model.latencies[len(model.latencies)*999/1000]
	t.Logf("p99=%v p999=%v move_count=%d", p99, p999, model.moveCount)
	if p99 > 150*time.Millisecond || p999 > 300*time.Millisecond || model.moveCount > 2*clientCount {
		t.Errorf("p99=%v p999=%v move_count=%d, expected at most 150ms, 300ms and %d", p99, p999, model.moveCount, 2*clientCount)
	}
}
