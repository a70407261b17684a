# Checks that were weakened or flaky at 0e7f4830

A model that wrote none of them went through the list again, for each check that a fix since 0e7f4830 would let return.
[test-changes.md](test-changes.md#weakened-checks-that-were-examined-after-0e7f4830) has the first examination. Verdicts are from reading, unless a run is stated.

| ID | Check | Verdict |
| --- | --- | --- |
| found-71 | `TestArchiveDiskIsReplaced` failed once | Fixed in the product: a guard waits for the end of an epoch change. The test was never weakened |
| ci-races-parallel | The race stage runs four clusters at once, not ten | Stays, while saturated processors can break P5 ([K20](bugs/K20.md)). It was not run with ten, which needs an idle machine |
| ci-31, found-72 | A pinned probe is replaced after 2 s, and the simulation counts P5 from the operator's action | Stay. [reply-1](bugs/reply-1.md) has no safe fix, so the old checks required a wrong answer |
| found-73 | The simulation accepts `data_lost` for a lost marked batch | [Narrowed](mark-owners.md) earlier. The rest is the open bug found-30 |
| found-74 | A late upload after a restore | Stays. The old site's upload can still arrive late |
| found-75 | The end of a pack, a segment whose directory sync failed, flagged listings | Stay. No rule promises more, and [supplements](supplements.md) change none of them |
| found-76 | `copies` in a damaged pack, cached reads of a hung device, no rollback with lost data | Stay. They are limits of the model |
| found-77 | The history checker accepts a flagged listing | Stays. It cannot know of a waiver, and the simulation fails on a flag without a loss |
| found-78 | A slow member behind two batches may stay, with marks | Stays. Each batch commits in time there. The longer wait that this allowed is [history-1](bugs/history-1.md), which has tests of its own |
| found-78 | A lookup may miss a record in a partial range | Stays. A supplement finds such a record only if another file has it, and [no search of the pack is safe](bugs/repair-3.md#limit) |
| found-79 | A second tree of `sync`, the intact registry node, a held read, an idle connection | Stay. Each follows an unchanged design. A second directory without a marker is now refused and tested ([found-12](bugs/found-12.md)) |
| found-80, found-81 | A tester's own checker, and adapted copies of testers' scripts | Not in this repository, and not run here |
| found-82 | A timing-dependent script of an open bug may skip, and some bugs have none | Stays: a failure would mean that the machine is fast. Of the four without a script, reclaim-1 is fixed and has tests. `test/knownbugs/bugs.go` says why the others have none |
| found-83 | The mutants are outside the gate | Stays, for their duration. **That hid stale mutants and a deleted test** in this round, which the [second reading](test-changes.md#a-second-reading-of-the-changes-since-eb7d9128) corrected |
| found-84 | With the race detector, memory limits are only logged; one catalog read may get the injected error; catalog-2 cannot fail | Stay. The detector's memory and Pebble 2.1.7 are unchanged |
| found-84 | With the race detector, 8 of 20 reads wait for the first 12 ([ci-21](bugs/ci-21.md)) | Stays. The pool and its timeout of 1 s are unchanged |
| found-85 | Flaky tests with inferred causes | Nothing was weakened but ci-7. No cause was confirmed since |
| found-86 | Test files that no reviewer had read | Those added between 2f5e6884 and ce54bec6 are still unread. `.ci/run` and `.ci/test-races` were read: they skip only what their comments name |
| found-87 | Tests that skip without root or a kernel feature | Stay. Each skip in the repository names a missing privilege or feature, an open bug, or a flag that writes a fixture or starts a measurement |
