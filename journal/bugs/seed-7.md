# seed-7: simulated appends are late on hard log disks (open)

- **Found by:** seed 12401426 of `TestSeeds` at commit c1402c4.
- **How it showed:** Two appends succeeded 15.04 and 15.14 s after the last fault (P5).
- **Cause:** The chain served after 1.8 s, and then drained a backlog of retries on hard log disks without a page cache, beside two repairs.
  That resembles [K12](K12.md) and [K25](K25.md); it was not analyzed further.
- **Fix:** None.
- **Test:** That seed at that commit. It passed its one run at d5933cc, but other changes alter a seed's schedule, so that shows no fix.
- **Cost:** None.
- **Failed attempts:** None.
