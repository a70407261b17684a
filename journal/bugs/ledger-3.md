# ledger-3: a repeated key overstated `copies`

- **Found by** a model acting as a tester. After the archive disks of two members failed, a repeat reported 3 copies of a blob that had one.
- **Cause.** `confirmHeld` assumed that members hold everything of the current epoch. Damage and disk failures change no epoch.
- **Fix.** Every member reads the record back, or copies it, in any epoch. In the same epoch, `copies` omits a member that fails. Retries, comparisons and resumed uploads share that function.
- **Test.** `TestR4RetryInTheSameEpochCountsOnlyCopiesThatAreReadBack`.
- **Cost.** One round trip and one read per member for each repeat; not timed. A hung disk delays a repeat. With fewer than 2 copies it is `unavailable`.

Failed attempt: requiring every member. A hung archive disk then failed repeats, which breaks R18 (`TestSeedsWithBackgroundFaults`).
