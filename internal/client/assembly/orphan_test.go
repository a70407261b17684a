package assembly

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/client/ordering"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// drawSpoolRuns returns the parts of six runs of one spool, of which the first five lose about a third, and the first parts of the intact frames.
// Unless hasLinks, the IDs are those of v0.6, and the frames after a lost part for which no stored part states a receipt are excluded.
// The clock of each part but the first stored one of its run may be ahead by more than all runs take.
func drawSpoolRuns(random *rand.Rand, hasLinks bool) (stored []ordering.Record, intact []record.RequestID) {
	var predecessor record.RequestID
	var unixNanos int64
	var lost []record.RequestID
	receiptCounts := map[record.Digest]uint64{}
	for _, writer := range []byte("abcdef") {
		sequence, windowParts, earlierCount := uint64(1), 1+random.Uint64N(8), len(stored)
		id := record.Digest{writer}
		if hasLinks && predecessor.Sequence > 0 {
			id = record.LinkWriter(id, predecessor, "camera")
		}
		for range 1 + random.IntN(5) {
			first, partCount, isIntact := sequence, 1+random.Uint64N(2), true
			for ; sequence < first+partCount; sequence++ {
				layout := record.Part{ReceiptCount: sequence - min(sequence, windowParts), StartsFrame: sequence == first, Continues: sequence+1 < first+partCount}
				if sequence == 1 {
					layout.Predecessor = predecessor
				}
				part := newPart(writer, sequence, layout)
				unixNanos++
				part.Request.Writer, part.Length, part.UnixNanos = id, record.MinPieceBytes, unixNanos
				if len(stored) > earlierCount {
					part.UnixNanos += random.Int64N(2) * int64(maxClockOffset/2)
				}
				isLost := writer != 'f' && random.IntN(3) == 0
				if isIntact = isIntact && !isLost; isLost {
					lost = append(lost, part.Request)
					continue
				}
				stored = append(stored, part)
				receiptCounts[part.Request.Writer] = layout.ReceiptCount
				receiptCounts[layout.Predecessor.Writer] = layout.Predecessor.Sequence
			}
			if isIntact {
				intact = append(intact, record.RequestID{Writer: id, Sequence: first})
			}
		}
		predecessor = record.RequestID{Writer: id, Sequence: sequence - 1}
	}
	return stored, slices.DeleteFunc(intact, func(first record.RequestID) bool {
		return slices.ContainsFunc(lost, func(gap record.RequestID) bool {
			return !hasLinks && gap.Writer == first.Writer && gap.Sequence < first.Sequence && gap.Sequence > receiptCounts[gap.Writer]
		})
	})
}

// TestRunsOfASpoolReturnEveryIntactFrameInOrder stops each reader at a random group, and resumes it.
func TestRunsOfASpoolReturnEveryIntactFrameInOrder(t *testing.T) {
	for seed := range uint64(6000) {
		random := rand.New(rand.NewPCG(seed, 0))
		stored, expected := drawSpoolRuns(random, seed >= 3000)
		var actual []record.RequestID
		var progress Progress
		release := func(r *ordering.Record) {
			stored = slices.DeleteFunc(stored, func(other ordering.Record) bool { return other == *r })
		}
		for remainingCount := 0; remainingCount == 0; {
			a := NewAssembler(progress.Clone())
			a.SkipsLostParts = true
			for _, index := range random.Perm(len(stored)) {
				if err := a.Add(stored[index]); err != nil {
					t.Fatalf("seed=%d: %v", seed, err)
				}
			}
			remainingCount = 1 + random.IntN(20)
			for isSuspected, scanCount := true, 0; remainingCount > 0; {
				if group, _ := a.TakeGroup(); group != nil {
					actual = append(actual, group.Parts[0].Request)
					progress.Add(group, 0, release)
					remainingCount--
					continue
				}
				if scanCount++; !isSuspected {
					break
				}
				isFollowerScanning := a.FindSuspectedPart().Sequence > 0
				if isSuspected, _ = a.EndScan(); isSuspected != isFollowerScanning || scanCount > 100 {
					t.Fatalf("seed=%d: scan %d has is_suspected=%t, and a follower is_scanning=%t", seed, scanCount, isSuspected, isFollowerScanning)
				}
			}
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("seed=%d: frames = %x, expected %x", seed, actual, expected)
		}
	}
}

func TestOrphanPassesNoGapOfAnotherWriter(t *testing.T) {
	for _, texts := range [][]string{{"a2r1", "b1", "b3r1"}, {"b1", "b3r1", "a2r1"}} {
		a := NewAssembler(Progress{})
		a.SkipsLostParts = true
		for index, text := range texts {
			part := parsePart(text)
			part.UnixNanos = int64(index) * int64(maxClockOffset)
			if err := a.Add(part); err != nil {
				t.Fatal(err)
			}
		}
		passScans(a)
		if actual := a.WaitingCount(); actual != 1 || a.writers[record.Digest{'b'}].next != 2 {
			t.Errorf("%v: %d parts wait, expected the one after the part in flight", texts, actual)
		}
	}
}

// Writer a is paused with its part 2 in flight. Copies of its spool have a finished writer, and one whose part 1 is lost.
func TestOrphanPassesNoGapOfACopyOfItsSpool(t *testing.T) {
	linkWriter := func(nonce byte, predecessor record.Digest, lastPart uint64) record.Digest {
		return record.LinkWriter(record.Digest{nonce}, record.RequestID{Writer: predecessor, Sequence: lastPart}, "camera")
	}
	origin := record.Digest{'o'}
	paused := linkWriter('a', origin, 1)
	sibling, child := linkWriter('b', origin, 5), linkWriter('b', paused, 1)
	for name, testCase := range map[string]struct{ finished, orphan record.Digest }{
		"an earlier copy":          {origin, sibling},
		"two runs of that copy":    {sibling, linkWriter('c', sibling, 2)},
		"a copy of the paused run": {origin, child},
		"two runs of a later copy": {child, linkWriter('c', child, 2)},
	} {
		var progress Progress
		progress.loadWriter(testCase.finished).Parts = rangeset.Set{{Start: 1, End: 2}}
		a := NewAssembler(progress)
		a.SkipsLostParts = true
		for writer, texts := range map[record.Digest][]string{paused: {"a1", "a3"}, testCase.orphan: {"a2r1"}} {
			for _, text := range texts {
				part := parsePart(text)
				part.Request.Writer = writer
				if err := a.Add(part); err != nil {
					t.Fatal(err)
				}
			}
		}
		passScans(a)
		if actual := a.WaitingCount(); actual != 1 || a.writers[paused].next != 2 {
			t.Errorf("%s: %d parts wait, expected the one after the part in flight", name, actual)
		}
	}
}

// passScans takes every group that the proofs of loss release.
func passScans(a *Assembler) {
	for range 3 * lossScanCount {
		for group, _ := a.TakeGroup(); group != nil; group, _ = a.TakeGroup() {
			continue
		}
		_, _ = a.EndScan()
	}
}
