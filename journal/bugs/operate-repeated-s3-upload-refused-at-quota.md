# multipart-1: a repeated multipart upload was stored again, and used up the quota

- **Found by:** a model acting as a tester.
- **How it showed:** With a quota of 30 MB and one object of 21 MB, a repeat of its boto3 upload got 403 `QuotaExceeded`, and left the lab at its quota.
- **Cause:** Each part was stored before the completion compared the whole with the existing object.
- **Fix:** If the key has an object with a SHA-256 when the upload starts, a part's record has only its size and digests. The completion reads those ranges from the
  object, and compares them all before it answers, so that its duration reveals nothing to a token that may not read. Parts are still stored if the object has a lost blob,
  so that the repeat restores that. The start of the upload reads it for up to 10 s. Beyond that it relies on a record that a failed completion leaves.
  The script's two repeats then succeeded, and added no usage.
- **Rejected:** Pointing the part at the object's own blobs needs no new record, but needs the part's offset, which only the completion states.
  Keeping version 1 of the upload's record would make a server of v0.6 take such a part for an empty one.
- **Wrong guess:** The first fix stored only the parts whose guessed range had a loss. A model that tested it found that part numbers with gaps then restored nothing.
- **Test:** `TestRepeatedUploadIsStoredOnlyToRestoreItsObject` in test/s3. No test reaches the timeout of 10 s, after which the record is read.
- **Cost:** Each upload starts with one more lookup, of up to 2 s if the key's chain is down. A repeat reads the object twice, and writes nothing.
  A very large damaged object may need a second repeat. A server of v0.6 answers 503 to such an upload.
  A repeat of a damaged object, or of one of v0.2, which has no SHA-256, is still stored and charged.
