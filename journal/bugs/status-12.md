# status-12: a server without a usable log disk advised a format

- **Found by:** a model.
- **How it showed:** The alarm named only `--format-only`, and the error at the start offered it as an equal of mounting.
- **Cause:** Both texts also appear while a log disk is only failed or unmounted, and a format declares that disk lost.
- **Fix:** Both first advise checking and mounting the disks, and state the condition for a format.
- **Test:** `TestP5MemberWithoutALogDiskIsRemoved` and `TestWrongDirectoriesAreRefused`.
- **Cost:** None.
- **Failed attempts:** None.
