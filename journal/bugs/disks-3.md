# disks-3: a disk without free inodes was `full` with no cause

- **Found by:** a model reading the code.
- **How it showed:** On a tmpfs with 100 free inodes, nothing in the status named them.
- **Cause:** `MeasureSpace` reported fewer than 256 free inodes only as 0 available bytes.
- **Fix:** The server raises an alarm that names the disk and the cause.
- **Test:** `TestExhaustedInodesRaiseAnAlarm`.
- **Cost:** None.
- **Failed attempts:** None.
