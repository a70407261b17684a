package faults

import (
	"context"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/client"
)

// recoveryTimeout allows for the longest probation of 60 s, and for repair.
const recoveryTimeout = 3 * time.Minute

// waitForRecovery returns once the load has run on a healthy cluster. With repairsFiles it
// also verifies every replica, so that the damage of several episodes never adds up.
func (i *injector) waitForRecovery(ctx context.Context, repairsFiles bool) error {
	if err := i.waitUntilHealthy(ctx); err != nil {
		return err
	}
	if repairsFiles {
		if err := waitUntil(ctx, recoveryTimeout, func() error { return i.verifyReplicas(ctx) }); err != nil {
			return err
		}
	}
	sleep(ctx, episodeGap)
	if err := i.waitUntilHealthy(ctx); err != nil {
		return err
	}
	return ctx.Err()
}

func (i *injector) verifyReplicas(ctx context.Context) error {
	results, err := i.session.Client.Verify(ctx, nil)
	for _, result := range results {
		if result.UnrepairedBytes > 0 {
			return fmt.Errorf("server=%s has unrepaired_bytes=%d", result.Server, result.UnrepairedBytes)
		}
	}
	return err
}

func (i *injector) waitUntilHealthy(ctx context.Context) error {
	return waitUntil(ctx, recoveryTimeout, func() error {
		status, err := i.session.Client.Status(ctx)
		if err != nil {
			return err
		}
		i.chains = status.Chains
		return checkHealth(status, len(i.cluster.listNodes("registry")))
	})
}

func checkHealth(status client.Status, registryCount int) error {
	voterCount := 0
	for _, registryNode := range status.Registry {
		if registryNode.Role == "voter" {
			voterCount++
		}
	}
	if voterCount < registryCount {
		return fmt.Errorf("%d of %d registry nodes are voters", voterCount, registryCount)
	}
	for _, chain := range status.Chains {
		if !chain.Writable || len(chain.Members) < 3 || len(chain.ProvisionalSeals) > 0 {
			return fmt.Errorf("chain is unhealthy: %+v", chain)
		}
		for _, member := range chain.Members {
			if member.Role == "repairing" || member.MissingBytes == nil || *member.MissingBytes > 0 {
				return fmt.Errorf("server=%s is incomplete", member.Name)
			}
		}
	}
	return nil
}
