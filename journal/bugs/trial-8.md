# trial-8: a restored record was returned although its name had been written again

- **Found by:** a model acting as a tester. 2f5e6884 has it too.
- **How it showed:** A gap was waived, and one of its names took new bytes. A server was restored from an older backup and started alone: `get` returned the old bytes.
  If the new bytes were on the slot's next owner, `ls` described the old ones for ever.
- **Cause:** A record that was found needed no proof. The client kept an arbitrary one of two entries with one name.
- **Fix:** A name or key in a range that was ever waived needs an index of every later log, and the answer of each later owner. A listing keeps the later entry, by the heads' clocks.
- **Test:** `TestR8RestoredServerDoesNotReturnASupersededObject`, `TestConsultNeedsEveryEarlierOwnerForAnAbsence`, `TestListingKeepsTheLaterEntryOfAName`.
- **Cost:** Such names and keys are `unavailable` while a later seal is provisional.
- **Later:** [Writes to the earlier owner](superseded-put.md) had the same fault.
