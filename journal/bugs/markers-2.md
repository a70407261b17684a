# markers-2: the fsspec module's streams gave short reads

- **Found by:** a model acting as a fixer, from a tester's lead.
- **How it showed:** With `block_size=0` or `open_async`, `read(n)` returned fewer than `n` bytes before the end.
- **Cause:** fsspec's HTTP streams return only the bytes that have arrived.
- **Fix:** They read until they have `n` bytes or the object ends.
- **Test:** `check_stream_reads` in the subtest `fsspec_methods` of test/tools. It fails without the fix.
- **Cost:** One more copy of the bytes in memory.
- **Failed attempts:** None.
