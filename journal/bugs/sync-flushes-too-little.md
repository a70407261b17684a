# `sync` did not flush files without a marker, or late files

- **Found by:** a model that read the code.
- **How it showed:** Such a file had not reached the disk image while `sync` ran, so after a power loss its remains would get the name.
- **Cause:** A tree was flushed only while it had a marker and was not stored. The error of `syncfs` was discarded.
- **Fix:** With `--assume-complete` or `--runs`, the filesystem is flushed every second. A write error gives a warning, and no failure: the kernel reports it once and for no particular file, and its cache may hold the only right bytes, which a delay would lose. So a file that the local disk has already damaged is still stored as it reads.
- **Test:** `TestPowerLossOfTheClient/without_a_marker` and `/late_file`. No test provokes the warning. By hand, on a loop device whose backing store was full, `sync` warned and stored the right bytes from the cache.
- **Cost:** One `syncfs` each second, which keeps a disk out of standby.
