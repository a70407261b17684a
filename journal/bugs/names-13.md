# names-13: a repeated upload did not restore a small object that has metadata

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** One byte of the content was damaged in every copy. The same S3 upload got 500, and `put` failed with `data_lost`.
- **Cause:** The head rebuilt the manifest from the summary and the content alone, which omits the metadata.
- **Fix:** It takes the metadata from a damaged copy with which each block has its checksum, if necessary after correcting one byte of the metadata.
- **Test:** `TestRepeatedPutRestoresAnObjectWithMetadata`.
- **Cost:** One more read of the manifest.
- **Failed attempts:** None.

## Large objects

- **How it showed:** One damaged byte in every copy of a manifest or an index blob made the object unreadable, and a repeat failed with `data_lost`.
- **Cause:** Those bytes name the receipts of the first upload, so a repeat cannot supply them.
- **Fix:** The repeat asks the head to correct one byte per block, with two new targets of the comparison. The head already accepted such a block from any writer
  ([proof 1](../equal-content.md#restoring)), so the evidence is the same. More damage still gives `data_lost`, as does a head of 785233b.
- **Test:** `TestRepeatedPutRestoresOneByteOfAManifestOrAnIndexBlob`.
- **Cost:** One more request after `data_lost`. The completion of an S3 multipart upload does not send it; `put` does.
