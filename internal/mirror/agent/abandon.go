package agent

import (
	"context"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/logreader"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// abandonUnreadable gives up each object that stays unreadable, and may have a range of c below target that neither a server nor another object holds.
func (s *session) abandonUnreadable(ctx context.Context, c *chain, target *position, result *ChainResult) error {
	var abandoned []layout.Key
	config := s.logs.Config
	config.ReportDamage = func(layout.Key, error) {}
	config.AcceptUnreadable = func(key layout.Key, cause error) error {
		if slices.Contains(abandoned, key) {
			return nil
		}
		err := s.repository.Abandon(ctx, key, cause, s.Runtime.Uint64())
		if err == nil {
			abandoned, result.AbandonedObjects = append(abandoned, key), append(result.AbandonedObjects, cause.Error())
		}
		return err
	}
	logs := logreader.New(config)
	for epoch := uint64(1); epoch <= target.history.Length(); epoch++ {
		log := logreader.Log{Chain: c.id, ID: target.history.FindID(epoch)}
		unheld := rangeset.Set{}.Add(rangeset.Range{End: target.history.VisibleLength(log.ID, target.committedBytes)})
		// A waiver also gives up what follows a provisional seal.
		if epoch < target.history.Length() && !target.history.IsFinal(log.ID) {
			unheld = rangeset.Set{{End: cluster.UnknownEnd}}
		}
		for _, address := range s.listSources(c) {
			var report protocol.DamageReport
			if len(unheld) == 0 {
				break
			}
			if err := s.servers.callJSON(ctx, address, protocol.TypeReportDamage, log.ID, &report); err != nil {
				return err
			}
			unheld = unheld.Subtract(report.Held)
		}
		if err := logs.ReadAll(log, unheld); err != nil {
			return err
		}
	}
	return nil
}
