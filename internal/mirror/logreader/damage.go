package logreader

// A failed read is remembered, so that other objects are preferred. That memory proves nothing: each
// report that the mirror lacks a range repeats the failed reads of it, and then passes requireProof (R35).

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// Without a request for a proof, an unreadable object is read again after retryInterval, for at most retryDuration per call.
	retryInterval, retryDuration = 10 * time.Second, 2 * time.Second
	// repeatedReadBytes of a pack are read at a time.
	repeatedReadBytes = 1 << 20
)

// objectDamage is what reads have shown of one object.
type objectDamage struct {
	// blocks are the failed ranges of a pack's file, and batches depend on them. If isUnusable, the object supplies nothing at all.
	blocks, batches rangeset.Set
	isUnusable      bool
	// isInStore is false if the object may have been uploaded with that damage.
	isInStore bool
	// cause is an unknown result if there was one.
	cause error
	// readTime is when the reads last failed. They count as fresh for freshDuration, so that a caller whose
	// request has timed out during a long repetition gets the result of that with its next one.
	readTime      time.Time
	freshDuration time.Duration
}

// affects reports whether the object's known damage touches ranges.
func (o *object) affects(ranges rangeset.Set) bool {
	return len(o.damage.batches.Intersect(ranges).Intersect(rangeset.Set{o.usable})) > 0
}

func (o *object) isUnknown() bool {
	return protocol.ClassifyRead(o.damage.cause) == protocol.ReadUnknown
}

// applyDamage returns listed with what is known of its damage now. The caller must not modify the result.
func (r *Reader) applyDamage(listed []object) []object {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.damage) == 0 {
		return listed
	}
	objects := slices.Clone(listed)
	for index := range objects {
		candidate := &objects[index]
		if candidate.damage = r.damage[candidate.Key]; candidate.damage.cause != nil {
			candidate.held, candidate.failed = candidate.held.Subtract(candidate.damage.batches), candidate.held.Intersect(candidate.damage.batches)
		}
	}
	return objects
}

// recordDamage adds damage to what is known of the object key, or replaces that if isComplete.
func (r *Reader) recordDamage(key layout.Key, damage objectDamage, isComplete bool) {
	cause := damage.cause
	r.mutex.Lock()
	known := r.damage[key]
	if !isComplete {
		damage.blocks, damage.batches = known.blocks.Union(damage.blocks), known.batches.Union(damage.batches)
		damage.cause = repository.SelectFailure(known.cause, damage.cause)
	}
	damage.isInStore, damage.readTime = damage.isInStore || known.isInStore, r.Runtime.Now()
	r.damage[key] = damage
	r.mutex.Unlock()
	if damage.isInStore && !known.isInStore {
		r.ReportDamage(key, cause)
	}
}

// recordWholeRead records the result of a read on which all of the object key depends.
func (r *Reader) recordWholeRead(key layout.Key, err error) {
	if isDamage(err) {
		r.recordDamage(key, objectDamage{batches: rangeset.Set{key.Range}, isUnusable: true, isInStore: true, cause: err}, true)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil && r.damage[key].isUnusable {
		delete(r.damage, key)
	}
}

// isDamage reports whether err concerns one object that exists.
func isDamage(err error) bool {
	return repository.IsObjectFailure(err) && !errors.Is(err, protocol.NotFound)
}

// repeatFailedReads makes the damage of those of objects fresh that affect ranges.
func (r *Reader) repeatFailedReads(objects []object, ranges rangeset.Set) error {
	start := r.Runtime.Now()
	var repeated []layout.Key
	for _, listed := range objects {
		if !listed.affects(ranges) || start.Sub(listed.damage.readTime).Abs() < listed.damage.freshDuration {
			continue
		}
		if err := r.repeatFailedRead(listed); err != nil && !isDamage(err) {
			return err
		}
		repeated = append(repeated, listed.Key)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.Runtime.Now()
	if duration := now.Sub(start); duration > retryDuration {
		for _, key := range repeated {
			if damage, isDamaged := r.damage[key]; isDamaged {
				damage.readTime, damage.freshDuration = now, retryInterval+duration
				r.damage[key] = damage
			}
		}
	}
	return nil
}

// retryUnreadable reads some unreadable objects again, so that repair finds those that have recovered.
func (r *Reader) retryUnreadable(objects []object) {
	start := r.Runtime.Now()
	for _, listed := range objects {
		if listed.isUnknown() && start.Sub(listed.damage.readTime).Abs() >= retryInterval && r.Runtime.Now().Sub(start).Abs() < retryDuration {
			_ = r.repeatFailedRead(listed) // It records the result.
		}
	}
}

func (r *Reader) repeatFailedRead(listed object) error {
	if listed.Kind != layout.KindPack {
		_, err := r.loadChunk(listed.Key)
		return err
	}
	// An idle pack may have the failed bytes in its buffer.
	opened, err := r.openPack(listed)
	known := listed.damage
	if err != nil || len(known.blocks) == 0 {
		return err
	}
	data := buffer.Get(repeatedReadBytes)
	defer data.Release()
	for _, blocks := range known.blocks {
		for offset := blocks.Start; offset < blocks.End; offset += repeatedReadBytes {
			if _, err := opened.ReadAt(data.Bytes[:min(repeatedReadBytes, blocks.End-offset)], int64(offset)); err != nil && !errors.Is(err, io.EOF) {
				return err
			}
		}
	}
	if len(opened.damagedBlocks) == 0 {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.damage, listed.Key)
		return nil
	}
	fresh := objectDamage{batches: known.batches}
	if len(known.blocks.Subtract(opened.damagedBlocks)) > 0 {
		if fresh.batches, err = opened.listAffectedBatches(); err != nil {
			return err
		}
	}
	fresh.blocks, fresh.cause = opened.damagedBlocks, opened.damage
	r.recordDamage(listed.Key, fresh, true)
	return nil
}

// requireProof precedes each answer that the mirror lacks ranges of log. It fails if one of objects may have
// a part of them, and is unreadable, unless an operator has given that up. Their damage must be fresh.
func (r *Reader) requireProof(log Log, objects []object, ranges rangeset.Set) error {
	var records []repository.Entry
	isListed := false
	for _, listed := range objects {
		isUnlisted := listed.listingErr != nil && len(ranges) > 0
		if !isUnlisted && (!listed.isUnknown() || !listed.affects(ranges)) {
			continue
		}
		if !isListed {
			var err error
			if records, _, err = r.Repository.ListAccessible(r.Context, r.Runtime, layout.KindAbandoned.LogPrefix(log.Chain, log.ID)); err != nil {
				return err
			}
			isListed = true
		}
		if slices.ContainsFunc(records, func(record repository.Entry) bool {
			return record.Number == listed.Attempt && record.Range == listed.Range
		}) {
			continue
		}
		if err := r.AcceptUnreadable(listed.Key, cmp.Or(listed.listingErr, listed.damage.cause)); err != nil {
			return err
		}
	}
	return nil
}
