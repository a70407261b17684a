package check_test

import (
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/test/independent/check"
	"github.com/rivenmoor/chainstore/test/independent/history"
	"github.com/rivenmoor/chainstore/test/independent/payload"
)

const (
	prefix     = "n/blobs/a"
	file       = prefix + "/0000.00000001.0123456789abcdef.00000000"
	objectName = "n/objects/a"
	blobSize   = 100
)

// The payloads with odd IDs have one checksum.
var (
	firstBlob      = payload.Payload{ID: 2, Size: blobSize}
	secondBlob     = payload.Payload{ID: 4, Size: blobSize}
	keyedBlob      = payload.Payload{ID: 5, Size: blobSize}
	reservedBlob   = payload.Payload{ID: 6, Size: blobSize}
	objectContent  = payload.Payload{ID: 7, Size: blobSize}
	collidingBytes = payload.Payload{ID: 9, Size: blobSize}
	probeBlob      = payload.Payload{ID: 10, Size: blobSize}
)

func computeTime(second int) time.Time { return time.Unix(1_000_000+int64(second), 0) }

// computeRange returns the range of the blob at blobIndex of file.
func computeRange(blobIndex int64) history.Range {
	return history.Range{File: file, Offset: blobIndex * blobSize, Length: blobSize}
}

func newAppend(blob payload.Payload, blobIndex int64) history.Operation {
	return history.Operation{
		Kind: history.Append, Interface: history.GoClient, Name: prefix, Payload: blob,
		Receipt: computeRange(blobIndex), Checksum: payload.ComputeChecksum(blob.Generate()), Copies: 3,
	}
}

func newChunk(blob payload.Payload, blobIndex int64) history.Operation {
	return history.Operation{Kind: history.StoredChunk, Range: computeRange(blobIndex), Payload: blob}
}

// fixture is a history that keeps every promise. Its fields point into Operations.
type fixture struct {
	check.Input
	fault *history.Fault

	firstAppend, secondAppend, keyedAppend, repeatedKey, conflictingKey *history.Operation
	reservation, write, conflictingWrite, read, unwrittenRead           *history.Operation
	put, conflictingPut, get, objectListing, fileListing, cat           *history.Operation
	killedStream, restartedStream, frameRead, finalFrameRead            *history.Operation
	keyAfterHandover, repeatedPut                                       *history.Operation
	staleRead, probe, lastEpochReport, firstChunk, readBack             *history.Operation
}

// add appends an operation that starts after all others have ended. Its outcome defaults to OK.
func (f *fixture) add(operation history.Operation) *history.Operation {
	operation.Start = computeTime(len(f.Operations))
	operation.End = operation.Start.Add(time.Second / 2)
	if operation.Outcome == "" {
		operation.Outcome = history.OK
	}
	f.Operations = append(f.Operations, &operation)
	return &operation
}

func (f *fixture) remove(operation *history.Operation) {
	f.Operations = slices.DeleteFunc(f.Operations, func(candidate *history.Operation) bool { return candidate == operation })
}

