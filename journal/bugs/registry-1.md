# registry-1: one missing archive disk blocked `rebuild-registry`

- **Found by:** a model acting as a tester, as a lead. A model acting as a fixer reproduced it.
- **How it showed:** The command refused, and offered only to give up the whole server. `declare-lost disk` needs the registry.
- **Cause:** It required every disk, because any of them can have a server's only copy of a projection.
- **Fix:** An epoch with receipts is stored on two servers. A server without an archive disk now counts like a lost one in that check, and takes part. A chain with conflicting histories still needs every disk.
- **Test:** `TestRebuildAcceptsAMissingArchiveDisk` in test/admin, and the cases with archive disks in `TestPlansDescribeCopiesOrRefuse`.
- **Cost:** None.
- **Failed attempts:** None.
