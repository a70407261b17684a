# The simulation and the history checker

## Problem

The protocol model covers the rules, but not the code. The code needed a test that reaches rare interleavings cheaply and
repeats them exactly.

## Scheduler

- `testing/synctest` gives a virtual clock but not a fixed order of goroutines, so a failure would not repeat. Not built.
- Coroutines (`iter.Pull`) behind `platform.Runtime`: chosen. Coroutines are reused, since the transport starts a task per
  flush. In a profile the scheduler's loop was 6% of the CPU time and JSON decoding 23%.
- A kill must end blocked tasks. Leaking them is simplest, but 100,000 seeds would not fit in memory. They unwind with a
  panic, which requires a deferred `Unlock` around `Condition.WaitUntil`.

## How much data may be destroyed

The model marks a promise void once every member of an epoch has lost a disk. Used as a limit, that forbids different damage
on all three replicas. Used as an excuse, it hides bugs in exactly the interesting seeds. So the simulation reads the disks
before each loss, and refuses one that would destroy a last copy. Then every seed must recover everything. The guard was wrong
twice, each time too permissive:

1. It counted a segment whose removal was not yet synced as a copy.
2. It deleted the open segments of both members of an epoch. Each had a copy of the other's past, but neither of the future.

A third suspicion was wrong. The guard counted a second file on the same server that the store did not use, and the first
reaction was to exclude such files. But the bytes were on a disk, and one of those files was a finished restore that a crash had
left out of the catalog. The exclusion was removed, and a restore now reads those files as a last resort.

## Checker

- Storing the bytes of each read is too large for an hour of load. Storing a checksum cannot be verified for a range that
  includes an append without a receipt. Payload cells that encode (seed, position) solve both: a read compresses without
  loss into references to writes, and a part of a blob proves the whole.
- Porcupine checked object names at first. One seed in about 8,000 then ran for more than 5 minutes, on a name with many puts
  of unknown outcome. A write-once value changes once, so a linear check is exact; a test compares it with porcupine on
  20,000 random histories.

## What it found

| Bug | Frequency |
| --- | --- |
| File sizes in listings were the smallest, not the largest, over several indexes (P3) | 208 of 300 seeds |
| A transient read error in recovery kept a seal provisional until a restart | 1 of 300 |
| Idle connections to a power-cycled peer failed their next call, so `verify` left damage | 8 of 5,600 |
| A retiring member left the map, and a later provisional seal waited for it forever | 7 of 8,000 |
| `verify` accepted a segment without its last padding, which recovery drops | 12 of 8,000 |
| `verify` counted damage beyond a seal as unrepaired | up to 3 of 8,000 |
| A restore ignored an intact local file that the catalog did not name, although it was the last copy | up to 5 of 10,000 |
| A restore could not use a peer that lacked the first damaged batch | read in a trace |
| **A restore after a transient read error replaced the last copy with zeros (P1)** | up to 2 of 8,000 |

Wrong guess: that the first fault mix was harsh enough. It passed 1,498 of 1,500 seeds. The retired member and the data loss
appeared only with up to 5 concurrent faults, and with seeds whose faults last under 1 s, which leave no time for repair.

## More bugs per seed

Each fresh range of 100,000 seeds found 3 to 5 failures, so either seeds had to become much cheaper, or each had to find more.

**Cheaper seeds failed.** The profile is flat: JSON decoding is 21%, allocation 17%, and the invariants' disk scans 12%.

| Attempt | CPU time, single runs of 60 to 100 seeds on a busy machine |
| --- | --- |
| `GOEXPERIMENT=jsonv2` | 8.9 s to 9.0 s |
| The same with profile-guided optimization | 7.5 s. Not kept: it is not the build that ships |
| Scan only the logs concerned; copy backups and growing files less | 14.1 s to 12.9 s. Kept, and about used up by the new invariants |

**Checking every copy worked.** A past data-loss bug needed two coincidences: a server ignores or deletes its copy, and faults have destroyed
the others. The new invariants drop the second. They compare seal reports, deletions and indexes with the disks, for batches that a
watermark on the wire has passed. Six seeds in ten also concentrate their faults, and new faults aim at last copies and at recovery.

| Bug put back | Of 2,000 seeds before | After |
| --- | ---: | ---: |
| A member that cannot read its last batch is heard | 1 | 50 |
| Recovery ignores the file of a failed write | not run | 1 |

The invariants and the mixes were not measured separately. Together they found two product bugs, both within the first 25,000 seeds ([bugs.md](bugs.md)).
Wrong guess: that every intact batch on a disk is a copy that its server must know of. Eight seeds failed on repair writes that had failed or were in progress.

