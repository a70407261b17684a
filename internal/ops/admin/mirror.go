package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/agent"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/lineage"
	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// MirrorRequest describes the mirror that an operator enables.
type MirrorRequest struct {
	Store            objectstore.Store
	Keys, EscrowKeys repository.Keys
	Agents           []cluster.MirrorAgent
	// StartsGeneration leaves the store's current generation as it is, and starts the next one.
	StartsGeneration bool
	// Timeout bounds the wait for the servers to leave the earlier generation.
	Timeout time.Duration
}

// PrepareMirror checks the cluster and the store, and returns the change that enables the mirror.
// Unless isDryRun, it writes the generation's record and reads that back with each key, and ends the generation that a new one replaces.
func (s *Session) PrepareMirror(ctx context.Context, request MirrorRequest, isDryRun bool) (Change, error) {
	m, err := s.FetchClusterMap(ctx)
	if err != nil {
		return Change{}, err
	}
	stored, err := repository.FindLatestGeneration(ctx, request.Store, m.ClusterID)
	if err != nil {
		return Change{}, err
	}
	mirror := cluster.Mirror{Generation: selectGeneration(m.Mirror, stored, request.StartsGeneration), EnableID: platform.System{}.Uint64(), Agents: request.Agents}
	root := layout.Root{ClusterID: m.ClusterID, Generation: mirror.Generation}
	if mirror.Generation == stored && (m.Mirror == nil || m.Mirror.Generation != stored) {
		if err := checkGenerationIsContained(ctx, request, root, m); err != nil {
			return Change{}, err
		}
	}
	// A new generation accepts only the losses that precede it.
	var startPositions []protocol.ChainPosition
	if stored > 0 && mirror.Generation > stored {
		if startPositions, err = s.confirmStartPositions(ctx, m); err != nil {
			return Change{}, err
		}
	}
	change := Change{Plan: func(snapshot Snapshot) (*Plan, error) { return PlanEnableMirror(snapshot, mirror) }}
	if _, err := s.Apply(ctx, Change{Plan: change.Plan, IsDryRun: true}); err != nil || isDryRun {
		return change, err
	}
	if err := repository.Initialize(ctx, request.Store, request.Keys, request.EscrowKeys, root, mirror.EnableID, startPositions...); err != nil || startPositions == nil {
		return change, err
	}
	// The earlier generation confirms further appends until every server has left it, so the positions are taken again after that.
	plan, err := s.Apply(ctx, change)
	if err != nil {
		return Change{}, err
	}
	if err = s.WaitUntilComplete(ctx, plan, request.Timeout, func(string) {}); err == nil {
		startPositions, err = s.confirmStartPositions(ctx, plan.Next)
	}
	// Another ID makes the agents read the generation's record again.
	if mirror.EnableID = (platform.System{}).Uint64(); err == nil {
		err = repository.ReplaceStartPositions(ctx, request.Store, request.Keys, root, mirror.EnableID, startPositions)
	}
	if err != nil {
		return Change{}, fmt.Errorf("generation %d has started, but does not cover the appends during this command, so repeat that: %w", mirror.Generation, err)
	}
	return change, nil
}

func (s *Session) confirmStartPositions(ctx context.Context, m *cluster.Map) ([]protocol.ChainPosition, error) {
	positions, err := agent.ConfirmStartPositions(ctx, agent.Config{Token: s.config.Token, Runtime: platform.System{}, Network: s.network}, m)
	if err != nil {
		return nil, fmt.Errorf("a new generation needs the position of every chain, so start or restore its servers first: %w", err)
	}
	return positions, nil
}

// checkGenerationIsContained refuses to continue a generation that m does not name, unless m contains its map (R34).
// The agents compare the epochs and the logs.
func checkGenerationIsContained(ctx context.Context, request MirrorRequest, root layout.Root, m *cluster.Map) error {
	source, err := repository.Open(ctx, request.Store, request.Keys, root)
	if errors.Is(err, protocol.ChecksumMismatch) {
		return refusef("%w; pass --new-generation to mirror beside it", err)
	} else if err != nil {
		return err
	}
	stored, listedVersion, err := source.ReadLatestMap(ctx)
	if err != nil {
		return err
	}
	err = cmp.Or(lineage.CheckMapVersion(m, listedVersion), lineage.CheckMap(m, stored, nil))
	switch {
	case source.FindParent() != 0 && (err != nil || stored == nil):
		return refusef("%v was started by a restore of the site, from which this cluster does not descend. "+
			"If that restore is abandoned and its servers never run again, pass --new-generation; otherwise power this cluster off", root)
	case err != nil:
		return refusef("the cluster is behind %v: %w. See `chainstore mirror restore --help`, or pass --new-generation to accept that loss", root, err)
	}
	return nil
}

// selectGeneration continues the store's latest generation, which is 0 if it has none. A store that lacks the
// map's gets a new one, which keeps the numbers of different copies apart.
func selectGeneration(current *cluster.Mirror, stored uint32, startsGeneration bool) uint32 {
	switch {
	case current != nil && current.Generation > stored:
		return current.Generation + 1
	case stored == 0 || startsGeneration:
		return stored + 1
	}
	return stored
}

// PlanEnableMirror sets the map's mirror.
func PlanEnableMirror(s Snapshot, mirror cluster.Mirror) (*Plan, error) {
	for _, server := range listChainServers(s.Map) {
		// Without packs, the mirror would keep one small object per second forever.
		if status := s.Statuses[server.Name]; status != nil && status.UnarchivedBytes == nil {
			return nil, refusef("server %s has no archive disk, which a mirrored chain needs", server.Name)
		}
	}
	plan := &Plan{Next: s.Map.Next()}
	plan.Next.Mirror = &mirror
	plan.addEffect("every chain is mirrored into generation %d, once 'chainstore mirror run' is running", mirror.Generation)
	for _, named := range mirror.Agents {
		plan.addEffect("chains %v also need 'chainstore mirror run --name %s'", named.Chains, named.Name)
	}
	plan.awaitMap()
	return plan.finish(s.Map)
}

// PlanDisableMirror removes the map's mirror.
func PlanDisableMirror(s Snapshot) (*Plan, error) {
	plan := &Plan{Next: s.Map.Next()}
	plan.Next.Mirror = nil
	plan.addEffect("no chain is mirrored; the store keeps its content, and 'chainstore mirror enable' continues it")
	return plan.finish(s.Map)
}
