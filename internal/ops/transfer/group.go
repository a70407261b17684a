package transfer

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/rivenmoor/chainstore/internal/base/resources"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// budgetBytes bounds the total size of the files in flight. A larger file runs
	// alone: the client buffers no more than this for it, and uses every chain.
	budgetBytes = 96 << 20
	// minShareBytes leaves a group the smallest buffer of an upload.
	minShareBytes = 4 << 20
	// maxFileCount files in flight are enough to fill group commits.
	maxFileCount = 256
	// descriptorsPerFile covers a file, its checkpoint or partial download, and a share of the connections.
	descriptorsPerFile = 4
)

var (
	// outageErrors end without any change on this host.
	outageErrors = []error{protocol.Unavailable, protocol.WrongEpoch, protocol.Overloaded, protocol.NoSpace, protocol.QuotaExceeded}
	// stoppingErrors would recur for the remaining files, many of them only after a timeout.
	stoppingErrors = slices.Concat([]error{protocol.Unauthenticated, protocol.PermissionDenied}, diskFullErrors, outageErrors)
)

func matchesAny(err error, targets []error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// IsOutage reports whether err says that the cluster cannot take the request at present.
func IsOutage(err error) bool { return matchesAny(err, outageErrors) }

// Group runs the transfers of several files in parallel, within a fixed memory budget.
type Group struct {
	ctx    context.Context
	stop   context.CancelCauseFunc
	budget *semaphore.Weighted
	tasks  sync.WaitGroup
	// A file takes between minWeightBytes and maxWeightBytes of budget, which has maxWeightBytes.
	minWeightBytes, maxWeightBytes int64
}

func (c *Copier) shareLimits(limits resources.Limits) resources.Limits {
	shareCount := max(c.ShareCount, 1)
	return resources.Limits{MemoryBytes: max(limits.MemoryBytes/shareCount, minShareBytes), DescriptorCount: limits.DescriptorCount / shareCount}
}

func (c *Copier) selectBufferBytes() int {
	return c.shareLimits(resources.ReadLimits()).LimitClientBytes(budgetBytes)
}

// NewGroup returns a group, and the context for its tasks, which ends when the group stops.
// The caller must end with Wait.
func (c *Copier) NewGroup(ctx context.Context) (*Group, context.Context) {
	ctx, stop := context.WithCancelCause(ctx)
	limits := c.shareLimits(resources.ReadLimits())
	totalBytes := int64(c.selectBufferBytes())
	fileCount := min(max(limits.DescriptorCount/descriptorsPerFile, 1), maxFileCount)
	minWeightBytes := min(max(totalBytes/int64(fileCount), budgetBytes/maxFileCount), totalBytes)
	return &Group{ctx: ctx, stop: stop, budget: semaphore.NewWeighted(totalBytes), minWeightBytes: minWeightBytes, maxWeightBytes: totalBytes}, ctx
}

// Go starts task once the budget has room for a file of sizeBytes. It returns false if the group has stopped.
func (g *Group) Go(sizeBytes int64, task func()) bool {
	weight := min(max(sizeBytes, g.minWeightBytes), g.maxWeightBytes)
	if g.budget.Acquire(g.ctx, weight) != nil {
		return false
	}
	g.tasks.Go(func() {
		defer g.budget.Release(weight)
		task()
	})
	return true
}

// Stop cancels the tasks. The first cause is the result of Wait.
func (g *Group) Stop(cause error) { g.stop(cause) }

// StopUnlessFileError stops the group and returns true, unless err is nil or concerns only one file.
func (g *Group) StopUnlessFileError(err error) bool {
	if err == nil || g.ctx.Err() == nil && !matchesAny(err, stoppingErrors) {
		return false
	}
	g.stop(err)
	return true
}

// Wait waits for the tasks, and returns the reason why the group has stopped, if it has.
func (g *Group) Wait() error {
	g.tasks.Wait()
	defer g.stop(nil)
	return context.Cause(g.ctx)
}
