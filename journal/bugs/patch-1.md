# patch-1: `cat --position-file` truncated another writer's bytes

- **Found by:** a model acting as a tester.
- **How it showed:** Two commands appended to one file. One could not save its position, and removed bytes of the other.
- **Cause:** The fix of block-1 checked only that nobody had written after its last write.
- **Fix:** Each write checks that it continues the previous one. Nothing before a gap is truncated.
- **Test:** `TestFailedSaveKeepsTheBytesOfAnotherWriter`.
- **Cost:** One `lseek` per write. In a shared file, blobs are repeated after such a failure.
- **Failed attempts:** None.
