package ordering

import (
	"github.com/rivenmoor/chainstore/internal/base/spill"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// offsetBits holds the offset of any append, since a head starts a new file at 1 GiB.
const offsetBits = 36

// unknownLocation stands for a write to a reservation beyond offsetBits, which has no copy elsewhere.
const unknownLocation = copyUnknown + 1

// keyLocations holds the location of the first record of each keyed identity.
type keyLocations struct {
	// locations has a file's index in files, plus 1, above offsetBits.
	locations   *spill.Map
	files       []string
	fileIndexes map[string]int
}

// LocateFirstCopy returns the first record that it was given with the key, length and checksum of r.
// hasEarlier is false if that is r, or if r has no key. Only the location of first is set.
//
// Add takes such records for copies, but a checksum does not prove that their bytes are equal.
// The caller compares them, and calls Distinguish if they are not.
func (m *Merger) LocateFirstCopy(r *Record) (first Record, hasEarlier bool, err error) {
	if !r.hasKey() {
		return Record{}, false, nil
	}
	k, key := &m.firstCopies, r.computeKeyedIdentity()
	if location := k.locations.Get(key); location != 0 {
		return k.decodeLocation(location, r.Length), true, k.locations.Err()
	}
	k.locations.Set(key, k.encodeLocation(r))
	return Record{}, false, k.locations.Err()
}

func (k *keyLocations) encodeLocation(r *Record) uint64 {
	if r.Offset >= 1<<offsetBits && !r.hasKey() {
		return unknownLocation
	}
	index, isKnown := k.fileIndexes[r.File]
	if !isKnown {
		index = len(k.files)
		k.files = append(k.files, r.File)
		k.fileIndexes[r.File] = index
	}
	return uint64(index+1)<<offsetBits | r.Offset
}

func (k *keyLocations) decodeLocation(location, length uint64) Record {
	return Record{File: k.files[location>>offsetBits-1], Offset: location % (1 << offsetBits), Length: length}
}

// Distinguish makes r, which has a key, a copy only of the records that were distinguished by the same content.
func (r *Record) Distinguish(content string) { r.Key = record.ComputeKey(string(r.Key[:]), content) }
