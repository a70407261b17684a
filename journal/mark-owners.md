# Dropping the persist mark of a member that is gone

## Problem

A final seal without a witness extends to the highest [persist mark](persist-mark.md) that any member ever reported. The middle and the tail crash, the head syncs and marks
one more batch, stores that mark in its one-member epoch, and then loses its disk. The final seal includes a batch that nobody has and that had no receipt.
Its header is gone too, so every listing, new name and new key of the chain gets `data_lost` ([the bug](bugs/suspect-lone-survivor-mark-causes-data-lost.md)).

## The rule

A member *bounds* a log if it is heard (R12), and has a mark file of that log on each log disk that the epoch lists for it, and every mark file of that log that it has
is *intact*: each of its two slots has a valid record. Its bound is its highest mark.

A final seal without a witness ignores the mark of member X if, and only if:

1. X has departed (it was declared lost, or left the map), or has reported the loss of a log disk of that epoch; and
2. two other members bound the log below X's mark.

The seal extends to the highest of the other marks, as before. Watermarks, held batches and corrupt batches count as before. A mark without an owner is never ignored.

- A provisional seal stores each member's highest reported mark, whether that is a bound, and whether the member was emptied (`marks`). So the reports need not arrive in one epoch change.
  `mark` is still the highest of all, and nothing is dropped before the final seal. A later, higher mark of a member replaces its bound.
