//go:build long

package simulation

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
)

// The bug is seed-8.
func TestOperatorDeclaresTheReplacedDiskOfAStartingServer(t *testing.T) {
	inject := func(s *simulation, target *machine) {
		s.claimServers(s.machines, func(group []*machine) {
			s.stopServer(target, false)
			s.emptyDirectories(target, target.listLogDirectories())
			target.diskFault = diskFault{
				directory: target.archiveDirectories[0], failingOperations: []memoryfilesystem.Operation{memoryfilesystem.OperationRead}, errorProbability: 1,
			}
			s.startServer(target)
			s.recordPeriod(&target.storageFaults, func() { s.holdFor(time.Second) })
			target.diskFault = diskFault{}
			s.holdFor(s.profile.faultDuration)
			// The clients' connections stay open, so their next append is retried and needs a proof of absence.
			for _, m := range group {
				s.stopServer(m, true)
			}
		})
	}
	p := profile{
		chainCount: 1, diskCount: 1, archiveDiskCount: 1, clientCount: 2, segmentBytes: 16 << 10, packBytes: 16 << 10, cacheBytes: 1 << 20,
		maxBlobBytes: 2 << 10, operationInterval: 400 * time.Millisecond, clientTimeout: 30 * time.Second, windowBytes: 1 << 20,
		maxNetworkLatency: 8 * time.Millisecond, maxDiskLatency: 2 * time.Millisecond, maxTaskDelay: 10 * time.Millisecond,
		faultDuration: 10 * time.Second, meanFaultGap: time.Millisecond, injectorCount: 1, isLossy: true,
		faults: []*fault{{name: t.Name(), inject: inject}},
	}
	runSeeds(t, func(*scheduler.Scheduler) profile { return p }, 10, []string{"recovery: replaced disk declared lost"})
}
