# `compare --mirrored` exited with 0 for bytes that were stored nowhere

- **Found by:** a model that tested the connectors.
- **How it showed:** A file grew or appeared while the command waited for the mirror.
- **Cause:** That wait followed the last check of the directory.
- **Fix:** `Compare` waits before that check. `sync` had the same mistake three times, and now also ends with a walk: after it stores the marker, after a single pass without a marker,
  and after a single pass over many runs. A change makes a single pass exit with 4, and a watching one continue. A file that has vanished fails no `sync`.
- **Cost:** One more walk of the metadata.
- **Tests:** `TestSync`, "compare waits before its check" and "sync checks the tree last".
