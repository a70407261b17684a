# marker-4: in a container's root, `put` and `compare` missed two kinds of mapped writer

- **Found by:** a model acting as a tester.
- **How it showed:** Both exited with 0 for a half-written file, if its writer had made the mapping read-only for the moment, or had no main thread.
- **Cause:** The scan counted only mappings that are writable now, and trusted the empty `maps` of an exited main thread.
- **Fix:** It reads another thread's `maps`, and counts a shared mapping with the flag `mw` in `smaps`.
- **Test:** `TestReadOnlyMappingIsAWriterIfItCanBecomeWritable` and `TestMappingIsFoundAfterTheMainThreadExits` in internal/ops/transfer. The tester's script exits with 0.
- **Cost:** On overlayfs, each probe of a file reads the `smaps` of the processes that have a shared, read-only mapping of it.
- **Failed attempts:** The mode of the link in `map_files` is cheaper to read, but failed the first test, probably because it is stale once an address is reused.
