# rollout-4: a spare's failed disk was not reported, and `replace` chose that spare

- **Found by:** a model acting as a tester.
- **How it showed:** `status` listed no problem, and the replacement never joined.
- **Cause:** Disks were examined only for the servers of chains.
- **Fix:** `replace`, `add-spare` and `add-chain` refuse a server with a failed or missing disk, and `status` names it. Automatic replacement belongs to runbook-12.
- **Test:** `TestFailedDiskOfASpareIsAProblem`, and the case "replace with a spare without its disk".
- **Cost:** None.
- **Failed attempts:** None.
