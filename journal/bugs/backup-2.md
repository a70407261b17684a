# backup-2: a waiver covers a later loss in a pack that was intact again

- **Found by:** a model acting as a tester of the fix of [waiver-2](waiver-2.md), which is incomplete. A build without that fix has it too.
- **How it showed:** After a waived pack was restored, or archived while a server was down, an index was lost in every copy. `get` answered `not found`, and `put` stored other bytes.
- **Cause:** `recordEmptyWaiverScopes` skips a pack that has a current scope, and needs every peer.
- **Fix:** [Scopes are gone](../waivers.md). An object whose index is lost keeps its catalog row, and is never absent. If the whole file is lost a second time, the digest equals that of
  the waiver again, so a server that regains any record first has the waiver ended in a new epoch.
- **Test:** `TestWaiverOfARestoredPackDoesNotCoverALaterLoss`, `TestR8WaiverEndsOnceItsRecordsAreRestored`, `TestR8RestoredRowsEndTheWaiverOfAPartialPack`.
- **Cost:** One epoch change after a restore. The restored names and keys are `unavailable` until then.
- **Failed attempts:** The first design compared only digests. A model acting as a tester showed on paper that a second loss of the same file would match again.
