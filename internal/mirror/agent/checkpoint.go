package agent

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	checkpointInterval = 5 * time.Second
	// keptCheckpointCount is above 1, so that one damaged object leaves a checkpoint.
	keptCheckpointCount = 2
	// positionConcurrency is the number of chains that a checkpoint asks at once.
	positionConcurrency = 64
)

var errUnconfirmed = errors.New("a chain has no confirmed position, or a provisional seal")

// runCheckpoints stores a checkpoint whenever the mirror covers a new one, and deletes those that it supersedes.
func (s *session) runCheckpoints() {
	var last layout.Checkpoint
	for ; s.checkUploadable() == nil; s.tasks.Sleep(checkpointInterval) {
		// The reports of the chains explain why there is no checkpoint.
		checkpoint, err := s.takeCheckpoint()
		if err != nil || checkpoint.MapVersion == last.MapVersion && slices.Equal(checkpoint.FirstRound, last.FirstRound) &&
			maps.EqualFunc(checkpoint.QuotaBytes, last.QuotaBytes, maps.Equal) {
			continue
		}
		for err = errUnconfirmed; err != nil && !errors.Is(err, protocol.DataLost) && s.checkUploadable() == nil; {
			s.tasks.Sleep(roundInterval)
			_, _, err = s.confirmPositions(checkpoint.SecondRound, nil)
		}
		if err != nil {
			// A chain was restored meanwhile, and has lost its position.
			continue
		}
		if err = s.storeCheckpoint(checkpoint); err == nil {
			last = checkpoint
		}
		s.setProblem(&s.problems, activityCheckpoints, err)
	}
}

func (s *session) takeCheckpoint() (checkpoint layout.Checkpoint, err error) {
	checkpoint.Time = s.Runtime.Now().UTC()
	if checkpoint.FirstRound, _, err = s.confirmPositions(nil, nil); err != nil {
		return checkpoint, err
	}
	checkpoint.QuotaBytes = map[uint32]map[string]uint64{}
	checkpoint.SecondRound, checkpoint.MapVersion, err = s.confirmPositions(nil, checkpoint.QuotaBytes)
	// A chain that the rounds lack can have blobs only if the map of every other chain has it.
	if m := s.getMap(); err == nil && (m.Version < checkpoint.MapVersion || len(m.Chains) != len(checkpoint.FirstRound)) {
		err = errUnconfirmed
	}
	return checkpoint, err
}

// confirmPositions returns the position of every chain, also of other agents, and their highest map version.
// Unless targets is nil, it asks only their chains, and requires that each has mirrored its target.
// Unless quotaBytes is nil, it adds those of each chain.
func (s *session) confirmPositions(targets []protocol.ChainPosition, quotaBytes map[uint32]map[string]uint64) (positions []protocol.ChainPosition, mapVersion uint64, err error) {
	m := s.getMap()
	positions = make([]protocol.ChainPosition, cmp.Or(len(targets), len(m.Chains)))
	err = s.runParallel(len(positions), positionConcurrency, func(index int) error {
		var target *protocol.ChainPosition
		if targets != nil {
			target = &targets[index]
		}
		answer, address, err := s.servers.fetchPosition(s.tasks.Context(), m, uint32(index), target)
		if err != nil {
			return err
		}
		isMirrored := answer.IsTargetMirrored && answer.Mirror != nil && answer.Mirror.Generation == s.mirror.Generation
		if target != nil && !isMirrored || target == nil && (!answer.IsConfirmed || answer.HasProvisionalSeal) {
			return errUnconfirmed
		}
		positions[index] = answer.Committed
		s.withMutex(func() {
			mapVersion = max(mapVersion, answer.MapVersion)
			if quotaBytes != nil && len(answer.QuotaBytes) > 0 {
				quotaBytes[uint32(index)] = answer.QuotaBytes
			}
		})
		return s.refreshMap(address, answer.MapVersion)
	})
	return positions, mapVersion, err
}

func (s *session) storeCheckpoint(checkpoint layout.Checkpoint) error {
	if err := cmp.Or(s.checkUploadable(), s.storeMap(checkpoint.MapVersion)); err != nil {
		return err
	}
	ctx := s.tasks.Context()
	earlier, err := s.repository.ListAll(ctx, layout.KindCheckpoint.Prefix())
	if err != nil {
		return err
	}
	key := s.newKey(layout.Key{Kind: layout.KindCheckpoint, Number: uint64(checkpoint.Time.UnixMilli())})
	// An earlier one may be from a clock that was ahead.
	for _, entry := range earlier {
		key.Number = max(key.Number, entry.Number+1)
	}
	if err := s.repository.WriteJSON(ctx, key, checkpoint); err != nil {
		return err
	}
	// Of two agents, neither deletes a checkpoint with a higher number than its own, so the last one stays.
	slices.SortStableFunc(earlier, func(a, b repository.Entry) int { return cmp.Compare(b.Number, a.Number) })
	for _, entry := range earlier[min(len(earlier), keptCheckpointCount-1):] {
		if err := s.repository.Delete(ctx, entry.Key); err != nil {
			return err
		}
	}
	return nil
}
