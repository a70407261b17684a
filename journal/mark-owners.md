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
  or whose second disk had no segment yet, would have a missing mark, and the bug would remain for those. No append on another disk waits for that creation, and its failure only leaves the member without a bound.

## Why no receipt is lost

Let a receipt, or any answer that returned a record, cover the log below offset r.

1. By R1, either a seal covered r, and a seal never shrinks, or every member of the epoch, repairing ones included, had synced a mark of at least r.
2. A member reports only once it is sealed or restarted. It announces no offset after that, so its mark at the report is at least r, if its disks have what it synced.
3. A write never overwrites the newest slot, and a file is deleted only after the final seal. So a power loss leaves a record of at least r in some file, on a log disk of the epoch.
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
| After a failed write a disk has two files, and the newer one is deleted | As a member with an old disk. It needs a write error, the deletion and the loss of the data, on each of two members |
| An epoch of two members | There is one other member, so nothing is ignored. The false `data_lost` remains there |
| An epoch of four | Any two bounds suffice. The mark of a fourth member that keeps its disks stays |
| A log with commit records | It has no marks, and nothing changes |
| A restore from the mirror | Stored marks are discarded, as before |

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
