# boundary-1: a peer's silence about a header counted as its absence

- **Found by** a model that read `resolveAmbiguousBatches`. Both cases then returned forged bytes in a test.
- **Cause.** A server adopted the [ambiguous batches](storage-6.md) after an invalid header once every peer had answered without offering that header's batch.
  A peer with a missing disk answers like that. So does one that has the header behind an earlier invalid one, since only the start of the gap was checked.
- **Fix.** The vote is deleted. Only a copy of the header makes the following batches readable.
- **Test.** `TestHeaderOnAPeersMissingDiskIsNotTakenForAbsent` and `TestHeaderThatAPeerCannotOfferIsNotTakenForAbsent`.
- **Cost.** That of storage-6.
