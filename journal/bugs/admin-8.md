# admin-8: `verify` missed damaged metadata files

- **Found by:** a model acting as a tester.
- **How it showed:** With damaged identities, projections and map, `verify` said `intact`, and the server could not restart.
- **Cause:** Only logs and packs were read.
- **Fix:** The first step reads every copy of the identities, projections, bundles, map and revocation lists, and rewrites the damaged ones from memory.
- **Test:** `TestVerifyRepairsTheMetadataFiles`.
- **Cost:** A few small reads per disk and file.

## The scrubber skipped them too

- **Fix:** While scrubbing is on, the server repeats that step once a minute, or after 1,000 times its duration if that is longer. It skips it while its disks are exhausted, since a rewrite would use the reserves.
- **Test:** `TestScrubberRepairsDamagedMetadataFiles`.
- **Cost:** At most a thousandth of the time, in the scrubber's class.
