package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// revocationBatchCount keeps the map within the size of one request.
const revocationBatchCount = 10_000

// Revoke commits the revocation of any number of tokens. check may refuse the change. After
// an error some of the tokens may be revoked, and the call can be repeated.
func (s *Session) Revoke(ctx context.Context, tokenIDs []string, isDryRun bool, check func(Snapshot) error) (plan *Plan, err error) {
	var lastCommitted *cluster.Map
	var previous *Snapshot
	for batch := range slices.Chunk(tokenIDs, revocationBatchCount) {
		var snapshot Snapshot
		plan, err = s.Apply(ctx, Change{IsDryRun: isDryRun, previous: previous, Plan: func(current Snapshot) (*Plan, error) {
			snapshot = current
			if err := check(current); err != nil {
				return nil, err
			}
			return PlanRevoke(current, batch...)
		}})
		if err != nil {
			return nil, err
		}
		previous = &snapshot
		latest := snapshot.Map
		if plan.Next != nil {
			latest, lastCommitted = plan.Next, plan.Next
		}
		if !isDryRun && len(latest.RevokedTokens) >= cluster.MaxRecentRevocations {
			if err := s.callAnyServer(ctx, snapshot, protocol.TypeCompactRevocations, struct{}{}, nil); err != nil {
				return nil, fmt.Errorf("compact the revocations of cluster map version %d: %w", latest.Version, err)
			}
		}
	}
	plan.Next = lastCommitted
	if len(tokenIDs) > 1 {
		plan.Effects = []string{fmt.Sprintf("%d tokens are revoked", len(tokenIDs))}
	}
	return plan, nil
}

// PlanRevoke makes every server refuse the tokens with these IDs.
func PlanRevoke(s Snapshot, tokenIDs ...string) (*Plan, error) {
	plan := &Plan{Next: s.Map.Next()}
	version := s.Map.Version
	isListed := map[string]bool{}
	for _, tokenID := range s.Map.RevokedTokens {
		isListed[tokenID] = true
	}
	for _, tokenID := range tokenIDs {
		if !isListed[tokenID] {
			isListed[tokenID] = true
			plan.Next.RevokedTokens = append(plan.Next.RevokedTokens, tokenID)
			version = plan.Next.Version
		}
		plan.addEffect("token %s is revoked", tokenID)
	}
	plan.describePending = func(s Snapshot) string {
		for _, server := range listUsableServers(s.Map) {
			if status := s.Statuses[server.Name]; status != nil && status.MapVersion < version {
				return server.Name + " has an older cluster map"
			}
		}
		return ""
	}
	plan.checkResult = checkEveryServerAnswers
	return plan.finish(s.Map)
}

// checkEveryServerAnswers fails for a silent server, which may be cut off and still accept a revoked token.
func checkEveryServerAnswers(s Snapshot) error {
	silent := slices.DeleteFunc(listUsableServers(s.Map), func(server cluster.Server) bool { return s.Statuses[server.Name] != nil })
	if len(silent) == 0 {
		return nil
	}
	return protocol.Errorf(protocol.Unavailable, "the revocation is committed, but the silent servers %q may not know it: stop them, or repeat this command once they answer", listNames(silent))
}

// callAnyServer tries the servers that answered for snapshot until one succeeds.
func (s *Session) callAnyServer(ctx context.Context, snapshot Snapshot, requestType protocol.Type, request, response any) error {
	err := errors.New("no server answers")
	for _, server := range listUsableServers(snapshot.Map) {
		if snapshot.Statuses[server.Name] == nil {
			continue
		}
		if err = s.callServer(ctx, server.Address, requestType, request, response); err == nil {
			break
		}
	}
	return err
}

// restoreRevocationLists copies the lists that m names from the servers to the registry.
func (s *Session) restoreRevocationLists(ctx context.Context, m *cluster.Map, rebuild Rebuild) error {
	snapshot, err := s.takeSnapshot(ctx, m, listUsableServers)
	if err != nil {
		return err
	}
	for _, name := range m.RevocationLists {
		var encoded json.RawMessage
		if err := s.callAnyServer(ctx, snapshot, protocol.TypeRevocationList, protocol.RevocationListRequest{Name: name}, &encoded); err != nil {
			return fmt.Errorf("fetch revocation list %s: %w", name, err)
		}
		list, err := cluster.DecodeRevocationList(name, encoded)
		if err != nil {
			return err
		}
		if err := appendEntry(rebuild, registry.RevocationStream(name), registry.Entry{Number: 1, Value: list.Encode()}); err != nil {
			return err
		}
	}
	return nil
}
