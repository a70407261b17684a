# marker-2: `sync --marker` merged two runs of one output directory

- **Found by:** a model acting as a tester.
- **How it showed:** A `sync` was killed while it named files, and the next run got the same path. Its `sync` exited with 0, and `NAME` had files of both.
- **Cause:** Every new marker in that directory counted as a rewritten one.
- **Fix:** The state file also has the paths of each attempt. If the marker's time differs from the reserved one, the tree must still have every stored file, with its bytes.
- **Test:** `TestSync/other_run_in_same_directory` in test/cli. The tester's script exits with 0.
- **Cost:** One more walk per naming pass, whose paths are held in memory. After a rewritten marker, one more comparison of the files, and a refusal if a stored one was deleted.
- **Failed attempts:** Comparing the directory's inode was rejected on paper: an instrument may empty the directory and keep it.
