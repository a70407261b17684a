# partial-5: a repeat of `declare-lost disk SERVER PATH` exited with 2

- **Found by:** a model acting as a tester.
- **How it showed:** The repeat failed with "matches 0 disks", and changed nothing. A repeat with the ID of the disk exits with 0.
- **Cause:** The path is resolved through the server's status, which omits a lost disk.
- **Fix:** The status has `lost_disk_paths`. A path that names a lost disk and no other counts as a repeat. So does one whose disk the map has as lost while its server still lists it, which had been added to the map twice.
- **Test:** `TestRepeatedLossOfADiskByItsPathChangesNothing`. The tester's script exits with 0.
- **Cost:** One field of the status. A server of v0.6 omits it, so the repeat still fails there.
