package client

import (
	"github.com/rivenmoor/chainstore/internal/client/capacity"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// measurePeaks returns status.SimultaneousPeaks, where status describes m. The rates of a day are
// large, so it fetches them only while that day's upper bound is the highest, and needs more chains.
func (o *operation) measurePeaks(m *cluster.Map, status Status) map[int64]uint64 {
	openCount := 0
	for _, chain := range status.Chains {
		if capacity.IsOpen(chain.Full, chain.Weight, chain.UsedPercent) {
			openCount++
		}
	}
	followUp := *o
	followUp.deadline = earlierTime(o.deadline, o.client.runtime.Now().Add(o.client.computeSurveyTimeout()))
	measured := map[int64]uint64{}
	for {
		peak := capacity.FindPeak(status.Servers, measured)
		if _, isMeasured := measured[peak.Day]; isMeasured || peak.NeededChainCount <= openCount || len(peak.Chains) < 2 {
			return measured
		}
		var addresses []string
		for _, chain := range peak.Chains {
			addresses = append(addresses, m.FindServer(chain.ServerName).Address)
		}
		request := transport.EncodeJSON(protocol.StatusRequest{RateDay: &peak.Day})
		for index, result := range surveyServers[ServerStatus](&followUp, addresses, protocol.TypeStatus, request, nil) {
			peak.Chains[index].WindowRates = result.response.WindowRates
		}
		measured[peak.Day] = capacity.ComputeSimultaneousRate(peak.Chains)
	}
}
