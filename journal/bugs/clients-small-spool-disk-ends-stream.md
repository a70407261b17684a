# A stream ended with `no space` although its spool held only acknowledged frames

- **Found by:** a model acting as a tester.
- **How it showed:** With 50 MB free, and frames of 10.6 MB, `stream` exited with 13 after 4 frames, all of them acknowledged.
- **Cause:** The disk filled inside a frame. The newest segment then had its first piece, and so could not be deleted.
- **Fix:** The file is renamed to the next segment, and the pieces move to its start. They are not synced yet, so a crash loses nothing that was promised.
- **Rejected:** A new segment before each frame of several parts, which costs four more syncs for each. A copy to a new file, for which the disk has no space.
- **Test:** `TestDiskThatFillsInsideAFrameDrains`, with a power loss at each operation. The tester's script exits with 0.
- **Cost:** None unless the disk is full.
