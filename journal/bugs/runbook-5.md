# runbook-5: listings stayed unavailable after a waiver

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** With one pack lost on all servers, `ls`, `cat` and the lost names exited with 11 after `declare-lost range --waive-proof`.
- **Cause:** The catalog kept its rows for the pack. Lookups followed them and failed, and the waiver applied only to gaps.
- **Fix:** The catalog is rebuilt when an index is lost together with a declared range, which makes that range a gap.
- **Test:** `TestWaiverRestoresListingsAfterAFileIsLostEverywhere`.
- **Cost:** One rebuild of the catalog on each server.
- **Failed attempts:** None.
