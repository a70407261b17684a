# salvage-9: a registry node with both name files damaged did not start

- **Found by:** a model acting as a tester.
- **How it showed:** With `name` and `name-copy` overwritten, the node exited with "belongs to registry node" and those bytes. Two such nodes left no quorum.
- **Cause:** Any content but zeros counted as another node's name.
- **Fix:** It counts only if it is a name in `--peers`, or if it is printable and the files agree. Otherwise the node rewrites both files.
- **Test:** `TestClaimWhenNeitherFileHasTheName` in internal/registry/embedded. It fails if any content counts as a name.
- **Cost:** As with zeroed files, a node cannot recognize another's directory in which both are damaged.
- **Failed attempts:** None.
