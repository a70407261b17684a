# markers-3: the fsspec module's `mmap` cache failed, or returned wrong bytes

- **Found by:** a model acting as a fixer, from a tester's lead.
- **How it showed:** With `cache_type="mmap"`, a read to the end got status 400 if the size was a multiple of the block size. The retry of a failed read returned wrong bytes.
- **Cause:** fsspec requests the empty block after the end. It also marks blocks as cached before it fetches them, so they stay zeros after an error.
- **Fix:** `open` marks the empty block as cached, and empties the cache after an error. The fix for [reserve-3](reserve-3.md) replaced both steps.
- **Test:** `check_file_caches` in the subtest `fsspec_methods` of test/tools. It fails without the fix.
- **Cost:** Blocks are fetched again after an error.
- **Failed attempts:** None.
- **Later:** The module [refuses that cache](../fsspec-module.md), and the test expects the refusal.
