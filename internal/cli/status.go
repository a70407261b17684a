package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/monitoring/health"
)

type statusCommands struct {
	Status statusCommand `cmd:"" group:"Health" help:"Show the state of every chain and of the registry."`
	Epochs epochsCommand `cmd:"" group:"Health" help:"Show a chain's epochs and why each was made."`
	Usage  usageCommand  `cmd:"" group:"Health" help:"Show the bytes and the last write of each top-level prefix and instrument."`
	Verify verifyCommand `cmd:"" group:"Health" help:"Read and check every replica, and repair what is damaged."`
}

type statusCommand struct{ clientFlags }

func (c *statusCommand) Run(env *environment) error {
	return c.withClient(func(store *client.Client) error {
		status, err := store.Status(env.ctx)
		if err != nil {
			return err
		}
		mirrors := health.ListMirrors(status)
		if c.JSON {
			return cmp.Or(env.printJSON(status), health.CheckRollback(mirrors))
		}
		return cmp.Or(printMirrors(env, mirrors), printStatus(env, status), health.CheckRollback(mirrors))
	})
}

type epochsCommand struct {
	Chain int    `arg:"" help:"ID of the chain."`
	From  uint64 `placeholder:"EPOCH" help:"Omit the epochs before this one."`
	clientFlags
}

func (c *epochsCommand) Run(env *environment) error {
	return c.withClient(func(store *client.Client) error {
		projections, err := store.EpochsFrom(env.ctx, c.Chain, c.From)
		if err != nil {
			return err
		}
		if c.JSON {
			type epoch struct {
				cluster.Configuration
				Checksum string `json:"checksum"`
			}
			epochs := make([]epoch, len(projections))
			for index, projection := range projections {
				epochs[index] = epoch{projection.Configuration, fmt.Sprintf("%016x", projection.ID().Checksum)}
			}
			return env.printJSON(epochs)
		}
		table := env.newTable("EPOCH", "TIME", "MEMBERS", "SEALS", "REASON")
		for _, projection := range projections {
			members := make([]string, len(projection.Members))
			for index, member := range projection.Members {
				members[index] = formatMember(member.Name, projection.Role(index))
			}
			fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\n", projection.Epoch, projection.Time.UTC().Format(time.RFC3339),
				strings.Join(members, " "), formatSeals(projection.Seals), projection.Reason)
		}
		return table.Flush()
	})
}

func formatSeals(seals []cluster.Seal) string {
	descriptions := make([]string, len(seals))
	for index, seal := range seals {
		descriptions[index] = fmt.Sprintf("%d at %s", seal.Epoch, humanize.Bytes(seal.Length))
		if !seal.IsFinal() {
			descriptions[index] += fmt.Sprintf(" (provisional without %s)", strings.Join(seal.PendingMembers, ", "))
		}
	}
	return strings.Join(descriptions, ", ")
}
