# reserve-3: fsspec's `blockcache` filesystem persisted zeros after a failed read

- **Found by:** a model acting as a tester.
- **How it showed:** Over the module, a read during an outage raised `TypeError`. Afterwards even a new instance read zeros from the same cache directory.
- **Cause:** That filesystem assigns its own `MMapCache` after `_open`, without the fix for [markers-3](markers-3.md). It marks blocks before it fetches them, and the marks are saved.
- **Fix:** The file converts every `MMapCache` that is assigned to it. A block is marked only once it is stored. The empty block after the end is neither requested nor marked, because the filesystem counts the marks to decide that a file is complete.
- **Test:** `check_caching_filesystems` in the subtest `fsspec_methods` of test/tools. It fails without the fix.
- **Cost:** One read fetches separate missing ranges in sequence, not concurrently. A cache directory with wrong marks must be deleted.
- **Failed attempts:** None.
- **Later:** The module [refuses that cache](../fsspec-module.md), and the test expects the refusal.
