# storage-4: one hung archive disk kept a server from starting

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** With one of three archive disks frozen, the server never listened and logged nothing.
- **Cause:** Start-up read and wrote each disk in turn, before the monitors that detect a hang had started.
- **Fix:** The directories are opened in parallel. Once a log disk is open, one that takes over 10 s is `missing`, and is opened when it answers. The monitors start before the first write, and the later steps use `RunOnDisks`, which now watches its whole call for a hang. [storage-2](storage-2.md) covers a disk that starts to hang during the recovery of the logs.
- **Test:** `TestStoreStartsBesideAHungDisk`.
- **Cost:** Such a start takes 10 s longer.
- **Failed attempts:** None.
