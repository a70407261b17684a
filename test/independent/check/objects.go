package check

import (
	"slices"

	"github.com/rivenmoor/chainstore/test/independent/history"
)

// checkObjects requires that every response about a name agrees with the content that
// the read-back got, and that a put may have stored that content.
func (x *index) checkObjects(verdict *Verdict) {
	putsByName := groupByName(x.byKind[history.Put])
	// finalGets holds the last get of each name. The read-back gets every object after the load.
	finalGets := map[string]*history.Operation{}
	for _, get := range x.listSuccessful(history.Get) {
		finalGets[get.Name] = get
	}
	for name, get := range finalGets {
		hasSource := slices.ContainsFunc(putsByName[name], func(put *history.Operation) bool {
			return put.Payload == get.Payload && put.Outcome.MayHaveStored()
		})
		verdict.require(hasSource, "no put may have stored the content: %v", get)
	}
	for _, operation := range x.listSuccessful(history.Put, history.Get) {
		final := finalGets[operation.Name]
		verdict.require(final != nil && final.Payload == operation.Payload, "%v disagrees with the final %v", operation, final)
	}
	for _, put := range filterByOutcome(x.byKind[history.Put], history.Written) {
		final := finalGets[put.Name]
		verdict.require(final != nil && (final.Payload != put.Payload || put.IsExclusive), "the put was refused although its name holds no other bytes: %v", put)
	}
	for _, puts := range putsByName {
		x.checkExclusivePuts(verdict, filterByOutcome(puts, history.OK))
	}
	for _, listing := range x.listSuccessful(history.ListObjects) {
		verdict.require(len(indexEntries(listing)) == len(listing.Entries), "a name is repeated in %v", listing)
		for _, entry := range listing.Entries {
			final := finalGets[entry.Name]
			verdict.require(final != nil && final.Payload.Size == entry.Size, "entry=%v of %v disagrees with the final %v", entry, listing, final)
		}
	}
}

// checkExclusivePuts requires that an exclusive one of a name's successful puts can have created the object.
func (x *index) checkExclusivePuts(verdict *Verdict, puts operations) {
	for _, exclusive := range puts {
		for _, other := range puts {
			if exclusive.IsExclusive && other != exclusive {
				verdict.require(!other.IsExclusive && !x.isBefore(other.End, exclusive.Start), "the exclusive %v succeeded besides %v", exclusive, other)
			}
		}
	}
}
