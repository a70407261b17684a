package statuspage

import (
	"cmp"
	"slices"

	"github.com/rivenmoor/chainstore/internal/monitoring/health"
)

// maxProblemDetails keeps a rack failure from pushing everything else off the screen.
const maxProblemDetails = 4

// problemGroup is one condition with all of its occurrences.
type problemGroup struct {
	health.Condition
	Details []detail
	// OmittedCount is the number of occurrences beyond Details.
	OmittedCount int
}

type detail struct {
	// Chain is nil if the problem is not about one chain.
	Chain *chainView
	Text  string
}

// groupProblems groups the problems of chains and clusterProblems, the most severe first.
func groupProblems(chains []*chainView, clusterProblems []health.Problem) (groups []problemGroup) {
	addProblems := func(chain *chainView, problems []health.Problem) {
		for _, problem := range problems {
			index := slices.IndexFunc(groups, func(group problemGroup) bool { return group.Condition == problem.Condition })
			if index < 0 {
				index = len(groups)
				groups = append(groups, problemGroup{Condition: problem.Condition})
			}
			if group := &groups[index]; len(group.Details) < maxProblemDetails {
				group.Details = append(group.Details, detail{chain, problem.Text})
			} else {
				group.OmittedCount++
			}
		}
	}
	for _, chain := range chains {
		addProblems(chain, chain.Problems)
	}
	addProblems(nil, clusterProblems)
	slices.SortStableFunc(groups, func(a, b problemGroup) int { return cmp.Compare(b.Severity, a.Severity) })
	return groups
}
