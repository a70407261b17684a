package health

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// maxMirrorLagSeconds equals the threshold of the alert.
	maxMirrorLagSeconds = 5 * 60
	// maxMirrorSilenceSeconds leaves a starting agent the time to read the store.
	maxMirrorSilenceSeconds = 90
)

// ChainMirror is the state of one chain's mirror.
type ChainMirror struct {
	Chain int
	protocol.MirrorStatus
}

// ListMirrors returns the mirror of each chain for which a server reports one. It prefers a server that
// knows of a rollback, then one that serves, and then the one with the latest report.
func ListMirrors(status client.Status) (mirrors []ChainMirror) {
	reports := IndexReports(status)
	for _, chain := range status.Chains {
		var candidates []*client.ServerStatus
		for _, server := range chain.MapServers {
			if report := reports[server.Name]; report != nil && report.Mirror != nil {
				candidates = append(candidates, report)
			}
		}
		if len(candidates) == 0 {
			continue
		}
		best := slices.MinFunc(candidates, func(a, b *client.ServerStatus) int {
			return cmp.Or(preferTrue(a.Mirror.IsClusterBehind, b.Mirror.IsClusterBehind), preferTrue(a.IsServing, b.IsServing),
				preferTrue(a.Mirror.Lag != nil || a.Mirror.Problem != "", b.Mirror.Lag != nil || b.Mirror.Problem != ""),
				cmp.Compare(a.Mirror.SilenceSeconds, b.Mirror.SilenceSeconds))
		})
		mirrors = append(mirrors, ChainMirror{chain.ID, *best.Mirror})
	}
	return mirrors
}

func preferTrue(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// CheckRollback returns DataLost if the cluster is behind its mirror.
func CheckRollback(mirrors []ChainMirror) error {
	for _, mirror := range mirrors {
		if mirror.IsClusterBehind {
			return protocol.Errorf(protocol.DataLost, "the cluster is behind its mirror: %s; stop all writers, and see 'chainstore mirror restore --help'", mirror.Problem)
		}
	}
	return nil
}

// CheckMirror is CheckRollback that also fails for damaged objects.
func CheckMirror(mirrors []ChainMirror) error {
	index := slices.IndexFunc(mirrors, func(mirror ChainMirror) bool { return mirror.DamagedObjects > 0 })
	if err := CheckRollback(mirrors); err != nil || index < 0 {
		return err
	}
	return protocol.Errorf(protocol.Unavailable, "the mirror of chain %d has %d damaged objects that are not replaced yet: %s",
		mirrors[index].Chain, mirrors[index].DamagedObjects, mirrors[index].Problem)
}

// findMirrorProblems states each problem once, for all the chains that have it.
func findMirrorProblems(status client.Status) (problems []Problem) {
	mirrors := ListMirrors(status)
	if err := CheckRollback(mirrors); err != nil {
		return []Problem{{Condition{"behind mirror", SeverityCritical}, protocol.AsError(err).Message +
			"\nThe cluster was rolled back, so names and ranges that had receipts can take other bytes. Stop all writers." +
			"\nThe mirror is intact, and 'chainstore mirror read' returns what the cluster lacks. To accept the loss and mirror again, run:" +
			"\nchainstore mirror enable --new-generation --store STORE --key-file KEY --escrow-key-file ESCROW"}}
	}
	var texts []string
	chainIDs := map[string][]string{}
	for _, mirror := range mirrors {
		if text := describeMirrorProblem(mirror); text != "" {
			if chainIDs[text] == nil {
				texts = append(texts, text)
			}
			chainIDs[text] = append(chainIDs[text], strconv.Itoa(mirror.Chain))
		}
	}
	for _, text := range texts {
		problems = append(problems, Problem{Condition{"mirror", SeverityWarning}, fmt.Sprintf("the mirror of chain %s %s", joinNames(chainIDs[text]), text)})
	}
	return problems
}

func describeMirrorProblem(mirror ChainMirror) string {
	// The text is the agent's, and a line break would start advice.
	problem := strings.Join(strings.Fields(mirror.Problem), " ")
	switch {
	case mirror.SilenceSeconds > maxMirrorSilenceSeconds:
		if problem != "" {
			problem = ", and last had this problem: " + problem
		}
		return fmt.Sprintf("has had no report from agent %q for %s%s\nStart 'chainstore mirror run', or read its log.", mirror.Agent, FormatSeconds(mirror.SilenceSeconds), problem)
	case problem != "":
		return "has a problem: " + problem
	case mirror.Lag != nil && mirror.Lag.Seconds > maxMirrorLagSeconds:
		return fmt.Sprintf("lags by %s, or %s\nCheck the agent's link and its --max-rate.", FormatSeconds(mirror.Lag.Seconds), humanize.Bytes(mirror.Lag.UnmirroredBytes))
	}
	return ""
}
