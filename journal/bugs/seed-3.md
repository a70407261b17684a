# seed-3: a range stayed missing after damage to both of its packs

- **Found by:** the simulation.
- **How it showed:** Seed 7700036 near ac13353: after a misdirected write in one pack and a truncation of the other, 24 KiB stayed missing on all servers. An unused segment had supplied only the last 16 KiB.
- **Cause:** Every batch survived in an unused segment, but no server had them all. A pack is restored only as a whole, so no catalog ever named them.
  A peer offered such a file only if it covered the whole requested range, which without metadata spans many batches.
  With large ranges there was a second cause: two copies of over 8 MiB exceed a frame, so the response was never received.
- **Fix:** A server that sends a damaged range of a pack substitutes the intact batches of its other files.
  It refuses copies that exceed a frame with `too_large`, and the requester then fetches the range in halves. No message format changes.
- **Test:** `TestP1DestroyedPacksAreRestoredFromLeftoversOfDifferentRanges` and `TestP1DestroyedPacksAreRestoredFromDamagedLeftoversOfTheLargestBlob`.
  With the fix applied to ac13353, the seed passes.
- **Cost:** A fetch of a pack's damaged range lists the log's directories and reads the overlapping files. That was not measured.
- **Failed attempts:** None.
