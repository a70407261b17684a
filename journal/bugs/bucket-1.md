# bucket-1: `sync` added a run to a finished one whose marker has no stored time

- **Found by:** a model acting as a tester.
- **How it showed:** After an empty marker was stored over HTTP or by b6cd9d4, another run was stored under its `NAME`, with exit code 0.
- **Cause:** An unknown modification time counted as equal.
- **Fix:** It counts as another one, so only a tree that adds nothing passes.
- **Test:** `TestSync/stored_marker_without_a_time` in test/cli.
- **Cost:** `sync` with that marker cannot add files to such a run.
- **Failed attempts:** None.
