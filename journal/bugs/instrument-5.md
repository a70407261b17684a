# instrument-5: a mapped writer on overlayfs was missed

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** `put` and `compare` as root accepted a half-written file.
- **Cause:** A lease on the overlay's inode does not cover a mapping of the layer below.
- **Fix:** On overlayfs a granted lease proves nothing. The probe looks for a shared, writable mapping of the file in /proc, and otherwise reports unknown writers.
- **Test:** `TestMappedWriterOnOverlayIsFound`.
- **Cost:** On overlayfs a file is read twice, and only 2 s after its last change.
- **Failed attempts:** None.
