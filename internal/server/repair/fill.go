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
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	holdingsTimeout = time.Second
	fetchTimeout    = 3 * time.Second
	// packTimeout covers a hard disk that serves others too, or reproduces a chunk of batches from a pack.
	packTimeout = 30 * time.Second
	// fillTimeout exceeds fetchTimeout, so that a hung source is not blamed on the target.
	fillTimeout = 5 * time.Second
)

// fillMode says how urgent a copy is.
type fillMode struct {
	// class is Live for the bounded copies that an epoch change waits for, and otherwise Repair.
	class diskqueue.Class
	// pacer is nil for a copy that somebody waits for.
	pacer *pacer
	// peers are the sources in order of preference. If it is nil, all are equal.
	peers []*topology.Peer
	// readsPacks is true if a source has the range in a pack. avoidsPacks makes a source
	// refuse a range that it has archived meanwhile, which is better copied as a file.
	readsPacks, avoidsPacks bool
}

func (m fillMode) selectTimeout() time.Duration {
	if m.readsPacks {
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
func (r *Repairer) Fill(target protocol.LogRange) (err error) {
	// The index can list a copy that is damaged, or that a restored disk no longer has.
	for unverified := target.Range; !unverified.IsEmpty(); {
		if unverified.Start, err = r.Store.Verify(diskqueue.Live, target.Log, unverified); err != nil {
			return err
		}
	}
	if err := r.fillRanges(target.Log, rangeset.Set{target.Range}, fillMode{class: diskqueue.Live}); err != nil {
		return err
	}
	if gaps := r.Held(target.Log).Gaps(target.Range); len(gaps) > 0 {
		return protocol.Errorf(protocol.DataLost, "no peer of %s supplied range %v of log %v", r.Name, gaps[0], target.Log)
	}
	return nil
}

// AnswerFill is Fill, unless a pack or the metadata of the batch has the one record that request needs.
func (r *Repairer) AnswerFill(request protocol.FillRequest) error {
	if request.Payload != (rangeset.Range{}) && r.Store.HasArchivedRecord(request.Log, request.Range, request.Payload) {
		return nil
	}
	// If the batch is damaged, background repair restores it. If it is lost, each fill would scan its segment in vain.
	if request.NeedsOnlyIndex && r.hasRecords(request.LogRange) {
		return nil
	}
	return r.Fill(request.LogRange)
}

// hasRecords reads back the metadata of one batch, since the index also lists what a lost disk or file had.
func (r *Repairer) hasRecords(target protocol.LogRange) bool {
	stored, err := r.Store.ReadRaw(diskqueue.Live, target.Log, target.Range)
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
	return peer.Control.CallJSON(context.Background(), protocol.TypeFill, request, nil, fillTimeout)
}

// fillRanges copies what it can of ranges, and returns only local failures.
func (r *Repairer) fillRanges(log cluster.EpochID, ranges rangeset.Set, mode fillMode) error {
	if len(ranges.Subtract(r.Held(log))) == 0 {
		return nil
	}
	sourceCount, peers := 0, mode.peers
	if peers == nil {
		peers = r.listSources()
	}
	for _, peer := range peers {
		missing := ranges.Subtract(r.Store.State(log).Indexed)
		var available rangeset.Set
		if len(missing) == 0 || peer.Control.CallJSON(context.Background(), protocol.TypeHoldings, log, &available, holdingsTimeout) != nil {
			continue
		}
		for _, part := range missing.Intersect(available) {
			err := r.copyRange(peer, protocol.LogRange{Log: log, Range: part}, mode)
			if errors.Is(err, errSourceFailed) {
				r.Logger.Warn("repair source failed", "peer", peer.Name, "error", err)
				break
			} else if err != nil {
				return err
			}
		}
		if ranges.Subtract(r.Store.State(log).Indexed).Length() < missing.Length() {
			sourceCount++
		}
	}
	if sourceCount > 1 {
		r.Logger.Debug("log repaired from several sources", "epoch", log.Number)
	}
	for _, damaged := range ranges.Intersect(r.Store.State(log).Damaged) {
		r.restoreRange(protocol.LogRange{Log: log, Range: damaged}, peers, mode)
	}
	return nil
}

// listSources returns the answering peers, starting at a random one to spread the reads.
func (r *Repairer) listSources() []*topology.Peer {
	peers := r.Topology.Snapshot().ListAnsweringPeers()
	first := r.Runtime.Uint64() % uint64(max(len(peers), 1))
	return slices.Concat(peers[first:], peers[:first])
}

// fetchUnverified yields the copies that peers have of a prefix of request.Range. The consumer owns them.
// The copies that their catalogs name come first. A batch that recovery found damaged is in no such
// copy, nor are the batches that an incomplete restore of a pack has collected, so their other files follow.
func fetchUnverified(peers []*topology.Peer, request protocol.FetchRequest, timeout time.Duration) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var answering []*topology.Peer
		for _, peer := range peers {
			body, err := peer.Fetch(request, timeout)
			if err == nil && !yield(body.Bytes) {
				return
			}
			if _, isRefusal := errors.AsType[*protocol.Error](err); err == nil || isRefusal {
				answering = append(answering, peer)
			}
		}
		request.Mode = protocol.FetchCopies
		request.Range.End = min(request.Range.End, request.Range.Start+batch.MaxBytes)
		for _, peer := range answering {
			body, err := peer.Fetch(request, timeout)
			if err != nil {
				continue
			}
			for data := range slices.Chunk(body.Bytes, int(request.Range.Length())) {
				if !yield(data) {
					return
				}
			}
		}
	}
}

// restoreRange tries once to rewrite each damaged segment and pack in a range.
func (r *Repairer) restoreRange(target protocol.LogRange, peers []*topology.Peer, mode fillMode) {
	fetchCopies := func(part rangeset.Range) iter.Seq[[]byte] {
		return func(yield func([]byte) bool) {
			for data := range fetchUnverified(peers, mode.newFetchRequest(target.Log, part), mode.selectTimeout()) {
				r.repairedBytes.Add(uint64(len(data)))
				mode.pacer.waitAfter(uint64(len(data)))
				if !yield(data) {
					return
				}
			}
		}
	}
	for {
		damaged := r.Store.State(target.Log).Damaged.Intersect(rangeset.Set{}.Add(target.Range))
		if len(damaged) == 0 {
			return
		}
		if id, isPack := r.Store.FindPack(target.Log, damaged[0].Start); isPack && !r.copyPack(id, peers) {
			target.Range.Start = id.End
			continue
		}
		if err := r.Store.Restore(mode.class, target.Log, damaged[0], fetchCopies); err != nil {
			r.Logger.Warn("restoring a damaged segment failed", "epoch", target.Log.Number, "range", damaged[0], "error", err)
		} else {
			r.Logger.Info("damaged segment restored", "epoch", target.Log.Number, "range", damaged[0])
		}
		target.Range.Start = r.Store.FindExtentEnd(target.Log, damaged[0].Start)
	}
}
