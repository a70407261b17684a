# After a restore of the site, a position could never be resumed

- **Found by:** a model acting as a tester, in 3 of 3 runs.
- **How it showed:** `cat --allow-incomplete` exited with 14 on every run, if its position had a blob of an epoch that the mirror lacked.
- **Cause:** A reader lists the files of its position to learn their request IDs, and a server refuses a file of an unknown epoch.
- **Fix:** With `--allow-incomplete`, that listing omits a file of an epoch or a chain that a restored cluster lacks, and reports the loss. The change is in the client, so it also works with servers of v0.6.
- **Test:** `TestPositionWithAFileThatTheMirrorLackedResumes`.
- **Cost:** None.
