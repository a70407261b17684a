# A second agent mirrored a rolled-back map, and a restore revived a token

- **Found by:** a model, acting as a tester.
- **How it showed:** A cluster was rolled back to before a revocation, and changed its map twice. The agent of an idle chain saw no loss, and uploaded that map. A restore took it, and the revoked token read data.
- **Cause:** A map counted as a successor if it had the mirrored one's chains and gaps.
- **Fix:** It must also have its revocations. Revoking the token again ends that conflict.
- **Wrong guess:** A recent revocation leaves the map only into a new list. A second tester, a model, revoked 600 tokens twice: the repeats were dropped without a list, and the agent stopped for a false rollback. It now looks into the lists, and compares a map once more after it has stored those, since that tester also hid a rollback behind a new list.
- **What remains:** Quotas and weights are not compared, since a later map may change them.
- **Rejected:** A restore that merges the revocations of all maps would read every map of a decade.
- **Test:** `TestLaterMapMustHaveTheMirroredRevocations`.
