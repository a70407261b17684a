// Package recovery works out what a mirror can restore of a chain or a site. It changes nothing in a cluster.
package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/logreader"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// requestConcurrency is the number of logs or small objects that are in progress at once.
const requestConcurrency = 8

// Inspector examines one generation.
type Inspector struct {
	ctx     context.Context
	runtime platform.Runtime
	// repository is the generation, and allLogs adds the logs of the others.
	repository, allLogs *repository.Repository
	logs                *logreader.Reader
	warn                func(error)
	losses              lossList
}

// NewInspector returns an inspector that calls warn, possibly concurrently, for each damaged object that it meets.
// Unless acceptsDataLoss, an inspection fails if its result lacks something that source may hold.
func NewInspector(ctx context.Context, runtime platform.Runtime, source *repository.Repository, acceptsDataLoss bool, warn func(error)) (*Inspector, error) {
	allLogs, err := source.IncludeOtherGenerations(ctx)
	i := &Inspector{ctx: ctx, runtime: runtime, repository: source, allLogs: allLogs, warn: warn, losses: lossList{isAccepted: acceptsDataLoss}}
	i.logs = logreader.New(logreader.Config{
		Context: ctx, Runtime: runtime, Repository: allLogs, ReportDamage: func(_ layout.Key, err error) { i.warnOfDamage(err) }, AcceptUnreadable: i.losses.addUnreadable,
	})
	return i, err
}

// warnOfDamage leaves an unreadable object to the list of losses, if it matters.
func (i *Inspector) warnOfDamage(err error) {
	if !repository.IsUnreadable(err) {
		i.warn(err)
	}
}

// runParallel returns the first error by index.
func (i *Inspector) runParallel(count int, task func(index int) error) error {
	failures := make([]error, count)
	platform.RunParallel(i.runtime, count, requestConcurrency, func(index int) {
		if failures[index] = i.ctx.Err(); failures[index] == nil {
			failures[index] = task(index)
		}
	})
	return cmp.Or(failures...)
}

// ChainContent is what the mirror has of the logs of one history.
type ChainContent struct {
	// OpenLogs have lost their end. Each has the length that a restore gives it.
	OpenLogs []cluster.GapLog
	// Missing has the ranges below the logs' lengths that are in no valid batch, and were not declared lost before.
	Missing       []protocol.LogRanges
	MirroredBytes uint64
}

// FindRecoveryPoint returns the position before which the mirror lacks nothing. It is zero without an open log or a missing range.
func (c *ChainContent) FindRecoveryPoint() (point protocol.LogPosition) {
	if len(c.OpenLogs) > 0 {
		point = protocol.LogPosition{Epoch: c.OpenLogs[0].Epoch, Offset: c.OpenLogs[0].Length}
	}
	if len(c.Missing) > 0 && (point.Epoch == 0 || c.Missing[0].Epoch <= point.Epoch) {
		point = protocol.LogPosition{Epoch: c.Missing[0].Epoch, Offset: c.Missing[0].Ranges[0].Start}
	}
	return point
}

// CheckEpochs refuses a history that lacks an epoch of the generation, as after a rebuild of the registry without the chain's servers.
func (i *Inspector) CheckEpochs(chainID uint32, history *cluster.History) error {
	stored, err := i.readProjections(chainID, history)
	if err != nil {
		return err
	}
	evidence, err := i.loadEvidence(chainID)
	if err != nil {
		return err
	}
	for _, entry := range stored.entries {
		if projection := stored.valid[entry.Log]; projection != nil {
			evidence.AddProjection(projection)
		}
	}
	if err := evidence.CheckEpochs(chainID, history); err != nil {
		return fmt.Errorf("refused: %w; a chain whose epochs the registry lacks can be restored only with its whole site, by --site", err)
	}
	return nil
}

// InspectChain reads every chunk of history's sealed logs and of those in openEpochs, and opens their packs.
func (i *Inspector) InspectChain(chain *cluster.Chain, history *cluster.History, openEpochs []uint64) (ChainContent, error) {
	cutLogs, err := i.listCutLogs(chain, history)
	if err != nil {
		return ChainContent{}, err
	}
	for _, cut := range cutLogs {
		i.losses.add(fmt.Errorf("%w. The registry has that seal, so only --site restores those bytes", cut.cause))
	}
	holdings, err := i.verifyLogs(chain.ID, history, openEpochs)
	return describeContent(chain, history, openEpochs, holdings), cmp.Or(err, i.losses.check())
}

// ReadQuotaBytes returns cluster.Gap.QuotaBytes from the latest readable checkpoint, or nil. No restore fails for lack of it.
func (i *Inspector) ReadQuotaBytes(chainID uint32) map[string]uint64 {
	entries, err := i.repository.ListAll(i.ctx, layout.KindCheckpoint.Prefix())
	slices.SortStableFunc(entries, func(a, b repository.Entry) int { return cmp.Compare(b.Number, a.Number) })
	for _, entry := range entries {
		var checkpoint layout.Checkpoint
		if err = i.repository.ReadJSON(i.ctx, entry.Key, &checkpoint); err == nil {
			return checkpoint.QuotaBytes[chainID]
		}
	}
	if err != nil {
		i.warn(fmt.Errorf("quotas count only the bytes that are copied: %w", err))
	}
	return nil
}

// verifyLogs returns the holdings of epoch n at index n-1.
func (i *Inspector) verifyLogs(chainID uint32, history *cluster.History, openEpochs []uint64) ([]protocol.MirrorHoldings, error) {
	holdings := make([]protocol.MirrorHoldings, history.Length())
	return holdings, i.runParallel(len(holdings), func(index int) (err error) {
		epoch := uint64(index + 1)
		length := history.FindSeal(epoch).Bytes
		if slices.Contains(openEpochs, epoch) {
			length = cluster.UnknownEnd
		}
		if length > 0 {
			holdings[index], err = i.logs.VerifyHoldings(newLog(chainID, history.FindID(epoch)), length)
		}
		return err
	})
}

func describeContent(chain *cluster.Chain, history *cluster.History, openEpochs []uint64, holdings []protocol.MirrorHoldings) (content ChainContent) {
	for index, log := range holdings[:history.Length()] {
		epoch := uint64(index + 1)
		length := history.FindSeal(epoch).Bytes
		if slices.Contains(openEpochs, epoch) {
			if stored := log.Held.Union(log.Damaged); len(stored) > 0 {
				length = max(length, stored[len(stored)-1].End)
			}
			content.OpenLogs = append(content.OpenLogs, cluster.GapLog{Epoch: epoch, Length: length})
		}
		missing := log.Held.Gaps(rangeset.Range{End: length})
		content.MirroredBytes += length - missing.Length()
		if missing = missing.Subtract(chain.ListLostRanges(epoch)); len(missing) > 0 {
			content.Missing = append(content.Missing, protocol.LogRanges{Epoch: epoch, Ranges: missing})
		}
	}
	return content
}

// ListOpenEpochs returns the epochs of history that have no final seal.
func ListOpenEpochs(history *cluster.History) (epochs []uint64) {
	for _, seal := range history.ProvisionalSeals() {
		epochs = append(epochs, seal.Epoch)
	}
	if history.Length() > 0 {
		epochs = append(epochs, history.Length())
	}
	return epochs
}
