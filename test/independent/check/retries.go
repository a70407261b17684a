package check

import (
	"slices"

	"github.com/rivenmoor/chainstore/test/independent/history"
	"github.com/rivenmoor/chainstore/test/independent/payload"
)

// checkRetries requires one receipt and one stored blob for each key and each pinned append.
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
	for _, attempts := range groups {
		chunks := x.listChunks(attempts)
		verdict.require(len(chunks) <= 1, "%d blobs are stored for %v", len(chunks), attempts)
	}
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
