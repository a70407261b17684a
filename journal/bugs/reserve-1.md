# reserve-1: a canceled read of an fsspec stream dropped bytes

- **Found by:** a model acting as a tester.
- **How it showed:** `asyncio.wait_for` canceled a read of an `open_async` file while the server was paused. The next read continued after a gap, without an error.
- **Cause:** A regression of the fix for [markers-2](markers-2.md), which collected chunks in a local variable. aiohttp does the same for `read(-1)`.
- **Fix:** Both kinds of stream keep the chunks in the file until a read returns them. The position counts only returned bytes.
- **Test:** `check_canceled_read` in the subtest `fsspec_methods` of test/tools. It fails without the fix.
- **Cost:** A canceled read's bytes stay in memory. `read(-1)` copies the bytes once more.
- **Failed attempts:** None.
