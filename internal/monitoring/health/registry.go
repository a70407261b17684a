package health

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/rivenmoor/chainstore/client"
)

// nearQuotaFraction is the share of its quota at which the registry is reported.
const nearQuotaFraction = 0.8

// preventsEpochChanges reports whether nodes show that no chain can replace a failed member.
func preventsEpochChanges(nodes []client.RegistryNode) bool {
	return len(nodes) > 0 && slices.ContainsFunc(findRegistryProblems(nodes), func(problem Problem) bool { return problem.Severity == SeverityCritical })
}

// findRegistryProblems returns the most severe problem first.
func findRegistryProblems(nodes []client.RegistryNode) (problems []Problem) {
	const consequence = "a chain works until a member fails or restarts, and then waits for the registry"
	const startAdvice, quotaAdvice = "\nStart the registry nodes that are down, and read their logs.", "\nRebuild the registry as the runbook says, which drops old maps."
	var nonVoters, nearQuota, disagreeing []string
	isFull, emptyCount, refusedCount := false, 0, 0
	for _, node := range nodes {
		if node.IsEmpty && node.Role == "voter" {
			emptyCount++
		}
		if node.CertificateError != "" {
			refusedCount++
		} else if node.Role != "voter" {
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
	if 2*emptyCount > len(nodes) {
		addProblem(SeverityCritical, "the registry has no cluster map: "+consequence+
			"\nIf the data directories of its nodes are not mounted, stop every node, mount them, and start the nodes. If they are lost, rebuild the registry as the runbook says.")
	}
	for _, node := range nodes {
		if node.CertificateError != "" {
			severity := SeverityWarning
			if 2*(refusedCount+len(nonVoters)) >= len(nodes) {
				severity = SeverityCritical
			}
			addProblem(severity, formatCertificateProblem(node.Name, node.CertificateError))
		}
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
	slices.SortStableFunc(problems, func(a, b Problem) int { return int(b.Severity - a.Severity) })
	return problems
}
