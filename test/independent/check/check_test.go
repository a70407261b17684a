package check_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/test/independent/check"
	"github.com/rivenmoor/chainstore/test/independent/history"
	"github.com/rivenmoor/chainstore/test/independent/payload"
)

func TestValidHistoryPassesEveryPromise(t *testing.T) {
	for _, verdict := range check.Run(newFixture().Input) {
		if actual := verdict.Result(); actual != "PASS" {
			t.Errorf("%s = %s, expected PASS: %v", verdict.Name, actual, verdict.Violations)
		}
	}
}

func TestInvalidHistoryIsRejected(t *testing.T) {
	testCases := []struct {
		name, promise, expected string
		falsify                 func(f *fixture)
	}{
		{"no read-back", "P1", "no complete read-back", func(f *fixture) { f.readBack.Outcome = history.Unavailable }},
		{"early read-back", "P1", "before the end", func(f *fixture) { f.readBack.Start = f.probe.Start }},
		{"lost blob", "P1", "is lost", func(f *fixture) { f.remove(f.firstChunk) }},
		{"changed blob", "P1", "holds payload", func(f *fixture) { f.firstChunk.Payload.ID = 0 }},
		{"wrong read", "P1", "other bytes", func(f *fixture) { f.read.Digest = history.ComputeDigest(make([]byte, 20)) }},
		{"colliding bytes under a key", "P1", "holds payload", func(f *fixture) { acknowledge(f.conflictingKey, f.keyedAppend) }},

		{"two writes win", "P2", "overlap", func(f *fixture) { acknowledge(f.conflictingWrite, f.write) }},
		{"append in a reservation", "P2", "overlap", func(f *fixture) { f.reservation.Receipt.Offset-- }},
		{"range reserved twice", "P2", "reserved twice", func(f *fixture) { f.add(*f.reservation) }},
		{"refused append is stored", "P2", "no request", func(f *fixture) { f.add(newChunk(collidingBytes, 9)) }},
		{"write at another offset", "P2", "no request", func(f *fixture) { f.add(newChunk(reservedBlob, 9)) }},
		{"hole is read", "P2", "does not have", func(f *fixture) { f.read.Range = computeRange(9) }},
		{"false written", "P2", "is unwritten", func(f *fixture) { f.conflictingWrite.Range = computeRange(9) }},
		{"file too long", "P2", "last byte", func(f *fixture) { f.fileListing.Entries[0].Size = 999 }},

		{"stale read", "P3", "is unwritten", func(f *fixture) { f.read.Outcome = history.Unwritten }},
		{"stale file size", "P3", "omits", func(f *fixture) { f.fileListing.Entries[0].Size-- }},
		{"incomplete cat", "P3", "omits", func(f *fixture) { f.cat.Blobs = f.cat.Blobs[:3] }},
		{"false not_found", "P3", "not found", func(f *fixture) { f.get.Outcome = history.NotFound }},
		{"object vanishes after a get", "P3", "not found", func(f *fixture) {
			f.put.Outcome, f.repeatedPut.Outcome = history.Unavailable, history.Unavailable
			f.add(history.Operation{Kind: history.Get, Name: objectName, Outcome: history.NotFound})
		}},
		{"incomplete object listing", "P3", "omits", func(f *fixture) { f.objectListing.Entries = nil }},

		{"stale epoch is served", "P4", "answered in epoch=1", func(f *fixture) { f.staleRead.Outcome = history.OK }},
		{"stale epoch reports absence", "P4", "answered in epoch=1", func(f *fixture) { f.staleRead.Outcome = history.Unwritten }},
		{"receipt shows a newer epoch", "P4", "after epoch=16", func(f *fixture) {
			f.firstAppend.Receipt.File = prefix + "/0000.00000010.0123456789abcdef.00000000"
			f.read.Epoch = 15
		}},

		{"failure without a fault", "P5", "failed", func(f *fixture) { f.firstAppend.Outcome = history.Unavailable }},
		{"put fails without a fault", "P5", "failed", func(f *fixture) { f.put.Outcome = history.NoSpace }},
		{"append waits too long", "P5", "was waiting", func(f *fixture) { f.probe.End = f.probe.Start.Add(16 * time.Second) }},
		{"chain is full without a fault", "P5", "was full", func(f *fixture) { f.lastEpochReport.IsFull = true }},
		{"probe resumes late", "P5", "no receipt", func(f *fixture) { f.probe.End = f.fault.End.Add(15*time.Second + time.Millisecond) }},

		{"epoch change during scans", "R18", "epoch=3", func(f *fixture) { f.lastEpochReport.Epoch = 3 }},
		{"append fails during scans", "R18", "failed", func(f *fixture) { f.firstAppend.Outcome = history.Overloaded }},

		{"one copy", "receipts", "copies=1", func(f *fixture) { f.firstAppend.Copies = 1 }},
		{"wrong checksum", "receipts", "checksum=", func(f *fixture) { f.firstAppend.Checksum++ }},
		{"wrong length", "receipts", "length", func(f *fixture) { f.firstAppend.Receipt.Length-- }},
		{"wrong prefix", "receipts", "prefix", func(f *fixture) { f.firstAppend.Name = "n/blobs/b" }},
		{"short reservation", "receipts", "another length", func(f *fixture) { f.reservation.Range.Length++ }},
		{"misplaced write", "receipts", "requested range", func(f *fixture) { f.write.Range.Offset++ }},

		{"colliding bytes get the receipt", "retries", "key's receipt", func(f *fixture) { acknowledge(f.conflictingKey, f.keyedAppend) }},
		{"equal bytes are refused", "retries", "was refused", func(f *fixture) { f.repeatedKey.Outcome = history.InvalidArgument }},
		{"key is stored twice", "retries", "2 blobs", func(f *fixture) { f.add(newChunk(keyedBlob, 9)) }},
		{"pinned append is stored twice", "retries", "2 blobs", func(f *fixture) { f.add(newChunk(probeBlob, 9)) }},

		{"colliding put succeeds", "objects", "disagrees", func(f *fixture) { f.conflictingPut.Outcome = history.OK }},
		{"get keeps a colliding file", "objects", "disagrees", func(f *fixture) { f.get.Payload = collidingBytes }},
		{"equal put is refused", "objects", "was refused", func(f *fixture) { f.conflictingPut.Payload = objectContent }},
		{"refused put is stored", "objects", "no put", func(f *fixture) { f.put.Outcome, f.repeatedPut.Outcome = history.Overloaded, history.Overloaded }},
		{"exclusive put of an existing name", "objects", "exclusive", func(f *fixture) { f.repeatedPut.IsExclusive = true }},
		{"two exclusive puts win", "objects", "exclusive", func(f *fixture) {
			f.put.IsExclusive, f.repeatedPut.IsExclusive = true, true
			f.repeatedPut.Start = f.put.Start
		}},
		{"only exclusive put is refused", "objects", "no put", func(f *fixture) {
			f.remove(f.repeatedPut)
			f.put.IsExclusive, f.put.Outcome = true, history.Written
		}},
		{"two owners list a name", "objects", "is repeated", func(f *fixture) { f.objectListing.Entries = slices.Repeat(f.objectListing.Entries, 2) }},
		{"listed object is absent", "objects", "entry=", func(f *fixture) { f.objectListing.Entries[0].Name += "x" }},

		{"new owner misses a key", "handover", "new receipt", func(f *fixture) {
			f.keyAfterHandover.Receipt = f.add(newChunk(keyedBlob, 9)).Range
		}},

		{"repeated blob", "cat", "is repeated", func(f *fixture) { f.cat.Blobs = append(f.cat.Blobs, keyedBlob) }},
		{"foreign blob", "cat", "not stored", func(f *fixture) { f.cat.Blobs = append(f.cat.Blobs, payload.Payload{Size: 1}) }},
		{"reordered writer", "cat", "writer's earlier", func(f *fixture) {
			f.ClockSkew = time.Hour
			swapFirstBlobs(f)
		}},
		{"reordered commands", "cat", "before the earlier", func(f *fixture) {
			f.secondAppend.Writer = ""
			swapFirstBlobs(f)
		}},
		{"gap in a writer's blobs", "cat", "writer's earlier", func(f *fixture) { f.cat.Blobs = f.cat.Blobs[1:] }},

		{"gap in the frames", "frames", "no prefix", func(f *fixture) { f.frameRead.Blobs = f.frameRead.Blobs[1:] }},
		{"repeated frame", "frames", "no prefix", func(f *fixture) { f.finalFrameRead.Blobs = slices.Repeat(f.frameRead.Blobs, 2) }},
		{"acknowledged frame is missing", "frames", "omits", func(f *fixture) { f.frameRead.Blobs = nil }},
		{"spool forgets a frame", "frames", "continues with", func(f *fixture) { f.restartedStream.FirstFrame = 0 }},
		{"success without an acknowledgment", "frames", "last acknowledgment", func(f *fixture) { f.restartedStream.AcknowledgedCount = 2 }},
		{"stream is lost", "frames", "lacks the prefix", func(f *fixture) { f.remove(f.finalFrameRead) }},

		{"data_lost", "errors", "data_lost", func(f *fixture) { f.read.Outcome = "data_lost" }},
		{"no error code", "errors", "undocumented", func(f *fixture) { f.put.Outcome = history.Undocumented }},
		{"wrong epoch reaches a caller", "errors", "wrong_epoch", func(f *fixture) { f.read.Outcome = history.WrongEpoch }},
		{"no recovery", "recovery", "timeout", func(f *fixture) { f.fault.RecoveryError = "timeout" }},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			f := newFixture()
			testCase.falsify(f)
			verdicts := check.Run(f.Input)
			actual := verdicts[slices.IndexFunc(verdicts, func(verdict *check.Verdict) bool { return verdict.Name == testCase.promise })]
			if !strings.Contains(strings.Join(actual.Violations, "\n"), testCase.expected) {
				t.Errorf("violations of %s = %q, expected one with %q", testCase.promise, actual.Violations, testCase.expected)
			}
		})
	}
}

