package simulation

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
)

const (
	// floodBlobBytes is the size of a large request. maxFloodBytes bounds the payload of all floods of a run.
	floodBlobBytes = 128 << 10
	maxFloodBytes  = 12 << 20
)

var overloadFaults = []*fault{
	{name: "flood of appends", inject: func(s *simulation, _ *machine) { s.runFlood(s.floodWithAppend) }},
	{name: "flood of reads", inject: func(s *simulation, _ *machine) { s.runFlood(s.floodWithRead) }},
	{name: "slow server link", inject: func(s *simulation, target *machine) {
		target.host.BytesPerSecond = pick(s.Scheduler, 20_000, 125_000, 500_000)
		s.holdNetworkFault()
		target.host.BytesPerSecond = s.profile.serverBytesPerSecond
	}},
	{name: "pause of all servers", inject: func(s *simulation, _ *machine) {
		duration := s.DrawDuration(time.Second, 4*time.Second)
		s.runConcurrently(len(s.machines), func(index int) { s.pauseServer(s.machines[index], func() { s.holdFor(duration) }) })
	}},
}

// drawOverloadProfile returns a cluster with limited links and little memory, which floods overload.
// The links of the ordinary clients stay slow after the faults, and have room for their workload.
func drawOverloadProfile(s *scheduler.Scheduler) profile {
	p := drawProfile(s)
	p.isBenign = false
	p.hasOnlyBackgroundFaults = false
	p.chainCount = pick(s, 1, 2, 3)
	p.segmentBytes = 256 << 10
	p.maxBlobBytes = min(p.maxBlobBytes, floodBlobBytes)
	p.operationInterval = max(p.operationInterval, 150*time.Millisecond)
	p.clientTimeout = pick(s, 4*time.Second, 30*time.Second)
	p.memoryDivisor = pick(s, 64, 200, 200)
	p.serverBytesPerSecond = pick(s, 0, 1_250_000, 5_000_000)
	p.clientBytesPerSecond = pick(s, 0, 125_000, 1_250_000)
	p.clientLatency = pick(s, 0, 0, 50*time.Millisecond)
	p.injectorCount = pick(s, 2, 3, 5)
	// Half of the seeds have no fault besides the overload.
	ordinaryFaults := pick(s, nil, drawFaults(s, &p))
	p.faults = slices.Concat(ordinaryFaults, slices.Repeat(overloadFaults, 1+len(ordinaryFaults)/len(overloadFaults)))
	return p
}

// runFlood makes new clients issue many requests at once, over links that may be slow or stall. The
// clients either leave with requests in flight or wait for them, and the fault lasts until then.
func (s *simulation) runFlood(issueRequest func(ctx context.Context, c *clientHost, sizeBytes uint64)) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	clientCount := pick(s.Scheduler, 1, 4, 12)
	requestCount := pick(s.Scheduler, 24, 48, 96)
	sizes := pick(s.Scheduler, []uint64{floodBlobBytes}, []uint64{16 << 10}, []uint64{1 << 10, 16 << 10, floodBlobBytes})
	bytesPerSecond := pick(s.Scheduler, 0, 0, 10_000, 125_000)
	// A slow flood always leaves, because it would outlast the run.
	isLeaving := bytesPerSecond > 0 || s.DrawBool(0.5)
	var clients []*clientHost
	for range clientCount {
		s.injection.floodClientCount++
		c, err := s.newClient(fmt.Sprintf("flood-%d", s.injection.floodClientCount), pick(s.Scheduler, time.Second, 30*time.Second))
		if err != nil {
			s.failf("start a client: %w", err)
			return
		}
		c.host.BytesPerSecond = bytesPerSecond
		clients = append(clients, c)
	}
	s.After(s.DrawDuration(0, time.Second), s.countMemoryPressure)
	s.runConcurrently(requestCount+1, func(index int) {
		switch {
		case index < requestCount:
			issueRequest(ctx, clients[index%clientCount], pick(s.Scheduler, sizes...))
		case isLeaving:
			s.hold()
			cancel()
		}
	})
	for _, c := range clients {
		// A client that loses power leaves its connections stalled, with their memory taken.
		if s.DrawBool(0.5) {
			c.host.PowerOff()
		}
		c.client.Close()
	}
	s.hold()
}

func (s *simulation) countMemoryPressure() {
	for pool := range s.listPools() {
		if pool.WaitingBytes > 0 {
			s.counters["memory: requests wait for "+pool.Name]++
		}
		if pool.RefusalCount > 0 {
			s.counters["memory: requests refused by "+pool.Name]++
		}
	}
}

// checkMemoryReleased returns nil if no server holds memory for a request. Clients that lost power never close their connections.
func (s *simulation) checkMemoryReleased() error {
	for pool, m := range s.listPools() {
		if pool.UsedBytes != 0 || pool.WaitingBytes != 0 {
			return fmt.Errorf("%s has no clients, but a pool is in use: %+v", m.name, pool)
		}
	}
	return nil
}

func (s *simulation) listPools() iter.Seq2[admission.PoolStatus, *machine] {
	return func(yield func(admission.PoolStatus, *machine) bool) {
		for _, m := range s.machines {
			if m.server == nil {
				continue
			}
			for _, pool := range m.server.Admission().Status() {
				if !yield(pool, m) {
					return
				}
			}
		}
	}
}

func (s *simulation) floodWithAppend(ctx context.Context, c *clientHost, sizeBytes uint64) {
	if s.injection.floodBytes+sizeBytes > maxFloodBytes {
		return
	}
	s.injection.floodBytes += sizeBytes
	appended := c.recorded.Append(ctx, "load/"+c.host.Address, s.Random.Uint64(), sizeBytes, s.DrawBool(0.2), "")
	if appended.Error == "" && sizeBytes > s.injection.largestFloodBlob.Length {
		s.injection.largestFloodBlob = appended.Result
	}
}

func (s *simulation) floodWithRead(ctx context.Context, c *clientHost, sizeBytes uint64) {
	blob := s.injection.largestFloodBlob
	if blob == (history.Descriptor{}) {
		s.floodWithAppend(ctx, c, sizeBytes)
		return
	}
	c.recorded.Read(ctx, blob.Name, blob.Offset, min(sizeBytes, blob.Length))
}
