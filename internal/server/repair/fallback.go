package repair

import (
	"math"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// downloadStallTimeout is how long a peer's deficit may stay the same before the next server downloads too.
const downloadStallTimeout = 45 * time.Second

// SalvageSource is a fallback that also has what is left of the ranges that were declared lost.
type SalvageSource interface {
	Source
	// ReportHoldings is ListHoldings with the ranges of the source's damaged batches. It fails unless
	// the source holds a part of suspected, or has proven that it has no more of them than it reports.
	ReportHoldings(log cluster.EpochID, suspected rangeset.Set) (protocol.MirrorHoldings, error)
	// ListRecords returns what the source knows of the records in a prefix of target.
	ListRecords(target protocol.LogRange) (protocol.RecordList, error)
}

// peerDeficit is the MissingBytes of a peer's heartbeats, and when this server first saw that value.
type peerDeficit struct {
	missingBytes uint64
	changeTime   time.Time
}

// isDownloader reports whether this server uses the fallbacks now. Of the servers that lack something, the one
// with the lowest name does, and the others copy from it. Only Run calls it, after a pass without progress.
func (r *Repairer) isDownloader() bool {
	now, isFirst := r.Runtime.Now(), true
	deficits := map[string]peerDeficit{}
	for _, peer := range r.Topology.Snapshot().ListAnsweringPeers() {
		heartbeat, deficit := peer.LastHeartbeat(), peerDeficit{changeTime: now}
		if heartbeat.MissingBytes != nil && heartbeat.Epoch == r.Epochs.View().Projection.ID() {
			deficit.missingBytes = *heartbeat.MissingBytes
		} else if heartbeat.Name != "" {
			// The peer is about to find out what it lacks.
			deficit.missingBytes = math.MaxUint64
		}
		if previous, isKnown := r.peerDeficits[peer.Name]; isKnown && previous.missingBytes == deficit.missingBytes {
			deficit = previous
		}
		deficits[peer.Name] = deficit
		if peer.Name < r.Name && deficit.missingBytes > 0 && now.Sub(deficit.changeTime).Abs() < downloadStallTimeout {
			isFirst = false
		}
	}
	r.peerDeficits = deficits
	return isFirst
}

// findSalvageSource returns the first fallback that is one, or nil.
func (r *Repairer) findSalvageSource() SalvageSource {
	for _, source := range r.listFallbackSources() {
		if salvageSource, isSalvageSource := source.(SalvageSource); isSalvageSource {
			return salvageSource
		}
	}
	return nil
}