func TestPermittedBehaviorIsAccepted(t *testing.T) {
	testCases := map[string]func(f *fixture){
		"second copy of a plain append": func(f *fixture) { f.add(newChunk(firstBlob, 9)) },
		"append with an unknown outcome is stored": func(f *fixture) {
			f.secondAppend.Outcome = history.Unavailable
			f.secondAppend.HasShortTimeout = true
		},
		"exclusive put of equal bytes is refused": func(f *fixture) {
			f.put.IsExclusive = true
			f.repeatedPut.IsExclusive, f.repeatedPut.Outcome = true, history.Written
		},
		"unwritten during the write":      func(f *fixture) { f.write.Start = f.unwrittenRead.Start.Add(-time.Millisecond) },
		"unwritten within the clock skew": func(f *fixture) { f.read.Outcome, f.ClockSkew = history.Unwritten, 10*time.Second },
		"append fails during a fault":     func(f *fixture) { f.probe.Outcome = history.Unavailable },
		"concurrent appends are reordered": func(f *fixture) {
			f.secondAppend.Start = f.firstAppend.Start
			swapFirstBlobs(f)
		},
		"commands within the clock skew are reordered": func(f *fixture) {
			f.secondAppend.Writer = ""
			f.ClockSkew = time.Second
			swapFirstBlobs(f)
		},
	}
	for name, modify := range testCases {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			modify(f)
			for _, verdict := range check.Run(f.Input) {
				if len(verdict.Violations) > 0 {
					t.Errorf("violations of %s = %q, expected none", verdict.Name, verdict.Violations)
				}
			}
		})
	}
}
