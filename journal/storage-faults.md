# What a store may conclude after a fault

Two kinds of bug recurred: a server counted what only the page cache had, and a server said "I have nothing more" when it had not managed to look.

## A file size after a failed write

An open segment was truncated inside a batch's padding. The next write extended the file, and its sync failed. Direct reads then returned zeros
for the hole, which is valid padding, and the size was not durable (simulation seed 607457).

| Option | Result |
|---|---|
| `fstat` before each write | Not built. A truncation between the two calls stays hidden, and it adds a call to every batch |
| Mark the last batch damaged after a failed write | Not built. Each `ENOSPC` would need 256 MiB for a rewrite, and the member would stop being a witness for seals |
| Treat absent padding as valid | Not built. Replicas would no longer be byte-identical |
| Verification syncs a closed segment that is longer than its extent | Chosen. It has no state, so it also holds after a restart, and costs one `fstat` per step otherwise |

Wrong guess: only the last batch can be affected, since later ones read as zeros and force a rewrite. Until that rewrite the earlier batch counts
as verified. The combined fault test found this.

The fix's extra `fstat` changes the simulation's schedule, so seed 607457 passed without reaching the fault. It was run again with that call exempt from
simulated latency: the same truncation and failed sync occurred, and it passed.

## Reopening a directory

A directory that was missing at start-up is tried every second with start-up's own checks and identity merge. It then goes through the existing
reread of a disk with recovery errors, so it counts for a seal only after a pass without an error.

- All of its logs are examined, not only the incomplete ones: another process may have replaced segments there without this catalog. Rebuilding the
  catalog, as a restart does, would read the indexes of every disk.
- A disk with a projection that the process has not loaded does not count. Otherwise servers whose first disks mount late would report a short history
  to a registry rebuild.
- A known disk at another path needs a restart, because tasks read a disk's path without the mutex.
- `ENOENT` proves absence only if the identity files are there. The first version checked that once per pass. The combined fault test then remounted a
  disk between the failed `open` and the check, and a restore replaced the last copy with zeros. Each `ENOENT` is now repeated after the check. Opening
  files relative to the locked descriptor would close the window entirely, but Pebble works with paths.
- Adding that check to the disk monitor showed that the monitor already blocked in `statfs` on a disk where every call hangs, so it never declared that
  disk failed. The calls now have their own task.

## The combined fault test

`TestCombinedFaults` runs one store on the simulation's scheduler, with 60 steps per seed: about 70 seeds per second and core. Its first 30,000
seeds gave 17 failures. The 10 that were traced had four causes: the two above, damage that was forgotten because its disk was `failed` at that
moment, and a restore that deleted the bytes of a failed write.

Of 15 single-line reversions of storage fixes, 3,000 seeds caught 8, and the scripted tests caught 14; together they caught all. The seeds missed the
truncation with a failed sync, for which the test was written, until a fault aimed at the open segment was added: 10 of 3,000 seeds then failed.
