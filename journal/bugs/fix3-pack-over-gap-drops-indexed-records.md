# Taking the peers' pack over a gap lost readable records, and freed their names

- **Found by:** a model acting as a tester of the fix of [found-31](found-31.md), which had caused it. No release has it.
- **How it showed:** A server had a range in segments, with a gap and two damaged batch headers. Its peers had a truncated pack. The two records were readable until `--waive-proof`. Then one was `data_lost`, and the other `not_found`.
- **Cause:** The pack replaced the segments' extents. Only their indexes described those records, and a supplement reads only the batches.
- **Fix:** The server reads the segments before it fetches the pack, and again before the replacement. It refuses unless every batch is intact, and the log has no imitations. It then stays incomplete, as in v0.6.
- **Test:** `TestP1PackOverAGapReplacesNoSegmentWithADamagedHeader`. In the tester's script, everything that was readable stays so.
- **Cost:** Two scans of the range. In the refused case, the waiver does not complete.
- **Not tried:** A supplement that also reads index files. It would end that limit, and find such a record in a restored segment too, which now reads `data_lost`.
