# instrument-15: Ctrl-C on a pipeline stored the truncated stream

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** `producer | chainstore put - NAME` exited with 0 and bound NAME to half the stream in 32 of 400 interruptions.
- **Cause:** The producer's death ended the input before the command's own signal had cancelled its context.
- **Fix:** Every stream of `put`, `append` and `write`, also a named pipe, goes through `NewStreamReader`. At the end of input it waits 25 ms for a sender that signals processes in turn, sends itself SIGWINCH as a barrier behind any pending SIGINT or SIGTERM, waits 25 ms more, and fails if one has arrived.
- **Test:** `TestStreamFailsIfItsEndOvertakesTheCancellationOfASignal`, with a mutant. `TestLocalFiles/interrupted_pipe` covers the three commands, but the old code usually wins its race.
- **Cost:** 50 ms for each command that reads a pipe or a terminal. A signal that is sent over 25 ms after the producer died comes too late, and a producer that fails by itself cannot be detected.
- **Failed attempts:** None. Go cannot block a signal in all threads, which would allow an exact check of the pending set.
- **The default:** `put` still stored the stream of a producer that died by itself. A pipe ends in the same way for a dead and a finished producer, whose exit status only its parent gets. So `put NAME -- COMMAND` becomes that parent, and any other pipe, socket or terminal needs `--size`, `--sha256` or `--assume-complete`. The signal barrier stays, also for a `COMMAND`, which may answer Ctrl-C with exit code 0. `TestCompleteness` has three mutants for this.
- **Found in that fix,** by a model acting as a tester: `tar c run | put NAME -- gzip` still named a fragment, since gzip exits with 0. A piped stdin is now refused there too. And `put FILE -- FILE` ran the file, so that form is refused if `FILE` exists.
- **Limit:** `append` and `write` take whatever a pipe delivers. They bind no name, and their receipt has the length.
- **Attempt at that limit:** Linux 6.15 tells the holder of a pidfd how a process ended, so a consumer could look for its pipe's writer in `/proc`. In 200 of 200 runs of `{ printf half; exit 1; } | probe`, the producer had gone before a minimal Go program looked.
  What is left is the same bytes and the same end of input as after `echo`, so no command can accept one and refuse the other. Refusing every pipe, as `put` does, would break the README's first command and the programs for v0.6. `plain_use_succeeds_falsely.py pipe` shows it.
