package cli

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/ops/admin"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

type mirrorRestoreCommand struct {
	Servers        []string `arg:"" optional:"" name:"server" help:"With --chain: the spares, or servers or hosts in the deployment, that replace its servers (default: those are reinstalled)."`
	Chain          *uint32  `xor:"target" required:"" placeholder:"N" help:"Restore a chain that has lost all its servers."`
	Site           bool     `xor:"target" required:"" help:"Restore the whole cluster into an empty registry and the servers of the deployment."`
	PoweredOff     bool     `help:"Declare that the old servers are powered off permanently, or have lost their disks."`
	Generation     uint32   `placeholder:"N" help:"With --site: the generation to restore (default: the latest)."`
	LastEpochs     []string `name:"last-epoch" placeholder:"CHAIN=EPOCH/CHECKSUM" help:"With --site: the epoch at which a forked or damaged history ends."`
	AcceptDataLoss bool     `help:"Give up what the store may hold, and a refusal has named."`
	storeFlags
	changeFlags
	deploymentFlag
	Wait time.Duration `default:"10m" help:"With --chain: how long to wait until the chain takes appends; 0 returns at once."`
}

func parseLastEpochs(texts []string) (map[uint32]cluster.EpochID, error) {
	lastEpochs := map[uint32]cluster.EpochID{}
	for _, text := range texts {
		chainText, epochText, _ := strings.Cut(text, "=")
		numberText, checksumText, _ := strings.Cut(epochText, "/")
		chainID, chainErr := strconv.ParseUint(chainText, 10, 32)
		number, numberErr := strconv.ParseUint(numberText, 10, 64)
		checksum, checksumErr := strconv.ParseUint(checksumText, 16, 64)
		if chainErr != nil || numberErr != nil || checksumErr != nil || number == 0 {
			return nil, protocol.Errorf(protocol.InvalidArgument, "--last-epoch is %q, expected a chain and an epoch, as in 3=17/9f64cd9babeadc27", text)
		}
		lastEpochs[uint32(chainID)] = cluster.EpochID{Number: number, Checksum: checksum}
	}
	return lastEpochs, nil
}

func (c *mirrorRestoreCommand) Run(env *environment) error {
	if c.Site && len(c.Servers) > 0 || !c.Site && (c.Generation > 0 || len(c.LastEpochs) > 0) {
		return protocol.Errorf(protocol.InvalidArgument, "servers belong to --chain, and --generation and --last-epoch to --site")
	}
	config, err := c.directory().LoadRegistryConfig()
	if err != nil {
		return protocol.Errorf(protocol.InvalidArgument, "--deployment: %v", err)
	}
	store, err := etcdregistry.New(config)
	if err != nil {
		return protocol.Errorf(protocol.InvalidArgument, "%v", err)
	}
	defer store.Close()
	var stderrMutex sync.Mutex
	restore := admin.Restore{
		Runtime: platform.System{}, Registry: store, Timeout: c.Timeout, IsPoweredOff: c.PoweredOff, IsDryRun: c.DryRun, AcceptsDataLoss: c.AcceptDataLoss,
		Warn: func(warning error) {
			stderrMutex.Lock()
			defer stderrMutex.Unlock()
			fmt.Fprintln(env.stderr, "warning:", warning)
		},
	}
	if restore.Store, restore.Keys, err = c.openStore(); err != nil {
		return err
	}
	return c.withSession(func(session *admin.Session) error {
		restore.ProbeServers = session.ProbeServers
		restoreTarget := c.restoreChain
		if c.Site {
			restoreTarget = c.restoreSite
		}
		plan, err := restoreTarget(env, session, restore)
		if err != nil {
			return err
		}
		return c.reportAndWait(env, session, c.Wait, plan)
	})
}

func (c *mirrorRestoreCommand) restoreChain(env *environment, session *admin.Session, restore admin.Restore) (*admin.Plan, error) {
	clusterMap, err := restore.ReadMap()
	if err != nil {
		return nil, err
	}
	var servers []cluster.Server
	if clusterMap != nil {
		names := &newServerFlags{Servers: c.Servers, changeFlags: c.changeFlags, deploymentFlag: c.deploymentFlag}
		if servers, err = names.resolveArguments(env, session, clusterMap); err != nil {
			return nil, err
		}
	}
	return admin.RestoreChain(env.ctx, restore, *c.Chain, servers)
}

func (c *mirrorRestoreCommand) restoreSite(env *environment, _ *admin.Session, restore admin.Restore) (*admin.Plan, error) {
	inventory, err := c.directory().ReadInventory()
	if err != nil {
		return nil, err
	}
	site := admin.Site{ClusterID: inventory.ClusterID, Generation: c.Generation}
	for _, node := range inventory.Servers {
		site.Servers = append(site.Servers, node.ToServer())
	}
	if site.LastEpochs, err = parseLastEpochs(c.LastEpochs); err != nil {
		return nil, err
	}
	if !inventory.IsInsecure {
		if site.AuthorityTime, err = security.ReadAuthorityTime(c.directory().OperatorDirectory()); err != nil {
			return nil, err
		}
		if site.Authorities, err = security.ReadAuthorityFingerprints(filepath.Join(c.directory().OperatorDirectory(), security.CAFileName)); err != nil {
			return nil, err
		}
	}
	plan, err := admin.RestoreSite(env.ctx, restore, site)
	if err != nil || c.DryRun {
		return plan, err
	}
	// A copy of the directory from before the first start would otherwise offer its first map.
	return plan, c.directory().RemoveFirstMap()
}
