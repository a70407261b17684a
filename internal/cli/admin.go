//go:build linux

package cli

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/ops/admin"
	"github.com/rivenmoor/chainstore/internal/ops/deployment"
)

type adminCommands struct {
	Init  initCommand `cmd:"" group:"Administration" help:"Generate configurations and credentials from a cluster file."`
	Admin struct {
		InitRegistry      initRegistryCommand      `cmd:"" help:"Load a new cluster's first map into its registry."`
		AddChain          addChainCommand          `cmd:"" help:"Form new chains from running, unused servers."`
		AddSpare          addSpareCommand          `cmd:"" help:"Add running, unused servers as spares."`
		Replace           replaceCommand           `cmd:"" help:"Replace a server with a spare."`
		Drain             drainCommand             `cmd:"" help:"Take servers out of their chains for maintenance."`
		Undrain           undrainCommand           `cmd:"" help:"Let drained servers rejoin their chains."`
		DeclareLost       declareLostCommands      `cmd:"" help:"Declare a server, a disk or log ranges permanently lost."`
		SetWeight         setWeightCommand         `cmd:"" help:"Set a chain's share of new data."`
		SetSpareDelay     setSpareDelayCommand     `cmd:"" help:"Set how long a server is away before a spare replaces it."`
		SetFailureTimeout setFailureTimeoutCommand `cmd:"" help:"Set how long a member may be silent before its chain removes it."`
		SetQuota          setQuotaCommand          `cmd:"" help:"Limit the size and the write rate of a lab or an instrument."`
		FinishUpgrade     finishUpgradeCommand     `cmd:"" help:"Turn on the new formats once every server is upgraded. This rules out a downgrade."`
		Map               mapCommand               `cmd:"" help:"Print the cluster map as JSON."`
		Token             tokenCommands            `cmd:"" help:"Create, list and revoke access tokens."`
		Renew             renewCommand             `cmd:"" name:"renew-certificates" help:"Replace the nodes' keys and certificates."`
		RotateAuthority   rotateCommand            `cmd:"" help:"Replace the authority, which revokes every older certificate."`
		RebuildRegistry   rebuildRegistryCommand   `cmd:"" help:"Fill an empty registry from the servers' projection stores."`
	} `cmd:"" group:"Administration" help:"Change a running cluster."`
}

// deploymentFlag locates the output of `init`.
type deploymentFlag struct {
	Deployment string `env:"CHAINSTORE_DEPLOYMENT" default:"deployment" placeholder:"DIRECTORY" help:"Output directory of 'chainstore init' (default: ${default})."`
}

func (f *deploymentFlag) directory() deployment.Directory { return deployment.Directory(f.Deployment) }

type replaceCommand struct {
	Server string `arg:"" help:"Name of the server to replace. It may be running, down or lost."`
	With   string `placeholder:"SPARE" help:"Spare to use (default: a running one on another host, preferably in another rack)."`
	changeFlags
	repairWaitFlag
}

func (c *replaceCommand) Run(env *environment) error {
	return c.applyPlan(env, c.Wait, func(s admin.Snapshot) (*admin.Plan, error) { return admin.PlanReplace(s, c.Server, c.With) })
}

type drainCommand struct {
	Servers []string `arg:"" name:"server" help:"Name of a server or of a host."`
	changeFlags
	waitFlag
}

func (c *drainCommand) Run(env *environment) error {
	return c.applyPlan(env, c.Wait, func(s admin.Snapshot) (*admin.Plan, error) { return admin.PlanDrain(s, c.Servers) })
}

type undrainCommand drainCommand

func (c *undrainCommand) Run(env *environment) error {
	return c.applyPlan(env, c.Wait, func(s admin.Snapshot) (*admin.Plan, error) { return admin.PlanUndrain(s, c.Servers) })
}

type setWeightCommand struct {
	Chain  uint32  `arg:"" help:"ID of the chain."`
	Weight float64 `arg:"" help:"Relative to the default of 1. At 0 the chain takes no new data, and hands its object names and idempotency keys to other chains."`
	changeFlags
}

func (c *setWeightCommand) Run(env *environment) error {
	return c.applyPlan(env, 0, func(s admin.Snapshot) (*admin.Plan, error) { return admin.PlanWeight(s, c.Chain, c.Weight) })
}

type setSpareDelayCommand struct {
	Delay time.Duration `arg:"" help:"For example 4h, which 'init' sets. 0 disables automatic replacement."`
	changeFlags
}

func (c *setSpareDelayCommand) Run(env *environment) error {
	return c.applyPlan(env, 0, func(s admin.Snapshot) (*admin.Plan, error) { return admin.PlanSpareDelay(s, c.Delay) })
}

type setFailureTimeoutCommand struct {
	Duration time.Duration `arg:"" help:"From 300ms to 5s. The default of 3s outlasts a pause of 2 s."`
	changeFlags
}

func (c *setFailureTimeoutCommand) Run(env *environment) error {
	return c.applyPlan(env, 0, func(s admin.Snapshot) (*admin.Plan, error) { return admin.PlanFailureTimeout(s, c.Duration) })
}

type setQuotaCommand struct {
	Prefix string     `arg:"" help:"A top-level prefix such as lab1, or an instrument such as lab1/camera."`
	Bytes  *byteCount `placeholder:"SIZE" help:"Stored bytes at which writes are refused, such as 50TB. 0 removes this limit."`
	Rate   *byteCount `placeholder:"SIZE_PER_S" help:"Bytes per second to which writes are slowed, such as 200MB. 0 removes this limit."`
	changeFlags
}

func (c *setQuotaCommand) Run(env *environment) error {
	return c.applyPlan(env, 0, func(s admin.Snapshot) (*admin.Plan, error) {
		return admin.PlanQuota(s, c.Prefix, (*uint64)(c.Bytes), (*uint64)(c.Rate))
	})
}

type mapCommand struct{ clientFlags }

func (c *mapCommand) Run(env *environment) error {
	return c.withSession(func(session *admin.Session) error {
		clusterMap, err := session.FetchClusterMap(env.ctx)
		if err != nil {
			return err
		}
		return env.printJSON(clusterMap)
	})
}
