# A damaged duplicate made `cat` fail, although every receipt was readable

- **Found by:** a model acting as a tester.
- **How it showed:** The abandoned copy of a plain append was damaged on its three servers. `cat` then exited with 14 and printed nothing.
- **Cause:** The merger keeps the earliest copy, and only for a part of a stream did a reader [search for another](lost-part-1.md).
- **Fix:** It does so for a plain append too, and returns the blobs before one that has no readable copy. A blob with a key stays excluded: only a comparison of the bytes proves that two are copies.
- **Test:** `TestCatReadsAnotherCopyOfADamagedBlob`.
- **Cost:** A batch with a lost blob lists the prefix again.
