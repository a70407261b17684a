# One run on a hung mount stopped `sync --runs`

- **Found by:** a model acting as a tester.
- **How it showed:** No other run was stored, nothing was reported, and SIGTERM had no effect.
- **Cause:** The scheduler's only task examined each run directly.
- **Fix:** Each such call has a timeout of 15 s. Until it returns, its path is reported and skipped, and an attempt there has no slot and does not delay the exit.
- **Test:** `TestHungPathBlocksNoOtherAndKeepsNoSlot`; the script uses a real mount.
- **Cost:** Each newly hung path delays the scan once by 15 s. A single pass whose mount hangs after the scan still waits.
