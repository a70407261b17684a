package assembly

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/client/ordering"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// drawSpoolRuns returns the parts of six runs of one spool, of which the first five lose about a third, and the first parts of the intact frames.
// Those exclude the frames after a lost part for which no stored part states a receipt.
// The clock of each part but the first stored one of its run may be ahead by more than all runs take.
func drawSpoolRuns(random *rand.Rand) (stored []ordering.Record, intact []record.RequestID) {
	var predecessor record.RequestID
	var unixNanos int64
	var lost []record.RequestID
	receiptCounts := map[record.Digest]uint64{}
	for _, writer := range []byte("abcdef") {
		sequence, windowParts, earlierCount := uint64(1), 1+random.Uint64N(8), len(stored)
		for range 1 + random.IntN(5) {
			first, partCount, isIntact := sequence, 1+random.Uint64N(2), true
			for ; sequence < first+partCount; sequence++ {
				layout := record.Part{ReceiptCount: sequence - min(sequence, windowParts), StartsFrame: sequence == first, Continues: sequence+1 < first+partCount}
				if sequence == 1 {
					layout.Predecessor = predecessor
				}
				part := newPart(writer, sequence, layout)
				unixNanos++
				part.Length, part.UnixNanos = record.MinPieceBytes, unixNanos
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
				intact = append(intact, record.RequestID{Writer: record.Digest{writer}, Sequence: first})
			}
		}
		predecessor = record.RequestID{Writer: record.Digest{writer}, Sequence: sequence - 1}
	}
	return stored, slices.DeleteFunc(intact, func(first record.RequestID) bool {
		return slices.ContainsFunc(lost, func(gap record.RequestID) bool {
			return gap.Writer == first.Writer && gap.Sequence < first.Sequence && gap.Sequence > receiptCounts[gap.Writer]
		})
	})
}

// TestRunsOfASpoolReturnEveryIntactFrameInOrder stops each reader at a random group, and resumes it.
func TestRunsOfASpoolReturnEveryIntactFrameInOrder(t *testing.T) {
	for seed := range uint64(3000 + spillingSeedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		stored, expected := drawSpoolRuns(random)
		var actual []record.RequestID
		var progress Progress
		release := func(r *ordering.Record) {
			stored = slices.DeleteFunc(stored, func(other ordering.Record) bool { return other == *r })
		}
		for remainingCount := 0; remainingCount == 0; {
			a := newTestAssembler(t, progress, seed >= 3000)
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
		for range 3 * lossScanCount {
			for group, _ := a.TakeGroup(); group != nil; group, _ = a.TakeGroup() {
				continue
			}
			_, _ = a.EndScan()
		}
		if actual := a.WaitingCount(); actual != 1 || a.writers[record.Digest{'b'}].next != 2 {
			t.Errorf("%v: %d parts wait, expected the one after the part in flight", texts, actual)
		}
	}
}
