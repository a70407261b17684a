# delta-2: a spare without a log or archive disk was chosen

- **Found by:** a model acting as a tester.
- **How it showed:** After `declare-lost disk` for its only log disk, a spare replaced a server, and the chain stayed at 2 copies. Without its archive disk, it made the chain full.
- **Cause:** A status omits lost disks, and the check of a spare looked only at the listed ones.
- **Fix:** It requires a log disk, and an archive disk if one is configured. `status` warns of such a spare.
- **Test:** `TestSpareWhoseDisksWereDeclaredLostIsSkipped` and `TestSpareWithoutALogDiskIsAProblem`.
- **Cost:** `replace`, `add-spare` and `add-chain` refuse such a server too.
- **Failed attempts:** None.
