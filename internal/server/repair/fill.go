package repair

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	holdingsTimeout = time.Second
	fetchTimeout    = 3 * time.Second
	// packTimeout covers a hard disk that serves others too, or reproduces a chunk of batches from a pack.
	packTimeout = 30 * time.Second
	// fillTimeout exceeds fetchTimeout, so that a hung source is not blamed on the target.
	fillTimeout      = 5 * time.Second
	fillPollInterval = 50 * time.Millisecond
)

// fillMode says how urgent a copy is.
type fillMode struct {
	// class is Live for the bounded copies that an epoch change waits for, and otherwise Repair.
	class diskqueue.Class
	// pacer is nil for a copy that somebody waits for.
	pacer *pacer
	// sources are in order of preference. Nil means the answering peers.
	sources []Source
	// readsPacks is true if a source has the range in a pack. avoidsPacks makes a source
	// refuse a range that it has archived meanwhile, which is better copied as a file.
	readsPacks, avoidsPacks bool
	// waitsForLastSource gives packTimeout to a source after which no other has the missing bytes, which
	// isLastSource marks. Asking that one again would only lengthen the queue of its disk.
	waitsForLastSource, isLastSource bool
	// isForReceipt leaves most of the margin to epoch changes.
	isForReceipt bool
	// onSourceFailure, unless nil, receives each source that did not supply batches that it offered.
	onSourceFailure func(source Source)
	// onFetchError, unless nil, receives each failure to fetch an unverified copy.
	onFetchError func(source Source, request protocol.FetchRequest, err error)
}

func (m fillMode) selectTimeout() time.Duration {
	if m.readsPacks || m.isLastSource {
		return packTimeout
	}
	return fetchTimeout
}

func (m fillMode) selectChunkBytes() uint64 {
	if m.readsPacks {
		return archivedChunkBytes
	}
	return m.pacer.selectChunkBytes()
}

func (m fillMode) newFetchRequest(log cluster.EpochID, r rangeset.Range) protocol.FetchRequest {
	return protocol.FetchRequest{
		LogRange: protocol.LogRange{Log: log, Range: r}, Mode: protocol.FetchRaw, IsUrgent: m.class == diskqueue.Live, AvoidsPacks: m.avoidsPacks,
	}
}

// Fill makes this server hold a range of whole batches, without pacing. It moves
// no watermark and is allowed while sealed or full. DataLost means that the
// peers did not supply the range; any other error is local. It reads an existing copy back.
func (r *Repairer) Fill(target protocol.LogRange) error {
	return r.fillTarget(target, fillMode{class: diskqueue.Live})
}

func (r *Repairer) fillTarget(target protocol.LogRange, mode fillMode) (err error) {
	// The index can list a copy that is damaged, or that a restored disk no longer has.
	for unverified := target.Range; !unverified.IsEmpty(); {
		if unverified.Start, err = r.Reader.Verify(diskqueue.Live, target.Log, unverified); err != nil {
			return err
		}
	}
	if err := r.fillRanges(target.Log, rangeset.Set{target.Range}, mode); err != nil {
		return err
	}
	if gaps := r.Held(target.Log).Gaps(target.Range); len(gaps) > 0 {
		return protocol.Errorf(protocol.DataLost, "no peer of %s supplied range %v of log %v", r.Name, gaps[0], target.Log)
	}
	return nil
}

// AnswerFill is Fill, unless a pack, the metadata of the batch or an index file has the one record that request needs.
func (r *Repairer) AnswerFill(request protocol.FillRequest) (err error) {
	defer func() {
		if errors.Is(err, storage.ErrNoSpace) {
			err = protocol.Errorf(protocol.NoSpace, "%s: %v", r.Name, err)
		}
	}()
	if request.Payload != (rangeset.Range{}) && r.Reader.HasArchivedRecord(request.Log, request.Range, request.Payload) {
		return nil
	}
	// If the batch is damaged, background repair restores it. If it is lost, each fill would scan its segment in vain.
	if request.NeedsOnlyIndex && r.hasRecords(request.LogRange) {
		return nil
	}
	if !request.IsForReceipt {
		return r.fillForSeal(request.LogRange)
	}
	if r.Reader.HasSupplementedBatch(request.Log, request.Range) {
		return nil
	}
	err = r.fillTarget(request.LogRange, fillMode{class: diskqueue.Live, waitsForLastSource: true, isForReceipt: true})
	if request.NeedsOnlyIndex && errors.Is(err, protocol.DataLost) && r.hasIndexedRecords(request.LogRange) {
		return nil
	}
	return err
}

