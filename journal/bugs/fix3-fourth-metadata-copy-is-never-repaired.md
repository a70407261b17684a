# A damaged fourth copy of a metadata file was reported as repaired forever

- **Found by:** a model acting as a tester.
- **How it showed:** A fourth disk got a copy of a projection while another was away. After damage to that copy, each `verify` reported a repair.
- **Cause:** The check reads every disk, and the rewrite reaches three.
- **Fix:** The check deletes a damaged copy if three are valid.
- **Test:** `TestVerifyRemovesADamagedSurplusCopyOfAProjection`.
- **Cost:** None.