func newFixture() *fixture {
	f := &fixture{}
	f.addBlobs()
	f.addObject()
	f.add(history.Operation{Kind: history.EpochReport, Epoch: 2})
	f.lastEpochReport = f.add(history.Operation{Kind: history.EpochReport, Epoch: 2})
	scans := &history.Fault{Name: "scans", Start: f.firstAppend.Start, End: f.lastEpochReport.End, IsLoadOnly: true}
	f.staleRead = f.add(history.Operation{Kind: history.Read, Range: computeRange(0), Epoch: 1, Outcome: history.WrongEpoch})

	f.fault = &history.Fault{Name: "kill", Start: f.staleRead.Start, End: f.staleRead.End}
	f.Faults = []*history.Fault{f.fault, scans}
	f.probe = f.add(newAppend(probeBlob, 4))
	f.probe.IsProbe = true
	f.probe.IsPinned = true

	f.add(history.Operation{Kind: history.EpochReport, Epoch: 2, HasNoSlots: true})
	f.keyAfterHandover = f.add(*f.keyedAppend)

	frames := []payload.Payload{firstBlob, secondBlob, keyedBlob}
	f.killedStream = f.add(history.Operation{Kind: history.Stream, Name: "n/frames/a", Blobs: frames, AcknowledgedCount: 1, Outcome: history.Unavailable})
	f.frameRead = f.add(history.Operation{Kind: history.CatFrames, Name: "n/frames/a", Blobs: frames[:2]})
	f.restartedStream = f.add(history.Operation{Kind: history.Stream, Name: "n/frames/a", Blobs: frames, HasFirstFrame: true, FirstFrame: 2, AcknowledgedCount: 3})

	f.firstChunk = f.add(newChunk(firstBlob, 0))
	for index, blob := range []payload.Payload{secondBlob, keyedBlob, reservedBlob, probeBlob} {
		f.add(newChunk(blob, int64(index)+1))
	}
	f.add(history.Operation{Kind: history.Get, Name: objectName, Payload: objectContent})
	f.readBack = f.add(history.Operation{Kind: history.ReadBack, Name: "n"})
	f.finalFrameRead = f.add(history.Operation{Kind: history.CatFrames, Name: "n/frames/a", Blobs: frames})
	return f
}

func (f *fixture) addBlobs() {
	f.firstAppend = f.add(newAppend(firstBlob, 0))
	f.secondAppend = f.add(newAppend(secondBlob, 1))
	f.firstAppend.Writer, f.secondAppend.Writer = "writer", "writer"
	f.keyedAppend = f.add(newAppend(keyedBlob, 2))
	f.keyedAppend.Key = "key"
	f.repeatedKey = f.add(*f.keyedAppend)
	f.conflictingKey = f.add(history.Operation{Kind: history.Append, Name: prefix, Key: "key", Payload: collidingBytes, Outcome: history.InvalidArgument})

	reserved := computeRange(3)
	f.reservation = f.add(history.Operation{Kind: history.Reserve, Name: prefix, Range: history.Range{Length: blobSize}, Receipt: reserved, Copies: 2})
	f.unwrittenRead = f.add(history.Operation{Kind: history.Read, Range: reserved, Outcome: history.Unwritten})
	f.write = f.add(newAppend(reservedBlob, 3))
	f.write.Kind = history.Write
	f.write.Range = reserved
	f.conflictingWrite = f.add(history.Operation{Kind: history.Write, Name: prefix, Range: reserved, Payload: collidingBytes, Outcome: history.Written})

	spanningBytes := slices.Concat(firstBlob.Generate()[90:], secondBlob.Generate()[:10])
	f.read = f.add(history.Operation{Kind: history.Read, Range: history.Range{File: file, Offset: 90, Length: 20}, Digest: history.ComputeDigest(spanningBytes)})
	f.fileListing = f.add(history.Operation{Kind: history.ListFiles, Name: "n/blobs", Entries: []history.Entry{{Name: file, Size: reserved.End()}}})
	f.cat = f.add(history.Operation{Kind: history.Cat, Name: prefix, Blobs: []payload.Payload{firstBlob, secondBlob, keyedBlob, reservedBlob}})
}

func (f *fixture) addObject() {
	f.add(history.Operation{Kind: history.Get, Name: objectName, Outcome: history.NotFound})
	f.put = f.add(history.Operation{Kind: history.Put, Name: objectName, Payload: objectContent})
	f.repeatedPut = f.add(*f.put)
	f.conflictingPut = f.add(history.Operation{Kind: history.Put, Name: objectName, Payload: collidingBytes, Outcome: history.Written})
	f.get = f.add(history.Operation{Kind: history.Get, Name: objectName, Payload: objectContent})
	f.objectListing = f.add(history.Operation{Kind: history.ListObjects, Name: "n/objects/", Entries: []history.Entry{{Name: objectName, Size: blobSize}}})
}

// acknowledge gives operation the response to original.
func acknowledge(operation, original *history.Operation) {
	operation.Outcome = history.OK
	operation.Receipt = original.Receipt
	operation.Checksum = original.Checksum
	operation.Copies = original.Copies
}

func swapFirstBlobs(f *fixture) {
	slices.Reverse(f.cat.Blobs[:2])
}