// hasIndexedRecords reads back the records of one batch from the index file of its segment. No other copy of them
// remains if the metadata of the batch is lost on every server.
func (r *Repairer) hasIndexedRecords(target protocol.LogRange) bool {
	if _, isPack := r.Inventory.FindPack(target.Log, target.Range.Start); isPack {
		return false
	}
	entries, end, isKnown := r.Reader.ListRecords(target.Log, target.Range)
	return isKnown && len(entries) > 0 && end >= target.Range.End
}

// hasRecords reads back the metadata of one batch, since the index also lists what a lost disk or file had.
func (r *Repairer) hasRecords(target protocol.LogRange) bool {
	stored, err := r.Reader.ReadRaw(diskqueue.Live, target.Log, target.Range)
	if err != nil {
		return false
	}
	defer stored.Release()
	_, err = batch.DecodeMetadata(stored.Bytes, target.Log, target.Range.Start)
	return err == nil
}

// FillServer runs Fill on the server called name.
func (r *Repairer) FillServer(name string, target protocol.LogRange) error {
	return r.RequestFill(name, protocol.FillRequest{LogRange: target})
}

// RequestFill runs AnswerFill on the server called name.
func (r *Repairer) RequestFill(name string, request protocol.FillRequest) error {
	if name == r.Name {
		return r.AnswerFill(request)
	}
	peer := r.Topology.Snapshot().FindPeer(name)
	if peer == nil {
		return fmt.Errorf("server %q is not in the cluster map", name)
	}
	timeout := fillTimeout
	if request.IsForReceipt {
		timeout += packTimeout
	}
	return peer.Control.CallJSON(context.Background(), protocol.TypeFill, request, nil, timeout)
}

// fillRanges copies what it can of ranges, and returns only local failures.
func (r *Repairer) fillRanges(log cluster.EpochID, ranges rangeset.Set, mode fillMode) error {
	if len(ranges.Subtract(r.Held(log))) == 0 {
		return nil
	}
	sourceCount, sources := 0, mode.sources
	if sources == nil {
		sources = r.listPeerSources()
	}
	for index, source := range sources {
		missing := ranges.Subtract(r.Inventory.State(log).Indexed)
		if len(missing) == 0 {
			continue
		}
		parts := missing.Intersect(source.ListHoldings(log))
		mode.isLastSource = mode.waitsForLastSource && len(parts) > 0 && !slices.ContainsFunc(sources[index+1:], func(later Source) bool {
			return len(parts.Subtract(later.ListHoldings(log))) == 0
		})
		for _, part := range parts {
			err := r.copyRange(source, protocol.LogRange{Log: log, Range: part}, mode)
			if errors.Is(err, errSourceFailed) {
				r.Logger.Warn("repair source failed", "peer", source.Name(), "error", err)
				if mode.onSourceFailure != nil {
					mode.onSourceFailure(source)
				}
				break
			} else if err != nil {
				return err
			}
		}
		if ranges.Subtract(r.Inventory.State(log).Indexed).Length() < missing.Length() {
			sourceCount++
		}
	}
	if sourceCount > 1 {
		r.Logger.Debug("log repaired from several sources", "epoch", log.Number)
	}
	// It has logged each failure, which concerns only one extent. A receipt need not wait for a full member.
	if err := r.restoreRanges(log, ranges, sources, mode); mode.isForReceipt && errors.Is(err, storage.ErrNoSpace) {
		return err
	}
	return nil
}

