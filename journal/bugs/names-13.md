# names-13: a repeated upload did not restore a small object that has metadata

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** One byte of the content was damaged in every copy. The same S3 upload got 500, and `put` failed with `data_lost`.
- **Cause:** The head rebuilt the manifest from the summary and the content alone, which omits the metadata.
- **Fix:** It takes the metadata from a damaged copy with which each block has its checksum, if necessary after correcting one byte of the metadata.
- **Test:** `TestRepeatedPutRestoresAnObjectWithMetadata`.
- **Cost:** One more read of the manifest.
- **Failed attempts:** None.
- **Remaining:** The manifest or an index blob of a large object is not restored. It names the receipts of the first upload, so a repeat cannot supply its bytes, and fails with `data_lost`.
  No fix was attempted: the servers would have to rewrite stored bytes on the evidence of a CRC alone.
