# zarr returned another chunk after a fork

- **Found by:** a model acting as a tester.
- **How it showed:** Forked workers read the array of their parent, whose later reads returned their chunks or hung.
- **Cause:** Only the property `loop` checked the process ID. zarr calls the coroutines, which used the inherited connections.
- **Fix:** Each process and event loop has its own session. See [the design](../python-errors.md).
- **Test:** `test_zarr_after_fork`.
- **Cost:** A forked process keeps the inherited sockets open until it ends.
