# connector-2: a power loss undid a successful `get`

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** The target was absent or old after `get` had exited with 0.
- **Cause:** The directory was not synced.
- **Fix:** `get` syncs the parent of each file that it publishes and of each directory that it creates.
- **Test:** `TestPowerLossOfTheClient/download`.
- **Cost:** One sync of a directory for each file.
- **Failed attempts:** None.
