# A worker's garbage collection blocked its parent's reads

- **Found by:** a model acting as a tester.
- **How it showed:** Forked workers opened their own arrays, and the next read of the parent hung.
- **Cause:** Collecting the inherited session unregistered its sockets from the shared epoll instance.
- **Fix:** An inherited session is never closed or collected, also at the exit. See [the design](../python-errors.md).
- **Test:** `test_zarr_after_fork`, and `check_fork` in test_conditions.py.
- **Cost:** A forked process keeps the inherited sockets open until it ends.
