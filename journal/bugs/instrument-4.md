# instrument-4: a filter class such as `[13-8]` was misread

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** `sync` omitted four lanes, and `compare` with that filter exited with 0.
- **Cause:** gobwas/glob takes a class for one range or for a list of characters.
- **Fix:** A pattern is translated to a regular expression, as in rclone, and that library is gone. A run against rclone showed that it does not negate `[!a]`, unlike a shell, so that is refused. `[^a]` is accepted.
- **Test:** `TestFilterFollowsRclone`, `TestFilterRefusesWhatItWouldMisread`.
- **Cost:** A pattern with `[!`, `***` or an unmatched bracket is now an error.
- **Failed attempts:** None.
