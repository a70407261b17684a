# rollout-1: a copy restored after `--waive-proof` replaced later writes

- **Found by:** a model acting as a tester.
- **How it showed:** A name and a range were written again after a waiver. Once a backup of the lost segment was restored, `get` and `read` returned the old bytes, with exit code 0.
- **Cause:** The index took the earliest record of a name or key, and assumed that visible chunks never overlap.
- **Fix:** A record in a waived range yields to a later one for the same name, key or bytes.
- **Test:** `TestRestoredRecordYieldsToALaterWrite`, and the tester's script.
- **Cost:** The superseded record is unreachable, also by its receipt.
- **Failed attempts:** Reading the declared ranges through the archiver's callback would have taken the store's mutex under an index lock.
