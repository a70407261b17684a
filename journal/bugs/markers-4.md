# markers-4: `put -` stored an empty object from a closed stdin

- **Found by:** a model acting as a fixer, from a tester's lead.
- **How it showed:** `put - NAME <&-` exited with 0, and NAME was empty for good.
- **Cause:** The Go runtime replaces a closed standard descriptor with a read-write `/dev/null`.
- **Fix:** `put` exits with 2 for such a stdin, also as `/dev/stdin` or `/dev/fd/0`. `</dev/null` is read-only, and still stores an empty object. `append` and `write` already refuse empty input.
- **Test:** `TestLocalFiles/closed_stdin` in test/cli. It fails without the fix.
- **Cost:** A deliberate read-write `/dev/null`, such as Python's `subprocess.DEVNULL`, is refused too. For that reason a closed stdout still counts as `/dev/null`: discarding output is common, and stores nothing.
- **Failed attempts:** None.
