# ci-31: a test of a partial restart could meet reply-1

- **Found by:** CI, in one of four runs of `TestTwoOfThreeKilledMembersRestart`.
- **How it showed:** The pinned probe got "absence is unprovable" for 15 s, although the two restarted servers had formed an epoch after 1.6 s.
- **Cause:** The test keeps the head down, so the seal stays provisional. That error means that the probe was marked as a retry, and such a retry waits for the final seal. This is the open bug
  [reply-1](reply-1.md), and a stated exception to P5. Why its first attempt had an unknown outcome was not traced; it starts a few milliseconds after the kill, perhaps on a dead connection.
- **Change:** The test uses `WaitForAppendsWithoutProof`, as the two other tests of that state do. A plain and a pinned append must both succeed within the same 15 s.
  The product is unchanged.
- **Second reader (a model):** The old test was wrong, but the new one is weaker in two respects. A pinned append that waits 2 s is replaced by a new one. The plain append absorbs the
  epoch change, so this test would no longer notice if a refused connection marked a pinned append as a retry. It also found that the helper could miss its own timeout, which is fixed.
- **Since then:** `TestRefusedDialDoesNotMarkAPinnedAppendAsARetry` checks that in virtual time, with a mutant. The client was right.
- **Not measured:** Whether this is more frequent since clients keep their connections open.
