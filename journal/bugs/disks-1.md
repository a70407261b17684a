# disks-1: a disk counted as lost although saving its loss had failed

- **Found by:** a model reading the code.
- **How it showed:** In a test in which no identity file could be written, the status omitted the disk. That ends `declare-lost disk --wait`.
- **Cause:** `DeclareLost` cleared `isSavingLoss` whatever `saveIdentities` returned.
- **Fix:** Only a call that succeeds clears it. The server already repeats a failed call every 30 s.
- **Test:** `TestLostDiskIsListedWhileSavingItsLossFails`.
- **Cost:** Until one disk has saved the loss, the server is not heard for a seal.
- **Failed attempts:** None.
