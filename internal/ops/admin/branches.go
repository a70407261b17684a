package admin

import (
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/seal"
)

// branch is the history that one server has stored.
type branch struct {
	server  cluster.Server
	history *cluster.History
	// committedEpochs are those in whose log the server has seen a commit.
	committedEpochs []uint64
	// highestStoredEpoch exceeds the length of history if the server cannot read a projection.
	highestStoredEpoch uint64
}

// chainRestoration is what a rebuild does for one chain.
type chainRestoration struct {
	// history goes into the registry.
	history *cluster.History
	// replacements holds, by server name, the first epoch of history that the server's branch contradicts.
	replacements map[string]*cluster.Projection
}

// validateHistory checks that projections are a history of this chain under m.
func validateHistory(m *cluster.Map, chainID uint32, projections []*cluster.Projection) (*cluster.History, error) {
	var parent cluster.EpochID
	for index, projection := range projections {
		switch {
		case projection == nil || projection.ClusterID != m.ClusterID || projection.Chain != chainID || projection.Parent != parent:
			return nil, fmt.Errorf("entry %d of its history does not follow epoch %s of chain %d in cluster %s", index+1, parent, chainID, m.ClusterID)
		case projection.MapVersion > m.ChainsVersion:
			return nil, fmt.Errorf("epoch %d of chain %d knows chains of map version %d, but the newest map found is version %d", projection.Epoch, chainID, projection.MapVersion, m.Version)
		}
		parent = projection.ID()
	}
	return new(cluster.History).Extend(projections)
}

// planRestoration selects the longest of one chain's branches that has every epoch
// that may have issued a receipt. It fails if there is none.
func planRestoration(branches []branch) (chainRestoration, error) {
	selected := branch{history: new(cluster.History)}
	var required cluster.EpochID
	var maxLength uint64
	for _, candidate := range branches {
		maxLength = max(maxLength, candidate.history.Length())
		if last := candidate.findLastEpochWithReceipts(branches); last.Number > required.Number {
			required = last
		}
	}
	for _, candidate := range branches {
		if (required.Number == 0 || candidate.history.Contains(required)) && candidate.history.Length() > selected.history.Length() {
			selected = candidate
		}
	}
	replacements := map[string]*cluster.Projection{}
	for _, other := range branches {
		if last := other.findLastEpochWithReceipts(branches); selected.history.Contradicts(last) {
			return chainRestoration{}, fmt.Errorf("histories conflict, and both may have receipts: epoch %v on %s and epoch %v on %s",
				required, selected.server.Name, last, other.server.Name)
		}
		for _, projection := range listProjections(selected.history) {
			if other.history.Contradicts(projection.ID()) {
				replacements[other.server.Name] = projection
				break
			}
		}
	}
	history, err := padHistory(selected.history, maxLength)
	return chainRestoration{history, replacements}, err
}

func listProjections(history *cluster.History) []*cluster.Projection {
	return history.Page(1, int(history.Length()))
}

// findLastEpochWithReceipts returns the last epoch of b that may have issued a receipt, or
// the zero EpochID. branches are those of all servers that were heard.
//
// A receipt needs a writable epoch that every member has stored. A member whose disks were
// replaced has forgotten the epoch, so any evidence of a commit counts too.
func (b branch) findLastEpochWithReceipts(branches []branch) cluster.EpochID {
	for _, projection := range slices.Backward(listProjections(b.history)) {
		isMemberWithoutEpoch := func(other branch) bool {
			return projection.FindMember(other.server.Name) >= 0 && !other.history.Contains(projection.ID())
		}
		hasSealedBytes := projection.Epoch < b.history.Length() && b.history.FindSeal(projection.Epoch).Bytes > 0
		hasCommit := hasSealedBytes || slices.Contains(b.committedEpochs, projection.Epoch)
		if hasCommit || projection.IsWritable() && !slices.ContainsFunc(branches, isMemberWithoutEpoch) {
			return projection.ID()
		}
	}
	return cluster.EpochID{}
}

// padHistory extends history to length with epochs that name no process. A client ignores
// a projection whose number is not above the one that it has cached, so the next epoch
// must exceed every discarded one. The result is deterministic, so a rebuild can be repeated.
func padHistory(history *cluster.History, length uint64) (padded *cluster.History, err error) {
	for padded = history; err == nil && padded.Length() < length; {
		parent := padded.Latest()
		next := parent.Configuration
		next.Epoch = parent.Epoch + 1
		next.Parent = parent.ID()
		next.Seals = seal.ListOpenSeals(padded)
		next.Members = []cluster.Member{{Name: parent.Head().Name, Address: parent.Head().Address}}
		next.Grants, next.LogDiskIDs = nil, nil
		next.Reason = "a discarded epoch had this number"
		padded, err = padded.Extend([]*cluster.Projection{cluster.NewProjection(next)})
	}
	return padded, err
}
