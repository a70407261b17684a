# Two tests of `verify` raced with the scrubber of the metadata files

- **Found by:** a model that read the fix of [admin-8](admin-8.md). No run has shown it.
- **Cause:** `TestVerifyRestoresDeletedMetadataFiles` and `TestVerifyRepairsTheMetadataFiles` require that `verify` reports a repair. The scrubber now makes that repair itself, one minute after a server's start.
  With the race detector on three cores they take 13 s, so a machine that is five times slower could fail them.
- **Fix:** Their servers have `--scrub-rate 0`. The assertions are unchanged.
