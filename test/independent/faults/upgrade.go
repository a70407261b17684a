package faults

import (
	"context"
	"fmt"
	"slices"
)

// UpgradeEpisodeName is the name of the fault during which one host is drained and upgraded.
const UpgradeEpisodeName = "upgrade-host"

// hostCount is the number of servers of a chain. Each host has one of every chain, and one registry node.
const hostCount = 3

// planUpgrade returns the runbook's upgrade of each host to binary. The episodes of mixed run after each host
// but the last, while releases are mixed. At the end every node restarts.
func planUpgrade(binary string, mixed []episode) (plan []episode) {
	for host := range hostCount {
		plan = append(plan, episode{name: UpgradeEpisodeName, inject: func(i *injector, ctx context.Context) error { return i.upgradeHost(ctx, hostCount-1-host, binary) }})
		if host < hostCount-1 {
			plan = append(plan, mixed...)
		}
	}
	return append(plan, episode{name: "kill-cluster", inject: (*injector).killCluster})
}

// upgradeHost drains with the old command, and undrains with the new one.
func (i *injector) upgradeHost(ctx context.Context, host int, binary string) error {
	var upgraded []*node
	var names []string
	for index, server := range i.cluster.listNodes("server") {
		if index%hostCount == host {
			upgraded, names = append(upgraded, server), append(names, server.Name)
		}
	}
	if registryNodes := i.cluster.listNodes("registry"); host < len(registryNodes) {
		upgraded = append(upgraded, registryNodes[host])
	}
	if _, err := i.target.RunCommand(ctx, nil, slices.Concat([]string{"admin", "drain"}, names)...); err != nil {
		return fmt.Errorf("drain servers=%q: %w", names, err)
	}
	err := i.restartNodes(ctx, upgraded, func(target *node) error {
		target.Command[0] = binary
		return nil
	})
	if err != nil {
		return err
	}
	newTarget := i.target
	newTarget.Binary = binary
	if _, err := newTarget.RunCommand(ctx, nil, slices.Concat([]string{"admin", "undrain"}, names)...); err != nil {
		return fmt.Errorf("undrain servers=%q: %w", names, err)
	}
	return nil
}
