package lookup

import (
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// lossStepDuration bounds the work of one LossRequest, apart from its last batch.
const lossStepDuration = time.Second

// ListLosses examines the visible log ranges that this server lacks, from cursor on,
// for about lossStepDuration. watermark bounds the log of history's latest epoch.
func (f *Finder) ListLosses(history *cluster.History, watermark uint64, cursor protocol.LogPosition) (protocol.LossResponse, error) {
	response := protocol.LossResponse{}
	cursor.Epoch = max(cursor.Epoch, 1)
	for start := f.Runtime.Now(); cursor.Epoch <= history.Length() && f.Runtime.Now().Sub(start) < lossStepDuration; {
		log := history.FindID(cursor.Epoch)
		state, length := f.Store.State(log), history.VisibleLength(log, watermark)
		gaps := state.Indexed.Subtract(state.Damaged).Gaps(rangeset.Range{Start: min(cursor.Offset, length), End: length})
		if len(gaps) == 0 {
			cursor = protocol.LogPosition{Epoch: cursor.Epoch + 1}
			continue
		}
		if err := f.checkMirrorLacks(history, []protocol.LogRanges{{Epoch: cursor.Epoch, Ranges: gaps[:1]}}, false); err != nil {
			return protocol.LossResponse{}, err
		}
		entries, end, isKnown := f.Store.ListRecords(log, gaps[0])
		if err := f.Store.CheckReadable(log, rangeset.Range{Start: gaps[0].Start, End: end}); err != nil {
			return protocol.LossResponse{}, protocol.Errorf(protocol.Unavailable, "range %v of the log of epoch %d may be intact: %v", gaps[0], cursor.Epoch, err)
		}
		if !isKnown {
			records, isComplete, err := f.listLostRuns(history, watermark, protocol.LogRange{Log: log, Range: rangeset.Range{Start: gaps[0].Start, End: end}})
			if err != nil {
				return protocol.LossResponse{}, protocol.Errorf(protocol.Unavailable, "range %v of the log of epoch %d may be intact: %v", gaps[0], cursor.Epoch, err)
			}
			response.Records, isKnown = append(response.Records, records...), isComplete
		}
		if !isKnown {
			response.Unidentified = append(response.Unidentified, protocol.LogRanges{Epoch: cursor.Epoch, Ranges: rangeset.Set{{Start: gaps[0].Start, End: end}}})
		}
		for index := range entries {
			entry := &entries[index]
			// A request that has used its time ends at the next batch boundary.
			if batchStart := entry.Location.Batch.Start; index > 0 && batchStart > entries[index-1].Location.Batch.Start && f.Runtime.Now().Sub(start) >= lossStepDuration {
				end = batchStart
				break
			}
			lost, err := f.listLostRanges(entry)
			if err != nil {
				return protocol.LossResponse{}, err
			}
			if len(lost) > 0 {
				response.Records = append(response.Records, protocol.LostRecord{Name: entry.Name, IsManifest: entry.Kind == record.KindObject, Ranges: lost})
			}
		}
		cursor.Offset = end
	}
	response.Next, response.IsDone = cursor, cursor.Epoch > history.Length()
	return response, nil
}

// listLostRuns is Store.ListLostRuns without the runs that a peer can read.
func (f *Finder) listLostRuns(history *cluster.History, watermark uint64, target protocol.LogRange) (lost []protocol.LostRecord, isComplete bool, err error) {
	records, isComplete, err := f.Store.ListLostRuns(target.Log, target.Range)
	for _, candidate := range records {
		query := protocol.Query{Kind: protocol.QueryChunks, Name: candidate.Name, Range: candidate.Ranges[0], Limit: 1}
		if candidate.IsManifest {
			query = NewObjectSearch(candidate.Name).Query
		}
		request := protocol.LookupRequest{Epoch: history.Latest().ID(), FromEpoch: target.Log.Number, Watermark: watermark, Query: query}
		answerCount, isFound := 0, false
		for response, lossErr := range f.queryServers(protocol.LookupResponse{}, nil, request) {
			answerCount++
			isFound = isFound || lossErr == nil && len(response.Entries) > 0
		}
		if isFound {
			continue
		}
		if answerCount <= len(f.Topology.Snapshot().Peers) {
			return nil, false, fmt.Errorf("a peer did not answer the lookup of %q", candidate.Name)
		}
		lost = append(lost, candidate)
	}
	return lost, isComplete, err
}

// listLostRanges returns the file ranges of entry's blocks that are lost on every server.
func (f *Finder) listLostRanges(entry *record.Entry) (ranges rangeset.Set, err error) {
	err = f.scanPayload(entry, func(part rangeset.Range, _ []byte, lost *lostBlockError) error {
		if lost != nil {
			ranges = ranges.Add(rangeset.Range{Start: entry.Offset + part.Start, End: entry.Offset + part.End})
		}
		return nil
	})
	return ranges, err
}
