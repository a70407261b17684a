# stream-5: s3fs's `walk` reports an empty tree while its server is paused (open)

- **Found by:** a model acting as a tester. 785233b has it too.
- **How it showed:** With the default timeouts and retries, `walk` returned no file and raised nothing, after 414 and 417 s.
- **Cause:** By default `walk` takes a read timeout for an empty directory. Only a running gateway can prevent the timeout.
- **Fix:** None is possible in the server, which sends nothing while it is paused. With `on_error="raise"`, `walk` raised `ReadTimeoutError` after 422 s.
- **Test:** `stream_s3fs_walk_of_paused_server_is_empty.py` in test/knownbugs, expected to fail.
- **Failed attempts:** None.
- **Safe default:** The manual's settings for s3fs include `on_error="raise"`.
