# partial-2: an older peer made an upgraded tail answer `unwritten` for a blob in an unlocated run

- **Found by:** a model acting as a tester.
- **How it showed:** After the damage, rebuild and waiver of [repair-3](repair-3.md), an intact blob read `unwritten` while the head still ran 785233b.
- **Cause:** That release ignores `requires_all_runs` and reports no gap. The tail took any response without gaps as a proof of absence.
- **Fix:** A lookup's response echoes `requires_all_runs`. Without the echo it proves no absence if a searched log has a waiver, or a local gap and a partial pack. Its entries still count.
- **Test:** `TestPeerThatIgnoresRequiresAllRunsProvesNoAbsenceAfterAWaiver`.
- **Cost:** A new optional field. In such logs, a read whose only proof comes from an older peer is `unavailable`. A tail of an earlier release still answers `unwritten`.
- **Failed attempts:** None.
