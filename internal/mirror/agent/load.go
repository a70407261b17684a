package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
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
	entries, err := s.listEvidence(ctx, c, directory)
	if err != nil {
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
	isValid := map[cluster.EpochID]bool{}
	valid, damage, err := s.readObjects(ctx, c, layout.KindProjection.ChainPrefix(c.id), func(key layout.Key) error {
		projection, err := s.repository.ReadProjection(ctx, key)
		if err == nil {
			s.withMutex(func() {
				isValid[key.Log], c.checkedHistory = true, nil
				c.evidence.AddProjection(key.Log, projection)
			})
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, damaged := range damage {
		if !isValid[damaged.key.Log] {
			c.evidence.AddProjection(damaged.key.Log, nil)
			c.checkedHistory = nil
		}
	}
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
// chunk, and takes a pack's record for proof. It returns the packs that count. Uploads may go on meanwhile.
func (s *session) loadChain(ctx context.Context, c *chain) ([]storedPack, error) {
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
	packs, damagedPacks, err := s.listPacks(ctx, c)
	if err != nil {
		return nil, err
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
	listed := inventory{}
	for _, key := range salvaged {
		log := listed.findLog(key.Log)
		log.salvaged = log.salvaged.Add(s.repository.LimitRange(key))
	}
	for _, key := range chunks {
		listed.findLog(key.Log).addChunk(key, s.repository.LimitRange(key))
	}
	for _, damaged := range damagedChunks {
		listed.findLog(damaged.key.Log).addChunk(damaged.key, rangeset.Range{})
	}
	for _, stored := range packs {
		if err := s.addPack(ctx, listed.findLog(stored.Log), stored); err != nil {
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
	return packs, nil
}

// listPacks joins the packs of c with their records.
func (s *session) listPacks(ctx context.Context, c *chain) (packs []storedPack, damage []damagedObject, err error) {
	type packRecord struct {
		kind           layout.Kind
		encryptedBytes uint64
	}
	records := map[layout.Key]packRecord{}
	for _, kind := range []layout.Kind{layout.KindVerified, layout.KindIncomplete, layout.KindDamaged} {
		if err := s.repository.List(ctx, kind.ChainPrefix(c.id), func(entry repository.Entry) { records[entry.LocatePack()] = packRecord{kind, entry.Number} }); err != nil {
			return nil, nil, err
		}
	}
	entries, err := s.listEvidence(ctx, c, layout.KindPack.ChainPrefix(c.id))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range entries {
		switch record := records[entry.Key]; {
		case c.rejectedPacks[entry.Key] != nil:
			damage = append(damage, damagedObject{entry.Key, c.rejectedPacks[entry.Key]})
		case record.kind == layout.KindDamaged:
			damage = append(damage, damagedObject{entry.Key, s.repository.NewDamageError(entry.Key, errors.New("it has failed a read"))})
		case record.kind == "":
		case record.encryptedBytes != uint64(entry.SizeBytes):
			cause := fmt.Errorf("it has %d bytes, expected %d", entry.SizeBytes, record.encryptedBytes)
			damage = append(damage, damagedObject{entry.Key, s.repository.NewDamageError(entry.Key, cause)})
		default:
			packs = append(packs, storedPack{entry, record.kind})
		}
	}
	return packs, damage, err
}

// inventory is the result of a listing, by log.
type inventory map[cluster.EpochID]*listedLog

type listedLog struct {
	covered, packed, incompletePacks, chunked, salvaged rangeset.Set
	chunks                                              []layout.Key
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
		l.chunks, l.chunked = append(l.chunks, key), l.chunked.Add(key.Range)
	}
	l.covered = l.covered.Add(covered)
}

func (s *session) addPack(ctx context.Context, log *listedLog, stored storedPack) error {
	included := s.repository.LimitRange(stored.Key)
	if stored.recordKind == layout.KindVerified {
		log.covered, log.packed = log.covered.Add(included), log.packed.Add(included)
		if slices.ContainsFunc(log.chunked, stored.Range.Overlaps) {
			log.packsWithChunks = append(log.packsWithChunks, stored.Entry)
		}
		return nil
	}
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
