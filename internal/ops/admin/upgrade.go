package admin

import (
	"fmt"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// PlanFinishUpgrade gives the map the latest format, which turns on what earlier releases must not take part in.
func PlanFinishUpgrade(s Snapshot) (*Plan, error) {
	plan := &Plan{Next: s.Map.Next()}
	plan.Next.MinimumFormat = cluster.LatestFormat
	plan.addEffect("the cluster map has format %d: servers and admin commands from before %s are refused from now on, and older clients keep working",
		cluster.LatestFormat, cluster.OldestSupportedRelease)
	plan.awaitMap()
	return plan.finish(s.Map)
}

// awaitMap makes the change pending until each server of a chain that answers has p.Next.
func (p *Plan) awaitMap() {
	version := p.Next.Version
	p.describePending = func(s Snapshot) string {
		for _, server := range listChainServers(s.Map) {
			if status := s.Statuses[server.Name]; status != nil && status.MapVersion < min(version, s.Map.Version) {
				return fmt.Sprintf("server %s has map version %d", server.Name, status.MapVersion)
			}
		}
		return ""
	}
}
