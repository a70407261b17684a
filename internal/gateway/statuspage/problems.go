package statuspage

import (
	"cmp"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/monitoring/health"
)

// maxProblemDetails keeps a rack failure from pushing everything else off the screen.
const maxProblemDetails = 4

// problemGroup is one condition with all of its occurrences.
type problemGroup struct {
	health.Condition
	Details []detail
	// FurtherDetails are shown on request.
	FurtherDetails []detail
}

type detail struct {
	// Chain is nil if the problem is not about one chain.
	Chain  *chainView
	Text   string
	Advice []adviceLine
}

type adviceLine struct {
	Text      string
	IsCommand bool
}

func newDetail(chain *chainView, problem health.Problem) detail {
	lines := strings.Split(problem.Text, "\n")
	result := detail{Chain: chain, Text: lines[0]}
	for _, line := range lines[1:] {
		result.Advice = append(result.Advice, adviceLine{line, strings.HasPrefix(line, "chainstore ")})
	}
	return result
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
				group.Details = append(group.Details, newDetail(chain, problem))
			} else {
				group.FurtherDetails = append(group.FurtherDetails, newDetail(chain, problem))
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
