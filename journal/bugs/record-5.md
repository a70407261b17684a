# record-5: A member without the registry kept two restarted servers from forming an epoch

Found by a model acting as a tester. No epoch followed in 40 s.

**Cause.** A server outside the epoch never proposed while a member was unsealed, and a member that cannot read the registry never seals
itself.

**Fix.** The takeover of [record-3](record-3.md). A server that still serves an older epoch no longer holds outsiders back.

**Test.** `TestP5RestartedServersDoNotWaitForAMemberWithoutTheRegistry` and `TestTwoLinkedServersWithTheRegistryRecoverFromEveryState`.

**Cost.** None measured.
