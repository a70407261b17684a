# Reads of an old stream exhausted a server's memory

- **Found by:** a model acting as a tester.
- **How it showed:** After 600,000 writers, four HTTP reads of their prefix got a server with 1 GiB killed.
- **Cause:** The assembler kept about 900 bytes for each writer, and up to 256 KiB of fingerprints.
- **Fix:** All writers share the last fingerprints, as R30 says. A writer that waits for nothing keeps only its next number, in a map that moves to a temporary file. So its late parts are still recognized.
  Writers are retired only when every frame is emitted and none is deferred, which makes their lineage unnecessary. The same four reads then peaked at 340 MiB, in one run.
- **Test:** `TestRetiredWritersTakeNoMemoryAndRepeatNothing`.
- **Cost:** The read-ahead drains once per 1,024 writers. A late copy is compared with the last 16,384 parts of all writers, not of each.
- **Later:** A position [forgets old writers](../forgetting-writers.md) too.
