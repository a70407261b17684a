// Package logreader reads the logs in a mirror by log offset, as the repair of a server and a restore need them.
// It combines chunks, packs and salvaged ranges, and stops offering what it has found damaged or unreadable.
package logreader

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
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
	// ReportDamage receives each object once that the store has damaged, or that is unreadable. It must not block.
	ReportDamage func(key layout.Key, err error)
	// AcceptUnreadable receives each unreadable object that stands in the way of a proof. It returns nil to give that up.
	AcceptUnreadable func(key layout.Key, err error) error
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

// listing has the objects of one log. lock is held while they are listed, and the reader's mutex guards the other fields.
type listing struct {
	lock     platform.Lock
	objects  []object
	number   uint64
	endTime  time.Time
	duration time.Duration
	// suspected were requested before objects were listed, and nextSuspected since.
	suspected, nextSuspected rangeset.Set
}

// object is a chunk, a pack or a salvaged range.
type object struct {
	repository.Entry
	// usable is the part of Range that the generation includes. held is the part of that without known damage.
	usable rangeset.Range
	held   rangeset.Set
	// hasRecord marks a pack that was read back, and isIncomplete one that was uploaded with blocks that no server had.
	hasRecord, isIncomplete bool
	// applyDamage sets damage, and moves what that affects from held to failed.
	damage objectDamage
	failed rangeset.Set
	// listingErr marks the placeholder for the unknown objects of an inaccessible generation. Its usable is empty.
	listingErr error
}

// newPlaceholder returns a pack of the whole log whose attempt is the number of generation, so that an operator can give it up like an object.
func newPlaceholder(log Log, generation repository.InaccessibleGeneration) object {
	const logBytes = 1 << 62
	key := layout.Key{Kind: layout.KindPack, Chain: log.Chain, Log: log.ID, Range: rangeset.Range{End: logBytes}, Attempt: uint64(generation.Number), Ancestor: generation.Number}
	return object{Entry: repository.Entry{Key: key}, listingErr: generation.Cause}
}

// New returns a reader that has listed nothing yet.
func New(config Config) *Reader {
	return &Reader{Config: config, listings: map[Log]*listing{}, damage: map[layout.Key]objectDamage{}}
}

// listObjects returns the objects of log in the order of preference, without their damage. The listing may
// be an earlier one. The caller must not modify the result.
func (r *Reader) listObjects(log Log) ([]object, error) {
	return r.loadListing(log, nil, func(*listing) bool { return true })
}

// listCurrentObjects is listObjects with a listing that starts after the call, or after an earlier one for all of suspected
// if it has been slow. The caller of that has timed out, and no server could supply those ranges to an upload since.
func (r *Reader) listCurrentObjects(log Log, suspected rangeset.Set) ([]object, error) {
	return r.loadListing(log, suspected, func(cached *listing) bool {
		return len(suspected) > 0 && cached.duration > retryDuration && len(suspected.Subtract(cached.suspected)) == 0
	})
}

// loadListing uses an earlier listing within its lifetime if isReusable, which it calls with the mutex.
func (r *Reader) loadListing(log Log, suspected rangeset.Set, isReusable func(*listing) bool) ([]object, error) {
	cached, earlierCount := r.findListing(log)
	findObjects := func() (objects []object, isUsable bool) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		lifetime := max(listingLifetime, listingLifetimeFactor*cached.duration)
		isUsable = cached.number > earlierCount || cached.number > 0 && r.Runtime.Now().Sub(cached.endTime).Abs() < lifetime && isReusable(cached)
		// A reuse counts too, so that the requests of one command do not displace each other.
		cached.nextSuspected = cached.nextSuspected.Union(suspected)
		return cached.objects, isUsable
	}
	if objects, isUsable := findObjects(); isUsable {
		return objects, nil
	}
	cached.lock.Acquire(r.Runtime)
	defer cached.lock.Release()
	if objects, isUsable := findObjects(); isUsable {
		return objects, nil
	}
	r.mutex.Lock()
	suspected, cached.nextSuspected = cached.nextSuspected, nil
	r.mutex.Unlock()
	number, startTime := r.listingCount.Add(1), r.Runtime.Now()
	objects, err := r.listStore(log)
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	cached.objects, cached.number, cached.endTime, cached.suspected = objects, number, r.Runtime.Now(), suspected
	cached.duration = cached.endTime.Sub(startTime)
	return objects, nil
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

// listStore lists the chunks first, because one is deleted only after its pack has a record.
// A pack that has failed a read or lacks its record stays, since each read verifies and most of it may be intact.
func (r *Reader) listStore(log Log) (objects []object, err error) {
	records := map[layout.Key]repository.Entry{}
	for _, kind := range []layout.Kind{layout.KindChunk, layout.KindVerified, layout.KindIncomplete, layout.KindPack, layout.KindSalvaged} {
		entries, inaccessible, err := r.Repository.ListAccessible(r.Context, r.Runtime, kind.LogPrefix(log.Chain, log.ID))
		if err != nil {
			return nil, err
		}
		for _, generation := range inaccessible {
			objects = append(objects, newPlaceholder(log, generation))
		}
		for _, entry := range entries {
			listed := object{Entry: entry, usable: r.Repository.LimitRange(entry.Key)}
			switch {
			case listed.usable.IsEmpty():
				continue
			case kind == layout.KindVerified || kind == layout.KindIncomplete:
				records[entry.LocatePack()] = entry
				continue
			case kind != layout.KindSalvaged:
				listed.held = rangeset.Set{listed.usable}
			}
			// A pack of another size than its record states is treated as one without a record.
			if record, exists := records[entry.Key]; exists && record.Number == uint64(entry.SizeBytes) {
				if err := r.applyRecord(&listed, record.Key); err != nil {
					return nil, err
				}
			}
			objects = append(objects, listed)
		}
	}
	return objects, nil
}

func (r *Reader) applyRecord(listed *object, recordKey layout.Key) error {
	var record layout.PackRecord
	if recordKey.Kind == layout.KindIncomplete {
		if err := r.Repository.ReadJSON(r.Context, recordKey, &record); repository.IsObjectFailure(err) {
			return nil
		} else if err != nil {
			return err
		}
	}
	listed.hasRecord, listed.isIncomplete, listed.held = true, recordKey.Kind == layout.KindIncomplete, listed.held.Subtract(record.AffectedBatches)
	return nil
}
