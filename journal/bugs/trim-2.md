# trim-2: a crash after the trimming of a restored segment hid its damage

- **Found by:** a model reading the fix of [restore-1](restore-1.md). `TestDamageOfAnOlderVersionSurvivesACrashAfterItsTrimming` then confirmed it, with a single extent.
- **How it showed:** A restored segment had a footer and lacked a batch before its last. Recovery trimmed it to the cataloged length, and the process ended before the catalog had the damage.
  The next process counted the file as a complete copy.
- **Cause:** The footer was the only evidence that the file was not the cataloged one, and trimming removed it.
- **Fix:** The evidence is the [stamp](../stamps.md), which trimming does not restore. The catalog gets the new one in the same insertion as the damage.
- **Test:** The one above, which fails without the fix.
