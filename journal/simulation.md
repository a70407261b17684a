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
