package handover

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	statusTimeout     = time.Second
	statusConcurrency = 32
	// maxSurveyedChains keeps the traffic of one survey independent of the cluster's size.
	maxSurveyedChains = 32
)

// surveyResult has either recipients or the reason why there are none.
type surveyResult struct {
	recipients []uint32
	obstacle   string
	// isTransient is true if the obstacle is likely to end within seconds.
	isTransient bool
}

// surveyChains finds the recipients for the slots of source, and prepares the map for a handover.
func (c *Coordinator) surveyChains(m *cluster.Map, source uint32, current need) surveyResult {
	var candidates []candidate
	result := surveyResult{obstacle: "no other chain has enough space; add disks or chains"}
	chains := c.sampleChains(m, source)
	for index, statuses := range c.fetchStatuses(chains) {
		assessed, isCandidate := assessChain(statuses)
		switch {
		case isCandidate:
			candidates = append(candidates, assessed)
		case !slices.ContainsFunc(statuses, func(status *protocol.ServerStatus) bool { return status.IsFull }):
			result = surveyResult{obstacle: fmt.Sprintf("chain %d may have space, but is not ready", chains[index].ID), isTransient: len(statuses) > 0}
		}
	}
	recipients := selectRecipients(candidates, current >= needUrgent)
	if len(recipients) == 0 {
		return result
	}
	if m.SelectFormat() < cluster.HandoverFormat {
		if obstacle := c.checkReleases(m, current); obstacle != "" {
			return surveyResult{obstacle: obstacle}
		}
		if err := c.changeMap(raiseFormat); err != nil {
			return surveyResult{obstacle: err.Error(), isTransient: true}
		}
	}
	return surveyResult{recipients: recipients}
}

func raiseFormat(current *cluster.Map) *cluster.Map {
	if current.SelectFormat() >= cluster.HandoverFormat {
		return nil
	}
	next := current.Next()
	next.MinimumFormat = cluster.HandoverFormat
	return next
}

// sampleChains returns other chains that are not closed: those that were added last, then the rest,
// each in random order, so that concurrent handovers choose different recipients.
func (c *Coordinator) sampleChains(m *cluster.Map, source uint32) []cluster.Chain {
	var newest, older []cluster.Chain
	for _, chain := range m.Chains {
		group := &older
		if chain.SinceVersion == m.ChainsVersion {
			group = &newest
		}
		if chain.ID != source && !chain.IsClosed() {
			*group = slices.Insert(*group, int(c.Runtime.Uint64()%uint64(len(*group)+1)), chain)
		}
	}
	// Older chains keep a share of the sample, in case the newest are full.
	newest = newest[:min(len(newest), max(maxSurveyedChains-len(older), maxSurveyedChains*3/4))]
	return append(newest, older[:min(len(older), maxSurveyedChains-len(newest))]...)
}

// checkReleases returns why some chain could stop once older servers cannot read the map, or why
// a handover would fail clients that still work, or "".
func (c *Coordinator) checkReleases(m *cluster.Map, current need) (obstacle string) {
	groups := append(slices.Clone(m.Chains), cluster.Chain{Servers: m.Spares})
	for index, statuses := range c.fetchStatuses(groups) {
		for _, status := range statuses {
			if status.MapFormat < cluster.HandoverFormat {
				return fmt.Sprintf("%s runs an earlier release; upgrade every server", status.Name)
			}
			if status.HasOlderClients && current < needForced {
				obstacle = fmt.Sprintf("a client of 40110fd or earlier used %s within the last day; upgrade every client, then wait or set the chain's weight to 0", status.Name)
			}
		}
		if index < len(m.Chains) && len(statuses) < min(2, len(groups[index].UsableServers())) {
			obstacle = fmt.Sprintf("too few servers of chain %d answer to show that it is upgraded", index)
		}
	}
	return obstacle
}

// fetchStatuses returns, for each of chains, the statuses of its servers that answer.
func (c *Coordinator) fetchStatuses(chains []cluster.Chain) [][]*protocol.ServerStatus {
	statuses := make([][]*protocol.ServerStatus, len(chains))
	platform.RunParallel(c.Runtime, len(chains), statusConcurrency, func(chainIndex int) {
		servers := chains[chainIndex].UsableServers()
		answers := make([]*protocol.ServerStatus, len(servers))
		platform.RunParallel(c.Runtime, len(servers), len(servers), func(index int) { answers[index] = c.fetchStatus(servers[index]) })
		statuses[chainIndex] = slices.DeleteFunc(answers, func(status *protocol.ServerStatus) bool { return status == nil })
	})
	return statuses
}

// fetchStatus returns nil unless server answers.
func (c *Coordinator) fetchStatus(server cluster.Server) *protocol.ServerStatus {
	client := c.Topology.FindRemote(server).Control
	defer client.Disconnect()
	var status protocol.ServerStatus
	err := client.CallJSON(context.Background(), protocol.TypeStatus, nil, &status, statusTimeout)
	if err != nil || status.Name != server.Name || status.ClusterID != c.Topology.Snapshot().Map.ClusterID {
		return nil
	}
	return &status
}
