package logreader

import (
	"cmp"
	"errors"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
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
// objects without known damage. It lacks a part only by a listing that follows the call. The caller releases data.
func (r *Reader) ReadLog(log Log, bounds rangeset.Range) (data *buffer.Buffer, supplied rangeset.Set, err error) {
	data = buffer.Get(int(bounds.Length()))
	for attempt := range maxListingAttempts {
		var objects []object
		if objects, err = r.listObjects(log, attempt > 0); err != nil {
			break
		}
		if supplied, err = r.readObjects(objects, bounds, data.Bytes); !errors.Is(err, protocol.NotFound) && (err != nil || attempt > 0 || supplied.Contains(bounds)) {
			break
		}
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

// readObjects fills the supplied parts of destination, which stands for bounds. It returns NotFound if a missing object had another part.
func (r *Reader) readObjects(objects []object, bounds rangeset.Range, destination []byte) (supplied rangeset.Set, missingErr error) {
	objects = slices.DeleteFunc(slices.Clone(objects), func(candidate object) bool { return !candidate.usable.Overlaps(bounds) })
	readParts := func(source object, offered rangeset.Set, acceptsDamage bool) error {
		for _, part := range supplied.Gaps(bounds).Intersect(offered) {
			damaged, err := r.readObject(source, destination[part.Start-bounds.Start:part.End-bounds.Start], part.Start)
			switch {
			case errors.Is(err, protocol.NotFound):
				missingErr = err
			case errors.Is(err, protocol.ChecksumMismatch):
			case err != nil:
				return err
			case acceptsDamage:
				supplied = supplied.Add(part)
			default:
				supplied = supplied.Union(damaged.Gaps(part))
			}
		}
		return nil
	}
	for _, source := range objects {
		if err := readParts(source, source.held, false); err != nil {
			return nil, err
		}
	}
	// A salvaged range is listed last, and is the best copy of its batches.
	for _, source := range slices.Backward(objects) {
		if err := readParts(source, rangeset.Set{source.usable}, true); err != nil {
			return nil, err
		}
	}
	if supplied.Contains(bounds) {
		return supplied, nil
	}
	return supplied, missingErr
}

// readObject fills destination with the log bytes at offset. It returns the batches of a pack that depend on damage which
// this read has met. If it fails with ChecksumMismatch, the object supplies nothing.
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
		return cached.data, nil
	}
	data, err := r.Repository.ReadLogBytes(r.Context, key)
	if errors.Is(err, protocol.ChecksumMismatch) {
		r.recordDamage(key, objectDamage{isUnreadable: true, isInStore: true}, err)
	}
	if err == nil {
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

// VerifyHoldings is ListHoldings after a read of each chunk that no pack replaces. A chunk has no record of its verification.
func (r *Reader) VerifyHoldings(log Log) (protocol.MirrorHoldings, error) {
	for attempt := 1; ; attempt++ {
		objects, err := r.listObjects(log, true)
		if err != nil {
			return protocol.MirrorHoldings{}, err
		}
		var verified rangeset.Set
		var missingErr error
		for _, listed := range slices.Backward(objects) {
			if listed.Kind == layout.KindChunk && !verified.Contains(listed.usable) {
				_, err = r.loadChunk(listed.Key)
			}
			switch {
			case err == nil:
				verified = verified.Union(listed.held)
			case errors.Is(err, protocol.NotFound):
				missingErr = err
			case !repository.IsObjectFailure(err):
				return protocol.MirrorHoldings{}, err
			}
			err = nil
		}
		if missingErr == nil || attempt == maxListingAttempts {
			holdings, err := r.ListHoldings(log, nil)
			return holdings, cmp.Or(missingErr, err)
		}
	}
}

// ListRecords returns the records that a salvaged range has of the batches in a prefix of bounds.
func (r *Reader) ListRecords(log Log, bounds rangeset.Range) (protocol.RecordList, error) {
	objects, err := r.listObjects(log, false)
	for _, listed := range objects {
		if listed.Kind != layout.KindSalvaged || listed.usable.Start > bounds.Start || listed.usable.End <= bounds.Start {
			continue
		}
		salvaged, err := r.Repository.ReadSalvaged(r.Context, listed.Key)
		if repository.IsObjectFailure(err) {
			continue
		}
		list := protocol.RecordList{End: listed.usable.End, IsKnown: true}
		for _, entry := range salvaged.Entries {
			if entry.Location.Batch.Start >= bounds.Start {
				list.Entries = append(list.Entries, entry)
			}
		}
		return list, err
	}
	return protocol.RecordList{End: bounds.End}, err
}
