package recovery

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// storedProjections are those of one chain in the generation.
type storedProjections struct {
	entries []repository.Entry
	valid   map[cluster.EpochID]*cluster.Projection
	// failures has the error of an object of each epoch that has a failed one.
	failures map[cluster.EpochID]error
}

// readProjections lists the projections of a chain, and reads those that known lacks.
func (i *Inspector) readProjections(chainID uint32, known *cluster.History) (*storedProjections, error) {
	entries, err := i.repository.ListAll(i.ctx, layout.KindProjection.ChainPrefix(chainID))
	if err != nil {
		return nil, err
	}
	entries = slices.DeleteFunc(entries, func(entry repository.Entry) bool { return known.Contains(entry.Log) })
	decoded, failures := make([]*cluster.Projection, len(entries)), make([]error, len(entries))
	if err := i.runParallel(len(entries), func(index int) error {
		if decoded[index], failures[index] = i.repository.ReadProjection(i.ctx, entries[index].Key); repository.IsObjectFailure(failures[index]) {
			return nil
		}
		return failures[index]
	}); err != nil {
		return nil, err
	}
	stored := &storedProjections{entries, map[cluster.EpochID]*cluster.Projection{}, map[cluster.EpochID]error{}}
	for index, entry := range entries {
		if failures[index] == nil {
			stored.valid[entry.Log] = decoded[index]
		} else {
			stored.failures[entry.Log] = repository.SelectFailure(stored.failures[entry.Log], failures[index])
			i.warnOfDamage(failures[index])
		}
	}
	return stored, nil
}

// readHistory returns the chain's projections through last, or through the end of the only branch with logs if last is zero.
func (i *Inspector) readHistory(chainID uint32, last cluster.EpochID) (*cluster.History, error) {
	stored, err := i.readProjections(chainID, &cluster.History{})
	if err != nil {
		return nil, err
	}
	var required []cluster.EpochID
	if last == (cluster.EpochID{}) {
		if required, err = i.listEpochsWithLogs(chainID, stored); err != nil {
			return nil, err
		}
		last = stored.selectLastEpoch(required)
	}
	var projections []*cluster.Projection
	for id := last; id.Number > 0; id = stored.valid[id].Parent {
		if stored.valid[id] == nil {
			cause := cmp.Or[error](stored.failures[id], protocol.Errorf(protocol.DataLost, "the mirror lacks it"))
			return nil, fmt.Errorf("epoch %v of chain %d: %w; restore that object from an earlier version of the bucket, or give up this and all later epochs with --last-epoch", id, chainID, cause)
		}
		projections = append(projections, stored.valid[id])
	}
	slices.Reverse(projections)
	history, err := new(cluster.History).Extend(projections)
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(required, history.Contradicts); index >= 0 {
		return nil, protocol.Errorf(protocol.InvalidArgument, "the history of chain %d is forked into the epochs %v and %v: select the last epoch of one branch, as in --last-epoch %[1]d=%[2]v",
			chainID, required[index], history.FindID(required[index].Number))
	}
	return history, nil
}

// listEpochsWithLogs returns the writable epochs, and those with data but no valid projection. Without data, a damaged projection is a failed upload.
func (i *Inspector) listEpochsWithLogs(chainID uint32, stored *storedProjections) (epochs []cluster.EpochID, err error) {
	for _, entry := range stored.entries {
		if projection := stored.valid[entry.Log]; projection != nil {
			if projection.IsWritable() {
				epochs = append(epochs, entry.Log)
			}
			continue
		}
		holdings, err := i.logs.ListHoldings(newLog(chainID, entry.Log), nil)
		if failure := stored.failures[entry.Log]; err == nil && len(holdings.Held) > 0 {
			epochs = append(epochs, entry.Log)
		} else if err == nil && repository.IsUnreadable(failure) {
			err = i.losses.addUnreadable(entry.Key, failure)
		}
		if err != nil {
			return nil, err
		}
	}
	return epochs, nil
}

// selectLastEpoch returns the highest of required, or the last of the read-only epochs that follow it without a fork.
// A rebuild of the registry may have abandoned a branch of those.
func (s *storedProjections) selectLastEpoch(required []cluster.EpochID) (last cluster.EpochID) {
	for _, id := range required {
		if id.Number > last.Number {
			last = id
		}
	}
	successors := map[cluster.EpochID][]cluster.EpochID{}
	for id, projection := range s.valid {
		successors[projection.Parent] = append(successors[projection.Parent], id)
	}
	for len(successors[last]) == 1 {
		last = successors[last][0]
	}
	return last
}
