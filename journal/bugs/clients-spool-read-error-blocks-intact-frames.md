# One unreadable sector blocked every later frame of a spool

- **Found by:** a model acting as a tester.
- **How it showed:** With `EIO` in one block of an acknowledged frame, each run exited with 11, and 15 intact frames were never stored.
- **Cause:** Only a wrong checksum counted as damage, since a read error may be transient.
- **Fix:** A sector that fails again between two synced writes of the marks reads as zeros, which the checksums then find. Unreadable marks are replaced by invalid ones.
- **Rejected:** Counting each repeated error. A disconnected disk would give up intact frames. A read of another sector proves nothing, since it may be cached.
- **Test:** `TestBadSectorCostsOnlyItsFrames`, `TestDiskThatFailsWritesTooGivesUpNoFrame`. The tester's script exits with 0, also with `--unsaved`.
- **Cost:** Two syncs for each failed read.
