package manager

import (
	"errors"
	"math"
	"sync/atomic"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/server/seal"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// maxUncommittedCopyBytes bounds what an epoch change copies of the batches that provably have no receipt.
const maxUncommittedCopyBytes = 64 << 10

// omitUncommittedBatches removes the end of an extension from the reports if a witness lacks over maxCopyBytes of it.
// A commit needs every member, so a seal at the end of that witness's log is final, as if only it had reported.
func (p *proposal) omitUncommittedBatches(resolution seal.Resolution, maxCopyBytes uint64) (isOmitted bool) {
	for logIndex, extension := range resolution.Extensions {
		end := extension.End
		for _, report := range p.reports {
			if log := report.Logs[logIndex]; log.IsWitness {
				end = min(end, log.Held.ContiguousEnd(extension.Start))
			}
		}
		if extension.End-end <= maxCopyBytes {
			continue
		}
		isOmitted = true
		for _, report := range p.reports {
			log := &report.Logs[logIndex]
			log.Held = log.Held.Subtract(rangeset.Set{{Start: end, End: math.MaxUint64}})
		}
	}
	return isOmitted
}

// copyToMember makes the server called name hold target. While completeCount, the number of members that
// have every extension, is too low for a writable epoch, the timeout follows the progress of the transfer.
func (p *proposal) copyToMember(name string, target protocol.LogRange, completeCount *atomic.Int64) error {
	for {
		err := p.Repairer.FillServer(name, target)
		peer := p.Topology.Snapshot().FindPeer(name)
		isProgressing := errors.Is(err, transport.ErrTimeout) && peer != nil && !peer.IsSilent() && peer.LastHeartbeat().IsFetching
		isSuperseded := p.Epochs.View().History.Length() > p.base.History.Length() || p.Runtime.IsStopped()
		if !isProgressing || isSuperseded || completeCount.Load() >= 2 {
			return err
		}
	}
}
