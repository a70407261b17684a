package admin

import (
	"context"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// CheckFormat refuses to format the server called name, none of whose disks is present,
// if they may hold the last copy of something. Formatting declares them lost.
func (s *Session) CheckFormat(ctx context.Context, m *cluster.Map, name string) error {
	snapshot, err := s.takeSnapshot(ctx, m, func(m *cluster.Map) []cluster.Server {
		if chain := m.FindChain(name); chain != nil {
			return chain.UsableServers()
		}
		return nil
	})
	if err != nil {
		return err
	}
	chain := snapshot.Map.FindChain(name)
	if chain == nil || chain.IsLost(name) {
		return nil
	}
	if risk := snapshot.describeLastCopyRisk(chain, name, snapshot.listCompleteCopies(chain)); risk != "" {
		return refusef("no log disk of server %s has any data, and its previous disks may hold the last copy: %s. Mount them or, if they are destroyed, run --format-only with --format-empty", name, risk)
	}
	return nil
}
