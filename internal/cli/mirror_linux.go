package cli

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/agent"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/ops/admin"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// agentMemoryLimitBytes makes the collector keep the agent below 1 GiB, unless GOMEMLIMIT is set or its cgroup has less.
const agentMemoryLimitBytes = 850 << 20

type mirrorOperatorCommands struct {
	CreateKey mirrorCreateKeyCommand `cmd:"" help:"Write a new private key into a new file with mode 0600."`
	Enable    mirrorEnableCommand    `cmd:"" help:"Test the store and both keys, and add the mirror to the cluster map."`
	Disable   mirrorDisableCommand   `cmd:"" help:"Remove the mirror from the cluster map. The store keeps its content."`
	Run       mirrorRunCommand       `cmd:"" help:"Run the agent that uploads to the mirror."`
	Verify    mirrorVerifyCommand    `cmd:"" help:"Compare the mirror with the cluster, and upload what is missing or damaged."`
	Read      mirrorReadCommand      `cmd:"" help:"Print a range of a file from the mirror, without the cluster."`
	Restore   mirrorRestoreCommand   `cmd:"" help:"Restore a chain or the whole site from the mirror."`
}

type mirrorCreateKeyCommand struct {
	Output string `arg:"" name:"key-file" help:"File to create."`
}

func (c *mirrorCreateKeyCommand) Run() error {
	if _, err := os.Lstat(c.Output); err == nil {
		return protocol.Errorf(protocol.InvalidArgument, "%s exists, and a key is never replaced", c.Output)
	}
	content, err := repository.GenerateKeyFile()
	if err != nil {
		return err
	}
	return security.WriteSecretFile(c.Output, content)
}

type mirrorEnableCommand struct {
	storeFlags
	EscrowKeyFile string   `required:"" type:"path" placeholder:"PATH" help:"A second private key that can read the mirror. Keep it offline afterwards."`
	Agents        []string `name:"agent" sep:"none" placeholder:"NAME=CHAIN,..." help:"Give chains to a further agent. Repeat it for several; the agent 'default' has the rest."`
	NewGeneration bool     `help:"Upload everything again beside the existing copy, to go on after the cluster has lost data that the mirror has."`
	changeFlags
}

func parseAgents(texts []string) (agents []cluster.MirrorAgent, err error) {
	for _, text := range texts {
		name, list, _ := strings.Cut(text, "=")
		parsed := cluster.MirrorAgent{Name: strings.TrimSpace(name)}
		for field := range strings.SplitSeq(list, ",") {
			id, err := strconv.ParseUint(strings.TrimSpace(field), 10, 32)
			if err != nil {
				return nil, protocol.Errorf(protocol.InvalidArgument, "--agent is %q, expected a name and chain IDs, as in second=4,5", text)
			}
			parsed.Chains = append(parsed.Chains, uint32(id))
		}
		agents = append(agents, parsed)
	}
	return agents, nil
}

func (c *mirrorEnableCommand) Run(env *environment) (err error) {
	request := admin.MirrorRequest{StartsGeneration: c.NewGeneration, Timeout: c.Timeout}
	if request.Agents, err = parseAgents(c.Agents); err != nil {
		return err
	}
	if request.Store, request.Keys, err = c.openStore(); err != nil {
		return err
	}
	if request.EscrowKeys, err = loadMirrorKeys("--escrow-key-file", c.EscrowKeyFile); err != nil {
		return err
	}
	return c.withSession(func(session *admin.Session) error {
		change, err := session.PrepareMirror(env.ctx, request, c.DryRun)
		if err != nil {
			return err
		}
		return c.applyChange(env, session, c.Timeout, change)
	})
}

type mirrorDisableCommand struct{ changeFlags }

func (c *mirrorDisableCommand) Run(env *environment) error {
	return c.applyPlan(env, 0, admin.PlanDisableMirror)
}

// agentFlags are the flags of the commands that copy from the servers to the store.
type agentFlags struct {
	Config configFile `placeholder:"FILE" help:"TOML file whose keys are the names of the flags of 'mirror run'. A flag overrides it."`
	Name   string     `default:"default" help:"The agent's name in 'mirror enable'."`
	storeFlags
	MaxRate   byteCount  `placeholder:"SIZE" help:"Bytes per second to read from all servers, such as 100MB (default: no limit)."`
	LogLevel  slog.Level `default:"info" placeholder:"LEVEL" help:"debug, info (the default), warn or error."`
	LogFormat string     `default:"text" enum:"text,json" help:"Format of the log on stderr: text or json."`
	clientFlags
}

