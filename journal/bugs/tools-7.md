# tools-7: `cat --position-file` repeated blobs after SIGHUP

- **Found by:** a model acting as a tester.
- **How it showed:** After a closed terminal, the resumed output repeated the last second.
- **Cause:** Only SIGINT and SIGTERM were handled, so SIGHUP and SIGPIPE ended the process before it saved its position.
- **Fix:** With a position file, `cat` handles SIGHUP like SIGTERM, unless it is ignored as under nohup, and takes a closed pipe for a failed write.
- **Test:** `TestReaders/position_after_SIGHUP` and `position_after_SIGPIPE` in test/cli.
- **Cost:** With a position file, a closed pipe gives exit code 1 and a message instead of a silent end.
- **Failed attempts:** None.
