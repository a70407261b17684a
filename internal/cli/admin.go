package cli

import (
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/admin"
	"github.com/rivenmoor/chainstore/internal/cluster"
	"github.com/rivenmoor/chainstore/internal/deployment"
	"github.com/rivenmoor/chainstore/internal/protocol"
)

type adminCommands struct {
	Init  initCommand `cmd:"" group:"Administration" help:"Generate configurations and credentials from a cluster file."`
	Admin struct {
		InitRegistry    initRegistryCommand    `cmd:"" help:"Load a new cluster's first map into its registry."`
		AddChain        addChainCommand        `cmd:"" help:"Form new chains from running, unused servers."`
		AddSpare        addSpareCommand        `cmd:"" help:"Add running, unused servers as spares."`
		Replace         replaceCommand         `cmd:"" help:"Replace a server with a spare."`
		Drain           drainCommand           `cmd:"" help:"Take servers out of their chains for maintenance."`
		Undrain         undrainCommand         `cmd:"" help:"Let drained servers rejoin their chains."`
		DeclareLost     declareLostCommands    `cmd:"" help:"Declare a server, a disk or log ranges permanently lost."`
		SetSpareDelay   setSpareDelayCommand   `cmd:"" help:"Set how long a server is away before a spare replaces it."`
		Map             mapCommand             `cmd:"" help:"Print the cluster map as JSON."`
		Token           tokenCommands          `cmd:"" help:"Create, list and revoke access tokens."`
		Renew           renewCommand           `cmd:"" name:"renew-certificates" help:"Replace the nodes' keys and certificates."`
		RotateAuthority rotateCommand          `cmd:"" help:"Replace the authority, which revokes every older certificate."`
		RebuildRegistry rebuildRegistryCommand `cmd:"" help:"Fill an empty registry from the servers' projection stores."`
	} `cmd:"" group:"Administration" help:"Change a running cluster."`
}

// deploymentFlag locates the output of `init`.
type deploymentFlag struct {
	Deployment string `env:"CHAINSTORE_DEPLOYMENT" default:"deployment" placeholder:"DIRECTORY" help:"Output directory of 'chainstore init' (default: ${default})."`
}

func (f *deploymentFlag) directory() deployment.Directory { return deployment.Directory(f.Deployment) }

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
	config, err := f.config()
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
		result.MapVersion, summary = plan.Next.Version, fmt.Sprintf("committed cluster map version %d", plan.Next.Version)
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

// printResult prints value as JSON, or lines as text.
func printResult(env *environment, isJSON bool, value any, lines []string) error {
	if isJSON {
		return env.printJSON(value)
	}
	for _, line := range lines {
		if _, err := fmt.Fprintln(env.stdout, line); err != nil {
			return err
		}
	}
	return nil
}

// newServerFlags name servers that join the cluster.
type newServerFlags struct {
	Servers []string `arg:"" name:"server" help:"Name of a spare, name of a server or host in the deployment, or HOST:PORT of a server."`
	changeFlags
	deploymentFlag
}

func (f *newServerFlags) addServers(env *environment, wait time.Duration, plan func(admin.Snapshot, []cluster.Server) (*admin.Plan, error)) error {
	return f.withSession(func(session *admin.Session) error {
		clusterMap, err := session.FetchClusterMap(env.ctx)
		if err != nil {
			return err
		}
		var servers []cluster.Server
		for _, argument := range f.Servers {
			resolved, err := f.resolveServers(env, session, clusterMap, argument)
			if err != nil {
				return err
			}
			for _, server := range resolved {
				if !slices.ContainsFunc(servers, func(other cluster.Server) bool { return other.Name == server.Name }) {
					servers = append(servers, server)
				}
			}
		}
		return f.applyChange(env, session, wait, admin.Change{
			Plan:       func(snapshot admin.Snapshot) (*admin.Plan, error) { return plan(snapshot, servers) },
			Candidates: servers,
		})
	})
}

// resolveServers returns the servers that one argument names. A host stands for
// those of its servers that are in no chain, or for all if there is none.
func (f *newServerFlags) resolveServers(env *environment, session *admin.Session, clusterMap *cluster.Map, argument string) ([]cluster.Server, error) {
	for _, spare := range clusterMap.Spares {
		if spare.Name == argument || spare.Address == argument {
			return []cluster.Server{spare}, nil
		}
	}
	if host, _, err := net.SplitHostPort(argument); err == nil {
		status, err := session.FetchStatus(env.ctx, argument)
		if err != nil {
			return nil, protocol.AsError(err)
		}
		return []cluster.Server{{Name: status.Name, Address: argument, Host: host, State: cluster.ServerActive}}, nil
	}
	inventory, err := f.directory().ReadInventory()
	if err != nil {
		return nil, protocol.Errorf(protocol.InvalidArgument, "%q is neither a spare nor HOST:PORT, and --deployment %v", argument, err)
	}
	nodes, err := deployment.SelectNodes(inventory.Servers, []string{argument})
	if err != nil {
		return nil, protocol.Errorf(protocol.InvalidArgument, "%v", err)
	}
	var servers, unused []cluster.Server
	for _, node := range nodes {
		servers = append(servers, node.ToServer())
		if clusterMap.FindChain(node.Name) == nil {
			unused = append(unused, node.ToServer())
		}
	}
	if len(unused) > 0 {
		return unused, nil
	}
	return servers, nil
}

type addChainCommand struct {
	newServerFlags
	waitFlag
}

func (c *addChainCommand) Run(env *environment) error {
	return c.addServers(env, c.Wait, admin.PlanAddChains)
}

type addSpareCommand struct{ newServerFlags }

func (c *addSpareCommand) Run(env *environment) error {
	return c.addServers(env, 0, admin.PlanAddSpares)
}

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
	Chain      uint32 `arg:"" help:"ID of the chain."`
	WaiveProof bool   `help:"Also let servers answer 'unwritten' and 'not found' for the lost records, and accept their names again."`
	changeFlags
}

func (c *lostRangeCommand) Run(env *environment) error {
	return c.applyPlan(env, 0, func(s admin.Snapshot) (*admin.Plan, error) {
		return admin.PlanDeclareRangesLost(s, c.Chain, c.WaiveProof)
	})
}

type setSpareDelayCommand struct {
	Delay time.Duration `arg:"" help:"For example 4h, which 'init' sets. 0 disables automatic replacement."`
	changeFlags
}

func (c *setSpareDelayCommand) Run(env *environment) error {
	return c.applyPlan(env, 0, func(s admin.Snapshot) (*admin.Plan, error) { return admin.PlanSpareDelay(s, c.Delay) })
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
