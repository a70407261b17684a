# A server refused its own HTTP position (growth-4)

- **Found by:** a model acting as a tester.
- **How it showed:** After about 1,270 stream writers of one prefix, a request with the last position got 431.
- **Cause:** A position had an entry for every writer of the past.
- **Fix:** It [forgets the least recently used writers](../forgetting-writers.md), and a resumed reader lists their parts again.
- **Test:** `TestPositionForgetsWritersAndReturnsEachFrameOnce`, and the others in client/forgetting_test.go. The tester's script exits with 0.
- **Cost:** Beyond 8,192 writers, or 512 over HTTP, a resume lists every processed part, and fails if one of a forgotten writer is lost. v0.6 refuses such a position, which has version 3.
