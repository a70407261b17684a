package lookup

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// NewObjectSearch finds the object called name.
func NewObjectSearch(name string) Search {
	return Search{Query: protocol.Query{Kind: protocol.QueryObject, Name: name, Limit: 1}, FromEpoch: 1, IsSufficient: HasEntry, isMissExpected: true}
}

// NewAttemptSearch finds the record of an append or a reservation without a key.
func NewAttemptSearch(write *record.Record) Search {
	return newRequestSearch(write.Name+"/", write.Request, record.Digest{}, func(entry *record.Entry) bool { return isInPrefix(entry, write.Name) && entry.Kind == write.Kind })
}

// NewKeySearch finds the blob or the redirect of key.
func NewKeySearch(prefix string, key record.Digest) Search {
	return newRequestSearch(prefix+"/", record.RequestID{}, key, func(entry *record.Entry) bool { return isInPrefix(entry, prefix) })
}

// NewForwardSearch finds the forward of key at hop.
func NewForwardSearch(prefix string, key record.Digest, hop uint64) Search {
	return newRequestSearch(prefix, record.RequestID{}, record.ComputeForwardKey(key, hop), func(entry *record.Entry) bool {
		return entry.Kind == record.KindRedirect && entry.Name == prefix
	})
}

// newRequestSearch passes name to the index, since any client can use the same key or request ID under its own prefixes.
func newRequestSearch(name string, request record.RequestID, key record.Digest, matches func(*record.Entry) bool) Search {
	return Search{
		Query:     protocol.Query{Kind: protocol.QueryRequest, Name: name, Request: request, Key: key, Limit: protocol.MaxQueryLimit},
		FromEpoch: 1, isMissExpected: true,
		IsSufficient: func(entries []record.Entry) bool {
			for index := range entries {
				if entries[index].Key == key && matches(&entries[index]) {
					return true
				}
			}
			return false
		},
	}
}

func isInPrefix(entry *record.Entry, prefix string) bool {
	entryPrefix, _ := record.SplitFileName(entry.Name)
	return entryPrefix == prefix
}

// Before returns s limited to the logs before endEpoch. Zero is no limit.
func (s Search) Before(endEpoch uint64) Search {
	s.EndEpoch = endEpoch
	return s
}

// ForReader returns s for a client's read, which waits for its turn and expects the record to exist.
func (s Search) ForReader(requester diskqueue.Requester) Search {
	s.Requester, s.isMissExpected = requester, false
	return s
}

// SelectMatch returns the first of entries that is sufficient by itself, or nil.
func (s *Search) SelectMatch(entries []record.Entry) *record.Entry {
	for index := range entries {
		if s.IsSufficient(entries[index : index+1]) {
			return &entries[index]
		}
	}
	return nil
}

func (s *Search) coversEpoch(number uint64) bool {
	return number >= s.FromEpoch && (s.EndEpoch == 0 || number < s.EndEpoch)
}

// isCoveredBy reports whether response has no gap, apart from those to which s lets a waiver apply.
func (s *Search) isCoveredBy(response *protocol.LookupResponse) bool {
	if concernsBytes(s.Kind) && !s.AcceptsUnidentifiedLoss {
		return len(response.Gaps) == 0
	}
	return !hasUnwaivedGap(response)
}

// restrictResponse removes what concerns the logs from EndEpoch on.
func (s *Search) restrictResponse(response *protocol.LookupResponse) {
	if s.EndEpoch == 0 {
		return
	}
	response.Gaps = slices.DeleteFunc(response.Gaps, func(gap protocol.LogRanges) bool { return !s.coversEpoch(gap.Epoch) })
	// A page of a listing keeps its later entries, since they may have displaced earlier ones.
	if s.Kind != protocol.QueryObjects {
		response.Entries = slices.DeleteFunc(response.Entries, func(entry record.Entry) bool { return !s.coversEpoch(entry.Location.Log.Number) })
	}
}
