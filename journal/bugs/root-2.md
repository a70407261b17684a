# root-2: a stale state file let `sync --marker` add a second run to a finished one

- **Found by:** a model acting as a tester. The fix of [link-2](link-2.md) caused it. No release had it.
- **How it showed:** An interrupted run was finished with another `--state-dir`. A `sync` of the next run at that path, with another `--marker`, added its files and exited with 0.
- **Cause:** A time in the state file counted as proof that the stored marker had not ended a run.
- **Fix:** That fix is undone, because a merge is worse than a refusal.
- **Test:** `TestSync/state_of_a_finished_run`. It fails without the change.
- **Cost:** link-2 is open again.
- **Failed attempts:** None.
