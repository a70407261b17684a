# A restore ignored mirrored bytes beyond a final seal

- **Found by:** a model, acting as a tester.
- **How it showed:** A chain was rolled back, erased and restored with `--chain`. The command exited with 0, and a confirmed receipt read `unwritten`.
- **Cause:** Both restores took a final seal for the log's length, and never looked beyond it.
- **Fix:** Both make the agent's comparison (R34), and refuse with the command that returns the bytes: `--site`, or `--last-epoch` (R36). A restore also refuses logs whose map is lost, and skips an abandoned restore that has never run.
- **Test:** `TestR36RestoreRefusesBytesBeyondAFinalSeal`, `TestR36RestoreRefusesLogsWhoseMapIsLost`, `TestR36RestoreSkipsAnAbandonedOne`.
- **Cost:** A restore lists each chain's objects once more.
