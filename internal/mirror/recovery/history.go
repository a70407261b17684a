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
func (i *Inspector) readHistory(chain *cluster.Chain, last cluster.EpochID) (*cluster.History, error) {
	chainID := chain.ID
	// A log follows its projection, so an agent that still runs adds none between the listings whose projection is absent.
	isInherited := map[cluster.EpochID]bool{}
	if err := i.visitLogObjects(chainID, func(key layout.Key) {
		wasInherited, exists := isInherited[key.Log]
		isInherited[key.Log] = key.Ancestor != 0 && (wasInherited || !exists)
	}); err != nil {
		return nil, err
	}
	stored, err := i.readProjections(chainID, &cluster.History{})
	if err != nil {
		return nil, err
	}
	var required []cluster.EpochID
	if last == (cluster.EpochID{}) {
		if required, err = i.listEpochsWithLogs(chainID, stored); err != nil {
			return nil, err
		}
		required = append(required, stored.listMissingEpochs(chain, isInherited)...)
		last = stored.selectLastEpoch(required)
	}
	var projections []*cluster.Projection
	for id := last; id.Number > 0; id = stored.valid[id].Parent {
		if stored.valid[id] == nil {
			cause := cmp.Or[error](stored.failures[id], protocol.Errorf(protocol.DataLost, "the mirror lacks it"))
			return nil, fmt.Errorf("epoch %v of chain %d: %w; restore that object from an earlier version of the bucket, or give up this and all later epochs with --last-epoch, after which only `chainstore mirror read` returns their blobs", id, chainID, cause)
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

// listMissingEpochs returns the logs that have no projection object. isInherited has every log, and is true if only ancestors have that.
// A restore may have given such a log up, so it counts only if the gap of chain names its number, and no projection has that.
func (s *storedProjections) listMissingEpochs(chain *cluster.Chain, isInherited map[cluster.EpochID]bool) (epochs []cluster.EpochID) {
	hasNumber := map[uint64]bool{}
	for _, entry := range s.entries {
		hasNumber[entry.Log.Number] = true
	}
	for log := range isInherited {
		isIncluded := !isInherited[log] || chain.Gap.FindLog(log.Number) != nil && !hasNumber[log.Number]
		if isIncluded && s.valid[log] == nil && s.failures[log] == nil {
			epochs = append(epochs, log)
		}
	}
	slices.SortFunc(epochs, func(a, b cluster.EpochID) int {
		return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.Checksum, b.Checksum))
	})
	return epochs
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
