# found-12: without a marker, two directories were merged, and a paused file is named (narrowed, still open)

- **Found by:** a model acting as a tester.
- **How it showed:** `sync first NAME` and `sync second NAME`, both with `--assume-complete`, exited with 0 and mixed two runs for good. A writer that closed a file for longer than `--settle` left its name bound to a fragment.
- **Cause:** Without a marker, files may change and vanish, so the run's list has none.
- **Fix, for the first part:** A `NAME` that has a list takes files only from a directory whose path the state directory records, or that has a stored file which is not empty. Any other exits with 5, and `--merge` overrides that.
- **Test:** `TestRunIdentity/second_directory_without_a_marker`.
- **Cost:** A directory whose stored files are all deleted needs `--merge` once, after a move or the loss of its state. So does a program that fed one `NAME` from many directories, each time.

## What no fix can decide

| Case | The same input is also |
| --- | --- |
| A second run with one equal file, such as a configuration | The first directory after the loss of its state, and after its other stored files were deleted |
| A second run at the first one's path | The first directory, whose owner deletes what is stored. An inode would tell some of them apart, but changes at each mount of exFAT or SMB, where it would stop a service |
| A closed file that is unchanged for `--settle` and then continues | A complete file, up to the moment of its next write. Never naming a file is the only safe answer, which is the default: `--assume-complete` is the user's statement |
| A second directory with the state directory of a run of v0.6, which has no path | That run's service after an upgrade, if its stored files are deleted. A refusal would stop it. The first pass records the path |

A model acting as a tester found that case, and that the first version of the fix did not count a file under its derived name.
Two directories that start at the same moment also both see no list. `plain_use_succeeds_falsely.py merge` shows the first case.
