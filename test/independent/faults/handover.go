package faults

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/rivenmoor/chainstore/client"
)

const (
	// maxHandoverCount is for each chain. The servers double the delay of each handover, to 16 s for the fourth.
	maxHandoverCount = 4
	// maxFreezeAge spreads a fault over the time between the epoch that freezes the slots and their publication.
	maxFreezeAge = 30 * time.Millisecond
)

func (i *injector) handSlotsOver(ctx context.Context) error {
	return i.interruptHandover(ctx, func(int) error { return nil })
}

func (i *injector) killHeadInHandover(ctx context.Context) error {
	return i.interruptHandover(ctx, func(chain int) error { return i.restartNodes(ctx, i.listMembers(chain)[:1], nil) })
}

// pauseChainInHandover lets the old owner resume with requests that it accepted before the handover.
func (i *injector) pauseChainInHandover(ctx context.Context) error {
	return i.interruptHandover(ctx, func(chain int) error {
		return pauseNodes(ctx, i.drawNodes(i.listMembers(chain), 1+i.random.IntN(3)), longPause)
	})
}

func (i *injector) killClusterInHandover(ctx context.Context) error {
	return i.interruptHandover(ctx, func(int) error {
		return errors.Join(signalNodes(i.cluster.nodes, syscall.SIGSTOP), i.killCluster(ctx))
	})
}

// interruptHandover closes a chain that owns slots, calls interrupt once its head has stored a new
// epoch, and opens the chain again when it has no slots. It does nothing if no chain qualifies.
func (i *injector) interruptHandover(ctx context.Context, interrupt func(chain int) error) error {
	candidates := slices.DeleteFunc(slices.Clone(i.chains), func(chain client.ChainStatus) bool {
		return chain.SlotCount == 0 || i.handoverCounts[chain.ID] == maxHandoverCount
	})
	if len(candidates) == 0 {
		return nil
	}
	chain := candidates[i.random.IntN(len(candidates))].ID
	i.handoverCounts[chain]++
	head := i.listMembers(chain)[0]
	projectionCount := countProjections(head)
	if err := i.setWeight(ctx, chain, "0"); err != nil {
		return err
	}
	deadline := time.Now().Add(recoveryTimeout)
	for countProjections(head) == projectionCount && time.Now().Before(deadline) && ctx.Err() == nil {
		sleep(ctx, packPollInterval)
	}
	sleep(ctx, time.Duration(i.random.Int64N(int64(maxFreezeAge))))
	if err := interrupt(chain); err != nil {
		return err
	}
	err := waitUntil(ctx, recoveryTimeout, func() error {
		status, err := i.session.Client.Status(ctx)
		if err == nil && status.Chains[chain].SlotCount > 0 {
			return fmt.Errorf("chain=%d has weight=0 and slot_count=%d: %s", chain, status.Chains[chain].SlotCount, status.Chains[chain].HandoverObstacle)
		}
		return err
	})
	if err != nil {
		return err
	}
	slog.Info("slots were handed over", "chain", chain, "handover_count", i.handoverCounts[chain])
	sleep(ctx, episodeGap)
	return i.setWeight(ctx, chain, "1")
}

func countProjections(server *node) int {
	paths, _ := filepath.Glob(filepath.Join(server.DataDirectories[0], "projections", "*")) // The pattern is valid.
	return len(paths)
}

func (i *injector) setWeight(ctx context.Context, chain int, weight string) error {
	return waitUntil(ctx, recoveryTimeout, func() error {
		_, err := i.target.RunCommand(ctx, nil, "admin", "set-weight", strconv.Itoa(chain), weight)
		return err
	})
}
