# upgrade-10: a repeated `start` ignored `--keep-tokens`

- **Found by** a model acting as a tester. After `rotate-authority start`, the same command with `--keep-tokens` exited with 0, and the tokens ended at `finish`.
- **Cause.** The flag was read only when the phase advanced.
- **Fix.** A repeated `start` is refused unless its flag matches the keys of the rotation, in either direction.
- **Test.** `TestRepeatedStartNeedsTheSameTokenChoice` in internal/ops/deployment.
- **Cost.** A script that repeats `start` to list outdated nodes must repeat its flag.
- **Failed attempts.** None.
