# Merging damaged copies before a seal

## Problem

Three members crashed just after a receipt, and each had one flipped bit in a different block of the batch.
No later batch recorded the commit. Each recovery dropped its copy as a torn write, every report omitted it, and
the range read `unwritten` and took a second write. Each block had two intact copies.

## Options

| Option | Result |
| --- | --- |
| Record the watermark before the receipt | Not built. It adds a second sync to every append. |
| Index every batch with valid metadata at recovery, and let repair merge it | Not built. A damaged header has no index entry, and a torn write would count as a batch. |
| Reports list the damaged bytes of each file, and the proposer merges them | Chosen. A fail-over with a surviving process does no extra work. |

The proposer stores a merged batch, so the existing copy of the extension does the rest. A member with damaged bytes beyond
the sealed length stays in `PendingMembers`, like one with batches beyond a gap. Otherwise three members that report in pairs would
never combine their blocks. The cost: after a torn write, a provisional seal needs those members again, together with the absent one.

`Merge` also splices two copies of one block, midway between their first and last difference. That repairs different flipped
bits in one block or in the header. A majority vote would have needed three copies.

The first version merged only above the watermark. A committed batch with a damaged header on every member then read
`data_lost`: recovery leaves it unindexed, and repair fetches only indexed bytes. Reports now also list the unindexed bytes in the last 512 MiB.

That still covered only logs with an open seal. One seed in about 1,600 had a dead proposer's final seal commit 4 ms after the crash. No later seal
looked at that log, and it read `data_lost` for good. Recovery now remembers where it found invalid bytes, and every report lists those *remnants* of any log.
A restart always leads to a seal, so the merge precedes the next answer. The proposer merges only what two servers list, which spares it every lone torn write.

## A batch that cannot be merged

If it was acknowledged, it must read `data_lost`. If a power loss tore it on every member, the log must end before it,
or each such power loss would need an operator.

The first idea was that a torn write leaves a short file or sectors of zeros. That is wrong: a filesystem may expose stale
bytes, and the simulated one does. So the test looks for evidence of corruption instead:

- The block is one bit away from its checksum. This works on a single copy and on a payload of zeros.
- Two servers' copies match in every sector, and none is zero. Stale bytes of two disks do not match.

One corrupt copy beside members without the batch does not extend the log, because that batch was not committed.

The single bit could also be corrected. That was left out: a CRC detects damage, and does not prove that a guess is the original.

## Limit

The same sector zeroed or overwritten on every member, within 20 ms of the commit, cannot be told from a torn write.
