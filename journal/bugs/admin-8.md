# admin-8: `verify` missed damaged metadata files

- **Found by:** a model acting as a tester.
- **How it showed:** With damaged identities, projections and map, `verify` said `intact`, and the server could not restart.
- **Cause:** Only logs and packs were read.
- **Fix:** The first step reads every copy of the identities, projections, bundles, map and revocation lists, and rewrites the damaged ones from memory.
- **Test:** `TestVerifyRepairsTheMetadataFiles`.
- **Cost:** A few small reads per disk and file.
- **Remainder:** The background scrub still does not read these files (`TestScrubberRepairsADamagedProjection` with `-open-bugs`). No fix was tried.
- **Failed attempts:** None.
