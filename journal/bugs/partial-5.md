# partial-5: a repeat of `declare-lost disk SERVER PATH` exits with 2 (open)

- **Found by:** a model acting as a tester.
- **How it showed:** The repeat failed with "matches 0 disks", and changed nothing. A repeat with the ID of the disk exits with 0.
- **Cause:** The path is resolved through the server's status, which omits a lost disk.
- **Fix:** None was tried. The map has only the IDs of lost disks, so the command cannot distinguish a repeat from a mistyped path without a new field.
- **Test:** `partial_repeated_disk_loss_by_path_fails.py`, which is expected to fail.
