package cli

import (
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/cluster"
	"github.com/rivenmoor/chainstore/internal/protocol"
)

type statusCommands struct {
	Status statusCommand `cmd:"" group:"Health" help:"Show the state of every chain and of the registry."`
	Epochs epochsCommand `cmd:"" group:"Health" help:"Show a chain's epochs and why each was made."`
	Verify verifyCommand `cmd:"" group:"Health" help:"Read and check every replica, and repair what is damaged."`
}

// newTable returns a writer that aligns tab-separated columns when it is flushed.
func (e *environment) newTable(headings ...string) *tabwriter.Writer {
	table := tabwriter.NewWriter(e.stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.Join(headings, "\t"))
	return table
}

type statusCommand struct{ clientFlags }

func (c *statusCommand) Run(env *environment) error {
	return c.withClient(func(store *client.Client) error {
		status, err := store.Status(env.ctx)
		if err != nil {
			return err
		}
		if c.JSON {
			return env.printJSON(status)
		}
		return printStatus(env, status)
	})
}

type epochsCommand struct {
	Chain int `arg:"" help:"ID of the chain."`
	clientFlags
}

func (c *epochsCommand) Run(env *environment) error {
	return c.withClient(func(store *client.Client) error {
		projections, err := store.Epochs(env.ctx, c.Chain)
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
			descriptions[index] += fmt.Sprintf(" (provisional without %s)", strings.Join(seal.Unheard, ", "))
		}
	}
	return strings.Join(descriptions, ", ")
}

type verifyCommand struct{ clientFlags }

func (c *verifyCommand) Run(env *environment) error {
	return c.withClient(func(store *client.Client) error {
		results, err := verifyReplicas(env, store)
		if len(results) == 0 {
			return err
		}
		if printError := c.printResults(env, results); err == nil {
			err = printError
		}
		for _, result := range results {
			if err == nil && result.UnrepairedBytes > 0 {
				err = protocol.Errorf(protocol.DataLost, "no peer supplied %d damaged bytes of server %s; see 'chainstore status'", result.UnrepairedBytes, result.Server)
			}
		}
		return err
	})
}

// verifyReplicas is store.Verify, with a progress bar if stderr is a terminal.
func verifyReplicas(env *environment, store *client.Client) ([]client.VerifyResult, error) {
	if !isTerminal(env.stderr) {
		return store.Verify(env.ctx, nil)
	}
	status, err := store.Status(env.ctx)
	if err != nil {
		return nil, err
	}
	bar, checkedBytes := startProgressBar(env.stderr), map[string]uint64{}
	defer bar.remove()
	var totalBytes uint64
	for _, server := range status.Servers {
		totalBytes += server.StoredBytes
	}
	bar.SetTotal(int64(totalBytes))
	return store.Verify(env.ctx, func(result client.VerifyResult) {
		bar.Advance(int64(result.CheckedBytes - checkedBytes[result.Server]))
		checkedBytes[result.Server] = result.CheckedBytes
	})
}

func (c *verifyCommand) printResults(env *environment, results []client.VerifyResult) error {
	if c.JSON {
		return env.printJSON(results)
	}
	table := env.newTable("CHAIN", "SERVER", "CHECKED", "DAMAGED", "RESULT")
	for _, result := range results {
		outcome := "intact"
		switch {
		case !result.Done:
			outcome = "incomplete: " + result.Error
		case result.UnrepairedBytes > 0:
			outcome = humanize.Bytes(result.UnrepairedBytes) + " not repaired"
		case result.DamagedBytes > 0:
			outcome = "repaired"
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\n", result.Chain, result.Server, humanize.Bytes(result.CheckedBytes), humanize.Bytes(result.DamagedBytes), outcome)
	}
	return table.Flush()
}
