# scope-1: a repeated waiver did not apply if it preceded the confirmation of the new damage

- **Found by:** a model acting as a tester. It was a regression of the fix of [migrate-5](migrate-5.md).
- **How it showed:** `--waive-proof` directly after `verify` or a failed `get` exited with 0, but `get`, `put` and `ls` stayed `data_lost`.
- **Cause:** The server recorded the previously lost blocks under the new map version.
- **Fix:** It replaces a superseded scope only once the pack's known damage is confirmed.
- **Test:** `TestRepeatedWaiverCoversDamageThatIsNotYetConfirmed`. It fails without the fix. The tester's script passed once in each of its two modes.
- **Cost:** A repeated waiver, like the first, also covers what is lost everywhere until every server has answered.
- **Failed attempts:** None.
