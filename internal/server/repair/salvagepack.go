package repair

import (
	"context"
	"errors"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// repairDeclaredPacks copies what the peers have of the damaged packs in the declared ranges: blocks, indexes and catalog rows.
func (a *salvageAttempt) repairDeclaredPacks() {
	for _, id := range a.Salvager.ListDamagedPacks(a.log, a.declared) {
		fetcher := &packFetcher{Repairer: a.Repairer, id: id, sources: a.listPackSources(id)}
		if !fetcher.repairDeclaredPack() {
			a.hasFailedPack = true
		}
	}
	for _, partial := range a.Inventory.State(a.log).PartialPacks {
		if !slices.ContainsFunc(a.declared, partial.Overlaps) {
			continue
		}
		if err := a.copyRows(pack.ID{Log: a.log, Range: partial.Range}); err != nil {
			a.Logger.Warn("copying the peers' rows of a partial pack failed", "epoch", a.log.Number, "range", partial.Range, "error", err)
			a.hasFailedPack = true
		}
	}
}

// copyPacksOverGaps copies the peers' packs that overlap gaps, which are declared lost, and of which no server has all metadata.
// Only a pack's file has the intact blocks of such a batch, and only servers with the same pack agree on its loss.
func (a *salvageAttempt) copyPacksOverGaps(gaps rangeset.Set) {
	for _, source := range a.newPeerSources(a.peers) {
		if gaps = a.listGaps(gaps); len(gaps) == 0 || a.err != nil {
			return
		}
		response, _ := source.ListPacks(protocol.PackListRequest{Log: a.log, Ranges: gaps}) // The gaps then stay uncopied, so the attempt is repeated.
		for _, location := range response.Packs {
			id := pack.ID{Log: a.log, Range: location.Range}
			fetcher := &packFetcher{Repairer: a.Repairer, id: id, sources: a.listPackSources(id), pacer: a.pacer}
			a.err = errors.Join(a.err, a.Salvager.ReceivePackBesideSegments(id, fetcher.fetchCopies))
		}
	}
}

// listPackOwners returns the peers that may have the pack id.
func (a *salvageAttempt) listPackOwners(id pack.ID) []*topology.Peer {
	return slices.DeleteFunc(slices.Clone(a.peers), func(peer *topology.Peer) bool {
		return !slices.ContainsFunc(a.reports[peer.Name].listOffered(), id.Overlaps)
	})
}

// listPackSources omits from listPackOwners the peers that have the range in segments or other packs. Their refusal
// of the pack's blocks would count as a failure, after which the attempt is repeated.
func (a *salvageAttempt) listPackSources(id pack.ID) []Source {
	return slices.DeleteFunc(a.newPeerSources(a.listPackOwners(id)), func(source Source) bool {
		response, err := source.ListPacks(protocol.PackListRequest{Log: id.Log, Ranges: rangeset.Set{id.Range}})
		hasPack := slices.ContainsFunc(response.Packs, func(file protocol.FileLocation) bool { return file.Range == id.Range })
		// A listing omits the packs on unreadable disks. Only a peer with all its disks reports a range as examined.
		return err == nil && !hasPack && slices.ContainsFunc(a.reports[source.Name()].Examined, id.Overlaps)
	})
}

// repairDeclaredPack repairs the pack in place, writes its missing and damaged substitutes, and logs a failure.
func (f *packFetcher) repairDeclaredPack() (isDone bool) {
	// Without a header, the repair needs the substitutes.
	err := errors.Join(f.Salvager.SubstituteLostRows(f.id, f.fetchCopies), f.Salvager.RepairPack(f.id, f.fetchCopies))
	if err == nil && !f.hasFailed.Load() {
		return true
	}
	f.Logger.Warn("repairing a pack with a declared loss failed", "epoch", f.id.Log.Number, "range", f.id.Range, "error", err)
	return false
}

// copyRows adds the rows of each peer whose digest of the partial pack id may differ, and leaves the local digest known.
func (a *salvageAttempt) copyRows(id pack.ID) (err error) {
	for _, peer := range a.listPackOwners(id) {
		partialPacks := a.Inventory.State(id.Log).PartialPacks
		index := slices.IndexFunc(partialPacks, func(partial storage.PartialPack) bool { return partial.Range == id.Range })
		if index < 0 {
			return err
		}
		digest := partialPacks[index].Digest
		if digest == nil || !slices.Contains(a.reports[peer.Name].PartialPacks, cluster.UnidentifiedLoss{Epoch: id.Log.Number, Range: id.Range, Digest: *digest}) {
			err = errors.Join(err, a.copyRowsFrom(peer, id))
		}
	}
	return errors.Join(err, a.Salvager.ComputeRowDigest(id))
}

func (a *salvageAttempt) copyRowsFrom(peer *topology.Peer, id pack.ID) error {
	request := protocol.PackRowRequest{Pack: protocol.LogRange{Log: id.Log, Range: id.Range}}
	var rows []byte
	for isComplete := true; ; {
		var page protocol.PackRowPage
		if err := peer.Bulk.CallJSON(context.Background(), protocol.TypeListPackRows, request, &page, packTimeout); err != nil {
			return err
		}
		rows = append(rows, page.Rows...)
		isComplete = isComplete && page.IsComplete
		if len(page.NextKey) == 0 {
			return a.Salvager.AddPackRows(id, rows, isComplete)
		}
		request.FirstKey = page.NextKey
	}
}
