package agent

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// deleteConcurrency is the number of one chain's chunks that are deleted at once.
const deleteConcurrency = 8

// acceptsPack reports whether the pack r may be uploaded now: all of it is committed, and an upload can succeed.
func (l *logState) acceptsPack(r rangeset.Range) bool {
	return r.End <= l.length && !l.skippedPacks.Contains(r)
}

// maxHeaderFailureCount attempts take a minute, in which the servers substitute the header of a pack that was declared lost.
const maxHeaderFailureCount = 15

// recordMissingHeader lets the batches of the pack r travel as chunks. If its loss was declared
// and no substitute appears, it is skipped until the next listing, so that waits can return.
func (l *logState) recordMissingHeader(r rangeset.Range) {
	l.headerlessPacks = l.headerlessPacks.Add(r)
	if !slices.ContainsFunc(l.lost, r.Overlaps) {
		return
	}
	if l.headerFailureCount++; l.headerFailureCount%maxHeaderFailureCount == 0 {
		l.skippedPacks = l.skippedPacks.Add(r)
	}
}

// runPackUploads starts the upload of each new pack of c, and deletes the chunks that packs cover.
func (s *session) runPackUploads(c *chain) {
	var retryDelay time.Duration
	for pass := 0; s.checkUploadable() == nil; pass++ {
		var logs []*logState
		var hasFailed bool
		var startedCount int
		s.withMutex(func() {
			startedCount = c.startedPackCount
			if c.ready != nil {
				logs = slices.Clone(c.unfinished)
			}
			hasFailed = c.problems[activityPacks].err != nil
		})
		// A server that is being repaired lacks packs, so each pass starts with another.
		addresses := s.listSources(c)
		addresses = slices.Concat(addresses[pass%len(addresses):], addresses[:pass%len(addresses)])
		var salvageErr, deletionErr error
		for _, log := range logs {
			addresses = s.startPackUploads(c, log, addresses, hasFailed)
			salvageErr = cmp.Or(salvageErr, s.excuseLostRanges(c, log))
			if !s.isRepair {
				deletionErr = cmp.Or(deletionErr, s.deleteCoveredChunks(c, log))
			}
		}
		s.setProblem(&c.problems, activitySalvage, salvageErr)
		s.setProblem(&c.problems, activityDeletion, deletionErr)
		s.withMutex(func() {
			// The pack that failed is no longer needed, or no longer exists.
			if hasFailed && len(addresses) > 0 && c.startedPackCount == startedCount {
				c.problems[activityPacks].err = nil
			}
		})
		if retryDelay = increaseDelay(retryDelay); !hasFailed && deletionErr == nil {
			retryDelay = roundInterval
		}
		s.tasks.Sleep(retryDelay)
	}
}

func (s *session) fetchPackList(address string, log *logState, ranges rangeset.Set) (packs []rangeset.Range, err error) {
	var response protocol.PackListResponse
	request := protocol.PackListRequest{Log: log.id, Ranges: ranges[:min(len(ranges), protocol.MaxListedPacks)]}
	err = s.servers.callJSON(s.tasks.Context(), address, protocol.TypeListPacks, request, &response)
	for _, location := range response.Packs {
		packs = append(packs, location.Range)
	}
	return packs, err
}

// startPackUploads starts an upload for each pack of log that the first of addresses lists and the mirror lacks.
// After a failure it runs one at a time, so that a full or unreachable store costs the servers little. It
// returns the addresses for the rest of the pass, which are none once the store has failed.
func (s *session) startPackUploads(c *chain, log *logState, addresses []string, isSequential bool) []string {
	for cursor := uint64(0); len(addresses) > 0 && s.checkUploadable() == nil; {
		var unpacked rangeset.Set
		s.withMutex(func() {
			held := log.packed
			if s.isRepair {
				held = log.covered
			}
			unpacked = log.listGaps(held.Union(log.skippedPacks).Union(log.uploadingPacks).Add(rangeset.Range{End: cursor}))
		})
		if len(unpacked) == 0 {
			break
		}
		packs, err := s.fetchPackList(addresses[0], log, unpacked)
		if err != nil {
			// The position's poll reports a silent chain.
			addresses = addresses[1:]
			continue
		}
		if len(packs) == 0 || packs[len(packs)-1].End <= cursor {
			break
		}
		cursor = packs[len(packs)-1].End
		for _, r := range packs {
			if !s.startPackUpload(c, log, r, isSequential) {
				return nil
			}
		}
	}
	// A pack may have become segments again, or its only server may be gone.
	s.withMutex(func() { log.archived = log.archived.Intersect(log.uploadingPacks) })
	return addresses
}

// startPackUpload returns false if the pass should end, because the store has failed.
func (s *session) startPackUpload(c *chain, log *logState, r rangeset.Range, isSequential bool) bool {
	s.packUploads.acquire(1)
	var isAccepted, hasFailed bool
	s.withMutex(func() {
		hasFailed = !isSequential && c.problems[activityPacks].err != nil
		if isAccepted = !hasFailed && log.acceptsPack(r) && !slices.ContainsFunc(log.uploadingPacks, r.Overlaps); isAccepted {
			log.uploadingPacks = log.uploadingPacks.Add(r)
			c.startedPackCount++
		}
	})
	if !isAccepted {
		s.packUploads.release(1)
		return !hasFailed
	}
	upload := func() (isStoreFailure bool) {
		isSourceFailure, err := s.uploadPack(c, log, r)
		s.withMutex(func() { log.uploadingPacks = log.uploadingPacks.Subtract(rangeset.Set{r}) })
		s.packUploads.release(1)
		s.setProblem(&c.problems, activityPacks, err)
		s.progress.Notify()
		return err != nil && !isSourceFailure
	}
	if isSequential {
		return !upload()
	}
	s.tasks.Go(func() { upload() })
	return true
}

