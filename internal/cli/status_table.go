package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/monitoring/health"
)

// printStatus prints one row per chain. The problems and totals come last, so that
// they stay on the screen however many chains there are.
func printStatus(env *environment, status client.Status) error {
	wedgeCounts := map[int]uint64{}
	var problems, spares []string
	for _, server := range status.Servers {
		if server.Projection == nil {
			spares = append(spares, server.Name)
			continue
		}
		wedgeCounts[int(server.Projection.Chain)] += server.Counters.Wedges
	}
	for _, problem := range health.FindClusterProblems(status) {
		problems = append(problems, indentAdvice(problem))
	}

	hasArchive := slices.ContainsFunc(status.Servers, func(server client.ServerStatus) bool { return server.UnarchivedBytes != nil })
	sizeHeadings := "STORED\tFREE"
	if hasArchive {
		sizeHeadings += "\tUNARCHIVED"
	}
	table := env.newTable("CHAIN", "STATE", "EPOCH", sizeHeadings, "WEDGES", "MEMBERS", "REASON")
	stateCounts := map[string]int{}
	for _, chain := range health.AssessChains(status) {
		members := make([]string, len(chain.Members))
		for index, member := range chain.Members {
			members[index] = formatMember(member.Name, member.Role)
		}
		stateCounts[chain.State.Label]++
		free := formatOptionalBytes(chain.FreeBytes, "unknown")
		if chain.IsFreeLowerBound {
			free = "at least " + free
		}
		sizes := formatOptionalBytes(chain.FindStoredBytes(), "unknown") + "\t" + free
		if hasArchive {
			sizes += "\t" + formatOptionalBytes(chain.UnarchivedBytes, "-")
		}
		fmt.Fprintf(table, "%d\t%s\t%d\t%s\t%d\t%s\t%s\n", chain.ID, chain.State.Label, chain.Epoch, sizes,
			wedgeCounts[chain.ID], strings.Join(members, " "), chain.Reason)
		for _, problem := range chain.Problems {
			problems = append(problems, fmt.Sprintf("chain %d: %s", chain.ID, indentAdvice(problem)))
		}
	}

	if len(problems) > 0 {
		fmt.Fprintf(table, "\nProblems:\n  %s\n", strings.Join(problems, "\n  "))
	}
	var totals []string
	for _, state := range health.States {
		if stateCounts[state] > 0 {
			totals = append(totals, fmt.Sprintf("%d %s", stateCounts[state], state))
		}
	}
	fmt.Fprintf(table, "\nChains:   %s\nRegistry: %s\n", strings.Join(totals, ", "), formatRegistry(status.Registry))
	if len(spares) > 0 {
		fmt.Fprintf(table, "Spares:   %s\n", strings.Join(spares, " "))
	}
	return table.Flush()
}

func indentAdvice(problem health.Problem) string {
	return strings.ReplaceAll(problem.Text, "\n", "\n      ")
}

func formatOptionalBytes(sizeBytes *uint64, placeholder string) string {
	if sizeBytes == nil {
		return placeholder
	}
	return humanize.Bytes(*sizeBytes)
}

func formatMember(name, role string) string { return name + ":" + role }

func formatRegistry(nodes []client.RegistryNode) string {
	if len(nodes) == 0 {
		return "no response"
	}
	descriptions := make([]string, len(nodes))
	for index, node := range nodes {
		descriptions[index] = formatMember(node.Name, node.Role)
	}
	return strings.Join(descriptions, " ")
}
