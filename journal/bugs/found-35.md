# found-35: nothing checked that a chain's data fits its replacement

- **Found by:** a model. It had no script.
- **How it showed:** In the rule tests, a chain with 2 MiB took a spare with 1 MiB free, although a larger one ran. A member that lacked 2 MiB let appends take its last 1 MiB.
- **Cause:** A spare only had to be not full. The space that a copy needs was deducted only in a restore from the mirror.
- **Fix:** The automatic replacement, `admin replace` and the prediction of `declare-lost` skip or refuse a spare whose disks have less space than the chain's data.
  Every server deducts the bytes that it lacks from its free space. Its chain is then full, or gets a smaller share, before the copy runs out of space.
- **Exceptions:** The bytes of an absent disk do not count until it is declared lost, because a remount should not cost a handover. Nor does less than one segment.
- **Test:** `TestSpareThatCannotHoldTheChainIsSkipped`, `TestSpaceThatARepairNeedsTakesNoAppend`, and three cases of `TestPlansDescribeCopiesOrRefuse`.
- **Cost:** If no spare fits, the chain stays at 2 copies, and its servers log why. While a member lacks a segment or more, its chain is full two segments earlier.
- **Failed attempt:** Deducting every missing byte. The deduction has a margin of two segments per disk, so any repair made a server with under 640 MiB per disk full.

## Log bytes are not disk bytes

A model acting as a tester found two bugs in that fix. It took the length of the logs for the space that a copy needs, but packs omit each batch's padding: blobs of 4 KiB took half as much.
An equal spare was refused, and a reinstalled member made its chain full. Damaged files also counted twice, as used and as missing.

A chain's data now counts as the lesser of its logs' length and the space in use on a member's disks. A repair needs the lesser of its deficit and the space by which a complete peer exceeds this server.
The heartbeat has that space in an optional field, so beside only peers of v0.6 nothing is deducted. Other files on a member's disks can raise either figure only up to the logs' length.
`TestRepairNeedsOnlyTheSpaceByWhichACompletePeerExceedsThisServer` and the cases of `TestPlansDescribeCopiesOrRefuse` show it.
