package agent

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// readConcurrency is the number of one chain's objects that a listing reads at once.
const readConcurrency = 16

// storedPack is a pack that has a record of its verification, and none of damage.
type storedPack struct {
	repository.Entry
	// recordKind is KindVerified or KindIncomplete.
	recordKind layout.Kind
}

// readObjects lists directory, which belongs to c, and passes each object to read. It returns the keys of the valid objects, and the damaged or unreadable ones.
func (s *session) readObjects(ctx context.Context, c *chain, directory string, read func(layout.Key) error) (valid []layout.Key, damage []damagedObject, err error) {
	var entries []repository.Entry
	if err := s.listEvidence(ctx, c, directory, func(entry repository.Entry) { entries = append(entries, entry) }); err != nil {
		return nil, nil, err
	}
	failures := make([]error, len(entries))
	err = s.runParallel(len(entries), readConcurrency, func(index int) error {
		if failures[index] = read(entries[index].Key); repository.IsObjectFailure(failures[index]) {
			return nil
		}
		return failures[index]
	})
	for index, failure := range failures {
		if failure == nil {
			valid = append(valid, entries[index].Key)
		} else if repository.IsObjectFailure(failure) && !errors.Is(failure, protocol.NotFound) {
			damage = append(damage, damagedObject{entries[index].Key, failure})
		}
	}
	return valid, damage, err
}

