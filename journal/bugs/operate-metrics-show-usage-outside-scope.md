# `/metrics` showed other labs' names and usage

- **Found by:** a model that tested the operator's tools.
- **How it showed:** A token with the scope `lab1` got `chainstore_quota_*{prefix="lab2/..."}`.
- **Cause:** One collector served every caller, and quotas had added user names to it.
- **Fix:** Each scrape has a collector with only the quotas that the token covers. An instrument's token does not get its lab's total. A `mirror` token has no scope, and may copy every log anyway.
- **Test:** `TestScopedTokenSeesNoForeignName` requests each reading route of the HTTP interface, and `status`, `epochs` and `usage`. It found no other leak. It does not cover S3, which has no route without a name other than the list of buckets.
