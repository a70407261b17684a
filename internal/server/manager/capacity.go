package manager

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Every client downloads each version of the map. So a member publishes its chain's use only when that
// has differed by usageStepPercent for usageDelay, which is about 33 times in the chain's life.
const (
	usageStepPercent = 3
	usageDelay       = 5 * time.Second
)

// sumAvailableBytes counts the archive disks if there are any, and otherwise the log disks.
// It returns nil if no archive disk works: the space is then unknown, not used up.
func sumAvailableBytes(disks []protocol.DiskStatus) *uint64 {
	hasArchive := slices.ContainsFunc(disks, func(disk protocol.DiskStatus) bool { return disk.IsArchive })
	if hasArchive && !protocol.HasWorkingArchiveDisk(disks) {
		return nil
	}
	var availableBytes uint64
	for _, disk := range disks {
		if disk.IsArchive == hasArchive {
			availableBytes += disk.AvailableBytes
		}
	}
	return &availableBytes
}

// DeductMissingBytes returns health without the space that a copy from a peer or the mirror still needs, so that
// appends do not take it. chain may be nil.
func (m *Manager) DeductMissingBytes(health storage.Health, chain *cluster.Chain, missingBytes *uint64) storage.Health {
	if chain == nil || missingBytes == nil || *missingBytes == 0 {
		return health
	}
	if chain.Gap != nil {
		return health.DeductPendingBytes(*missingBytes + *cmp.Or(m.Store.UnarchivedBytes(), new(uint64)))
	}
	// The copy needs no more than a complete peer occupies, and damaged files return their space.
	peerBytes, isKnown := m.findCopyBytes()
	neededBytes := min(*missingBytes, peerBytes-min(peerBytes, protocol.SumUsedBytes(health.Disks)))
	// Neither a disk that may return nor a small repair makes a chain refuse appends.
	if !isKnown || !health.HasAllDisks || neededBytes < m.Store.SegmentBytes() {
		return health
	}
	return health.DeductPendingBytes(neededBytes)
}

// findCopyBytes returns the least space that a peer without a deficit uses.
func (m *Manager) findCopyBytes() (usedBytes uint64, isKnown bool) {
	usedBytes = math.MaxUint64
	for _, peer := range m.Topology.Snapshot().Peers {
		if heartbeat := peer.LastHeartbeat(); heartbeat.IsServing && heartbeat.UsedBytes != nil && heartbeat.MissingBytes != nil && *heartbeat.MissingBytes == 0 {
			usedBytes, isKnown = min(usedBytes, *heartbeat.UsedBytes), true
		}
	}
	return usedBytes, isKnown
}

// computeUsedPercent counts only the chain's own data as used, so other files on a disk lower its capacity.
func computeUsedPercent(storedBytes, availableBytes uint64) int {
	return int(100 * float64(storedBytes) / float64(max(storedBytes+availableBytes, 1)))
}

// planUsageChange returns the next map if the map has misstated the chain's use for delay, and nil otherwise.
// The member with the least known space decides. The caller holds mutex.
func (m *Manager) planUsageChange(snapshot *topology.Snapshot, view *epoch.View, own protocol.Heartbeat, delay time.Duration) *cluster.Map {
	var availableBytes []uint64
	if own.AvailableBytes != nil {
		availableBytes = append(availableBytes, *own.AvailableBytes)
	}
	for _, peer := range snapshot.Peers {
		if peerBytes := peer.LastHeartbeat().AvailableBytes; peerBytes != nil && view.Projection.FindMember(peer.Name) >= 0 {
			availableBytes = append(availableBytes, *peerBytes)
		}
	}
	if len(availableBytes) == 0 {
		m.usageChangeTime = time.Time{}
		return nil
	}
	usedPercent := computeUsedPercent(view.History.SealedBytes()+own.Watermark, slices.Min(availableBytes))
	now := m.Runtime.Now()
	switch difference := usedPercent - snapshot.Chain.UsedPercent; {
	case max(difference, -difference) < usageStepPercent:
		m.usageChangeTime = time.Time{}
	case m.usageChangeTime.IsZero():
		m.usageChangeTime = now
	case now.Sub(m.usageChangeTime).Abs() >= delay:
		m.usageChangeTime = now
		next := snapshot.Map.Next()
		next.Chains[snapshot.Chain.ID].UsedPercent = usedPercent
		return next
	}
	return nil
}
