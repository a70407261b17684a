package restore

import (
	"iter"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// restorer rewrites one locked extent.
type restorer struct {
	service *Service
	view    extent.View
	fetch   Fetch
	scanner *segment.Scanner
	// fetchLocal, unless nil, yields the copies that count as stored already. They precede those of fetch.
	fetchLocal Fetch
	// fetchRecords, unless nil, describes the batches whose metadata is damaged in every copy.
	fetchRecords FetchRecords
	// hasFetchedBatch and hasFetchedPart are true once fetch has supplied a valid batch, or a valid
	// part of a damaged one, that was not stored.
	hasFetchedBatch, hasFetchedPart bool
	// undecodable holds the spans whose entries came from fetchRecords.
	undecodable rangeset.Set
	// fetched holds the latest batches from peers, so that canRepairAny costs no transfer.
	fetched []segment.Span
	// hasMerged is true once a batch was assembled from several damaged copies.
	hasMerged bool
	// builder indexes the new file. It is nil for a pack, and if the metadata of some batch is unavailable.
	builder *index.Builder
	// remaining holds the ranges that are damaged in the new file.
	remaining rangeset.Set
}

// newRestorer returns a restorer that searches the unused local files after fetch. The caller closes its scanner.
func (s *Service) newRestorer(view extent.View, fetch Fetch) *restorer {
	return &restorer{service: s, view: view, fetch: s.addUnusedSegments(fetch, view.Segment), scanner: segment.NewScanner(view.Slice)}
}

func fetchNothing(rangeset.Range) iter.Seq[[]byte] { return func(func([]byte) bool) {} }

// refreshView returns the present state of the extent.
func (r *restorer) refreshView() extent.View { return r.service.config.Extents.View(r.view.Extent) }

// obtainSpans returns consecutive spans that start at offset: intact ones, or one
// for which no valid copy exists. That has the valid blocks of all copies, if its records are known.
func (r *restorer) obtainSpans(offset uint64) []segment.Span {
	if len(r.fetched) > 0 && r.fetched[0].Start == offset {
		return r.fetched
	}
	local := r.scanner.Scan(offset, min(offset+extent.TransferBytes, r.view.End))
	if local.IsIntact {
		return []segment.Span{local}
	}
	log := r.view.Segment.Log
	copies := [][]byte{r.scanner.Peek(offset, int(min(local.Length(), batch.MaxBytes)))}
	collectCopies := func(fetch Fetch) (isValid bool) {
		for data := range fetch(local.Range) {
			copies = append(copies, data[:min(uint64(len(data)), local.Length())])
			if spans, isMerged := decodeCopies(copies, log, offset); len(spans) > 0 {
				r.fetched = spans
				r.hasMerged = r.hasMerged || isMerged
				return true
			}
		}
		return false
	}
	if r.fetchLocal != nil && collectCopies(r.fetchLocal) {
		return r.fetched
	}
	storedCount := len(copies)
	if collectCopies(r.fetch) {
		r.hasFetchedBatch = true
		return r.fetched
	}
	if len(copies) == 1 {
		return []segment.Span{r.extendToBoundary(local)}
	}
	// The damage ends where any copy has the next batch.
	for _, data := range copies {
		for skipped := uint64(batch.Alignment); local.Batch == nil && skipped < min(local.Length(), uint64(len(data))); skipped += batch.Alignment {
			if _, err := batch.PeekLength(data[skipped:], log, offset+skipped); err == nil {
				local.End = offset + skipped
			}
		}
	}
	local = r.extendToBoundary(local)
	merged := r.mergePartially(local.Range, copies, storedCount)
	if merged == nil {
		return []segment.Span{{Range: local.Range}}
	}
	r.fetched = []segment.Span{{Range: merged.Range(), Batch: merged}}
	return r.fetched
}

// mergePartially returns the first batch of damaged with the valid blocks of all copies, or nil if its
// records are unknown. The first storedCount copies are stored already.
func (r *restorer) mergePartially(damaged rangeset.Range, copies [][]byte, storedCount int) *batch.Batch {
	log := r.view.Segment.Log
	merged, err := batch.MergeMetadata(copies, log, damaged.Start)
	if err == nil && merged.Range().End <= r.view.End {
		_, err := batch.MergeMetadata(copies[:storedCount], log, damaged.Start)
		r.hasFetchedPart = r.hasFetchedPart || err != nil
	} else if merged = r.describeUndecodable(damaged, copies); merged == nil {
		return nil
	}
	invalidCount := merged.MergeBlocks(copies[:storedCount])
	if merged.MergeBlocks(copies) < invalidCount {
		r.hasFetchedPart = true
	}
	return merged
}

// describeUndecodable returns the first batches of damaged with the entries of an index, or nil if none has them.
func (r *restorer) describeUndecodable(damaged rangeset.Range, copies [][]byte) *batch.Batch {
	if r.fetchRecords == nil {
		return nil
	}
	damaged.End = min(damaged.End, damaged.Start+batch.MaxBytes)
	list := r.fetchRecords(damaged)
	damaged.End = min(damaged.End, list.End)
	if cut := slices.IndexFunc(list.Entries, func(entry record.Entry) bool { return entry.Location.Batch.End > damaged.End }); cut >= 0 {
		damaged.End = min(damaged.End, list.Entries[cut].Location.Batch.Start)
		list.Entries = list.Entries[:cut]
	}
	if !list.IsKnown || damaged.IsEmpty() {
		return nil
	}
	b, err := batch.NewUndecodable(copies, r.view.Segment.Log, damaged.Start, int(damaged.Length()), list.Entries)
	if err != nil {
		return nil
	}
	r.undecodable = r.undecodable.Add(damaged)
	return b
}

// decodeCopies returns the valid batches at the start of the last copy, or else the
// first batch if it can be merged from all copies.
func decodeCopies(copies [][]byte, log cluster.EpochID, offset uint64) (spans []segment.Span, isMerged bool) {
	for data := copies[len(copies)-1]; len(data) > 0; {
		b, err := batch.Decode(data, log, offset)
		if err != nil {
			break
		}
		spans = append(spans, segment.Span{Range: b.Range(), Batch: b, IsIntact: true})
		data = data[len(b.Bytes):]
		offset = b.Range().End
	}
	if len(spans) == 0 {
		// The garbage collector frees the merged batch.
		if b, _, err := batch.Merge(copies, log, offset); err == nil {
			return []segment.Span{{Range: b.Range(), Batch: b, IsIntact: true}}, true
		}
	}
	return spans, false
}

// extendToBoundary returns damaged, which ends where a copy has a header or the scan has stopped, up to the next batch.
func (r *restorer) extendToBoundary(damaged segment.Span) segment.Span {
	if damaged.Batch == nil {
		damaged.End = r.scanner.FindBoundary(damaged.End)
	}
	return damaged
}

// canRepairAny reports whether a new file would have more than the present one, or be on a usable disk instead of a failed one.
func (r *restorer) canRepairAny(damage rangeset.Set) bool {
	var unavailable rangeset.Set
	hasAllMetadata := true
	for _, damaged := range damage {
		for offset := damaged.Start; offset < damaged.End; {
			for _, found := range r.obtainSpans(offset) {
				// A pack is replaced only as a whole, so its other batches are no reason to copy it.
				isMovable := !r.view.IsPack && (found.IsIntact || found.Batch != nil && !r.view.Segment.Disk.IsUsable())
				if isMovable || r.hasFetchedBatch || r.hasFetchedPart {
					return true
				}
				if !found.IsIntact {
					unavailable = unavailable.Add(found.Range)
				}
				hasAllMetadata = hasAllMetadata && found.Batch != nil
				offset = found.End
			}
		}
	}
	current := r.refreshView()
	if !current.IsPack {
		return current.NeedsRestoredIndex && hasAllMetadata && len(r.undecodable) == 0
	}
	if current.LatestAttempt == nil && len(unavailable) > 0 && current.IsIndexLost() {
		r.service.config.Extents.SetAttempt(current.Extent, &extent.Attempt{Damaged: unavailable})
	} else {
		r.service.setUnverified(current, unavailable)
	}
	return len(unavailable) == 0
}
