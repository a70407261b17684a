# public-7: a server's only log disk stayed `healthy` after it turned read-only

- **Found by:** a model acting as a tester, on 785233b, after a public report about another system.
- **How it showed:** After 227 write errors `chainstore_disk_up` was 1, and `status` said that the server "rejoins by itself". A hung only disk did the same.
- **Cause:** The last log disk stays in use after its failure, and the reported state showed only whether a disk is in use.
- **Fix:** The state is `failed` after 3 consecutive failed writes or a 10 s hang, until a write succeeds. That raises the alarm with its remedy, and `status` says that the server needs a log disk.
- **Tests:** `TestOnlyLogDiskIsReportedAsFailedUntilItWorks`, `TestAdviceNamesTheSafeActionAndTheHost`.
- **Cost:** The data on such a disk no longer counts as a copy for the guards of admin commands, although it is still served.
- **Failed attempts:** An earlier draft was bundled with storage-2, and not finished in time.
