package logreader

import (
	"cmp"
	"errors"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// A verification reads up to maxVerificationConcurrency objects of a log at once, or as many as fit into verificationBytes.
const maxVerificationConcurrency, verificationBytes = 32, 2 * layout.MaxChunkBytes

// ListHoldings returns what the mirror has of log. It lacks all of suspected only by a listing and by reads that follow
// the call. It holds a part only if a pack has a record or an object was readable, since a failed upload leaves one too.
func (r *Reader) ListHoldings(log Log, suspected rangeset.Set) (protocol.MirrorHoldings, error) {
	listed, err := r.loadListing(log, suspected, func(*listing) bool { return true })
	if err != nil {
		return protocol.MirrorHoldings{}, err
	}
	if len(suspected) == 0 {
		r.retryUnreadable(r.applyDamage(listed))
		return collectHoldings(r.applyDamage(listed)), nil
	}
	for isCurrent := false; ; {
		objects := r.applyDamage(listed)
		witness := findWitness(objects, suspected)
		if witness != nil && witness.Kind == layout.KindChunk {
			// The server fetches it next.
			_, err = r.loadChunk(witness.Key)
		} else if witness != nil && !witness.hasRecord {
			err = r.checkReadable(*witness)
		}
		switch {
		case isDamage(err):
			err = nil
		case !isCurrent && (witness == nil || errors.Is(err, protocol.NotFound)):
			if listed, err = r.listAgain(log, suspected, err); err == nil {
				err = r.repeatFailedReads(r.applyDamage(listed), suspected)
			}
			if isCurrent = true; err != nil {
				return protocol.MirrorHoldings{}, err
			}
		case witness == nil:
			return collectHoldings(objects), r.requireProof(log, objects, suspected)
		default:
			return collectHoldings(objects), err
		}
	}
}

// listAgain follows a listing that lacks a part of suspected. missingErr, unless nil, shows that it is outdated.
func (r *Reader) listAgain(log Log, suspected rangeset.Set, missingErr error) ([]object, error) {
	if missingErr != nil {
		suspected = nil
	}
	return r.listCurrentObjects(log, suspected)
}

// findWitness returns an object that holds a part of ranges, if possible a pack with a record, or nil.
func findWitness(objects []object, ranges rangeset.Set) (witness *object) {
	for index := range objects {
		if candidate := &objects[index]; len(candidate.held.Intersect(ranges)) > 0 && (witness == nil || candidate.hasRecord) {
			witness = candidate
		}
	}
	return witness
}

// checkReadable opens a pack, and reads all of another object. It records the result.
func (r *Reader) checkReadable(listed object) (err error) {
	switch listed.Kind {
	case layout.KindPack:
		_, err = r.openPack(listed)
		return err
	case layout.KindChunk:
		err = r.Repository.ReadChunk(r.Context, listed.Key, func(*batch.Batch) {})
	default:
		_, err = r.Repository.ReadSalvaged(r.Context, listed.Key)
	}
	r.recordWholeRead(listed.Key, err)
	return err
}

func collectHoldings(objects []object) (holdings protocol.MirrorHoldings) {
	var held, usable []rangeset.Range
	for _, listed := range objects {
		held = append(held, listed.held...)
		// Damage to a pack without a record is that of a failed upload.
		if !listed.damage.isUnusable && (listed.Kind != layout.KindPack || listed.hasRecord) {
			usable = append(usable, listed.usable)
		}
	}
	holdings.Held = rangeset.Collect(held)
	holdings.Damaged = rangeset.Collect(usable).Subtract(holdings.Held)
	return holdings
}

// VerifyHoldings is ListHoldings with a proof for all that the mirror lacks below length. It checks that the objects are
// readable, as far as they are needed. Of a pack it reads only the start and the end, on which all of that depends.
func (r *Reader) VerifyHoldings(log Log, length uint64) (protocol.MirrorHoldings, error) {
	for attempt := 1; ; attempt++ {
		listed, err := r.listCurrentObjects(log, nil)
		if err == nil {
			err = r.verifyObjects(r.applyDamage(listed), length)
		}
		if errors.Is(err, protocol.NotFound) && attempt < maxListingAttempts {
			continue
		}
		if err != nil {
			return protocol.MirrorHoldings{}, err
		}
		objects := r.applyDamage(listed)
		holdings := collectHoldings(objects)
		// A record shows that the log had the range of its pack, so a restore names that also at the log's end.
		for _, listed := range objects {
			if listed.hasRecord && listed.damage.isUnusable {
				holdings.Damaged = holdings.Damaged.Union(holdings.Held.Gaps(listed.usable))
			}
		}
		return holdings, r.requireProof(log, objects, holdings.Held.Gaps(rangeset.Range{End: length}))
	}
}

// verifyObjects checks objects until each offset below length has a readable one, or none is left.
func (r *Reader) verifyObjects(objects []object, length uint64) error {
	var verified rangeset.Set
	unchecked := slices.Clone(objects)
	slices.Reverse(unchecked)
	for {
		// Each pass assumes that its objects are readable, and the next one replaces those that were not.
		var selected, rest []object
		expected, largestBytes := verified, uint64(batch.Alignment)
		for _, listed := range unchecked {
			if needed := listed.usable.Intersect(rangeset.Range{End: length}); needed.IsEmpty() || expected.Contains(needed) {
				rest = append(rest, listed)
				continue
			}
			selected, expected = append(selected, listed), expected.Union(listed.held)
			if listed.Kind != layout.KindPack {
				largestBytes = max(largestBytes, listed.Range.Length())
			}
		}
		if unchecked = rest; len(selected) == 0 {
			return nil
		}
		failures := make([]error, len(selected))
		platform.RunParallel(r.Runtime, len(selected), int(min(verificationBytes/largestBytes, maxVerificationConcurrency)), func(index int) {
			if failures[index] = r.Context.Err(); failures[index] == nil {
				failures[index] = r.checkReadable(selected[index])
			}
		})
		for index, err := range failures {
			if err == nil {
				verified = verified.Union(selected[index].held)
			} else if !isDamage(err) {
				return err
			}
		}
	}
}

// ListPacks returns the first packs that overlap ranges and can be copied whole.
func (r *Reader) ListPacks(log Log, ranges rangeset.Set) (protocol.PackListResponse, error) {
	objects, err := r.listObjects(log)
	var packs []protocol.FileLocation
	for _, listed := range r.applyDamage(objects) {
		if listed.hasRecord && listed.held.Contains(listed.Range) && slices.ContainsFunc(ranges, listed.Range.Overlaps) {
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

// ListRecords returns the records that a salvaged range has of the batches in a prefix of bounds.
func (r *Reader) ListRecords(log Log, bounds rangeset.Range) (protocol.RecordList, error) {
	objects, err := r.listObjects(log)
	if err != nil {
		return protocol.RecordList{}, err
	}
	objects = slices.DeleteFunc(slices.Clone(objects), func(listed object) bool {
		return listed.listingErr == nil && (listed.Kind != layout.KindSalvaged || listed.usable.Start > bounds.Start || listed.usable.End <= bounds.Start)
	})
	for _, listed := range objects {
		if listed.listingErr != nil {
			continue
		}
		salvaged, err := r.Repository.ReadSalvaged(r.Context, listed.Key)
		if r.recordWholeRead(listed.Key, err); repository.IsObjectFailure(err) {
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
	return protocol.RecordList{End: bounds.End}, r.requireProof(log, r.applyDamage(objects), rangeset.Set{bounds})
}
