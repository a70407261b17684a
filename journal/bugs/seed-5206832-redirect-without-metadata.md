# A key stayed `unavailable` for good after its redirect's batch had lost its metadata

- **Found by** seed 5206832 of `TestSeeds`, and diagnosed by a model. A power loss and a truncation destroyed the only copy of a marked batch without a receipt.
  Its index file remained, and salvage copied its records to all servers. One was the redirect of a key whose blob was intact on another chain.
  Each retry of that key ended with `the original record is not on every member`, also after `declare-lost range`.
- **Cause.** The product, since 055dc72f. The rule for marks has no part in it: an acknowledged redirect or reservation fails likewise once the metadata of its batch is damaged in every copy.
  A member counted its copy of a record without a payload only if the batch's metadata was valid, or could be fetched. A record with a payload already had a way around that, the patch.
- **Fix.** If no server supplies the batch, a member that reads the batch's records back from its index file holds the record, as R4 says. That file outlasts a rebuild of the catalog, also without its segment.
- **Tests.** `TestR4RecordsWithoutAPayloadAreRepeatedFromTheIndexFiles` and `TestR4CorruptIndexFileIsNoCopyOfARedirect`, each with a mutant. With the fix, the seed's retries get their receipt with 3 copies.
  The simulation's checker now counts that index file too (`TestCheckCopiesCountsAReservationWithoutMetadataOnlyWithItsIndex`).
- **Cost.** Each such retry first tries to restore the segment, which made many concurrent retries time out in [names-14](names-14.md). That was not measured here.
  A member of v0.6 still refuses, and so does one that has lost its index file as well.

Rejected: reading the index file before the fill. A member would then not restore a batch that its peers have (`TestR4RepeatedReservationRestoresACopyThatOnlyTheIndexLists`).
