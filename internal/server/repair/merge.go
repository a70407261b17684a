package repair

import (
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// mergeWindowBytes bounds what MergeFragments has in memory of each file.
const mergeWindowBytes = 2 * batch.MaxBytes

// FragmentSource is a sealed server's part in MergeFragments.
type FragmentSource struct {
	Name      string
	Fragments []protocol.Fragment
	// Corrupt receives the batches that could not be merged, and whose copy on this
	// server is damaged in a way that a torn write does not explain.
	Corrupt rangeset.Set
	// Err receives the failure to fetch a fragment.
	Err error

	// copies has one element per file, from the merge's current offset on.
	copies [][]byte
}

// MergeRequest names the batches that MergeFragments reconstructs.
type MergeRequest struct {
	Log cluster.EpochID
	// Ranges start at batch boundaries, except at UnprovenStarts.
	Ranges  rangeset.Set
	Sources []FragmentSource
	// CorrectsBits allows the correction of a single flipped bit, for a log of which no further copy can appear.
	CorrectsBits bool
	// MayHaveImitations is that of the log. No ambiguous batch is then stored.
	MayHaveImitations bool
	// UnprovenStarts holds the starts of those Ranges that may be inside a batch.
	UnprovenStarts []uint64
}

// MergeResult is what MergeFragments has reconstructed.
type MergeResult struct {
	// Held holds the ranges that this server has stored.
	Held rangeset.Set
	// Ambiguous holds the valid batches that may be part of a payload. See batch.ImitationFilter.
	Ambiguous rangeset.Set
	// Watermark is the highest one in a header with valid metadata, whatever the state of its payloads.
	Watermark uint64
}

// MergeFragments reconstructs batches from their damaged copies. It fails only if it cannot store one.
func (r *Repairer) MergeFragments(request MergeRequest) (merged MergeResult, err error) {
	log, sources := request.Log, request.Sources
	for _, remaining := range request.Ranges {
		filter := batch.ImitationFilter{MayHaveImitations: request.MayHaveImitations}
		if slices.Contains(request.UnprovenStarts, remaining.Start) {
			filter.Advance(rangeset.Range{End: remaining.Start}, false, false)
		}
		for !remaining.IsEmpty() {
			window := rangeset.Range{Start: remaining.Start, End: min(remaining.Start+mergeWindowBytes, remaining.End)}
			platform.RunParallel(r.Runtime, len(sources), len(sources), func(index int) { r.fetchCopies(&sources[index], log, window) })
			// A batch that starts in the last part may end beyond the window, and is left to the next one.
			if window.End < remaining.End {
				window.End -= batch.MaxBytes
			}
			var batches []*batch.Batch
			batches, remaining.Start = request.mergeWindow(window, &filter, &merged)
			for _, run := range splitConsecutive(batches) {
				if err := r.Writer.WriteIntoMargin(run); err != nil {
					return merged, err
				}
				merged.Held = merged.Held.Add(rangeset.Range{Start: run[0].Offset, End: run[len(run)-1].Range().End})
			}
		}
	}
	return merged, nil
}

// mergeWindow returns the batches that start in window and can be merged, and the offset that follows the window's last batch.
// It updates result.Watermark and result.Ambiguous.
func (m MergeRequest) mergeWindow(window rangeset.Range, filter *batch.ImitationFilter, result *MergeResult) (batches []*batch.Batch, offset uint64) {
	log, sources := m.Log, m.Sources
	for offset = window.Start; offset < window.End; {
		copies, length := listCopies(sources, -1), 0
		if len(copies) == 0 {
			filter.Advance(rangeset.Range{Start: offset, End: window.End}, false, false)
			return batches, window.End
		}
		if m.CorrectsBits {
			batch.CorrectFlippedBits(copies, log, offset)
		}
		// The garbage collector frees a merged batch.
		if b, _, err := batch.Merge(copies, log, offset); err == nil {
			length = len(b.Bytes)
			result.Watermark = max(result.Watermark, b.Watermark)
			if filter.IsAmbiguous(offset) {
				result.Ambiguous = result.Ambiguous.Add(b.Range())
			} else {
				batches = append(batches, b)
			}
		} else {
			damage := batch.LocateDamage(copies, log, offset)
			length = damage.Length
			result.Watermark = max(result.Watermark, damage.Watermark)
			markCorruptCopies(sources, damage, offset)
			filter.Advance(rangeset.Range{Start: offset, End: offset + uint64(length)}, damage.HasMetadata(), false)
		}
		for index := range sources {
			sources[index].skipBytes(length)
		}
		offset += uint64(length)
	}
	return batches, offset
}

func markCorruptCopies(sources []FragmentSource, damage batch.Damage, offset uint64) {
	for index := range sources {
		source, others := &sources[index], listCopies(sources, index)
		if slices.ContainsFunc(source.copies, func(data []byte) bool { return damage.IsCorruption(data, others) }) {
			source.Corrupt = source.Corrupt.Add(rangeset.Range{Start: offset, End: offset + uint64(damage.Length)})
		}
	}
}

func listCopies(sources []FragmentSource, excludedIndex int) (copies [][]byte) {
	for index := range sources {
		if index != excludedIndex {
			copies = append(copies, sources[index].copies...)
		}
	}
	return copies
}

// skipBytes advances the copies, and drops those that end.
func (s *FragmentSource) skipBytes(length int) {
	s.copies = slices.DeleteFunc(s.copies, func(data []byte) bool { return len(data) <= length })
	for index := range s.copies {
		s.copies[index] = s.copies[index][length:]
	}
}

func splitConsecutive(batches []*batch.Batch) (runs [][]*batch.Batch) {
	for index, b := range batches {
		if index == 0 || batches[index-1].Range().End != b.Offset {
			runs = append(runs, nil)
		}
		runs[len(runs)-1] = append(runs[len(runs)-1], b)
	}
	return runs
}

// fetchCopies sets source.copies to its fragments in window, with zeros before the start of each.
func (r *Repairer) fetchCopies(source *FragmentSource, log cluster.EpochID, window rangeset.Range) {
	source.copies = nil
	for _, fragment := range source.Fragments {
		needed := fragment.Range.Intersect(window)
		if needed.IsEmpty() || source.Err != nil {
			continue
		}
		data := make([]byte, needed.End-window.Start)
		for start := needed.Start; start < needed.End && source.Err == nil; start += batch.MaxBytes {
			part := protocol.Fragment{Segment: fragment.Segment, Range: rangeset.Range{Start: start, End: min(start+batch.MaxBytes, needed.End)}}
			source.Err = r.fetchFragment(source.Name, log, part, data[start-window.Start:])
		}
		if source.Err == nil {
			source.copies = append(source.copies, data)
		}
	}
}

func (r *Repairer) fetchFragment(name string, log cluster.EpochID, part protocol.Fragment, destination []byte) error {
	request := protocol.FetchRequest{LogRange: protocol.LogRange{Log: log, Range: part.Range}, Mode: protocol.FetchFragment, Segment: part.Segment}
	body, err := r.fetchFromServer(name, request)
	if err != nil {
		return fmt.Errorf("fetch range %v of log %v from %s: %w", part.Range, log, name, err)
	}
	defer body.Release()
	copy(destination, body.Bytes)
	return nil
}

// AdoptCorrupt makes the server called name index its damaged copies of target, so that it serves their intact blocks.
func (r *Repairer) AdoptCorrupt(name string, target protocol.LogRange) error {
	body, err := r.fetchFromServer(name, protocol.FetchRequest{LogRange: target, Mode: protocol.FetchAdopt})
	body.Release()
	return err
}

// fetchFromServer is Peer.Fetch for any server of the chain, this one included.
func (r *Repairer) fetchFromServer(name string, request protocol.FetchRequest) (*buffer.Buffer, error) {
	if name == r.Name {
		return r.answerFetch(diskqueue.Requester{Class: diskqueue.Live}, request)
	}
	peer := r.Topology.Snapshot().FindPeer(name)
	if peer == nil {
		return nil, fmt.Errorf("server %q is not in the cluster map", name)
	}
	return peer.Fetch(request, fetchTimeout)
}
