package agent

// A range that was declared lost consists of damaged batches, which enter no chunk. This file stores their intact records.

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// salvageMemoryBytes covers a salvaged range and its encodings.
const salvageMemoryBytes = 4 * layout.MaxChunkBytes

// excuseLostRanges stops waiting for the ranges that were declared lost, once the mirror has what is left of them:
// first any pack that contains one, and then a salvaged range.
func (s *session) excuseLostRanges(c *chain, log *logState) error {
	var unsettled rangeset.Set
	s.withMutex(func() { unsettled = log.lost.Subtract(log.excused) })
	if len(unsettled) == 0 {
		return nil
	}
	defer s.progress.Notify()
	var packs []rangeset.Range
	var failures []error
	for _, address := range s.listSources(c) {
		listed, err := s.fetchPackList(address, log, unsettled)
		packs, failures = append(packs, listed...), append(failures, err)
	}
	if !slices.Contains(failures, nil) {
		return selectFailure(failures)
	}
	archived := rangeset.Collect(packs)
	s.withMutex(func() {
		packs = slices.DeleteFunc(packs, func(r rangeset.Range) bool { return !log.acceptsPack(r) || log.packed.Contains(r) })
		unsettled = unsettled.Subtract(rangeset.Collect(packs))
		log.excused = log.excused.Union(unsettled.Intersect(log.covered.Union(log.salvaged)))
		unsettled = unsettled.Subtract(log.excused)
	})
	if len(unsettled) == 0 {
		return nil
	}
	return tryEach(s.listSources(c), func(address string) error { return s.salvageFromServer(c, log, address, archived, &unsettled) })
}

// salvageFromServer settles those parts of unsettled of which the server has all that its chain has, and fails unless that is all.
func (s *session) salvageFromServer(c *chain, log *logState, address string, archived rangeset.Set, unsettled *rangeset.Set) error {
	var report protocol.DamageReport
	if err := s.servers.callJSON(s.tasks.Context(), address, protocol.TypeReportDamage, log.id, &report); err != nil {
		return err
	}
	for {
		offered := unsettled.Intersect(report.Salvaged.Union(report.Held))
		if len(offered) == 0 {
			break
		}
		var list protocol.RecordList
		err := s.servers.findClient(address, lanePacks).CallJSON(s.tasks.Context(), protocol.TypeListRecords, protocol.LogRange{Log: log.id, Range: offered[0]}, &list, fetchTimeout)
		listed := rangeset.Range{Start: offered[0].Start, End: list.End}
		if err == nil && listed.IsEmpty() {
			err = fmt.Errorf("its records of range %v end at %d", offered[0], list.End)
		}
		if err != nil {
			return addAddress(address, err)
		}
		isStored := list.IsKnown && listed.Length() <= layout.MaxChunkBytes
		if isStored && len(list.Entries) > 0 {
			if err := s.uploadSalvagedRange(c, log, address, listed, list); err != nil {
				return err
			}
		}
		settled := rangeset.Set{listed}
		*unsettled = unsettled.Subtract(settled)
		s.withMutex(func() {
			switch {
			case isStored:
				log.salvaged = log.salvaged.Add(listed)
			case list.IsKnown:
				log.omitted = log.omitted.Add(listed)
			default:
				// A server reads nothing of a segment's batch without its records, but a catalog row suffices for a pack's.
				log.omitted = log.omitted.Union(settled.Intersect(archived))
			}
			log.excused = log.excused.Union(settled.Intersect(log.lost))
		})
	}
	if len(*unsettled) > 0 {
		return protocol.Errorf(protocol.Unavailable, "server %s has not salvaged range %v of the log of epoch %d, which was declared lost", address, (*unsettled)[0], log.id.Number)
	}
	return nil
}

func (s *session) uploadSalvagedRange(c *chain, log *logState, address string, r rangeset.Range, list protocol.RecordList) error {
	s.chunkMemory.acquire(salvageMemoryBytes)
	defer s.chunkMemory.release(salvageMemoryBytes)
	data, err := s.fetchPrefix(address, chunkFetch{protocol.FetchRequest{LogRange: protocol.LogRange{Log: log.id, Range: r}, Mode: protocol.FetchRaw}, r.Length()})
	defer data.Release()
	key := s.newKey(layout.Key{Kind: layout.KindSalvaged, Chain: c.id, Log: log.id, Range: r})
	salvaged := repository.SalvagedRange{Entries: list.Entries, Bytes: data.Bytes}
	if err = cmp.Or(err, salvaged.Validate(key)); err != nil {
		return addAddress(address, fmt.Errorf("fetch range %v of the log of epoch %d: %w", r, log.id.Number, err))
	}
	if err := s.checkUploadable(); err != nil {
		return err
	}
	return s.repository.WriteJSON(s.tasks.Context(), key, salvaged)
}