// uploadPack stores the pack r and then its record.
func (s *session) uploadPack(c *chain, log *logState, r rangeset.Range) (isSourceFailure bool, err error) {
	if err := s.checkUploadable(); err != nil {
		return false, err
	}
	ctx, source := s.tasks.Context(), &packSource{session: s, id: pack.ID{Log: log.id, Range: r}, addresses: s.listSources(c)}
	reader := pack.Reader{ID: source.id, File: source}
	header, err := reader.RecoverHeader()
	if errors.Is(err, pack.ErrCorrupt) {
		s.withMutex(func() { log.recordMissingHeader(r) })
	}
	if err != nil {
		return true, fmt.Errorf("fetch the header of %v: %w", source.id, err)
	}
	key := s.newKey(layout.Key{Kind: layout.KindPack, Chain: c.id, Log: log.id, Range: r})
	s.withMutex(func() { c.evidence.AddKey(key) })
	stream := &packStream{source: source, unrequested: rangeset.Range{End: header.FileBytes()}}
	record, err := s.repository.WritePack(ctx, key, stream, header.FileBytes())
	stream.close()
	if err != nil {
		return stream.err != nil, err
	}
	recordKind := layout.KindVerified
	if len(stream.invalid) > 0 {
		recordKind, record.InvalidBlocks = layout.KindIncomplete, stream.invalid
		if record.AffectedBatches, err = reader.ListAffectedBatches(header, stream.invalid); errors.Is(err, pack.ErrCorrupt) {
			record.AffectedBatches = rangeset.Set{r}
		} else if err != nil {
			return true, err
		}
		s.Logger.Warn("no server has a valid copy of some blocks of a pack", "chain", c.id, "pack", source.id.String(), "invalid_bytes", stream.invalid.Length())
	}
	if err := s.repository.WriteJSON(ctx, key.LocateRecord(recordKind, record.EncryptedBytes), record); err != nil {
		return false, err
	}
	s.withMutex(func() {
		log.addCoverage(record.AffectedBatches.Gaps(r))
		if recordKind == layout.KindVerified {
			log.packed, log.readBack = log.packed.Add(r), log.readBack.Add(r)
		} else {
			log.skippedPacks, log.archived = log.skippedPacks.Add(r), log.archived.Subtract(rangeset.Set{r})
		}
	})
	return false, nil
}

// deleteCoveredChunks deletes the chunks of log that lie within intact packs. It does so after each pack that it
// has to read, because an audit forgets those reads.
func (s *session) deleteCoveredChunks(c *chain, log *logState) error {
	for {
		if err := s.deleteChunksOfReadPacks(log); err != nil {
			return err
		}
		if isRead, err := s.readCoveringPack(c, log); !isRead {
			return err
		}
	}
}

// deleteChunksOfReadPacks deletes the chunks of log that lie within packs which this process has read back.
func (s *session) deleteChunksOfReadPacks(log *logState) error {
	var covered []layout.Key
	s.withMutex(func() {
		for _, key := range log.chunks {
			if log.readBack.Contains(key.Range) {
				covered = append(covered, key)
			}
		}
	})
	deleted := map[layout.Key]bool{}
	err := s.runParallel(len(covered), deleteConcurrency, func(index int) error {
		key := covered[index]
		var isCovered bool
		// An audit may have found the pack damaged since.
		s.withMutex(func() { isCovered = log.readBack.Contains(key.Range) })
		if !isCovered || s.checkUploadable() != nil {
			return nil
		}
		err := s.repository.Delete(s.tasks.Context(), key)
		s.withMutex(func() { deleted[key] = err == nil })
		return err
	})
	if len(deleted) > 0 {
		s.withMutex(func() { log.chunks = slices.DeleteFunc(log.chunks, func(key layout.Key) bool { return deleted[key] }) })
	}
	return err
}

// readCoveringPack reads back one pack of another process, if that helps to delete a chunk.
func (s *session) readCoveringPack(c *chain, log *logState) (isRead bool, err error) {
	var entry repository.Entry
	s.withMutex(func() {
		index := slices.IndexFunc(log.unreadPacks, func(entry repository.Entry) bool {
			return !log.readBack.Contains(s.repository.LimitRange(entry.Key)) && slices.ContainsFunc(log.chunks, func(key layout.Key) bool {
				return key.Range.Overlaps(entry.Range) && log.packed.Contains(key.Range)
			})
		})
		if index >= 0 {
			entry = log.unreadPacks[index]
		}
	})
	if entry.Kind == "" {
		return false, nil
	}
	ctx := s.tasks.Context()
	err = s.verifyPack(ctx, storedPack{entry, layout.KindVerified})
	if repository.IsObjectFailure(err) {
		if err := s.rejectPack(ctx, c, entry.Key, err); err != nil {
			return false, err
		}
		return false, s.loadChain(ctx, c)
	}
	if err == nil {
		s.withMutex(func() { log.readBack = log.readBack.Add(s.repository.LimitRange(entry.Key)) })
	}
	return err == nil, err
}
