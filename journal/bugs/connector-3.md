# connector-3: with a wildcard marker, `sync` added a second run to a finished one

- **Found by:** a model acting as a tester.
- **How it showed:** Both runs were stored under one name, with exit code 0.
- **Cause:** The check looked up the pattern as a literal name. The first fix lists the stored markers, which an `append` token cannot do.
- **Fix:** Before it binds names, `sync` appends the marker's path to `NAME/.sync-marker` with a fixed idempotency key. If the key holds another path, a token that cannot list is refused, unless one of its own markers is stored. A run that `put -r` or an earlier release has stored has no such blob, and only a listing could find its marker, so the bug remains for it.
- **Test:** `TestSync/marker_of_another_run` and `TestAppendTokenFindsWildcardMarkerOfAnotherRun` in test/cli. `connector_wildcard_marker_of_run_without_reservation.py` shows the remainder.
- **Cost:** With a wildcard marker, the start needs one listing, and each run one small blob. An `append` token is refused only once its marker exists, and also if that was renamed after the names began to be bound.
- **Failed attempts:** None.
- **Remainder:** No fix keeps the token's limits. To that token, an empty `NAME` and one that holds only `done-1` differ only in the lookup of a name that it does not know. A server could match the pattern for it, but patterns such as `done-[a-m]*` would then list every name, one bit per request.
