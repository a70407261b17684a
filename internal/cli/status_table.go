package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/cluster"
	"github.com/rivenmoor/chainstore/internal/protocol"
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
		for _, disk := range server.Disks {
			if disk.State != protocol.DiskHealthy {
				problems = append(problems, fmt.Sprintf("%s: disk %s at %q is %s", server.Name, disk.ID, disk.Path, disk.State))
			}
		}
	}
	if len(status.Unreachable) > 0 {
		problems = append(problems, "no response from "+strings.Join(status.Unreachable, ", "))
	}

	table, stateCounts := env.newTable("CHAIN", "STATE", "EPOCH", "STORED", "WEDGES", "MEMBERS", "REASON"), map[string]int{}
	for _, chain := range status.Chains {
		members := make([]string, len(chain.Members))
		for index, member := range chain.Members {
			members[index] = formatMember(member.Name, member.Role)
		}
		state := classifyChain(chain)
		stateCounts[state]++
		fmt.Fprintf(table, "%d\t%s\t%d\t%s\t%d\t%s\t%s\n", chain.ID, state, chain.Epoch, humanize.Bytes(chain.StoredBytes),
			wedgeCounts[chain.ID], strings.Join(members, " "), chain.Reason)
		for _, problem := range describeProblems(chain) {
			problems = append(problems, fmt.Sprintf("chain %d: %s", chain.ID, problem))
		}
	}

	if len(problems) > 0 {
		fmt.Fprintf(table, "\nProblems:\n  %s\n", strings.Join(problems, "\n  "))
	}
	var totals []string
	for _, state := range chainStates {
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

// The states of a chain, which docs/cli.md defines.
const (
	chainHealthy     = "healthy"
	chainRepairing   = "repairing"
	chainDegraded    = "degraded"
	chainReadOnly    = "read-only"
	chainUnavailable = "unavailable"
)

var chainStates = []string{chainHealthy, chainRepairing, chainDegraded, chainReadOnly, chainUnavailable}

func classifyChain(chain client.ChainStatus) string {
	switch {
	case !chain.Writable && (chain.Full || len(chain.Members) == 1 && chain.Members[0].Reachable):
		return chainReadOnly
	case !chain.Writable:
		return chainUnavailable
	case len(chain.Members) < cluster.ReplicaCount || len(chain.ProvisionalSeals) > 0 || len(chain.Alarms) > 0:
		return chainDegraded
	case slices.ContainsFunc(chain.Members, needsRepair):
		return chainRepairing
	}
	return chainHealthy
}

func needsRepair(member client.MemberStatus) bool {
	return member.Role == "repairing" || member.MissingBytes != nil && *member.MissingBytes > 0
}

func describeProblems(chain client.ChainStatus) (problems []string) {
	if len(chain.Absent) > 0 {
		problems = append(problems, "not in the current epoch: "+strings.Join(chain.Absent, ", "))
	}
	if serverCount := len(chain.Members) + len(chain.Absent); chain.Epoch > 0 && serverCount < cluster.ReplicaCount {
		problems = append(problems, fmt.Sprintf("%d of %d servers remain; replace each lost one with 'chainstore admin replace'", serverCount, cluster.ReplicaCount))
	}
	if chain.Full {
		problems = append(problems, "no space for blobs")
	}
	for _, member := range chain.Members {
		if needsRepair(member) {
			problems = append(problems, describeRepair(chain, member))
		}
	}
	for _, seal := range chain.ProvisionalSeals {
		problems = append(problems, fmt.Sprintf("the seal of epoch %d is provisional until %s reports. If that data is permanently lost, run:\n      %s",
			seal.Epoch, strings.Join(seal.Unheard, " and "), strings.Join(seal.Commands, "\n      ")))
	}
	return append(problems, chain.Alarms...)
}

func describeRepair(chain client.ChainStatus, member client.MemberStatus) string {
	description := member.Name + " is repairing"
	if member.MissingBytes != nil {
		description += fmt.Sprintf(", %s of %s missing", humanize.Bytes(*member.MissingBytes), humanize.Bytes(chain.StoredBytes))
	}
	if chain.RepairSeconds != nil {
		description += fmt.Sprintf(", about %v left", time.Duration(*chain.RepairSeconds+1)*time.Second)
	}
	return description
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
