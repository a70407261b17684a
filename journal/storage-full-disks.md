# Full and failing disks

## Problem

Pebble 2.1 ends the process if it cannot write or sync its manifest or its directory, needs space to open, and stalls writers without a timeout
while a flush fails. One full or failed disk of 80 could therefore stop a server, or keep it from starting.

## Options

| Option | Result |
|---|---|
| Recover the panic | Impossible: it is raised in Pebble's own goroutines |
| Block in `Fatalf` | Rejected from the source: it holds the database's mutex, so `Close` never returns, and a failed directory sync panics directly |
| Redirect writes to RAM after an error | Rejected: the catalog would have to be copied back when space returns |
| A filesystem wrapper that waits for space, and after any other error discards all writes | Built. Without a write-ahead log that state equals a crash, and `Sync` reports the error |

Pebble's stalls are disabled, and `Insert` flushes after 16 MiB instead, which can fail. A catalog that has no space to open is opened read-only.
A test injects `EIO` and `ENOSPC` from each of the first 70 writes on, cuts the power, and checks the synced rows.

## Wrong guesses

- One ballast file was expected to pay for epoch changes. On real ext4 and XFS, the program that filled the disk also took the freed space, the
  next projection could not be stored, and the chain stopped serving reads. Sixteen reserve files are now freed one at a time, on demand.
- Recovery treated `ENOSPC` from the catalog as a reason to rebuild it, which deletes a valid catalog on a disk without space for another.

## A disk that stays full

A lack of space used to stop writes for 5 s. The head then took the next manifest, the write failed, and the epoch ended. With a program that kept
the disks of one chain full, and a `put` every 0.1 s, the chain had 7 epoch changes in 45 s with one full server and 10 with three. There were three causes.

| Cause | Change |
|---|---|
| The stop ended on a timer, whatever the disk held | It ends after 5 s of measured room and a test allocation. The measurement alone was the first attempt; it does not see a quota |
| A readmitted server's space level reached the head only at the manager's next tick | The head computes the level from the current members for each write |
| A server that could not store the seal's extension was left out, and was due again at once | Such an attempt doubles its probation. An exhausted server does not join a chain that takes blobs |

## Transient errors

Any error of a lookup used to delete the catalog, also `EMFILE`. Three such errors on writes also failed the disk, which deleted its catalog too.
Waiting for a descriptor inside the filesystem layer would have hidden the error everywhere, but the wait would look like a hung disk and have the same result.
The errors are now classified, and a read error must recur. A write error still replaces the catalog: its unflushed rows are gone, and the disk is in doubt.

## Not covered

A compaction on a nearly full disk can briefly take the remaining space at each attempt. XFS was tested on loop devices, without power loss.
