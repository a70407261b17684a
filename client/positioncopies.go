package client

// This file lets a Position recognize the second copy of a plain append after the copy that was returned
// is lost, together with its request ID. See journal/bugs/repeat-1.md.

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/client/ordering"
)

// recentBlobCount is the number of blobs whose later copies a Position recognizes without the returned ones.
const recentBlobCount = 256

// BlobID identifies a blob for Position.Add.
type BlobID struct {
	// identity is zero for a blob with a key.
	identity ordering.Identity
	// copies are those that Cat has dropped since the previous blob, of any blob.
	copies []copyPair
}

// copyPair has two locations of one blob. If the first has no file, the reader's position has that blob.
type copyPair [2]chunkLocation

type chunkLocation struct {
	file string
	rangeset.Range
}

func locateChunk(r *ordering.Record) chunkLocation {
	return chunkLocation{r.File, rangeset.Range{Start: r.Offset, End: r.Offset + r.Length}}
}

// addCopy notes that Cat has dropped a copy of original. A later Cat finds those again that exceed the limit.
func (r *prefixReader) addCopy(original, dropped *ordering.Record) {
	if len(r.copies) < r.settings.memoryBlobs {
		r.copies = append(r.copies, copyPair{locateChunk(original), locateChunk(dropped)})
	}
}

// addBlobID records what id says beyond the location of its blob.
func (p *Position) addBlobID(id *BlobID) {
	if id.identity != (ordering.Identity{}) {
		if len(p.recent) == 2*recentBlobCount {
			p.recent = slices.Delete(p.recent, 0, recentBlobCount)
		}
		p.recent = append(p.recent, id.identity)
	}
	p.copies = append(p.copies, id.copies...)
	if len(id.copies) > 0 && len(p.copies) > 2*p.unmatchedCount+len(p.files) {
		p.matchCopies()
	}
}

// matchCopies adds each of p.copies of which p has the other location, and keeps the rest for later.
func (p *Position) matchCopies() {
	for isChanged := len(p.copies) > 0; isChanged; {
		processed := p.collectRanges()
		hasChunk := func(chunk chunkLocation) bool { return chunk.file == "" || processed[chunk.file].Contains(chunk.Range) }
		count := len(p.copies)
		p.copies = slices.DeleteFunc(p.copies, func(pair copyPair) bool {
			if !hasChunk(pair[0]) && !hasChunk(pair[1]) {
				return false
			}
			for _, chunk := range pair {
				if !hasChunk(chunk) {
					p.addBlobRange(chunk)
				}
			}
			return true
		})
		isChanged = len(p.copies) > 0 && len(p.copies) < count
	}
	p.unmatchedCount = len(p.copies)
}

// encodeRecentBlobs returns the digests of the last recentBlobCount blobs.
func (p *Position) encodeRecentBlobs() []byte {
	digests := slices.Clone(p.earlierDigests)
	for _, identity := range p.recent {
		digest := computeBlobDigest(identity)
		digests = append(digests, digest[:]...)
	}
	return digests[max(len(digests)-recentBlobCount*len(shortDigest{}), 0):]
}

func computeBlobDigest(identity ordering.Identity) shortDigest {
	digest := identity.Hash()
	return shortDigest(digest[:])
}

// isCopyOfLostBlob reports whether r is a blob that the reader's position has only at a lost location.
func (s *prefixScanner) isCopyOfLostBlob(r *ordering.Record) bool {
	return len(s.lostBlobs) > 0 && r.IsPlainBlob() && s.lostBlobs[computeBlobDigest(r.Identity())]
}