func (f *agentFlags) loadAgentConfig(env *environment) (agent.Config, error) {
	clientConfig, err := f.loadConfig()
	if err != nil {
		return agent.Config{}, err
	}
	// The client checks the endpoints, and that they need no --cluster-id.
	if err := f.withClient(func(*client.Client) error { return nil }); err != nil {
		return agent.Config{}, err
	}
	config := agent.Config{
		Name: f.Name, ClusterID: clientConfig.ClusterID, Endpoints: clientConfig.Endpoints, Token: clientConfig.Token, MaxBytesPerSecond: uint64(f.MaxRate),
		Runtime: platform.System{}, Network: platform.TCP{},
	}
	if clientConfig.TLS != nil {
		config.Network = platform.TLS{Client: func() *tls.Config { return clientConfig.TLS }}
		if config.Authorities, err = security.ReadAuthorityFingerprints(f.CAFile); err != nil {
			return agent.Config{}, protocol.Errorf(protocol.InvalidArgument, "--ca-file: %v", err)
		}
	}
	if config.Store, config.Keys, err = f.openStore(); err != nil {
		return agent.Config{}, err
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(min(agentMemoryLimitBytes, debug.SetMemoryLimit(-1)))
	}
	config.Logger = (&nodeFlags{Name: f.Name, LogLevel: f.LogLevel, LogFormat: f.LogFormat}).installLogger(env)
	return config, nil
}

type mirrorRunCommand struct{ agentFlags }

func (c *mirrorRunCommand) Run(env *environment) error {
	config, err := c.loadAgentConfig(env)
	if err != nil {
		return err
	}
	return agent.Run(env.ctx, config)
}

type mirrorVerifyCommand struct {
	Full           bool `help:"Also read every pack."`
	AcceptDataLoss bool `help:"Give up the objects that stay unreadable and may have what no server holds, so that it can be declared lost."`
	agentFlags
}

func (c *mirrorVerifyCommand) Run(env *environment) error {
	config, err := c.loadAgentConfig(env)
	if err != nil {
		return err
	}
	results, err := agent.Verify(env.ctx, config, agent.Verification{ReadsPacks: c.Full, AcceptsDataLoss: c.AcceptDataLoss, Timeout: c.Timeout})
	if len(results) == 0 {
		return err
	}
	if c.JSON {
		return cmp.Or(err, env.printJSON(results))
	}
	table := env.newTable("CHAIN", "COMMITTED", "MISSING", "DAMAGED OBJECTS", "RESULT")
	var damage []string
	for _, result := range results {
		outcome := "intact"
		switch {
		case result.UnrepairedBytes > 0:
			outcome = humanize.Bytes(result.UnrepairedBytes) + " not repaired"
		case len(result.DamagedObjects) > 0:
			outcome = "repaired"
		case result.MissingBytes > 0:
			outcome = "completed"
		}
		if result.OmittedBytes > 0 {
			outcome += fmt.Sprintf(", except %s that were lost with their index", humanize.Bytes(result.OmittedBytes))
		} else if result.LostBytes > 0 {
			outcome += fmt.Sprintf(", with what is left of %s that were declared lost", humanize.Bytes(result.LostBytes))
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%d\t%s\n", result.Chain, humanize.Bytes(result.CommittedBytes), humanize.Bytes(result.MissingBytes), len(result.DamagedObjects), outcome)
		damage = append(damage, result.DamagedObjects...)
		for _, object := range result.AbandonedObjects {
			damage = append(damage, "given up: "+object)
		}
	}
	for _, line := range damage {
		fmt.Fprintln(table, line)
	}
	return cmp.Or(err, table.Flush())
}

type mirrorReadCommand struct {
	File       string `arg:"" help:"File name from a receipt."`
	Offset     uint64 `arg:"" help:"Offset of the first byte."`
	Length     uint64 `arg:"" help:"Number of bytes. The range may span blobs."`
	Generation uint32 `placeholder:"N" help:"Read only this generation (default: all, unless they disagree)."`
	// BeyondSeal reaches bytes that only the mirror has. It is off, because the cluster has given them up and does not return them.
	// Turn it on to recover data after a waiver. See journal/mirror.md.
	BeyondSeal bool `help:"Also return bytes beyond the final seal of their log, which the cluster has given up with --waive-proof."`
	storeFlags
}

func (c *mirrorReadCommand) Run(env *environment) error {
	store, keys, err := c.openStore()
	if err != nil {
		return err
	}
	hasWarned := map[string]bool{}
	warn := func(warning error) {
		if text := warning.Error(); !hasWarned[text] {
			hasWarned[text] = true
			fmt.Fprintln(env.stderr, "warning:", text)
		}
	}
	output := bufio.NewWriter(env.stdout)
	target := repository.FileRange{File: c.File, Offset: c.Offset, Length: c.Length, Generation: c.Generation, ReadsBeyondSeal: c.BeyondSeal}
	err = repository.ReadFile(env.ctx, store, keys, target, output, warn)
	return cmp.Or(err, output.Flush())
}
