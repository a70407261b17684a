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

// checkObjectVisibility also counts an object that a get returned, whose put may have no response.
func (x *index) checkObjectVisibility(verdict *Verdict) {
	firstSeen := map[string]*history.Operation{}
	for _, operation := range x.listSuccessful(history.Put, history.Get) {
		if first := firstSeen[operation.Name]; first == nil || operation.End.Before(first.End) {
			firstSeen[operation.Name] = operation
		}
	}
	for _, get := range filterByOutcome(x.byKind[history.Get], history.NotFound) {
		first := firstSeen[get.Name]
		verdict.require(first == nil || !x.isBefore(first.End, get.Start), "an acknowledged object is not found: %v after %v", get, first)
	}
	for _, listing := range x.listSuccessful(history.ListObjects) {
		sizes := indexEntries(listing)
		for name, first := range firstSeen {
			if strings.HasPrefix(name, listing.Name) && x.isBefore(first.End, listing.Start) {
				verdict.require(sizes[name] == first.Payload.Size, "%v omits %v", listing, first)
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
