package history

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	testPrefix = "lab/camera"
	blobBytes  = 1000
)

var testFile = formatFile(1)

func formatFile(epoch uint64) string {
	return record.FileName{Prefix: testPrefix, Epoch: cluster.EpochID{Number: epoch}}.String()
}

func newPayload(seed uint64) []byte { return GeneratePayload(seed, blobBytes) }

func newChunk(seed, offset uint64) Descriptor {
	return Descriptor{Offset: offset, Length: blobBytes, Checksum: checksum.Compute(newPayload(seed))}
}

func newAppend(seed, offset uint64) Operation {
	receipt := newChunk(seed, offset)
	receipt.Name = testFile
	return Operation{Kind: KindAppend, Name: testPrefix, Seed: seed, Length: blobBytes, Checksum: receipt.Checksum, Result: receipt, Copies: 3}
}

func newWrite(seed, offset uint64) Operation {
	o := newAppend(seed, offset)
	o.Kind = KindWrite
	o.Name = testFile
	o.Offset = offset
	return o
}

func newReserve(offset, length uint64) Operation {
	return Operation{Kind: KindReserve, Name: testPrefix, Length: length, Result: Descriptor{Name: testFile, Offset: offset, Length: length}, Copies: 3}
}

func newRead(offset uint64, data []byte) Operation {
	return Operation{Kind: KindRead, Name: testFile, Offset: offset, Length: uint64(len(data)), Data: encodeSpans(data)}
}

func newUnwrittenRead(offset uint64) Operation {
	return withError(newRead(offset, newPayload(0)), protocol.Unwritten)
}

func newChunkListing(chunks ...Descriptor) Operation {
	return Operation{Kind: KindListChunks, Name: testFile, Entries: chunks}
}

func newCat(blobs ...Descriptor) Operation {
	for index := range blobs {
		blobs[index].Name = testFile
	}
	return Operation{Kind: KindCat, Name: testPrefix, Entries: blobs}
}

func newObject(seed uint64) Descriptor {
	return Descriptor{Name: "run/1", Length: blobBytes, Checksum: checksum.Compute(newPayload(seed))}
}

func newPut(seed uint64) Operation {
	object := newObject(seed)
	return Operation{Kind: KindPutObject, Name: object.Name, Seed: seed, Length: blobBytes, Checksum: object.Checksum, Result: object}
}

func newGet(seed uint64) Operation {
	return Operation{Kind: KindGetObject, Name: "run/1", Result: newObject(seed)}
}

func withError(o Operation, code protocol.Code) Operation {
	o.Error = code
	o.Result = Descriptor{}
	o.Copies = 0
	o.Data = nil
	return o
}

func withKey(o Operation) Operation {
	o.Key = "key"
	return o
}

func inFirstEpoch(o Operation) Operation {
	o.Server = "server-0"
	o.Epoch = 1
	return o
}

func withTimes(o Operation, startSecond, endSecond int64) Operation {
	o.Start, o.End = startSecond*int64(time.Second), endSecond*int64(time.Second)
	return o
}

func modifyOperation(o Operation, modify func(*Operation)) Operation {
	modify(&o)
	return o
}

func flipByte(data []byte, index int) []byte {
	data[index] ^= 1
	return data
}

// checkSequence runs the operations that have no times one after another, 2 s apart.
func checkSequence(operations []Operation, clockSkew time.Duration) *Report {
	for index, o := range operations {
		if o.End == 0 {
			operations[index] = withTimes(o, int64(2*index), int64(2*index+1))
		}
	}
	return Check(operations, clockSkew)
}

