package health

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/rivenmoor/chainstore/client"
)

// nearQuotaFraction is the share of its quota at which the registry is reported.
const nearQuotaFraction = 0.8

// findRegistryProblems returns the most severe problem first.
func findRegistryProblems(nodes []client.RegistryNode) (problems []Problem) {
	const consequence = "a chain works until a member fails or restarts, and then waits for the registry"
	const startAdvice, quotaAdvice = "\nStart the registry nodes that are down, and read their logs.", "\nRebuild the registry as the runbook says, which drops old maps."
	var nonVoters, nearQuota, disagreeing []string
	isFull := false
	for _, node := range nodes {
		if node.Role != "voter" {
			nonVoters = append(nonVoters, node.Name+" ("+node.Role+")")
		} else if node.IsLeaderless {
			nonVoters = append(nonVoters, node.Name+" (no leader)")
		}
		if node.QuotaBytes > 0 && float64(node.SizeBytes) >= nearQuotaFraction*float64(node.QuotaBytes) {
			nearQuota = append(nearQuota, fmt.Sprintf("%s (%s of %s)", node.Name, humanize.IBytes(node.SizeBytes), humanize.IBytes(node.QuotaBytes)))
		}
		if node.HasDifferentKeys {
			disagreeing = append(disagreeing, node.Name)
		}
		isFull = isFull || node.IsFull
	}
	addProblem := func(severity Severity, text string) {
		problems = append(problems, Problem{Condition{"registry", severity}, text})
	}
	if isFull {
		addProblem(SeverityCritical, "the registry has reached its quota (etcd alarm NOSPACE): "+consequence+quotaAdvice)
	}
	if 2*len(nonVoters) >= len(nodes) {
		addProblem(SeverityCritical, "no registry quorum is known: "+consequence+startAdvice)
	} else if len(nonVoters) > 0 {
		addProblem(SeverityWarning, "not voting: "+joinNames(nonVoters)+startAdvice)
	}
	if len(disagreeing) > 0 {
		addProblem(SeverityWarning, "registry nodes have different keys, as reported by "+joinNames(disagreeing)+
			"\nStart every registry node: one that differs from a majority rejoins. If this lasts, rebuild the registry as the runbook says.")
	}
	if !isFull && len(nearQuota) > 0 {
		addProblem(SeverityWarning, "the registry is near its quota: "+joinNames(nearQuota)+quotaAdvice)
	}
	return problems
}
