# trial-10: restored segments under a truncated pack were not read

- **Found by:** a model acting as a tester.
- **How it showed:** Every copy of a pack was truncated, and a backup had intact segments of the first half of its range. After their restore, their blobs stayed `unavailable`.
  If the catalogs were lost too, `--waive-proof` made an object in them absent, and a waiver that preceded the restore stayed.
- **Cause:** The pack's extent covers the whole range, so recovery adopts no segment there. A pack is rebuilt or unpacked only if the metadata of all its batches is available.
- **First fix:** `declare-lost range` refused while such a segment had an intact batch. The blobs stayed unreadable.
- **Fix:** The segments form the pack's [supplement](../supplements.md), and the peers copy their batches. Their names and keys are retained, which ends an earlier waiver.
  The command now refuses only if they are unreadable, or too large to index.
- **Test:** `TestRestoredSegmentUnderATruncatedPackIsRead`, `TestR14SegmentThatIsRestoredUnderAPartialPackEndsItsWaiver`, `TestR14WaiverNeverCoversANameThatASegmentUnderAPartialPackHad`.
  On real processes, the restored blobs were readable after the declaration, and the next one answered `data_lost`.
- **Cost:** Up to 128 MiB of RAM. A start waits for the scan of the segments beside a partial pack.
