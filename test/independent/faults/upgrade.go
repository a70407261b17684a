package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/test/independent/session"
)

// UpgradeEpisodeName is the name of the fault during which one host is drained and upgraded.
const UpgradeEpisodeName = "upgrade-host"

// hostCount is the number of servers of a chain. Each host has one of every chain, and one registry node.
const hostCount = 3

// planUpgrade returns the runbook's upgrade of each host to binary. The episodes of mixed run after each host
// but the last, while releases are mixed. At the end the map excludes the old release if raisesFormat, and every node restarts.
func planUpgrade(binary string, raisesFormat bool, mixed []episode) (plan []episode) {
	for host := range hostCount {
		plan = append(plan, episode{name: UpgradeEpisodeName, inject: func(i *injector, ctx context.Context) error { return i.upgradeHost(ctx, hostCount-1-host, binary) }})
		if host < hostCount-1 {
			if raisesFormat {
				plan = append(plan, episode{name: "refused-format", inject: (*injector).expectFormatRefusal})
			}
			plan = append(plan, mixed...)
		}
	}
	if raisesFormat {
		plan = append(plan, episode{name: "raise-format", inject: func(i *injector, ctx context.Context) error { return i.raiseFormat(ctx, binary) }})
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

// expectFormatRefusal adds a field that the old release does not know. Each attempt may reach another server.
func (i *injector) expectFormatRefusal(ctx context.Context) error {
	for range 2 * len(i.cluster.listNodes("server")) {
		attempt, err := session.Open(i.target, 0, i.recorder)
		if err != nil {
			return err
		}
		err = addMirror(ctx, attempt.Client)
		attempt.Close()
		if !errors.Is(err, client.ErrInvalidArgument) && !errors.Is(err, client.ErrWritten) {
			return errors.Join(errors.New("a map with a mirror was not refused beside old servers"), err)
		}
	}
	return nil
}

func addMirror(ctx context.Context, store *client.Client) error {
	current, err := store.ClusterMap(ctx)
	if err != nil {
		return err
	}
	next := current.Next()
	if err := json.Unmarshal([]byte(`{"mirror": {"generation": 1}}`), next); err != nil {
		return err
	}
	return store.ChangeClusterMap(ctx, next)
}

// raiseFormat also checks that the old command can no longer change the map.
func (i *injector) raiseFormat(ctx context.Context, binary string) error {
	newTarget := i.target
	newTarget.Binary = binary
	err := waitUntil(ctx, recoveryTimeout, func() error {
		_, err := newTarget.RunCommand(ctx, nil, "admin", "finish-upgrade")
		return err
	})
	if err != nil {
		return err
	}
	if _, err := i.target.RunCommand(ctx, nil, "admin", "set-weight", "0", "0.5"); err == nil || !strings.Contains(err.Error(), "format") {
		return fmt.Errorf("the old command's change of the map returned %v, expected a refusal of its format", err) //nolint:errorlint // It may be nil.
	}
	return nil
}
