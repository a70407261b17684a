# stream-3: a wildcard marker refused the run that an earlier marker had reserved

- **Found by:** a model acting as a tester. No release had it. The fixer, also a model, found the merge below.
- **How it showed:** After `--marker RTAComplete.txt`, a `sync` of the same directory with `--marker 'final_summary_*.txt'` exited with 5.
  With a literal marker, another run was merged, with exit code 0, if the first was stored by `put -r` and then passed by a `sync` with a wildcard.
- **Cause:** Only a literal marker searched the tree for the reserved path ([bucket-2](bucket-2.md)). That search accepted any modification time if the reservation had none.
- **Fix:** Both kinds of marker search. If the file that is found is stored with another modification time, the pass may add no file.
- **Test:** `TestSync/later_wildcard_marker` and `TestSync/reserved_path_without_a_time` in test/cli. They fail without the fix. The tester's script passed.
- **Cost:** The refusal of another run with a wildcard marker can take one request per file. A run whose earlier marker was rewritten after it was stored needs another `NAME`.
- **Failed attempts:** Removing only the condition was rejected on paper: it would have extended that merge to wildcard markers.
