# storage-14: a server with a damaged pack stayed incomplete beside peers with segments

- **Found by:** seed 61102090 of `TestSeedsWithABlockLostInEveryCopy` ([runbook-9](runbook-9.md)).
- **How it showed:** Only one server had archived a batch when its block was destroyed everywhere. After the declaration, that server kept other batches as missing.
- **Cause:** Those batches shared the pack's invalid block. The peers had no pack to supply it from, and no pack can be built without the lost batch.
- **Fix:** A salvage replaces such a pack with a segment, if every damaged batch outside the declared ranges is available.
- **Test:** `TestPackIsCompletedFromSegmentsThatLackOneBatch`.
- **Cost:** One copy of the pack. Its range stays a segment, on an archive disk.
- **Failed attempts:** The first version read the pack's catalog keys from its summary and runs, and gave up if both were damaged, as in a pack of one block. A simulation seed showed that. The keys are now derived from the copied batches (`TestPackOfOneBlockIsCompletedFromSegments`).
