# reserve-8: `put /proc/self/fd/0` stored an empty object from a closed stdin

- **Found by:** a model acting as a tester.
- **How it showed:** `put /proc/self/fd/0 NAME <&-` exited with 0.
- **Cause:** The fix of markers-4 recognized only `-`, `/dev/stdin` and `/dev/fd/0`.
- **Fix:** It recognizes this path too. Any other link to a closed stdin counts as a link to `/dev/null`.
- **Test:** `TestLocalFiles/closed_stdin` in test/cli. It fails without the fix. The tester's script passed.
- **Cost:** That of markers-4, for this path.
- **Failed attempts:** None.
