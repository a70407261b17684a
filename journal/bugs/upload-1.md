# upload-1: an attribute cache hid a growing file from `--assume-closed`

- **Found by:** a model acting as a tester.
- **How it showed:** On a FUSE mount that caches attributes for 3 s, `put` stored a fragment of a file that grew every 50 ms. With 20 s, `compare` accepted it.
- **Cause:** The cache answered every `stat` during the quiet period of 2 s, and both reads ended at the cached size.
- **Fix:** On Linux, a file's version comes from `statx` with `AT_STATX_FORCE_SYNC`. That cannot reach a cache inside a FUSE daemon, and other systems have no such call.
- **Test:** `TestVersionBypassesTheAttributeCache`, on bindfs. NFS and SMB were not run.
- **Cost:** Each look at a file on a network filesystem takes a round trip. That was not measured.
- **Failed attempts:** None.
