package cli

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

type verifyCommand struct{ clientFlags }

func (c *verifyCommand) Run(env *environment) error {
	return c.withClient(func(store *client.Client) error {
		results, err := verifyReplicas(env, store)
		if len(results) == 0 {
			return err
		}
		reports, lossLines, unprovenError := addLosses(env, store, results)
		printError := c.printResults(env, reports, lossLines)
		return cmp.Or(err, printError, unprovenError, checkRemainingDamage(reports), checkMirror(env, store))
	})
}

// checkRemainingDamage returns DataLost for lost epochs and unrepaired bytes, or Unavailable
// if every chain with such bytes lists no loss. Only that list shows whether the damage of its servers overlaps.
func checkRemainingDamage(reports []verifyReport) (err error) {
	for _, report := range reports {
		if report.UnrepairedBytes > 0 {
			if report.Lost == nil || len(describeLosses(report.Chain, report.Lost, nil)) > 0 {
				return protocol.Errorf(protocol.DataLost, "no peer supplied %d damaged bytes of server %s; see 'chainstore status'", report.UnrepairedBytes, report.Server)
			}
			err = protocol.Errorf(protocol.Unavailable, "server %s could not repair %d damaged bytes, but chain %d has lost no file or object; see 'chainstore status'",
				report.Server, report.UnrepairedBytes, report.Chain)
		}
		if len(report.LostEpochs) > 0 {
			return protocol.Errorf(protocol.DataLost, "an unknown part of the appends of epochs %v of chain %d was lost with their members; see 'chainstore status'", report.LostEpochs, report.Chain)
		}
	}
	return err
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
	bar := startProgressBar(env.stderr)
	checkedBytes := map[string]uint64{}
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

// verifyReport is a server's result and, if that has unrepaired bytes or lost epochs, the losses of its chain.
type verifyReport struct {
	client.VerifyResult
	Lost *client.Losses `json:"lost,omitempty"`
}

// addLosses returns the reports of results, and the description of their losses. unprovenError is set
// if a server cannot read its copies, or the mirror may have them, so that the unrepaired bytes and the lost epochs may be intact.
func addLosses(env *environment, store *client.Client, results []client.VerifyResult) (reports []verifyReport, lines []string, unprovenError error) {
	lossesByChain := map[int]*client.Losses{}
	for _, result := range results {
		report := verifyReport{VerifyResult: result}
		if result.UnrepairedBytes > 0 || len(result.LostEpochs) > 0 {
			if _, isListed := lossesByChain[result.Chain]; !isListed {
				losses, err := store.ListLosses(env.ctx, result.Chain)
				if errors.Is(err, protocol.Unavailable) {
					unprovenError = err
				}
				lossesByChain[result.Chain] = losses
				lines = append(lines, describeLosses(result.Chain, losses, err)...)
			}
			report.Lost = lossesByChain[result.Chain]
		}
		reports = append(reports, report)
	}
	return reports, lines, unprovenError
}

func (c *verifyCommand) printResults(env *environment, reports []verifyReport, lossLines []string) error {
	if c.JSON {
		return env.printJSON(reports)
	}
	table := env.newTable("CHAIN", "SERVER", "CHECKED", "DAMAGED", "RESULT")
	for _, result := range reports {
		outcome := "intact"
		switch {
		case !result.Done:
			outcome = "incomplete: " + result.Error
		case result.UnrepairedBytes > 0:
			outcome = humanize.Bytes(result.UnrepairedBytes) + " not repaired"
		case len(result.LostEpochs) > 0:
			outcome = fmt.Sprintf("lacks the end of epochs %v", result.LostEpochs)
		case result.DamagedBytes > 0:
			outcome = "repaired"
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\n", result.Chain, result.Server, humanize.Bytes(result.CheckedBytes), humanize.Bytes(result.DamagedBytes), outcome)
	}
	for _, line := range lossLines {
		fmt.Fprintln(table, line)
	}
	return table.Flush()
}
