# runbook-13: both remedies that `status` printed for an unformatted disk failed

- **Found by:** a model acting as a tester.
- **How it showed:** It said to mount a mounted disk, and printed `declare-lost disk` with an empty ID.
- **Cause:** A directory without an identity is a missing disk without an ID, and the advice did not distinguish it.
- **Fix:** The advice names `--format-only` for such a directory, and no declaration.
- **Test:** `TestStatementsHoldInTheChainsState`.
- **Cost:** None.
- **Failed attempts:** None.
