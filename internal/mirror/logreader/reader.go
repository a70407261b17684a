// Package logreader reads the logs in a mirror by log offset, as the repair of a server and a restore need them.
// It combines chunks, packs and salvaged ranges, and stops offering what it has found damaged.
package logreader

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// A listing is reused for listingLifetime, or for listingLifetimeFactor times as long as it took.
	listingLifetime       = 10 * time.Second
	listingLifetimeFactor = 10
	// maxListingCount logs keep their listing.
	maxListingCount = 1024
)

// Log names a log of the mirror.
type Log struct {
	Chain uint32
	ID    cluster.EpochID
}

// Config holds the dependencies of a Reader.
type Config struct {
	// Context ends the requests to the store.
	Context    context.Context
	Runtime    platform.Runtime
	Repository *repository.Repository
	// ReportDamage receives each object once that the store has damaged. It must not block.
	ReportDamage func(key layout.Key, err error)
}

// Reader is safe for concurrent use.
type Reader struct {
	Config
	// listingCount numbers the listings by their start.
	listingCount atomic.Uint64

	mutex    sync.Mutex
	listings map[Log]*listing
	damage   map[layout.Key]objectDamage
	// chunks and idlePacks have the most recently used one last.
	chunks    []*cachedChunk
	idlePacks []*openPack
}

// objectDamage is what reads have shown of one object.
type objectDamage struct {
	// batches depend on damaged bytes. If isUnreadable, the object supplies nothing at all.
	batches      rangeset.Set
	isUnreadable bool
	// isInStore is false if the object may have been uploaded with that damage.
	isInStore bool
}

// listing has the objects of one log. lock is held while they are listed, and the reader's mutex guards the other fields.
type listing struct {
	lock     platform.Lock
	objects  []object
	number   uint64
	endTime  time.Time
	lifetime time.Duration
}

// object is a chunk, a pack that has a record, or a salvaged range.
type object struct {
	repository.Entry
	// usable is the part of Range that the generation includes. held is the part of that without known damage.
	usable rangeset.Range
	held   rangeset.Set
	// isIncomplete marks a pack that was uploaded with blocks that no server had.
	isIncomplete bool
}

// New returns a reader that has listed nothing yet.
func New(config Config) *Reader {
	return &Reader{Config: config, listings: map[Log]*listing{}, damage: map[layout.Key]objectDamage{}}
}

// listObjects returns the objects of log in the order of preference. If mustBeCurrent, their listing starts after the call.
func (r *Reader) listObjects(log Log, mustBeCurrent bool) ([]object, error) {
	cached, earlierCount := r.findListing(log)
	findObjects := func() (objects []object, isUsable bool) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		isUsable = cached.number > earlierCount || !mustBeCurrent && r.Runtime.Now().Sub(cached.endTime).Abs() < cached.lifetime
		return r.applyDamage(cached.objects), isUsable
	}
	if objects, isUsable := findObjects(); isUsable {
		return objects, nil
	}
	cached.lock.Acquire(r.Runtime)
	defer cached.lock.Release()
	if objects, isUsable := findObjects(); isUsable {
		return objects, nil
	}
	number, startTime := r.listingCount.Add(1), r.Runtime.Now()
	objects, err := r.listStore(log)
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	cached.objects, cached.number, cached.endTime = objects, number, r.Runtime.Now()
	cached.lifetime = max(listingLifetime, listingLifetimeFactor*cached.endTime.Sub(startTime))
	return r.applyDamage(objects), nil
}

// findListing also returns the number of listings that have started.
func (r *Reader) findListing(log Log) (*listing, uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.listings[log] == nil {
		if len(r.listings) >= maxListingCount {
			clear(r.listings)
		}
		r.listings[log] = &listing{}
	}
	return r.listings[log], r.listingCount.Load()
}

// applyDamage needs the mutex. The caller must not modify the result.
func (r *Reader) applyDamage(listed []object) (objects []object) {
	if len(r.damage) == 0 {
		return listed
	}
	for _, candidate := range listed {
		if damage := r.damage[candidate.Key]; !damage.isUnreadable {
			candidate.held = candidate.held.Subtract(damage.batches)
			objects = append(objects, candidate)
		}
	}
	return objects
}

