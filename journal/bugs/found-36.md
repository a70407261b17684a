# found-36: with little memory, full pools can exceed the limit (narrowed)

- **Found by:** arithmetic, in [the design of the budgets](../resource-limits.md). No load has shown a kill.
- **Cause:** Each large pool holds at least one frame of 16 MiB. At 256 MiB those minimums are 139 MiB, beside connections, indexes, the archiver and repair.
- **Attempt to show it:** Servers with 256 MiB and TLS took, all at once for 22 s: 150 to 450 connections of mixed appends, 40 of 8 MiB appends, 40 of 8 MiB reads,
  appends to 100,000 names of 900 bytes, 88 HTTP transfers of which half were slow, archiving, `verify`, and the repair of a member.
  The head's anonymous memory peaked at 222, 245 and 247 MiB. No server was killed.
- **Fix:** Partial. Below 512 MiB a server has no arena of huge pages, whose idle part the heap cannot use. The peaks were then 229, 223 and 235 MiB, and those of the
  tail fell from up to 217 to 177. [Freed memtables](catalog-rebuild-exhausts-memory.md) were fixed after those runs.
- **Test:** `TestProcessWithLittleMemoryHasNoArena`.
- **Cost:** Such a server writes its batches from ordinary pages, which takes [more processor time](../huge-pages.md).
- **Rejected on paper:** One ceiling over all pools. They are separate so that a request that holds one can always get the next, and a common limit brings that deadlock back.
  Smaller minimums would refuse a valid frame for ever. A higher minimum of the server would stop those that run today.
- **Remainder:** The sum of the bounds still exceeds a limit below about 600 MiB.
