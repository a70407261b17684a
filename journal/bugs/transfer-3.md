# transfer-3: the fsspec module aborted each download after 300 s

- **Found by:** a model acting as a tester.
- **How it showed:** `get_file` timed out despite steady progress.
- **Cause:** The default timeout of aiohttp covers the whole request.
- **Fix:** The limits are 30 s to connect and 300 s without data.
- **Test:** `TestSecureCluster/fsspec_methods` in test/tools checks the timeouts of the client.
- **Cost:** None.
- **Failed attempts:** None.
