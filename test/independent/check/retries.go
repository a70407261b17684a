package check

import (
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/test/independent/history"
	"github.com/rivenmoor/chainstore/test/independent/payload"
)

// checkRetries requires one receipt and one stored blob for each key and each pinned
// append, unless a fault may have hidden the first copy from an attempt.
func (x *index) checkRetries(verdict *Verdict) {
	var groups []operations
	for _, operation := range x.byKind[history.Append] {
		if operation.Key == "" && operation.IsPinned {
			groups = append(groups, operations{operation})
		}
	}
	for _, attempts := range x.groupByKey() {
		groups = append(groups, attempts)
		x.checkKey(verdict, attempts)
	}
	excusedCount := 0
	for _, attempts := range groups {
		chunks := x.listChunks(attempts)
		isExcused := len(chunks) > 1 && slices.ContainsFunc(attempts, x.mayMissRecords)
		if isExcused {
			excusedCount++
		}
		verdict.require(len(chunks) <= 1 || isExcused, "%d blobs are stored for %v", len(chunks), attempts)
	}
	verdict.Note = fmt.Sprintf("excused_duplicates=%d", excusedCount)
}

type scopedKey struct{ prefix, key string }

func (x *index) groupByKey() map[scopedKey]operations {
	attemptsByKey := map[scopedKey]operations{}
	for _, operation := range x.byKind[history.Append] {
		if operation.Key != "" {
			key := scopedKey{operation.Name, operation.Key}
			attemptsByKey[key] = append(attemptsByKey[key], operation)
		}
	}
	return attemptsByKey
}

// checkKey requires that one receipt stands for one payload, and that only other bytes are refused.
func (x *index) checkKey(verdict *Verdict, attempts operations) {
	acknowledged := filterByOutcome(attempts, history.OK)
	for index, later := range acknowledged {
		for _, earlier := range acknowledged[:index] {
			verdict.require(earlier.Receipt != later.Receipt || earlier.Payload == later.Payload,
				"other bytes got the key's receipt: %v after %v", later, earlier)
		}
	}
	chunks := x.listChunks(attempts)
	for _, refused := range filterByOutcome(attempts, history.InvalidArgument) {
		hasConflict := slices.ContainsFunc(chunks, func(chunk *history.Operation) bool { return chunk.Payload != refused.Payload })
		verdict.require(hasConflict, "the append was refused although its key holds no other bytes: %v", refused)
	}
}

// listChunks returns the stored chunks that have the payload of any of attempts.
func (x *index) listChunks(attempts operations) operations {
	var chunks operations
	isListed := map[payload.Payload]bool{}
	for _, attempt := range attempts {
		if !isListed[attempt.Payload] {
			chunks = append(chunks, x.chunksByPayload[attempt.Payload]...)
		}
		isListed[attempt.Payload] = true
	}
	return chunks
}

// mayMissRecords reports whether attempt overlaps a fault that can leave a seal
// provisional, or the time in which the chain recovers from it.
func (x *index) mayMissRecords(attempt *history.Operation) bool {
	return slices.ContainsFunc(x.Faults, func(fault *history.Fault) bool {
		return fault.HidesRecords && !x.isBefore(attempt.End, fault.Start) && !x.isBefore(fault.End.Add(resumeTimeout), attempt.Start)
	})
}
