# A log disk that returned during an epoch left a false `data_lost` (open)

- **Found by:** a model that tested the [rule for marks](../mark-owners.md). v0.6 has it too.
- **How it shows:** A log disk is unmounted when an epoch starts, and returns intact. Later two members crash with an append in flight, and the third loses its disks. Listings, new names and keys fail with `data_lost` for a batch without a receipt.
- **Cause:** Mark files are created once, on the disks that are writable then. A member without one on each log disk bounds nothing.
- **Attempt:** The commit "Create the mark file of a log disk that becomes writable during an epoch" has the code, its argument and its tests. The next commit reverts it.
  The epoch's process creates a missing file once a second, with its highest mark. That passed the script, the independent check and 2,000 new seeds, but failed three of CI's seeds. Both causes are from reading, not from traces:

| Seeds | Check | Likely cause | Next step |
| --- | --- | --- | --- |
| 10 of `TestStreamSeeds` | R1, "another mark is in flight" | A late file overlaps a write on another disk, as designed | Let the checker exempt a new file that repeats a synced mark |
| 62 and 177 of `TestSeeds` | R12, "deletes before its seal is final" | The clean-up deletes a synced file whose creation failed | Keep that file, and repeat only the directory's sync |

Why 1,400 new seeds met neither case is not known. Even with that change, a member that crashes before its disk is writable again bounds nothing.
