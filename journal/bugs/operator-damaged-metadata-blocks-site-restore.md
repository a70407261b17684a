# One flipped bit in a revocation list made a site unrestorable

- **Found by:** a model, acting as a tester.
- **How it showed:** `mirror restore --site` failed with `checksum mismatch` whatever its flags, if a list of revoked tokens or a generation's only map was damaged.
- **Cause:** Both were stored once, and their errors bypassed the list of losses that an operator can accept.
- **Fix:** [Both are stored twice](operator-damaged-map-revives-revoked-token.md). A list is named by its content, so it is read from any generation, and `--accept-data-loss` gives a lost one up. Without any map, the error names what can be done.
- **Test:** `TestR36RestoreGivesUpALostRevocationListOnlyIfAccepted`.
