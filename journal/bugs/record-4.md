# record-4: `cat` returned frames 1 and 3 without 2

- **Found by** a model acting as a tester. A paused tail delayed one chain's listing, and a position file then gave the order 1, 3, 2.
- **Cause.** The second scan found frame 2, which had to wait for a third. `Merger.Finish` emitted frame 3 regardless, and `cat` ended.
- **Fix.** `Finish` is gone. If the second scan defers a blob, `Cat` scans a third time, as `Follow` does. Whatever was acknowledged before a blob of the first scan was sent is in the first two scans, so the third always suffices.
- **Test.** `TestCatHasNoGapWhileSequentialWritersAppend`, `TestCatReturnsAnAcknowledgedBlobWhileOlderOnesAppear` (added when a mutant without the third scan survived), `TestDeferredRecordFollowsTheOlderOneInTheNextScan`.
- **Cost.** One more listing per chain, only if an older blob appeared during the call.

Rejected: ending after two scans without the deferred blobs. With a slow clock that omits a blob that had its receipt before the call.
