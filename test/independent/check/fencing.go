package check

import (
	"time"

	"github.com/rivenmoor/chainstore/test/independent/history"
)

// checkFencing requires that a request gets no answer but a refusal if it was sent
// after a newer epoch than its own was known to be committed.
func (x *index) checkFencing(verdict *Verdict) {
	// firstSeen holds, by chain and epoch, the earliest response that showed the epoch.
	firstSeen := map[int]map[uint64]time.Time{}
	for _, operation := range x.Operations {
		chain, epoch := findCommittedEpoch(operation)
		if firstSeen[chain] == nil {
			firstSeen[chain] = map[uint64]time.Time{}
		}
		if _, isSeen := firstSeen[chain][epoch]; !isSeen {
			firstSeen[chain][epoch] = operation.End
		}
	}
	for _, request := range x.Operations {
		if request.Kind == history.EpochReport || request.Epoch == 0 || request.Outcome == history.Unavailable {
			continue
		}
		for epoch, seen := range firstSeen[request.Chain] {
			if epoch > request.Epoch && x.isBefore(seen, request.Start) {
				verdict.require(request.Outcome == history.WrongEpoch, "chain=%d answered in epoch=%d after epoch=%d: %v", request.Chain, request.Epoch, epoch, request)
				break
			}
		}
	}
}

// findCommittedEpoch returns the epoch that the response to operation shows, or epoch 0.
func findCommittedEpoch(operation *history.Operation) (chain int, epoch uint64) {
	if operation.Kind == history.EpochReport {
		return operation.Chain, operation.Epoch
	}
	return operation.Receipt.ParseOrigin()
}
