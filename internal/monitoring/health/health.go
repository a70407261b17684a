// Package health derives chain states and problems from a client.Status, for the
// status command and the status page. It does no I/O.
package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/client"
)

// Severity orders problems.
type Severity int

// The severities, in ascending order.
const (
	SeverityHealthy Severity = iota
	SeverityNotice
	SeverityWarning
	SeverityCritical
)

func (s Severity) String() string { return [...]string{"healthy", "notice", "warning", "critical"}[s] }

// Condition is a kind of problem, or the state of a chain.
type Condition struct {
	Label    string
	Severity Severity
}

// Problem is one occurrence of a condition.
type Problem struct {
	Condition
	// Text states the problem in its first line. Further lines are advice, the safe action first, and commands.
	Text string
}

// IndexReports returns the servers' reports by name.
func IndexReports(status client.Status) map[string]*client.ServerStatus {
	reports := make(map[string]*client.ServerStatus, len(status.Servers))
	for index := range status.Servers {
		reports[status.Servers[index].Name] = &status.Servers[index]
	}
	return reports
}

// FindClusterProblems returns the problems that concern no single chain.
func FindClusterProblems(status client.Status) (problems []Problem) {
	if len(status.Unreachable) > 0 {
		// The problems of the chains have the advice about their servers.
		text := "no response from " + joinNames(status.Unreachable)
		for _, spare := range status.Spares {
			if slices.Contains(status.Unreachable, spare.Name) {
				text = appendAdvice(text, fmt.Sprintf("Start the spare %s on host %s.", spare.Name, spare.Host))
			}
		}
		problems = append(problems, Problem{Condition{"unreachable", SeverityWarning}, text})
	}
	reports := IndexReports(status)
	for _, spare := range status.Spares {
		server := Server{Name: spare.Name, Host: spare.Host, Report: reports[spare.Name]}
		if paths, unformatted := server.listUnusableDisks(); len(paths) > 0 {
			problems = append(problems, Problem{Condition{"spare", SeverityWarning}, fmt.Sprintf(
				"the spare %s cannot use %s\nCheck that it is mounted on host %s, and restart %[1]s.%[4]s If the disk is broken, stop the spare and run:\nchainstore admin declare-lost server %[1]s",
				spare.Name, joinNames(paths), spare.Host, server.formatUnformattedAdvice(unformatted))})
		} else if server.Report != nil && server.Report.LacksSpace() {
			problems = append(problems, Problem{Condition{"spare", SeverityWarning}, fmt.Sprintf(
				"the spare %s is full, so it replaces no server\nFree space on its disks on host %s.", spare.Name, spare.Host)})
		} else if server.Report != nil && server.Report.FindAbsentDiskKind() != "" {
			problems = append(problems, Problem{Condition{"spare", SeverityWarning}, fmt.Sprintf(
				"the spare %s has no %s disk left, so it replaces no server\nStop it, mount a new disk on host %s, and run:\nchainstore server --config FILE --format-only",
				spare.Name, server.Report.FindAbsentDiskKind(), spare.Host)})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(status.CertificateErrors)) {
		problems = append(problems, Problem{Condition{"certificate", SeverityCritical}, formatCertificateProblem(name, status.CertificateErrors[name])})
	}
	return slices.Concat(problems, findMirrorProblems(status), findCapacityProblems(status), findRegistryProblems(status.Registry))
}

func formatCertificateProblem(name, cause string) string {
	return fmt.Sprintf("the certificate of %s is unusable: %s. Check its clock, or run this and copy the new node.pem to its host:\nchainstore admin renew-certificates %[1]s", name, cause)
}

// joinNames lists the first names and counts the rest.
func joinNames(names []string) string {
	const maxNameCount = 24
	if len(names) <= maxNameCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNameCount], ", "), len(names)-maxNameCount)
}

// ComputeUsedFraction returns the share of totalBytes that is not available.
func ComputeUsedFraction(totalBytes, availableBytes uint64) float64 {
	if totalBytes == 0 {
		return 0
	}
	return 1 - float64(availableBytes)/float64(totalBytes)
}

// FormatSeconds rounds a duration to one unit.
func FormatSeconds(seconds float64) string {
	switch {
	case seconds < 120:
		return fmt.Sprintf("%.0f s", max(seconds, 1))
	case seconds < 2*3600:
		return fmt.Sprintf("%.0f min", seconds/60)
	case seconds < 48*3600:
		return fmt.Sprintf("%.0f h", seconds/3600)
	}
	return fmt.Sprintf("%.0f days", seconds/(24*3600))
}
