# tools-3: with `--marker "done/*"`, a late file did not delay the marker

- **Found by:** a model acting as a tester.
- **How it showed:** `sync` stored the marker and exited with 0 without a file that had appeared during the upload.
- **Cause:** Every file matched the last segment, so all were stored after the final check of the tree.
- **Fix:** The check is repeated just before the marker if other files were stored since.
- **Test:** `TestSync/wildcard_in_a_directory`.
- **Cost:** One more walk of the tree in that case.
- **Failed attempts:** None.