// loadProjections reads the stored projections of c. It returns the damaged ones.
func (s *session) loadProjections(ctx context.Context, c *chain) ([]damagedObject, error) {
	var earlierEpoch uint64
	s.withMutex(func() { earlierEpoch = c.storedEpoch })
	valid, damage, err := s.readObjects(ctx, c, layout.KindProjection.ChainPrefix(c.id), func(key layout.Key) error {
		projection, err := s.repository.ReadProjection(ctx, key)
		if err == nil {
			s.withMutex(func() {
				c.checkedHistory = nil
				c.evidence.AddProjection(projection)
			})
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stored := map[uint64][]cluster.EpochID{}
	for _, key := range valid {
		stored[key.Log.Number] = append(stored[key.Log.Number], key.Log)
	}
	// These were read back during the listing.
	for epoch := earlierEpoch + 1; epoch <= c.storedEpoch; epoch++ {
		stored[epoch] = append(stored[epoch], c.polled.history.FindID(epoch))
	}
	c.storedProjections = stored
	for epoch := uint64(1); epoch <= c.storedEpoch; epoch++ {
		if !c.hasProjection(c.polled.history.FindID(epoch)) {
			c.storedEpoch, c.ready = epoch-1, nil
		}
	}
	return damage, nil
}

// loadChain replaces what c assumes about the store by what that holds. It reads every projection and
// chunk, and takes a pack's record for proof. Uploads may go on meanwhile.
func (s *session) loadChain(ctx context.Context, c *chain) error {
	_, err := s.loadChainPacks(ctx, c, func(storedPack) bool { return false })
	return err
}

// loadChainPacks is loadChain that returns the packs which count and which isSelected accepts.
func (s *session) loadChainPacks(ctx context.Context, c *chain, isSelected func(storedPack) bool) (selected []storedPack, err error) {
	c.loadLock.Acquire(s.Runtime)
	defer c.loadLock.Release()
	damage, err := s.loadProjections(ctx, c)
	if err != nil {
		return nil, err
	}
	earlierChunks := map[layout.Key]bool{}
	s.withMutex(func() {
		for _, log := range c.logs {
			log.added, log.readBack = nil, nil
			for _, key := range log.chunks {
				earlierChunks[key] = true
			}
		}
	})
	// Chunks come first, because another agent deletes one only after its pack is stored.
	chunks, damagedChunks, err := s.readObjects(ctx, c, layout.KindChunk.ChainPrefix(c.id), func(key layout.Key) error {
		s.chunkMemory.acquire(2 * key.Range.Length())
		defer s.chunkMemory.release(2 * key.Range.Length())
		return s.repository.ReadChunk(ctx, key, func(*batch.Batch) {})
	})
	if err != nil {
		return nil, err
	}
	listed := inventory{}
	for _, key := range chunks {
		listed.findLog(key.Log).addChunk(key, s.repository.LimitRange(key))
	}
	for _, damaged := range damagedChunks {
		listed.findLog(damaged.key.Log).addChunk(damaged.key, rangeset.Range{})
	}
	for _, log := range listed {
		log.chunked = rangeset.Collect(log.chunkRanges)
	}
	var incompletePacks []storedPack
	damagedPacks, err := s.listPacks(ctx, c, func(stored storedPack) {
		if stored.recordKind == layout.KindVerified {
			listed.findLog(stored.Log).addPack(stored.Entry, s.repository.LimitRange(stored.Key))
		} else {
			incompletePacks = append(incompletePacks, stored)
		}
		if isSelected(stored) {
			selected = append(selected, stored)
		}
	})
	if err != nil {
		return nil, err
	}
	for _, log := range listed {
		log.packed = rangeset.Collect(log.packRanges)
		log.covered = rangeset.Collect(log.validChunkRanges).Union(log.packed)
	}
	salvaged, damagedSalvaged, err := s.readObjects(ctx, c, layout.KindSalvaged.ChainPrefix(c.id), func(key layout.Key) error {
		s.chunkMemory.acquire(salvageMemoryBytes)
		defer s.chunkMemory.release(salvageMemoryBytes)
		_, err := s.repository.ReadSalvaged(ctx, key)
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, key := range salvaged {
		log := listed.findLog(key.Log)
		log.salvaged = log.salvaged.Add(s.repository.LimitRange(key))
	}
	for _, stored := range incompletePacks {
		if err := s.addIncompletePack(ctx, listed.findLog(stored.Log), stored); err != nil {
			return nil, err
		}
	}
	s.withMutex(func() {
		c.applyInventory(listed, earlierChunks)
		c.damage = slices.Concat(damage, damagedChunks, damagedPacks, damagedSalvaged)
		c.pruneDamage()
		for _, damaged := range c.damage {
			s.Logger.Warn("an object of the mirror does not count, and will be uploaded again", "error", damaged.err)
		}
		s.reopenLogs(c)
	})
	return selected, nil
}

// listPacks joins the packs of c with their records, and calls visit with the mutex for each that counts.
// It keeps a hash of each record's key, which takes a tenth of the memory. After a collision, a pack is uploaded again.
func (s *session) listPacks(ctx context.Context, c *chain, visit func(storedPack)) (damage []damagedObject, err error) {
	type packRecord struct {
		kind           layout.Kind
		encryptedBytes uint64
	}
	seed, verifiedSizes, otherRecords := maphash.MakeSeed(), map[uint64]uint64{}, map[layout.Key]packRecord{}
	for _, kind := range []layout.Kind{layout.KindVerified, layout.KindIncomplete, layout.KindDamaged} {
		if err := s.repository.List(ctx, kind.ChainPrefix(c.id), func(entry repository.Entry) {
			if kind == layout.KindVerified {
				verifiedSizes[maphash.Comparable(seed, entry.LocatePack())] = entry.Number
			} else {
				otherRecords[entry.LocatePack()] = packRecord{kind, entry.Number}
			}
		}); err != nil {
			return nil, err
		}
	}
	err = s.listEvidence(ctx, c, layout.KindPack.ChainPrefix(c.id), func(entry repository.Entry) {
		record := otherRecords[entry.Key]
		if sizeBytes, isVerified := verifiedSizes[maphash.Comparable(seed, entry.Key)]; isVerified && record.kind == "" {
			record = packRecord{layout.KindVerified, sizeBytes}
		}
		switch {
		case c.rejectedPacks[entry.Key] != nil:
			damage = append(damage, damagedObject{entry.Key, c.rejectedPacks[entry.Key]})
		case record.kind == layout.KindDamaged:
			damage = append(damage, damagedObject{entry.Key, s.repository.NewDamageError(entry.Key, errors.New("it has failed a read"))})
		case record.kind == "":
		case entry.SizeBytes == objectstore.UnknownSize:
			damage = append(damage, damagedObject{entry.Key, s.repository.CheckSizeIsKnown(entry)})
		case record.encryptedBytes != uint64(entry.SizeBytes):
			cause := fmt.Errorf("it has %d bytes, expected %d", entry.SizeBytes, record.encryptedBytes)
			damage = append(damage, damagedObject{entry.Key, s.repository.NewDamageError(entry.Key, cause)})
		default:
			visit(storedPack{entry, record.kind})
		}
	})
	return damage, err
}

// inventory is the result of a listing, by log.
type inventory map[cluster.EpochID]*listedLog

type listedLog struct {
	covered, packed, incompletePacks, chunked, salvaged rangeset.Set
	chunks                                              []layout.Key
	// These are in the order of the listing, in which a set would be slow to build.
	chunkRanges, validChunkRanges, packRanges []rangeset.Range
	// packsWithChunks are the intact packs that overlap chunks.
	packsWithChunks []repository.Entry
}

func (i inventory) findLog(id cluster.EpochID) *listedLog {
	if i[id] == nil {
		i[id] = &listedLog{}
	}
	return i[id]
}

// addChunk adds a chunk of which covered counts.
func (l *listedLog) addChunk(key layout.Key, covered rangeset.Range) {
	// An earlier generation is never changed, so its chunks await no pack.
	if key.Ancestor == 0 {
		l.chunks, l.chunkRanges = append(l.chunks, key), append(l.chunkRanges, key.Range)
	}
	if !covered.IsEmpty() {
		l.validChunkRanges = append(l.validChunkRanges, covered)
	}
}

// addPack adds an intact pack of which covered counts.
func (l *listedLog) addPack(entry repository.Entry, covered rangeset.Range) {
	if !covered.IsEmpty() {
		l.packRanges = append(l.packRanges, covered)
	}
	if slices.ContainsFunc(l.chunked, entry.Range.Overlaps) {
		l.packsWithChunks = append(l.packsWithChunks, entry)
	}
}

func (s *session) addIncompletePack(ctx context.Context, log *listedLog, stored storedPack) error {
	included := s.repository.LimitRange(stored.Key)
	record, err := s.readPackRecord(ctx, stored)
	if repository.IsObjectFailure(err) {
		return nil
	}
	log.covered, log.incompletePacks = log.covered.Union(record.AffectedBatches.Gaps(included)), log.incompletePacks.Add(included)
	return err
}

func (s *session) readPackRecord(ctx context.Context, stored storedPack) (record layout.PackRecord, err error) {
	recordKey := stored.LocateRecord(stored.recordKind, stored.SizeBytes)
	if err = s.repository.ReadJSON(ctx, recordKey, &record); err == nil && record.Key != stored.String() {
		err = s.repository.NewDamageError(recordKey, fmt.Errorf("it describes %.200q", record.Key))
	}
	return record, err
}

// applyInventory keeps only what is listed, and what has been added since the listing began, when c had earlierChunks.
func (c *chain) applyInventory(listed inventory, earlierChunks map[layout.Key]bool) {
	for id := range listed {
		c.findLog(id)
	}
	for id, log := range c.logs {
		found := listed.findLog(id)
		log.covered, log.packed = found.covered.Union(log.added), found.packed.Union(log.readBack)
		log.skippedPacks, log.unreadPacks, log.excused = found.incompletePacks, found.packsWithChunks, nil
		log.salvaged, log.omitted = found.salvaged, nil
		newChunks := slices.DeleteFunc(log.chunks, func(key layout.Key) bool { return earlierChunks[key] || slices.Contains(found.chunks, key) })
		log.chunks = append(found.chunks, newChunks...)
	}
}
