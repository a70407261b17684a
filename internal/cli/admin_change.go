//go:build linux

package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/ops/admin"
)

// changeFlags are the flags of every command that changes the cluster map.
type changeFlags struct {
	clientFlags
	DryRun bool `help:"Check and describe the change without making it."`
}

// waitFlag is for changes that the servers carry out in about a minute.
type waitFlag struct {
	Wait time.Duration `default:"1h" help:"How long to wait until the servers have carried out the change; 0 returns at once."`
}

// repairWaitFlag is for changes that copy a whole disk or server.
type repairWaitFlag struct {
	Wait time.Duration `help:"How long to wait until the repair is complete (default: return at once)."`
}

func (f *clientFlags) withSession(run func(session *admin.Session) error) error {
	config, err := f.loadConfig()
	if err != nil {
		return err
	}
	session, err := admin.NewSession(config)
	if err != nil {
		return err
	}
	defer session.Close()
	return run(session)
}

// applyPlan commits a change that involves only servers of the map.
func (f *changeFlags) applyPlan(env *environment, wait time.Duration, plan func(admin.Snapshot) (*admin.Plan, error)) error {
	return f.withSession(func(session *admin.Session) error {
		return f.applyChange(env, session, wait, admin.Change{Plan: plan})
	})
}

func (f *changeFlags) applyChange(env *environment, session *admin.Session, wait time.Duration, change admin.Change) error {
	change.IsDryRun = f.DryRun
	plan, err := session.Apply(env.ctx, change)
	if err != nil {
		return err
	}
	return f.reportAndWait(env, session, wait, plan)
}

func (f *changeFlags) reportAndWait(env *environment, session *admin.Session, wait time.Duration, plan *admin.Plan) error {
	result := struct {
		Effects []string `json:"effects"`
		// MapVersion is absent if nothing was committed.
		MapVersion uint64 `json:"map_version,omitempty"`
	}{Effects: plan.Effects}
	summary := "the cluster map is unchanged"
	if f.DryRun {
		summary = "dry run: " + summary
	} else if plan.Next != nil {
		result.MapVersion = plan.Next.Version
		summary = fmt.Sprintf("committed cluster map version %d", plan.Next.Version)
	}
	if err := printResult(env, f.JSON, result, append(slices.Clip(plan.Effects), summary)); err != nil || f.DryRun || wait <= 0 {
		return err
	}
	hasWaited := false
	err := session.WaitUntilComplete(env.ctx, plan, wait, func(pending string) {
		hasWaited = true
		fmt.Fprintln(env.stderr, "waiting:", pending)
	})
	if err == nil && hasWaited {
		fmt.Fprintln(env.stderr, "complete")
	}
	return err
}
