# `get -r` continued after the disk quota was exhausted

- **Found by:** a model that read the code.
- **How it showed:** Each remaining file would be requested and fail. The exit code was not 0.
- **Cause:** Only `ENOSPC` stopped a transfer.
- **Fix:** `EDQUOT` and its Windows equivalent do too.
- **Test:** `TestFullDiskStopsTheGroup`. No filesystem with a quota was used.
- **Cost:** None.
