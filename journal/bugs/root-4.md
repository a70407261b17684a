# root-4: `put -r` and `sync` without `--marker` followed a link that replaced a parent

- **Found by:** a model, by reading the code. It was a lead without a test.
- **How it showed:** A parent of the directory became a link during the command. Files behind that link were stored under the first tree's name, with exit code 0.
- **Cause:** A tree opened its root by path for every file. Only `sync --marker` checked that path again.
- **Fix:** A tree keeps its root open, and opens everything relative to it. On Windows, where that would prevent the renaming of a parent, it compares the root's file ID at each use. That part was only compiled.
- **Test:** `TestReplacedRoot/put_follows_no_replaced_path` and `other_run_without_a_marker` in test/cli. On the earlier code the first stores the outside file.
- **Cost:** A running command prevents an unmount.
