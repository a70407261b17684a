package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func (s *Session) requestWaivers(ctx context.Context, chain *cluster.Chain, request protocol.WaiveRequest) error {
	servers := chain.UsableServers()
	return callInParallel(servers, func(index int) error {
		return s.callServer(ctx, servers[index].Address, protocol.TypeWaive, request, nil)
	})
}

// WaiveLosses follows the commit of a plan of PlanDeclareRangesLost. It waits until the servers of the chain agree on the
// unidentified losses in the declared ranges, and has those waived in a new epoch. It returns a description of each.
func (s *Session) WaiveLosses(ctx context.Context, plan *Plan, chainID uint32, timeout time.Duration, reportProgress func(pending string)) (effects []string, err error) {
	var requested []cluster.UnidentifiedLoss
	var acceptedEpoch cluster.EpochID
	var refusal error
	waiting := &Plan{watchedChains: []uint32{chainID}, describePending: func(snapshot Snapshot) string {
		chain := &snapshot.Map.Chains[chainID]
		if plan.Next != nil && snapshot.Map.Version < plan.Next.Version {
			return fmt.Sprintf("no server of chain %d has cluster map version %d", chainID, plan.Next.Version)
		}
		request, pending := snapshot.PlanWaivers(chain)
		if len(request.Losses) == 0 {
			return pending
		}
		// The operator has agreed to the first digests only.
		if requested != nil && !slices.Equal(request.Losses, requested) {
			refusal = refusef("the losses of chain %d changed while they were being waived: repeat the command", chainID)
			return ""
		}
		requested = request.Losses
		if request.Epoch != acceptedEpoch {
			err := s.requestWaivers(ctx, chain, request)
			if errors.Is(err, protocol.TooLarge) {
				refusal = err
				return ""
			}
			if err != nil {
				return err.Error()
			}
			acceptedEpoch = request.Epoch
		}
		return fmt.Sprintf("chain %d has not started an epoch with the waiver", chainID)
	}}
	if err := errors.Join(s.WaitUntilComplete(ctx, waiting, timeout, reportProgress), refusal); err != nil {
		return nil, err
	}
	for _, loss := range requested {
		effects = append(effects, fmt.Sprintf("%v of chain %d is waived, except for its %d known names, keys and request IDs: its other names and keys count as absent, and can be written again",
			loss, chainID, loss.CountKnownNames()))
	}
	return effects, nil
}

// PlanWaivers returns the request that every server of chain needs. It has no losses if none needs a
// waiver, or if the servers do not agree on them yet. pending then says what they have yet to do.
func (s Snapshot) PlanWaivers(chain *cluster.Chain) (request protocol.WaiveRequest, pending string) {
	if len(chain.LostRanges) == 0 {
		return request, ""
	}
	var statuses []*protocol.ServerStatus
	epoch := s.findLatestProjection(chain).ID()
	for _, server := range chain.UsableServers() {
		if err := s.checkHeard(server); err != nil {
			return request, protocol.AsError(err).Message
		}
		status := s.Statuses[server.Name]
		if status.MapVersion < s.Map.Version || status.Projection.ID() != epoch || status.MissingBytes == nil {
			return request, fmt.Sprintf("%s lacks the latest cluster map or epoch, or is checking its files", server.Name)
		}
		statuses = append(statuses, status)
	}
	unwaived := protocol.ListUnwaivedLosses(statuses)
	for index, losses := range unwaived {
		for _, loss := range losses {
			if !loss.IsSettled {
				return request, fmt.Sprintf("%s has not salvaged %v", statuses[index].Name, loss.UnidentifiedLoss)
			}
		}
	}
	for index, losses := range unwaived {
		if !slices.Equal(losses, unwaived[0]) {
			return request, fmt.Sprintf("%s and %s know different records of the lost ranges; if only one of them has archive disks, replace the other",
				statuses[0].Name, statuses[index].Name)
		}
	}
	for _, loss := range unwaived[0] {
		request.Losses = append(request.Losses, loss.UnidentifiedLoss)
	}
	request.Epoch = epoch
	return request, ""
}
