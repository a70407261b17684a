package client

import (
	"context"
	"errors"

	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

const (
	// Content of up to minMovedBytes always stays in its manifest, since a blob's record and pointer would save the owner little.
	minMovedBytes = 4 << 10
	// placementTriesPerChain finds a placement name for a chain with a tenth of the mean share in 99.8% of the searches.
	placementTriesPerChain = 64
)

// checkExcessContent reports whether new content that fits into its manifest should be a blob instead, because the owner of
// its name has more slots than its share of new data. If so, the blob goes first to a chain that has fewer.
func (u *upload) checkExcessContent(ctx context.Context) (isExcess bool, err error) {
	if u.summary.Size <= minMovedBytes || u.client.direct != nil {
		return false, nil
	}
	o := u.client.startOperation(ctx)
	o.isWrite = true
	m, err := o.waitForMap(0)
	if err != nil {
		return false, err
	}
	name := []byte(u.name)
	owner := m.SlotOwner(cluster.ComputeSlot(name))
	target := u.client.router.selectKeyChain(m, name, owner, u.client.runtime.Now())
	if target == owner {
		return false, nil
	}
	// A repeated upload sends its content to the owner, which can restore a lost manifest from it.
	switch _, err := u.client.OpenObject(ctx, u.name); {
	case err == nil, errors.Is(err, ErrDataLost):
		return false, nil
	case !errors.Is(err, ErrNotFound):
		return false, err
	}
	for u.firstPlacementIndex = range placementTriesPerChain * len(m.Chains) {
		if placement.Rank(m.Chains, []byte(u.formatPlacementName(0)))[0] == target {
			break
		}
	}
	return true, nil
}
