# names-13: a repeated upload did not restore a small object that has metadata

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** One byte of the content was damaged in every copy. The same S3 upload got 500, and `put` failed with `data_lost`.
- **Cause:** The head rebuilt the manifest from the summary and the content alone, which omits the metadata.
- **Fix:** It takes the metadata from a damaged copy with which each block has its checksum.
- **Test:** `TestRepeatedPutRestoresAnObjectWithMetadata`.
- **Cost:** One more read of the manifest.
- **Failed attempts:** None.
- **Remaining:** From the code: a comparison sends only the content. Metadata that is damaged in every copy, and the manifest or an index blob of a large object, are not restored. Such a repeat fails with `data_lost`.
