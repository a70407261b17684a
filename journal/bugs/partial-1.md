# partial-1: a new server without archive disks does not complete its repair from a waived pack (open)

- **Found by:** a model acting as a tester.
- **How it showed:** A run's index was lost in every copy of a pack, and waived. A server was then reinstalled without archive disks, and was still `repairing` after 60 s. With an archive disk it was healthy within seconds.
- **Cause:** `listUncopied` keeps the batch that the peers offer, so its range is never salvaged. Inferred, not traced: that server copies batches instead of the pack's file, and no peer can reproduce that batch or list its records.
- **Fix:** None. Copying the pack to a log disk was tried: a server that already has other batches of the range in segments refuses a pack with an invalid block.
- **Test:** `partial_server_without_archive_stays_repairing.py`, which is expected to fail.
