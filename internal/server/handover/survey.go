package handover

import (
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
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

// surveyChains finds the recipients for the slots of source.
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
	return surveyResult{recipients: recipients}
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
	status, _ := topology.FetchStatus(client, c.Topology.Snapshot().Map.ClusterID, server.Name) // A failure only omits the server.
	return status
}
