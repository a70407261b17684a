package check

import (
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/test/independent/history"
)

// checkVisibility requires that no response omits what was acknowledged before its request.
func (x *index) checkVisibility(verdict *Verdict) {
	for _, read := range filterByOutcome(x.byKind[history.Read], history.Unwritten) {
		receipts, isCovered := x.receipts.findCovering(read.Range)
		isConcurrent := slices.ContainsFunc(receipts, func(receipt rangeEntry) bool { return !x.isBefore(receipt.operation.End, read.Start) })
		verdict.require(!isCovered || isConcurrent, "an acknowledged range is unwritten: %v", read)
	}
	for _, listing := range x.listSuccessful(history.ListFiles) {
		x.checkFileListing(verdict, listing)
	}
	for _, stream := range x.listSuccessful(history.Cat) {
		positions := indexBlobs(stream)
		for _, write := range x.listEndedBefore(x.acknowledgedByPrefix[stream.Name], stream.Start) {
			_, isPresent := positions[write.Payload]
			verdict.require(isPresent, "%v omits %v", stream, write)
		}
	}
	x.checkObjectVisibility(verdict)
}

func (x *index) checkFileListing(verdict *Verdict, listing *history.Operation) {
	sizes := indexEntries(listing)
	for prefix, writes := range x.acknowledgedByPrefix {
		if prefix != listing.Name && !strings.HasPrefix(prefix, listing.Name+"/") {
			continue
		}
		for _, write := range x.listEndedBefore(writes, listing.Start) {
			verdict.require(sizes[write.Receipt.File] >= write.Receipt.End(), "%v omits %v", listing, write)
		}
	}
}

func (x *index) checkObjectVisibility(verdict *Verdict) {
	puts := x.listSuccessful(history.Put)
	putsByName := groupByName(puts)
	for _, get := range filterByOutcome(x.byKind[history.Get], history.NotFound) {
		verdict.require(len(x.listEndedBefore(putsByName[get.Name], get.Start)) == 0, "an acknowledged object is not found: %v", get)
	}
	for _, listing := range x.listSuccessful(history.ListObjects) {
		sizes := indexEntries(listing)
		for _, put := range x.listEndedBefore(puts, listing.Start) {
			if strings.HasPrefix(put.Name, listing.Name) {
				verdict.require(sizes[put.Name] == put.Payload.Size, "%v omits %v", listing, put)
			}
		}
	}
}

// indexEntries returns the size of each name of listing.
func indexEntries(listing *history.Operation) map[string]int64 {
	sizes := map[string]int64{}
	for _, entry := range listing.Entries {
		sizes[entry.Name] = entry.Size
	}
	return sizes
}