- A lone survivor counts nobody as heard, so its report is a mark and no bound.
- Each member creates its mark files, with the mark 0, on all its log disks when an epoch starts. Otherwise a member that crashed before the epoch's first batch,
  or whose second disk had no segment yet, would have a missing mark, and the bug would remain for those. No append on another disk waits for that creation, and after a failure the member has no bound until [a later attempt](#late-files) succeeds.

## Why no receipt is lost

Let a receipt, or any answer that returned a record, cover the log below offset r.

1. By R1, either a seal covered r, and a seal never shrinks, or every member of the epoch, repairing ones included, had synced a mark of at least r.
2. A member reports only once it is sealed or restarted. It announces no offset after that, so its mark at the report is at least r, if its disks have what it synced.
3. A write never overwrites the newest slot, and a file whose slots are known to be synced is deleted only after the final seal. So a power loss leaves a record of at least r in some file, on a log disk of the epoch.
4. A bound has read all those disks, found a file on each, and a valid record in both slots of every file. So it is at least r, unless the member's storage *went back in time*:
   it returns valid, older content. Damage, truncation, deletion, a read error and a lost disk each give no bound, not a lower one.
5. A mark is ignored only if two bounds are below it. So the two lowest bounds are never ignored, and the seal reaches the higher of them. It covers r unless both went back in time.

| Case | Result |
| --- | --- |
| One other member has an old disk, or a stale slot | The other bound is at least r, and the seal extends to it. This is why one bound is not enough |
| Two have old disks, and X still has its disks | X's mark stays, by condition 1 |
| Two have old disks, and X lost its disk | **The one answer that gets worse:** the range read `data_lost` if X had reported before its loss, and now reads `unwritten`. Every copy of the data is gone in both cases. All three members have lost the data and the mark, which is the stated exception to P1. It read `unwritten` already if X had not reported. The disks and the registry are byte for byte those of the bug, so no rule can separate the two |
| Two have old disks, and X has departed with intact disks | The same. A server leaves only when no provisional seal lists it, or by the operator's declaration that it is lost |
| A member reports, and later returns with an old disk | Its stored mark stays |
| A member reports from an old disk, and later from its current one | The higher mark replaces the bound, if the seal is still provisional |
| Several log disks, of which one is missing or unread | The member is not heard |
| One was declared lost or replaced | The member is emptied, and no bound. Its own mark on the surviving disk may be ignored |
| One has no mark file, or a damaged one | No bound, although the other disk has an intact, lower mark |
| One is old | As a member with an old disk |
| After a failed write or an unmount a disk has two files, and the newer one is deleted | As a member with an old disk. It needs that fault, the deletion and the loss of the data, on each of two members |
| An epoch of two members | There is one other member, so nothing is ignored. The false `data_lost` remains there |
| An epoch of four | Any two bounds suffice. The mark of a fourth member that keeps its disks stays |
| A log with commit records | It has no marks, and nothing changes |
| A restore from the mirror | Stored marks are discarded, as before |

## Late files

A log disk that is unmounted, failed or full when the epoch starts, or on which the creation fails, [left its member without a bound](bugs/fixservers-recovered-disk-leaves-false-data-lost.md)
for the whole epoch. So the process that the epoch names checks once a second, until the final seal, that each writable log disk has a file that it created since that disk's last unmount.
If not, it creates one with its highest mark.

Step 4 relied on this: a disk that lost the file with r has no file. A late file ends that, so it needs an invariant of its own:
**a new file on a disk holds at least every mark that was announced from that disk.** Then the disk that took r has a record of at least r, or no intact file, or went back in time, as before.

1. Only one process announces marks of a log, the one that the epoch names, and only it creates files. A restarted process does not know what its predecessor announced, and creates none.
2. It announces a mark only after `Write` has returned. `Write` raises the highest mark in memory before it releases the lock of the disk that took the mark.
3. The creation reads the highest mark with that disk's lock held, and keeps the lock until the file is durable. A `Write` to that disk is therefore included, or comes later and is higher.
   A concurrent `Write` to another disk may be missing from the late file, but it is in that disk's file, for which the same holds.
4. The highest mark stays in memory until the final seal. No creation starts after that, and the removal waits for those that have started. So no file is built from a forgotten mark, and none is left behind.
5. A late file has a new name, and replaces nothing. Its mark is true, since the member had synced the log below it. It is also safe after the member was sealed: it repeats a mark that the process has or would have reported.
6. A failed creation may leave an empty or torn file, which would deny the bound for good. No announced mark rests on it, and its name is never used again, so it is deleted before the next attempt.
   If only the sync of the directory failed, the file stays and that sync is repeated. No later mark goes to that file.

| Option | Verdict |
| --- | --- |
| A late file with the mark 0 | A disk that returns without its file would give a false bound |
| Read the highest mark before taking the disk's lock, or raise it after releasing that | A mark in flight to that disk could be announced, lost in an unmount and replaced by a lower one |
| Create the file when the disk's state changes | Free space and a failed creation have no such event. One check a second covers all causes, and does no I/O while the files exist |
| Delete the older files of a disk once a new one is durable | It would also restore the bound after a torn overwrite, but it deletes announced marks from a disk that has just failed. Not built |
| Delete every file whose creation reported an error | The first attempt. It is safe, since no announced mark rests on such a file, but it needs an exception to R12's rule that a synced mark outlasts the provisional seal. Seeds 62 and 177 failed on that |
| Read a file whose write was abandoned on a hung disk, and keep it if it is intact | Built and removed. A read does not show that the sync succeeded: in the test, the file was empty after a power loss |
| Leave failed disks out of the epoch's list | Such a disk may return and take marks |

Batches fill a disk up to its margin, so a mark file may use half of that margin. A member still has no bound if it crashes before its disk is writable again, or within about a second after that.

## Beside v0.6

| Who runs v0.6 | Result |
| --- | --- |
| A reporter | It lists no intact files, so it is no bound. Its mark has an owner, since the proposer knows who sent it |
| The proposer of a provisional seal | It ignores `marks`, and carries `mark` forward. That then has no owner, and stays, also if a member later reports the same offset. The bounds are forgotten until their members report again |
| The proposer of the final seal | It extends to `mark`, as it always did |
| A member that adopts the projection, a client or an agent | It keeps the encoded bytes, and ignores the field |
| A server that is downgraded | A file with the mark 0 is valid, and means what no file means |

So every mix extends at least as far as the new rule alone. No format version changes: a reader that ignores the field is safe.

## Options

| Option | Verdict |
| --- | --- |
| Extend to the lowest intact mark | One old disk would turn a lost receipt into `unwritten` |
| Store no mark in a one-member epoch | A receipt would read `unwritten` after the head's loss, if the others' last batch and marks are damaged |
| Store only the owner of the highest mark | It hides an equal or lower mark of a member that keeps its disks |
| Need both bounds in the final epoch change | The bug remains whenever one of the two is away when the head returns |
| Copy the lone survivor's batch | There is no second server |

## Checks

- 63 power cuts of one to all nodes, on ext4 and XFS with two log disks per server, under the independent checker's load: 81,426 operations and no violation.
- With real v0.6 processes: a head that returns as v0.6 accepts the shorter seal. With a v0.6 tail the mark stays, as intended.
- Seed 5202567 failed in the checker, which took an abandoned write on a hung disk for a mark in flight.
- Seed 5203993 missed P5 by about a second, before a rebase changed its run. Its seals were final 4 s after the faults. Retries then waited for R4's copies of a pack that was damaged on two servers,
  behind the repair of other packs on hard disks without a page cache. That resembles [seed 70](bugs.md#still-open), and why the repair took that long was not examined.