// listStore lists the chunks first, because one is deleted only after its pack has a record.
// A pack that has failed a read stays, since each read verifies and most of it may be intact.
func (r *Reader) listStore(log Log) (objects []object, err error) {
	affected, isIncomplete := map[layout.Key]rangeset.Set{}, map[layout.Key]bool{}
	for _, kind := range []layout.Kind{layout.KindChunk, layout.KindVerified, layout.KindIncomplete, layout.KindPack, layout.KindSalvaged} {
		entries, err := r.Repository.ListAll(r.Context, kind.LogPrefix(log.Chain, log.ID))
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			usable := entry.Range.Intersect(rangeset.Range{End: r.Repository.FindLogLimit(log.ID)})
			damaged, hasRecord := affected[entry.Key]
			switch {
			case usable.IsEmpty():
			case kind == layout.KindVerified:
				affected[entry.LocatePack()] = nil
			case kind == layout.KindIncomplete:
				var record layout.PackRecord
				if err := r.Repository.ReadJSON(r.Context, entry.Key, &record); err == nil {
					affected[entry.LocatePack()], isIncomplete[entry.LocatePack()] = record.AffectedBatches, true
				} else if !repository.IsObjectFailure(err) {
					return nil, err
				}
			case kind == layout.KindSalvaged:
				objects = append(objects, object{Entry: entry, usable: usable})
			case kind == layout.KindChunk || hasRecord:
				objects = append(objects, object{entry, usable, damaged.Gaps(usable), isIncomplete[entry.Key]})
			}
		}
	}
	return objects, nil
}

// recordDamage adds damage to what is known of the object key.
func (r *Reader) recordDamage(key layout.Key, damage objectDamage, cause error) {
	r.mutex.Lock()
	known := r.damage[key]
	r.damage[key] = objectDamage{known.batches.Union(damage.batches), known.isUnreadable || damage.isUnreadable, known.isInStore || damage.isInStore}
	r.mutex.Unlock()
	if damage.isInStore && !known.isInStore {
		r.ReportDamage(key, cause)
	}
}

// ListHoldings returns what the mirror has of log. It lacks all of suspected only by a listing that follows
// the call. It holds a part only if a pack has one or a chunk was valid, since a failed upload leaves a chunk too.
func (r *Reader) ListHoldings(log Log, suspected rangeset.Set) (protocol.MirrorHoldings, error) {
	for mustBeCurrent := false; ; {
		objects, err := r.listObjects(log, mustBeCurrent)
		if err != nil {
			return protocol.MirrorHoldings{}, err
		}
		var witness *object
		for index := range objects {
			if candidate := &objects[index]; len(candidate.held.Intersect(suspected)) > 0 && (witness == nil || candidate.Kind == layout.KindPack) {
				witness = candidate
			}
		}
		if witness != nil && witness.Kind == layout.KindChunk {
			_, err = r.loadChunk(witness.Key)
		}
		switch {
		case errors.Is(err, protocol.ChecksumMismatch):
		case !mustBeCurrent && (errors.Is(err, protocol.NotFound) || witness == nil && len(suspected) > 0):
			mustBeCurrent = true
		default:
			return collectHoldings(objects), err
		}
	}
}

func collectHoldings(objects []object) (holdings protocol.MirrorHoldings) {
	var held, usable []rangeset.Range
	for _, listed := range objects {
		held, usable = append(held, listed.held...), append(usable, listed.usable)
	}
	holdings.Held = rangeset.Collect(held)
	holdings.Damaged = rangeset.Collect(usable).Subtract(holdings.Held)
	return holdings
}

// ListPacks returns the first packs that overlap ranges and can be copied whole.
func (r *Reader) ListPacks(log Log, ranges rangeset.Set) (protocol.PackListResponse, error) {
	objects, err := r.listObjects(log, false)
	var packs []protocol.FileLocation
	for _, listed := range objects {
		if listed.Kind == layout.KindPack && listed.held.Contains(listed.Range) && slices.ContainsFunc(ranges, listed.Range.Overlaps) {
			// A store takes any number of concurrent transfers.
			packs = append(packs, protocol.FileLocation{Range: listed.Range, IsDiskFast: true})
		}
	}
	slices.SortFunc(packs, func(a, b protocol.FileLocation) int {
		return cmp.Or(cmp.Compare(a.Range.Start, b.Range.Start), cmp.Compare(a.Range.End, b.Range.End))
	})
	packs = slices.Compact(packs)
	return protocol.PackListResponse{Packs: packs[:min(len(packs), protocol.MaxListedPacks)], HasPacks: true}, err
}
