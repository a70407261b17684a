package statuspage

import (
	"fmt"
	"strings"

	"github.com/rivenmoor/chainstore/internal/cluster"
	"github.com/rivenmoor/chainstore/internal/protocol"
)

const (
	// maxProblemDetails keeps a rack failure from pushing everything else off the screen.
	maxProblemDetails = 4
	// lowSpaceFraction is the disk usage at which a server is reported.
	lowSpaceFraction = 0.9
)

type severity int

const (
	severityHealthy severity = iota
	severityNotice
	severityWarning
	severityCritical
)

// String returns the CSS class.
func (s severity) String() string { return [...]string{"healthy", "notice", "warning", "critical"}[s] }

// Symbol tells the severities apart without color.
func (s severity) Symbol() string { return [...]string{"✓", "↻", "!", "✕"}[s] }

type state struct {
	Label    string
	Severity severity
}

var healthyState = state{"healthy", severityHealthy}

// problem is one condition with all of its occurrences.
type problem struct {
	state
	Details []detail
	// OmittedCount is the number of occurrences beyond Details.
	OmittedCount int
}

type detail struct {
	// Chain is nil if the problem is not about one chain.
	Chain *chainView
	Text  string
}

func (p *problem) addDetail(chain *chainView, text string) {
	if len(p.Details) == maxProblemDetails {
		p.OmittedCount++
		return
	}
	p.Details = append(p.Details, detail{chain, text})
}

// chainConditions are in descending severity. describe returns one text per occurrence.
var chainConditions = []struct {
	state
	describe func(*chainView) []string
}{
	{state{"alarm", severityCritical}, func(chain *chainView) []string { return chain.Alarms }},
	{state{"not writable", severityCritical}, describeUnwritable},
	{state{"provisional seal", severityCritical}, describeSeals},
	{state{"degraded", severityWarning}, describeDegradation},
	{state{"disk failure", severityWarning}, describeDiskFailures},
	{state{"low space", severityWarning}, describeLowSpace},
	{state{"repairing", severityNotice}, describeRepair},
}

func classifyChain(chain *chainView) state {
	for _, condition := range chainConditions {
		if len(condition.describe(chain)) > 0 {
			return condition.state
		}
	}
	return healthyState
}

func findChainProblems(chains []*chainView) []problem {
	var problems []problem
	for _, condition := range chainConditions {
		found := problem{state: condition.state}
		for _, chain := range chains {
			for _, text := range condition.describe(chain) {
				found.addDetail(chain, text)
			}
		}
		if len(found.Details) > 0 {
			problems = append(problems, found)
		}
	}
	return problems
}

func findClusterProblems(current sample) []problem {
	var problems []problem
	addProblem := func(label string, level severity, text string) {
		problems = append(problems, problem{state: state{label, level}, Details: []detail{{Text: text}}})
	}
	if current.err != nil {
		addProblem("no status", severityCritical, current.err.Error())
		return problems
	}
	if len(current.Unreachable) > 0 {
		addProblem("unreachable", severityWarning, "No response from "+joinNames(current.Unreachable)+".")
	}
	var nonVoters []string
	for _, node := range current.Registry {
		if node.Role != "voter" {
			nonVoters = append(nonVoters, node.Name+" ("+node.Role+")")
		}
	}
	if 2*len(nonVoters) >= len(current.Registry) {
		addProblem("registry", severityCritical, "No quorum is known. Appends and reads continue, but no chain can replace a failed member.")
	} else if len(nonVoters) > 0 {
		addProblem("registry", severityWarning, "Not voting: "+joinNames(nonVoters)+".")
	}
	return problems
}

func describeUnwritable(chain *chainView) []string {
	switch {
	case chain.Writable:
		return nil
	case chain.Epoch == 0:
		return []string{"No epoch is known."}
	case chain.Full:
		return []string{"A member's disks are full."}
	case len(chain.Members) == 1:
		return []string{fmt.Sprintf("Read-only: %s is the only member.", chain.Members[0].Name)}
	}
	return []string{fmt.Sprintf("Not every member serves epoch %d.", chain.Epoch)}
}

func describeSeals(chain *chainView) (texts []string) {
	for _, seal := range chain.ProvisionalSeals {
		text := fmt.Sprintf("Epoch %d waits for %s; listings and new objects may fail.", seal.Epoch, joinNames(seal.Unheard))
		if len(seal.Commands) > 0 {
			text += " Only if that data is permanently lost: " + strings.Join(seal.Commands, "; ")
		}
		texts = append(texts, text)
	}
	return texts
}

func describeDegradation(chain *chainView) []string {
	if len(chain.Members) < 2 || len(chain.Members) >= cluster.ReplicaCount {
		return nil
	}
	text := fmt.Sprintf("New appends get %d of %d copies.", len(chain.Members), cluster.ReplicaCount)
	if len(chain.Absent) > 0 {
		text += " Absent: " + joinNames(chain.Absent) + "."
	}
	return []string{text}
}

func describeDiskFailures(chain *chainView) (texts []string) {
	for _, server := range chain.Servers {
		for _, disk := range server.disks() {
			if disk.State == protocol.DiskFailed || disk.State == protocol.DiskMissing {
				texts = append(texts, fmt.Sprintf("Disk %s of %s is %s.", strings.TrimSpace(disk.ID+" "+disk.Path), server.Name, disk.State))
			}
		}
	}
	return texts
}

func describeLowSpace(chain *chainView) []string {
	if chain.UsedFraction < lowSpaceFraction {
		return nil
	}
	return []string{fmt.Sprintf("A server's disks are %s full.", formatPercent(chain.UsedFraction))}
}

func describeRepair(chain *chainView) (texts []string) {
	for _, server := range chain.Servers {
		switch {
		case server.MissingBytes != nil && *server.MissingBytes > 0:
			text := fmt.Sprintf("%s lacks %s", server.Name, formatBytes(*server.MissingBytes))
			if chain.RepairSeconds != nil {
				text += ", about " + formatSeconds(*chain.RepairSeconds) + " left"
			}
			texts = append(texts, text+".")
		case server.Role == roleRepairing:
			texts = append(texts, server.Name+" is not a full member yet.")
		}
	}
	return texts
}

// joinNames lists the first names and counts the rest.
func joinNames(names []string) string {
	const maxNameCount = 8
	if len(names) <= maxNameCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNameCount], ", "), len(names)-maxNameCount)
}
