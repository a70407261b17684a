# storage-15: a partial pack on one server counted as proof of a loss

- **Found by:** seed 18 of `TestArchiveSeedsUntilAViolation`, at commit 328eceb.
- **How it showed:** Lookups answered `data_lost` for a range that repair later restored.
- **Cause:** Two servers lacked the range. The third had rebuilt its catalog from a truncated pack, and reported that partial pack as a gap, although repair had not yet used its other files.
  With that gap excluded from the proof, the seed passes at 328eceb.
- **Fix:** A partial pack counts toward `data_lost` only after its lost blocks are confirmed with every server ([block-3](block-3.md)).
- **Test:** The case "unconfirmed partial pack" of `TestFindReportsAbsenceOnlyWithProof`.
- **Cost:** Until the range is declared lost, such a lookup answers `unavailable`.
- **Failed attempts:** None.
