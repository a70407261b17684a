package agent

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// startTimeout is how long ConfirmStartPositions waits for the end of an epoch change.
const startTimeout = 10 * time.Second

// ConfirmStartPositions returns the layout.Generation.StartPositions of a generation that starts now.
// It uses the Token, Runtime and Network of config, and fails unless the tail of every chain of m confirms its epoch.
func ConfirmStartPositions(ctx context.Context, config Config, m *cluster.Map) ([]protocol.ChainPosition, error) {
	servers := newServerPool(config)
	defer servers.close()
	positions, failures := make([]protocol.ChainPosition, len(m.Chains)), make([]error, len(m.Chains))
	start := config.Runtime.Now()
	platform.RunParallel(config.Runtime, len(positions), positionConcurrency, func(index int) {
		for ; ; config.Runtime.NewSignal().Wait(ctx, roundInterval) {
			position, err := servers.confirmWritablePosition(ctx, m, uint32(index))
			if err == nil {
				positions[index] = position
				return
			}
			if ctx.Err() != nil || isConfigurationError(err) || config.Runtime.Now().Sub(start) > startTimeout {
				failures[index] = fmt.Errorf("chain %d: %w", index, err)
				return
			}
		}
	})
	return positions, cmp.Or(failures...)
}

// confirmWritablePosition returns the end of the chain's last log, or zero. A rebuild of the registry may abandon the read-only epochs after that.
func (p *serverPool) confirmWritablePosition(ctx context.Context, m *cluster.Map, chainID uint32) (protocol.ChainPosition, error) {
	answer, address, err := p.fetchPosition(ctx, m, chainID, nil)
	if err != nil || !answer.IsConfirmed {
		return protocol.ChainPosition{}, cmp.Or[error](err, protocol.Errorf(protocol.Unavailable, "no tail confirms its epoch"))
	}
	position := answer.Committed
	// laterSeals has the latest seal of a log first.
	var laterSeals []cluster.Seal
	for position.Epoch.Number > 0 {
		projections, err := p.fetchProjections(ctx, address, position.Epoch.Number, position.Epoch.Number)
		if err != nil || projections[0].IsWritable() {
			return position, err
		}
		position, laterSeals = protocol.ChainPosition{Epoch: projections[0].Parent}, append(laterSeals, projections[0].Seals...)
		if index := slices.IndexFunc(laterSeals, func(seal cluster.Seal) bool { return seal.Epoch == position.Epoch.Number }); index >= 0 {
			position.Bytes = laterSeals[index].Length
		}
	}
	return position, nil
}
