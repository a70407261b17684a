package server

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/quota"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const quotaReportTimeout = time.Second

func (s *Server) newQuotaEnforcer() *quota.Enforcer {
	return &quota.Enforcer{Config: quota.Config{
		Runtime: s.tasks, ClusterMap: s.ClusterMap, FindRole: s.findRole, CountUsage: s.usage.CountNames, FetchReport: s.fetchQuotaReport,
	}}
}

// findRole returns cluster.MaxChainCount for a server that knows no epoch.
func (s *Server) findRole() (chain uint32, isHead bool) {
	view := s.epochs.View()
	if view.Projection == nil {
		return cluster.MaxChainCount, false
	}
	return view.Projection.Chain, view.IsServing() && view.Replica.IsHead()
}

func (s *Server) fetchQuotaReport(server cluster.Server) (report protocol.QuotaReport, err error) {
	err = s.topology.FindRemote(server).Reads.CallJSON(s.tasks.Context(), protocol.TypeQuotaReport, struct{}{}, &report, quotaReportTimeout)
	return report, err
}

func (s *Server) reportQuotas(struct{}) protocol.QuotaReport { return s.quotas.Report() }
