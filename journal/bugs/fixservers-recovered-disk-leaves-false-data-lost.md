# A log disk that returned during an epoch left a false `data_lost`

- **Found by:** a tester (a model), on real processes, while checking [the rule for marks of members that are gone](../mark-owners.md).
- **How it showed:** one of the middle's two log disks was unmounted when an epoch started, and returned intact. Later the middle and the tail crashed with an append in flight,
  and the head lost its disks. Listings, new names and new keys then failed with `data_lost` for a batch without a receipt.
- **Cause:** mark files were created once, at the epoch's start, on the disks that were writable then. A member without a file on each log disk bounds nothing.
  A disk that was failed or at its space margin, or one failed creation, had the same effect.
- **Fix:** until the final seal, the process that the epoch names creates each missing file with its highest mark, and deletes what a failed creation left.
  A file may use half of the space margin. [Late files](../mark-owners.md#late-files) has the argument and the options.
- **First attempt:** it was reverted because three of CI's seeds failed. Their traces, on the commit that ran them, show two causes, of which neither lost a mark:

  | Seeds | Check | Cause | Change |
  | --- | --- | --- | --- |
  | 62 and 177 of `TestSeeds` | R12, "deletes before its seal is final" | The directory's sync failed, and the clean-up deleted a file whose slots were synced | The file stays, and that sync is repeated. The check is unchanged |
  | 10 of `TestStreamSeeds` | R1, "another mark is in flight" | A late file repeated the synced mark 16,384 while 20,480 was in flight to the other disk, as designed | The checker's exemption of a new file with the mark 0 now covers one that repeats a synced mark |

- **Tests:** `internal/storage/mark/creation_test.go`, and two mutants of R11.
- **Cost:** one check a second per log disk and log without a final seal, without I/O. One more file of 8 KiB per such log each time a disk returns.
- **Remains:** a member that crashes before its disk is writable again has no bound. Its successor does not know what was announced, so it cannot create the file.
