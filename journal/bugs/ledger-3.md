# ledger-3: a repeated key overstated `copies`

- **Found by** a model acting as a tester. After the archive disks of two members failed, a repeat reported 3 copies of a blob that had one.
- **Cause.** `confirmHeld` assumed that members hold everything of the current epoch. Damage and disk failures change no epoch.
- **Fix.** Every member reads the record back, or copies it, in any epoch. Retries, comparisons and resumed uploads share that function.
- **Test.** `TestR4RetryInTheSameEpochCountsOnlyCopiesThatAreReadBack`.
- **Cost.** One round trip and one read per member for each repeat; not timed. A repeat is `unavailable` while a member cannot store its copy.