| Seeds from | Commit | Run | Failures |
| --- | --- | --- | --- |
| 1,000,000 | cf6c063, old mix | about 30,000 | none |
| 1,100,000 | before febb3b8 | 3,000, then about 25,000 after the first fix | 39 of the first product bug; 1 of the second; 6 errors of the simulation |
| 1,200,000 to 1,400,000 | up to 46b6a29 | three runs, stopped for newer code | none |
| 1,500,000 | before c757bac | about 29,000 | 5 errors of the simulation |
| 1,600,000 and 1,700,000 | c757bac, fb3c2c7 | about 35,000 each | none |
| 1,800,000 | c5a8aa1 | 100,000 | none |
| 2,000,000 | 5b63577 | 100,000 | none |
| 2,100,000 | c676ba5 | 160,000 | none |

The approximate counts are from CPU time or the last failing seed. Clean seeds are no proof: 5b63577 still had a bug in the catalog rebuild, which
the store's combined fault test found.

The loss guard still counts one kind of copy that no server holds: the bytes of a failed write, once verification has synced that file. Only a restart
indexes them. No seed has made them a last copy. The check of reports asks the store whether a repair copy is finished, so it misses one that the store
finished and then dropped from its index.

## Members that lose different batches

Can a seal become final too short if the members never report together? Not if each batch is intact on one member. A test enumerates which of 4
batches each of 3 members holds, with every sequence of reporting groups, and a script restarts real servers in pairs.

It can if one batch is damaged on all members, and all crashed before a later batch recorded its commit. Power loss on all members often tears the same
unacknowledged batch on each, and the two cases look the same. Waiting for an operator would stop proofs of absence after ordinary power losses.
Merging the copies during the seal was built later; see [seal-merge.md](seal-merge.md).

## No alarm for a registry rollback

If a registry majority is rolled back beside a running node, servers cannot see that the nodes disagree. They can see only an entry that is missing, and
the same happens after a rollback of all nodes, which they repair and which needs no operator. An alarm on that would have no condition to clear it.
So a server logs each epoch or cluster map that it restores. The harmful outcome, two histories, halts the chain with an alarm.
Comparing the nodes' hashes would detect the disagreement itself; not built.

## Oracles that took the product's word

Two waivers made checks vacuous. A head's log message `deduplication miss is unproven` excused duplicates of every key so far, in
about half of the seeds. And after any loss of data, a server counted as holding every later record.

| Mutant | 400 seeds at b6cd9d4 | Now |
| --- | --- | --- |
| A keyed lookup fails in every even epoch | all pass | more than half fail |
| A member that replaced a disk acknowledges before its sync | all pass | 4 fail; 15 of 40 that only replace disks |

The simulation now wraps each server's filesystem and records every batch that is written and synced, and every fault by server and time.

- **Duplicates** are checked when the second record is written, against the seals of its epoch and the disks of the head and the members.
  The first record was hidden by a provisional seal in 239 of 4,000 seeds, and by other faults in 88. Only that key is then excused.
  This also checks retries of plain appends within a chain, which the history cannot.
- **Copies** count if they decode from the disk, or if a fault destroyed a copy that the server had synced.
- An index is not on the disks in a form that the oracle reads. So a server's lookups are excused for 15 s after a fault of its disks, and
  its peers' for 15 s after a network fault, a pause or a restart. That bound is P5's, and is the loosest part.

The second mutant took three tries. Conditions such as "has seen a checksum error" or "has a lost disk" also arise from a torn write or an
interrupted format, where the old check did apply, in 8 and 1 of 400 seeds.

What the stricter checks found:

- In 2 of 4,000 seeds a repeated key got `copies: 3` with two copies. In the traced one, a member's catalog listed a segment that its other,
  restored disk no longer had. A fill now reads the local copy back, which costs each member one batch read for a retry across epochs.
- The fault that damages every copy of the last batch failed 7 of 2,900 seeds against the first merge, which ignored batches below a
  watermark. See [seal-merge.md](seal-merge.md).

The other waivers:

| Waiver | Result |
| --- | --- |
| A repair copy is unfinished if the server's index lacks it | Now only within 200 ms of its sync, or after a fault of that server |
| `invalid_argument` is a correct answer to any append | Now only to a key that was also used with other bytes |
| The log message also restarted P5's 15 s | Gone with the message's waiver |
| A report or an index is checked only if the server claims all its disks | Kept: the claim is what is checked, and recovery requires final seals |
| A halted chain need not recover | Kept: it also needs a fork in the registry |
| `overloaded` does not violate P5 | Kept: the probe of each chain accepts no error |
| `hides_records` in the history of a real cluster | Kept: the injector of the fault sets it |

## R5 after one failed sync

The text said that nothing more is acknowledged in the epoch. The code wrote the batches again to a new segment and went on. The code is safe: the
danger is a second sync that succeeds although the kernel has dropped the pages, and a new file written from verified memory does not have it.
Ending the epoch would turn one transient error into a fail-over and protect nothing. So the text changed. The simulation fails any write or sync of a segment after an error.
