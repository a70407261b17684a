# K16: clients of b6cd9d4 answer `data_lost` for intact new objects

- **Found by:** an earlier round, which documented it in the changelog.
- **How it showed:** `get` of b6cd9d4 exits with 14 for an object with manifest version 2 or 3.
- **Cause:** That release reports any manifest that it cannot decode as lost. Its code cannot change, so only a server could avoid it, by answering such a client differently.
- **Fix:** None is possible without breaking later clients. No request or hello carries a release. The request for a manifest has the same bytes in b6cd9d4, 40110fd and 785233b: epoch, mode, name, offset and length. Refusing it would stop clients of 40110fd and 785233b from reading objects that they read today. Answering with a version 1 manifest would take the SHA-256 from them, and names blobs under another prefix. Writing version 1 again would do the same to every client. The changelog gives an order of upgrades that avoids the error.
- **Test:** `upgrade_old_client_reports_data_lost.py`, which is expected to fail.
- **Cost:** None.
- **Failed attempts:** None was built.

**Closed.** It needs a program from before 2f5e6884, which is [no longer supported](../release-versions.md). Its script is in commit 2f5e6884.
