# Four faults of the pages in a browser

- **Found by:** a model acting as a tester, at 2f5e6884.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A token whose role was refused could not be replaced | A browser repeats its password until it gets a 401 | Such a navigation gets 401 | `TestBrowserIsAskedForAnotherTokenIfItsRoleIsRefused` |
| The usage page looked current for 45 s after its server froze | A survey may take that long | The page also requests `healthz` every 4 s | `TestUsagePageOfFrozenServerMarksItselfOutOfDate` |
| A listing loaded for 30 s without a message | The response waited for its status code | A browser gets the warning after 2 s, and any error below it | `TestBrowserSeesThatASlowIndexIsIncompleteAndThenItsFailure` |
| A name with U+202E displayed reversed | It is a valid character of a name | Pages show such characters as escapes | `TestIndexLinksAreRelativeAndInert`, and the test of the usage page |

- **Cost:** A browser's slow listing has the status 200 even if it fails. Other clients see no change.
- **Not changed:** A name outside the token's scope still gets 403, so that a wrong link opens no dialog.
  The fifth report, a seal that "waits for" a running server, was not tried again. By its code, the advice now names that server's missing or failed disk.
