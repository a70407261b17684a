# merge-3: `blockcache` fetches the missing ranges of one read sequentially (open)

- **Found by:** a model acting as a tester.
- **How it showed:** Over the fsspec module, one read of 64 missing ranges with a delay of 100 ms per request took 6.6 s. Before the fix of [reserve-3](reserve-3.md) it took under 1 s. The bytes are correct.
- **Cause:** `ChainstoreMMapCache._fetch` ignores `multi_fetcher`, which `blockcache` sets to the concurrent `cat_ranges`.
- **Fix:** None, since only speed is affected. `_fetch` could call `multi_fetcher`, and must raise the exceptions in its result before it marks those blocks.
- **Test:** `merge_blockcache_fetches_ranges_sequentially.py` in test/knownbugs, expected to fail.
- **Failed attempts:** None was made.
