# bucket-2: a literal marker ignored the reservation of another marker

- **Found by:** a model acting as a tester.
- **How it showed:** After `final_A.txt` had ended one run, `--marker final_B.txt` stored another under its `NAME`, with exit code 0.
- **Cause:** Only a wildcard marker reserved its path.
- **Fix:** A new literal marker does too. If another path is reserved, the tree must have that file with the reserved time, as a run with two successive markers does.
- **Test:** `TestSync/other_literal_marker` in test/cli.
- **Cost:** An `append` token cannot read the reserved path, so finding it takes up to one request per file. A run that `put -r` or an earlier release has stored has no reservation, and its marker is found only if `--marker` matches it.
- **Failed attempts:** None.