// fetchUnverified yields the copies that sources have of a prefix of request.Range. The consumer owns them.
// The copies that their catalogs name come first. A batch that recovery found damaged is in no such
// copy, nor are the batches that an incomplete restore of a pack has collected, so their other files follow.
func fetchUnverified(sources []Source, request protocol.FetchRequest, mode fillMode) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		reportError := func(source Source, err error) {
			if err != nil && mode.onFetchError != nil {
				mode.onFetchError(source, request, err)
			}
		}
		var answering []Source
		for _, source := range sources {
			body, err := source.StartLogFetch(request).Wait(mode.selectTimeout())
			reportError(source, err)
			if err == nil && !yield(body.Bytes) {
				return
			}
			if _, isRefusal := errors.AsType[*protocol.Error](err); err == nil || isRefusal {
				answering = append(answering, source)
			}
		}
		request.Mode = protocol.FetchCopies
		request.Range.End = min(request.Range.End, request.Range.Start+batch.MaxBytes)
		for _, source := range answering {
			copies, err := fetchAllCopies(source, request, mode.selectTimeout())
			reportError(source, err)
			for _, data := range copies {
				if !yield(data) {
					return
				}
			}
		}
	}
}

// fetchAllCopies sends request, whose mode is FetchCopies. It fetches the range in halves if the copies exceed a frame.
func fetchAllCopies(source Source, request protocol.FetchRequest, timeout time.Duration) ([][]byte, error) {
	body, err := source.StartLogFetch(request).Wait(timeout)
	if err == nil {
		return slices.Collect(slices.Chunk(body.Bytes, int(request.Range.Length()))), nil
	}
	middle := request.Range.Start + request.Range.Length()/2/batch.Alignment*batch.Alignment
	if !errors.Is(err, protocol.TooLarge) || middle == request.Range.Start {
		return nil, err
	}
	first, second := request, request
	first.Range.End, second.Range.Start = middle, middle
	prefixes, err := fetchAllCopies(source, first, timeout)
	if err != nil || len(prefixes) == 0 {
		return nil, err
	}
	suffixes, err := fetchAllCopies(source, second, timeout)
	if err != nil || len(suffixes) == 0 {
		return prefixes, err
	}
	// A file may have only one half. The consumer merges by block, so the halves of different files may be joined.
	copies := make([][]byte, max(len(prefixes), len(suffixes)))
	for index := range copies {
		copies[index] = slices.Concat(prefixes[index%len(prefixes)], suffixes[index%len(suffixes)])
	}
	return copies, nil
}

// newFetch returns a paced Fetch of the copies that sources have of log.
func (r *Repairer) newFetch(log cluster.EpochID, sources []Source, mode fillMode) storage.Fetch {
	return func(part rangeset.Range) iter.Seq[[]byte] {
		return func(yield func([]byte) bool) {
			for data := range fetchUnverified(sources, mode.newFetchRequest(log, part), mode) {
				r.repairedBytes.Add(uint64(len(data)))
				r.speed.recordBytes(uint64(len(data)))
				// The length of the copy was not known before its request.
				mode.pacer.waitForTurn(uint64(len(data)))
				if !yield(data) {
					return
				}
			}
		}
	}
}

// restoreRanges tries once to rewrite each damaged segment and pack in ranges. It returns the
// failures that kept it from storing what sources have.
func (r *Repairer) restoreRanges(log cluster.EpochID, ranges rangeset.Set, sources []Source, mode fillMode) (failures error) {
	for {
		damaged := r.Inventory.State(log).Damaged.Intersect(ranges)
		if len(damaged) == 0 {
			return failures
		}
		if id, isPack := r.Inventory.FindPack(log, damaged[0].Start); isPack && !r.copyPack(id, sources, mode.pacer) {
			if !r.Held(id.Log).Contains(id.Range) {
				failures = errors.Join(failures, fmt.Errorf("the copy of %v was interrupted", id))
			}
			ranges = ranges.Subtract(rangeset.Set{{End: id.End}})
			continue
		}
		err := r.Restorer.Restore(mode.class, log, damaged[0], r.newFetch(log, sources, mode))
		if err != nil {
			r.Logger.Warn("restoring a damaged segment failed", "epoch", log.Number, "range", damaged[0], "error", err)
		} else {
			r.Logger.Info("damaged segment restored", "epoch", log.Number, "range", damaged[0])
		}
		if !errors.Is(err, storage.ErrNoValidCopy) {
			failures = errors.Join(failures, err)
		}
		ranges = ranges.Subtract(rangeset.Set{{End: r.Inventory.FindExtentEnd(log, damaged[0].Start)}})
	}
}