func TestCheckAcceptsCorrectHistories(t *testing.T) {
	fault := Operation{Kind: KindFault}
	testCases := map[string][]Operation{
		"empty":                 {},
		"read across blobs":     {newAppend(1, 0), newAppend(2, blobBytes), newRead(995, slices.Concat(newPayload(1)[995:], newPayload(2)[:100]))},
		"read past the end":     {newAppend(1, 0), newUnwrittenRead(1)},
		"concurrent read":       {withTimes(newAppend(1, 0), 0, 9), newUnwrittenRead(0), newRead(0, newPayload(1))},
		"failed append appears": {withError(newAppend(1, 0), protocol.Unavailable), newUnwrittenRead(0), newRead(0, newPayload(1))},
		"moved append has two copies": {
			newAppend(1, 0), newChunkListing(newChunk(1, 0), newChunk(1, blobBytes)), newRead(blobBytes, newPayload(1)),
		},
		"cat shows the other copy":            {newAppend(1, 0), newCat(newChunk(1, blobBytes))},
		"one write wins":                      {newReserve(0, 4000), newWrite(1, 0), withError(newWrite(2, 500), protocol.Written), newChunkListing(newChunk(1, 0))},
		"repeated key":                        {withKey(newAppend(1, 0)), withKey(newAppend(1, 0))},
		"key refused with other bytes":        {withKey(newAppend(1, 0)), withError(withKey(newAppend(2, 0)), protocol.InvalidArgument)},
		"one put wins":                        {newPut(1), withError(newPut(2), protocol.Written), newPut(1), newGet(1)},
		"failed put appears":                  {withError(newPut(1), protocol.Unavailable), withError(newGet(1), protocol.NotFound), newGet(1)},
		"old epoch refused":                   {{Kind: KindEpoch, Epoch: 2}, inFirstEpoch(withError(newAppend(1, 0), protocol.WrongEpoch))},
		"request races with the epoch change": {withTimes(inFirstEpoch(newAppend(1, 0)), 0, 9), {Kind: KindEpoch, Epoch: 2}},
		"direct listing omits other chains":   {newAppend(1, 0), {Kind: KindListFiles, Name: "lab", Server: "server-3", Chain: 1, Epoch: 1}},
		"append waits for the next fault":     {withTimes(fault, 0, 10), withTimes(newAppend(1, 0), 30, 60), withTimes(fault, 31, 50)},
		"timely recovery":                     {withTimes(fault, 0, 10), withTimes(newAppend(1, 0), 1, 24), withTimes(newAppend(2, blobBytes), 30, 31)},
		"failure during the next fault": {
			withTimes(fault, 0, 10), withTimes(fault, 30, 40), withTimes(withError(newAppend(1, 0), protocol.Unavailable), 29, 35),
		},
	}
	for name, operations := range testCases {
		t.Run(name, func(t *testing.T) {
			if err := checkSequence(operations, 0).Err(); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestCheckDetectsViolations(t *testing.T) {
	failedAppend := withError(newAppend(1, 0), protocol.Unavailable)
	fault := withTimes(Operation{Kind: KindFault}, 0, 10)
	fileEntry := Descriptor{Name: testFile, Length: blobBytes}
	testCases := []struct {
		name, expected string
		operations     []Operation
	}{
		{"flipped byte", "P1: byte 500", []Operation{newAppend(1, 0), newRead(0, flipByte(newPayload(1), 500))}},
		{"flipped byte in a tiny read", "P1: byte 7", []Operation{newAppend(1, 0), newRead(7, flipByte(newPayload(1)[7:8], 0))}},
		{"bytes of another blob", "P1: byte 0", []Operation{newAppend(1, 0), newAppend(2, blobBytes), newRead(0, newPayload(2))}},
		{"shifted bytes", "P1: byte 0", []Operation{newAppend(1, 0), newRead(0, newPayload(1)[16:])}},
		{"short read", "P1: read returned 1000", []Operation{newAppend(1, 0), modifyOperation(newRead(0, newPayload(1)), func(o *Operation) { o.Length++ })}},
		{"data lost", "P1: operation failed", []Operation{newAppend(1, 0), withError(newUnwrittenRead(0), protocol.DataLost)}},
		{"wrong checksum in a receipt", "P1: receipt", []Operation{modifyOperation(newAppend(1, 0), func(o *Operation) { o.Result.Checksum++ })}},
		{"one copy", "R2", []Operation{modifyOperation(newAppend(1, 0), func(o *Operation) { o.Copies = 1 })}},
		{"zeros", "P2: read returned bytes", []Operation{newReserve(0, 4000), newRead(0, make([]byte, blobBytes))}},
		{"read before the write started", "P2: read returned bytes", []Operation{newRead(0, newPayload(1)), failedAppend}},
		{"overlapping appends", "P2: two receipts", []Operation{newAppend(1, 0), newAppend(2, 999)}},
		{"append inside a reservation", "P2: two receipts", []Operation{newReserve(0, 4000), newAppend(2, 999)}},
		{"overlapping reservations", "P2: two receipts", []Operation{newReserve(0, 4000), newReserve(3999, 1)}},
		{"second write of equal bytes", "P2: two receipts", []Operation{newReserve(0, 4000), newWrite(1, 0), newWrite(1, 0)}},
		{"rejected write appears", "P2: read returned bytes", []Operation{withError(newWrite(1, 0), protocol.Written), newRead(0, newPayload(1))}},
		{"unknown chunk", "P2: no write", []Operation{newChunkListing(newChunk(1, 0))}},
		{"overlapping blobs without receipts", "P2: blobs", []Operation{failedAppend, newRead(0, newPayload(1)[:32]), newRead(500, newPayload(1)[:32])}},
		{"written without a conflict", "R3: write failed", []Operation{withError(newWrite(1, 0), protocol.Written), newChunkListing()}},
		{"write beyond its reservation", "R3: write crosses", []Operation{newReserve(0, 999), newWrite(1, 0)}},
		{"forgotten reservation", "P3: write inside", []Operation{newReserve(0, 4000), withError(newWrite(1, 0), protocol.InvalidArgument)}},
		{"unwritten after a receipt", "P3: read misses", []Operation{newAppend(1, 0), newUnwrittenRead(0)}},
		{"unwritten after a read", "P3: read misses", []Operation{failedAppend, newRead(100, newPayload(1)[100:200]), newUnwrittenRead(0)}},
		{"unwritten after a listing", "P3: read misses", []Operation{failedAppend, newChunkListing(newChunk(1, 0)), newUnwrittenRead(0)}},
		{"omitted chunk", "P3: list_chunks", []Operation{newAppend(1, 0), newAppend(2, blobBytes), newChunkListing(newChunk(2, blobBytes))}},
		{"omitted file", "P3: list_files", []Operation{newAppend(1, 0), {Kind: KindListFiles, Name: "lab"}}},
		{"stale size", "P3: file_size", []Operation{newAppend(1, 0), newAppend(2, blobBytes), {Kind: KindFileSize, Name: testFile, Result: fileEntry}}},
		{"size without a chunk", "P3: list_chunks", []Operation{{Kind: KindFileSize, Name: testFile, Result: fileEntry}, newChunkListing()}},
		{"repeated file", "P2: listing repeats", []Operation{newAppend(1, 0), {Kind: KindListFiles, Name: "lab", Entries: []Descriptor{fileEntry, fileEntry}}}},
		{"cat omits a blob", "P3: cat", []Operation{newAppend(1, 0), newCat()}},
		{"cat repeats a blob", "R4: cat", []Operation{newAppend(1, 0), newCat(newChunk(1, 0), newChunk(1, blobBytes))}},
		{"cat returns other bytes", "P2: no write", []Operation{newAppend(1, 0), newCat(newChunk(1, 0), newChunk(2, blobBytes))}},
		{"two blobs for a key", "R4", []Operation{
			withError(withKey(newAppend(1, 0)), protocol.Unavailable), withKey(newAppend(1, blobBytes)), newChunkListing(newChunk(1, 0), newChunk(1, blobBytes)),
		}},
		{"two blobs for a pinned append", "R4", []Operation{
			modifyOperation(newAppend(1, 0), func(o *Operation) { o.IsPinned = true }), newChunkListing(newChunk(1, 0), newChunk(1, blobBytes)),
		}},
		{"two receipts for a key", "R4", []Operation{withKey(newAppend(1, 0)), withKey(newAppend(1, blobBytes)), fault}},
		{"key refused with equal bytes", "R4: idempotency key", []Operation{withKey(newAppend(1, 0)), withError(withKey(newAppend(1, 0)), protocol.InvalidArgument)}},
		{"refusal after recovery", "P5", []Operation{fault, withTimes(withError(newAppend(1, 0), protocol.InvalidArgument), 30, 31)}},
		{"two winners of a name", "P2: object", []Operation{withTimes(newPut(1), 0, 9), newPut(2)}},
		{"no winner of a name", "P2: object", []Operation{withError(newPut(1), protocol.Written)}},
		{"equal bytes refused", "P2: object", []Operation{newPut(1), withError(newPut(1), protocol.Written)}},
		{"object not found", "P3: object", []Operation{newPut(1), withError(newGet(1), protocol.NotFound)}},
		{"object with other bytes", "P2: object", []Operation{newPut(1), newGet(2)}},
		{"omitted object", "P3: object", []Operation{newPut(1), {Kind: KindListObjects, Name: "run/"}}},
		{"unknown object", "P2: listing has", []Operation{{Kind: KindListObjects, Name: "run/", Entries: []Descriptor{newObject(1)}}}},
		{"stale head", "P4", []Operation{{Kind: KindEpoch, Epoch: 2}, inFirstEpoch(newAppend(1, 0))}},
		{"stale tail", "P4", []Operation{modifyOperation(newAppend(1, 0), func(o *Operation) { o.Result.Name = formatFile(2) }), inFirstEpoch(newUnwrittenRead(0))}},
		{"overloaded after the load has ended", "P5", []Operation{fault, withTimes(withError(newAppend(1, 0), protocol.Overloaded), 30, 31)}},
		{"late append", "P5", []Operation{fault, withTimes(newAppend(1, 0), 5, 26)}},
		{"slow append just before the deadline", "P5", []Operation{fault, withTimes(newAppend(1, 0), 24, 40)}},
		{"slow append after recovery", "P5", []Operation{fault, withTimes(newAppend(1, 0), 30, 46)}},
		{"failure after recovery", "P5", []Operation{fault, withTimes(failedAppend, 30, 31)}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			report := checkSequence(testCase.operations, 0)
			if !slices.ContainsFunc(report.Violations, func(v Violation) bool { return strings.HasPrefix(v.String(), testCase.expected) }) {
				t.Errorf("violations = %v, expected one that starts with %q", report.Violations, testCase.expected)
			}
		})
	}
}

func TestFlaggedListingMayOmitOnlyAWaivedRangeWithoutAReceipt(t *testing.T) {
	failedAppend := withError(newAppend(1, 0), protocol.Unavailable)
	for _, testCase := range []struct {
		name               string
		earlier            Operation
		isFlagged, isValid bool
		waivedEnd          uint64
	}{
		{"listed range", newChunkListing(newChunk(1, 0)), true, true, blobBytes},
		{"no flag", newChunkListing(newChunk(1, 0)), false, false, blobBytes},
		{"shorter waived range", newChunkListing(newChunk(1, 0)), true, false, blobBytes - 1},
		{"receipt", newAppend(1, 0), true, false, blobBytes},
		{"read", newRead(0, newPayload(1)), true, false, blobBytes},
	} {
		for _, listing := range []Operation{newChunkListing(), {Kind: KindListFiles, Name: testPrefix}} {
			listing.HasUnidentifiedLoss, listing.WaivedRanges = testCase.isFlagged, map[string]rangeset.Set{testFile: {{End: testCase.waivedEnd}}}
			if err := checkSequence([]Operation{failedAppend, testCase.earlier, listing}, 0).Err(); (err == nil) != testCase.isValid {
				t.Errorf("%s, %s: error = %v, expected is_valid=%t", testCase.name, listing.Kind, err, testCase.isValid)
			}
		}
	}
}

func TestCheckToleratesClockSkew(t *testing.T) {
	if err := checkSequence([]Operation{newAppend(1, 0), newUnwrittenRead(0)}, time.Second).Err(); err != nil {
		t.Error(err)
	}
}

func BenchmarkCheck(b *testing.B) {
	const blobCount = 100_000
	var operations []Operation
	for index := range uint64(blobCount) {
		operations = append(operations, newAppend(index, index*blobBytes), newRead(index*blobBytes, newPayload(index)))
	}
	for b.Loop() {
		if err := checkSequence(operations, 0).Err(); err != nil {
			b.Fatal(err)
		}
	}
}
