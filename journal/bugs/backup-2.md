# backup-2: a waiver covers a later loss in a pack that was intact again (open)

- **Found by:** a model acting as a tester of the fix of [waiver-2](waiver-2.md), which is incomplete. A build without that fix has it too.
- **How it showed:** After a waived pack was restored, or archived while a server was down, an index was lost in every copy. `get` answered `not found`, and `put` stored other bytes.
- **Cause:** `recordEmptyWaiverScopes` skips a pack that has a current scope, and needs every peer.
- **Fix:** None was tried, for lack of time to test one. An intact pack could replace its scope, and one that was just built from intact segments needs no peer.
- **Test:** `backup_waiver_covers_later_loss.py` in test/knownbugs, expected to fail.
