//go:build linux

package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/admin"
)

type declareLostCommands struct {
	Server lostServerCommand `cmd:"" help:"Declare servers lost that are permanently powered off."`
	Disk   lostDiskCommand   `cmd:"" help:"Declare a failed or missing disk lost."`
	Range  lostRangeCommand  `cmd:"" help:"Declare the log ranges lost that every server of a chain lacks."`
}

type dataLossFlag struct {
	AcceptDataLoss bool `help:"Proceed although the server or disk may hold the last copy of some data."`
}

type lostServerCommand struct {
	Servers []string `arg:"" name:"server" help:"Name of a server that is powered off and never starts again."`
	dataLossFlag
	changeFlags
}

func (c *lostServerCommand) Run(env *environment) error {
	return c.applyPlan(env, 0, func(s admin.Snapshot) (*admin.Plan, error) {
		return admin.PlanDeclareServersLost(s, c.Servers, c.AcceptDataLoss)
	})
}

type lostDiskCommand struct {
	Server string `arg:"" help:"Name of the disk's server."`
	Disk   string `arg:"" help:"ID, data directory or mount point of the disk."`
	dataLossFlag
	changeFlags
	repairWaitFlag
}

func (c *lostDiskCommand) Run(env *environment) error {
	return c.applyPlan(env, c.Wait, func(s admin.Snapshot) (*admin.Plan, error) {
		return admin.PlanDeclareDiskLost(s, c.Server, c.Disk, c.AcceptDataLoss)
	})
}

type lostRangeCommand struct {
	Chain      uint32        `arg:"" help:"ID of the chain."`
	WaiveProof bool          `help:"Also let servers answer 'not found' for names and keys that no index has any more, and accept them again."`
	Wait       time.Duration `default:"10m" help:"With --waive-proof, how long the servers may take to salvage the ranges and agree on them."`
	changeFlags
}

func (c *lostRangeCommand) Run(env *environment) error {
	return c.withSession(func(session *admin.Session) error {
		planChange := func(s admin.Snapshot) (*admin.Plan, error) { return c.planChange(env, session, s) }
		plan, err := session.Apply(env.ctx, admin.Change{Plan: planChange, IsDryRun: c.DryRun})
		if err != nil {
			return err
		}
		var waiverError error
		if c.WaiveProof && !c.DryRun {
			var effects []string
			effects, waiverError = session.WaiveLosses(env.ctx, plan, c.Chain, c.Wait, func(pending string) { fmt.Fprintln(env.stderr, "waiting:", pending) })
			plan.Effects = append(plan.Effects, effects...)
		}
		return cmp.Or(c.reportAndWait(env, session, 0, plan), waiverError)
	})
}

func (c *lostRangeCommand) planChange(env *environment, session *admin.Session, s admin.Snapshot) (*admin.Plan, error) {
	plan, err := admin.PlanDeclareRangesLost(s, c.Chain, c.WaiveProof)
	if err != nil {
		return nil, err
	}
	return plan, c.withClient(func(store *client.Client) error {
		losses, err := store.ListLosses(env.ctx, int(c.Chain))
		if err != nil {
			return fmt.Errorf("no range is declared lost while a server cannot read its copies: %w", err)
		}
		plan.Effects = append(plan.Effects, describeLosses(int(c.Chain), losses, nil)...)
		// ListLosses does not examine a range that a server has repaired since s was taken.
		return session.ConfirmRangesLost(env.ctx, s, plan, c.Chain)
	})
}
