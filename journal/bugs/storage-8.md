# storage-8: a disk that hung during an identity update stopped all archiving

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** The log disk filled and appends failed, beside two working archive disks.
- **Cause:** `saveIdentities` wrote to the disks in turn under one lock, and never returned from the hung one.
- **Fix:** It writes in parallel through `RunOnDisks`, and each disk has its own lock, so a late write overtakes no newer one. The usage checkpoint uses `RunOnDisks` too.
- **Test:** `TestIdentitiesChangeBesideAHungDisk`.
- **Cost:** The update that meets the hang waits 10 s.
- **Failed attempts:** None.
