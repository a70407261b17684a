//go:build linux

package cli

import "github.com/rivenmoor/chainstore/internal/ops/admin"

type finishUpgradeCommand struct {
	changeFlags
	waitFlag
}

func (c *finishUpgradeCommand) Run(env *environment) error {
	return c.applyPlan(env, c.Wait, admin.PlanFinishUpgrade)
}
