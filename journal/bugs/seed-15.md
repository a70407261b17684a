# seed-15: a server never regained the index of a segment with an uncommitted end

- **Found by:** simulation seed 67000001, during the fix of [epoch-3](epoch-3.md). It passes on the commit of that fix, which was rebased. It fails on 389f41d9 with the changes of eb745169 and 2481d58d applied.
- **How it showed:** A server had the extent [0, 28672) of a log whose final length was 24576. Faults deleted its segment and damaged its index. The server then reported missing bytes forever, with an empty list of ranges.
- **Cause:** Repair fetched the committed batches, but no peer had the last one. An index needs the metadata of every batch of its extent, so none was written, and a range without an index is no copy.
  Repair did not try again, because every visible byte was held.
- **Fix:** 6c18fc74, two minutes after that base, had already fixed it while fixing [storage-3](storage-3.md). If the index is lost and all of the extent's damage is uncommitted or declared lost,
  `DiscardUnrestorableIndexes` has the catalog rebuilt, which ends the extent before that damage.
- **Evidence:** With only that rule added to the failing tree, the seed's trace is identical until 17.2 s. The server then rebuilds its catalog, and the seed passes.
- **Test:** `TestIndexIsRegainedAfterTheLossOfAnUncommittedEnd` deletes, truncates or damages the segment or makes it unreadable, with a deleted or damaged index. Its mutant removes the rule.
- **Cost:** A rebuild of the whole catalog for one extent, because only the lost index names that extent's rows.
