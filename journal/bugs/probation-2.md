# probation-2: `verify` reports a loss if every server has other damage and a full disk

- **Found by:** a model acting as a tester, as a gap in the fix of [admin-3](admin-3.md).
- **How it showed:** `verify` exited with 14 and named no lost file, in 5 of 5 runs. Every blob read back exactly.
- **Cause:** `checkRemainingDamage` answered `unavailable` only beside a wholly intact server. The reports have byte counts, so they do not show whether the damage overlaps.
- **Fix:** The chain's list of losses decides, which checks each block against every copy. If it is known and empty, `verify` exits with 11.
- **Test:** The case "no intact peer" of `TestUnrepairedBytesBesideAnIntactServerAreNotLost`, which had expected the wrong answer, and fails without the fix. The tester's script passed once in each of its three modes.
- **Cost:** From the code, `verify` also exits with 11 if every server has lost the same batch metadata, but all records are indexed and readable. Repair cannot finish then until the range is declared lost.
- **Failed attempts:** None.
