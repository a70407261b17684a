# seed-11: a segment that is restored after its truncation is not examined again (open)

- **Found by:** seed 16055442 of the simulation, at 527fc26.
- **How it showed:** A segment was truncated, and then cataloged. Its disk, but not the catalog's, was restored from a backup. The server did not index the restored batches, although it claimed to have read all its disks (R14).
- **Cause:** The catalog says that the extent is the whole file, so recovery skips that file. From the code, a later trim cuts those batches off. That matters only if no other server has them.
- **Fix:** None.
- **Test:** `TestSegmentThatIsRestoredAfterATruncationIsIndexed` with `-open-bugs` is expected to fail.
- **Cost:** None.
- **Failed attempts:** Clearing `isWholeFile` in recovery if the file has grown made the first start index the batches. But the flag stays set in the catalog. From the code, a restore or an archiving
  after the next start would then delete a file that two extents use, which is worse. A safe fix must first store the cleared flag; it was not built.
