package logreader

import (
	"errors"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// maxListingAttempts bounds the listings for one read, of which each but the last has named an object that is gone.
	maxListingAttempts = 3
	// A server fetches a chunk in many parts, so chunks of chunkCacheBytes are kept.
	chunkCacheBytes = 128 << 20
)

// cachedChunk is the content of a chunk or a salvaged range. lock guards data, which is nil until it has been read.
type cachedChunk struct {
	key  layout.Key
	lock platform.Lock
	data []byte
}

// ReadLog returns the bytes of bounds, with zeros for what the mirror lacks, and the ranges that it has. It prefers
// objects without known damage. It lacks a part only by a listing and by reads that follow the call. If needsProof
// or it has nothing, it fails instead if an unreadable object may have that part. The caller releases data.
func (r *Reader) ReadLog(log Log, bounds rangeset.Range, needsProof bool) (data *buffer.Buffer, supplied rangeset.Set, err error) {
	data = buffer.Get(int(bounds.Length()))
	var objects []object
	var intact rangeset.Set
	for attempt := range maxListingAttempts {
		if attempt == 0 {
			objects, err = r.listObjects(log)
		} else {
			objects, err = r.listAgain(log, rangeset.Set{bounds}, err)
		}
		if err != nil {
			break
		}
		objects = selectOverlapping(objects, bounds)
		supplied, intact, err = r.readObjects(r.applyDamage(objects), bounds, data.Bytes)
		if !errors.Is(err, protocol.NotFound) && (err != nil || attempt > 0 || intact.Contains(bounds) || supplied.Contains(bounds) && !needsProof) {
			break
		}
	}
	if err == nil && (needsProof || len(supplied) == 0) {
		err = r.requireProof(log, r.applyDamage(objects), intact.Gaps(bounds))
	}
	if err != nil {
		data.Release()
		return nil, nil, err
	}
	for _, gap := range supplied.Gaps(bounds) {
		clear(data.Bytes[gap.Start-bounds.Start : gap.End-bounds.Start])
	}
	return data, supplied, nil
}

func selectOverlapping(objects []object, bounds rangeset.Range) (selected []object) {
	for index := range objects {
		if objects[index].usable.Overlaps(bounds) || objects[index].listingErr != nil {
			selected = append(selected, objects[index])
		}
	}
	return selected
}

// ReadAll reads what the objects of log have of ranges, and fails unless it is proven that the mirror lacks the rest.
func (r *Reader) ReadAll(log Log, ranges rangeset.Set) error {
	if len(ranges) == 0 {
		return nil
	}
	objects, err := r.listCurrentObjects(log, nil)
	if err != nil {
		return err
	}
	stored := collectHoldings(objects)
	for _, bounds := range stored.Held.Union(stored.Damaged).Intersect(ranges) {
		for ; !bounds.IsEmpty(); bounds.Start += layout.MaxChunkBytes {
			data, _, err := r.ReadLog(log, bounds.Intersect(rangeset.Range{End: bounds.Start + layout.MaxChunkBytes}), true)
			if err != nil {
				return err
			}
			data.Release()
		}
	}
	return r.requireProof(log, objects, ranges.Subtract(stored.Held))
}

// readObjects fills the supplied parts of destination, which stands for bounds. intact is what it has read of those
// from whole batches and without a failure. It returns NotFound if a missing object had another part.
func (r *Reader) readObjects(objects []object, bounds rangeset.Range, destination []byte) (supplied, intact rangeset.Set, missingErr error) {
	var storeErr error
	readParts := func(source object, offered rangeset.Set, acceptsDamage bool) {
		for _, part := range supplied.Gaps(bounds).Intersect(offered) {
			if storeErr != nil {
				return
			}
			damaged, err := r.readObject(source, destination[part.Start-bounds.Start:part.End-bounds.Start], part.Start)
			switch {
			case errors.Is(err, protocol.NotFound):
				missingErr = err
			case isDamage(err):
			case err != nil:
				storeErr = err
			case acceptsDamage:
				supplied = supplied.Add(part)
			default:
				intact = intact.Union(damaged.Gaps(part))
				supplied = intact
			}
		}
	}
	for _, source := range objects {
		readParts(source, source.held, false)
	}
	for _, source := range objects {
		readParts(source, source.failed, false)
	}
	// A salvaged range is listed last, and is the best copy of its batches.
	for _, source := range slices.Backward(objects) {
		if source.Kind != layout.KindChunk && source.listingErr == nil {
			readParts(source, rangeset.Set{source.usable}, true)
		}
	}
	if storeErr != nil {
		return nil, nil, storeErr
	}
	if supplied.Contains(bounds) {
		return supplied, intact, nil
	}
	return supplied, intact, missingErr
}

// readObject fills destination with the log bytes at offset. It returns the batches of a pack that depend on damage which
// this read has met. If it fails, the object supplies nothing.
func (r *Reader) readObject(entry object, destination []byte, offset uint64) (damaged rangeset.Set, err error) {
	if entry.Kind == layout.KindPack {
		return r.usePack(entry, func(opened *openPack) error { return opened.readLog(destination, offset) })
	}
	data, err := r.loadChunk(entry.Key)
	if err == nil {
		copy(destination, data[offset-entry.Range.Start:])
	}
	return nil, err
}

// loadChunk returns the log bytes of a chunk or a salvaged range. The caller must not modify them.
func (r *Reader) loadChunk(key layout.Key) ([]byte, error) {
	cached := r.findCachedChunk(key)
	cached.lock.Acquire(r.Runtime)
	defer cached.lock.Release()
	if cached.data != nil {
		r.recordWholeRead(key, nil)
		return cached.data, nil
	}
	data, err := r.Repository.ReadLogBytes(r.Context, key)
	if r.recordWholeRead(key, err); err == nil {
		cached.data = data
	}
	return cached.data, err
}

// findCachedChunk adds an entry if there is none, and evicts the least recently used ones.
func (r *Reader) findCachedChunk(key layout.Key) *cachedChunk {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	cached := &cachedChunk{key: key}
	if index := slices.IndexFunc(r.chunks, func(other *cachedChunk) bool { return other.key == key }); index >= 0 {
		cached = r.chunks[index]
		r.chunks = slices.Delete(r.chunks, index, index+1)
	}
	keptIndex := len(r.chunks)
	for totalBytes := key.Range.Length(); keptIndex > 0; keptIndex-- {
		if totalBytes += r.chunks[keptIndex-1].key.Range.Length(); totalBytes > chunkCacheBytes {
			break
		}
	}
	r.chunks = append(slices.Delete(r.chunks, 0, keptIndex), cached)
	return cached
}
