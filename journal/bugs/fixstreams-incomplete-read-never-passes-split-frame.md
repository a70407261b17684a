# A reader that accepts a loss never passed a damaged frame that it did not hold

- **Found by:** a model acting as a tester of the fixes to streams.
- **How it showed:** The last part of a frame of 20 MiB was damaged on every server. Each response of `/v1/blobs/` with `allow_incomplete=true` ended inside that frame. So did `cat` above 256 MiB.
- **Cause:** The first piece had been returned before the damaged one was read.
- **Fix:** Such a reader first reads the later parts, and drops their bytes. Holding the frame instead would need temporary space without a bound, on a server.
- **Test:** `TestAllowIncompleteOmitsASplitFrameThatIsNotHeld`.
- **Cost:** With that option, all parts of such a frame but the first are read twice.
