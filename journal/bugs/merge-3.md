# merge-3: `blockcache` fetched the missing ranges of one read sequentially

- **Found by:** a model acting as a tester.
- **How it showed:** Over the fsspec module, one read of 64 missing ranges with a delay of 100 ms per request took 6.6 s. Before the fix of [reserve-3](reserve-3.md) it took under 1 s. The bytes are correct.
- **Cause:** `ChainstoreMMapCache._fetch` ignores `multi_fetcher`, which `blockcache` sets to the concurrent `cat_ranges`.
- **Fix:** The class is deleted, and `blockcache` is [refused](../fsspec-module.md).
- **Test:** `check_caching_filesystems` in test/tools.
- **Failed attempts:** None was made.
