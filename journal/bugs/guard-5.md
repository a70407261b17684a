# guard-5: `init` omitted listed disks

- **Found by:** a model acting as a tester. The fix of admin-5 had introduced it.
- **How it showed:** After `servers = 2` and then `servers = 1`, before any node had run, half of each host's disks were in no configuration, and `init` did not say so.
- **Cause:** A removed server kept its disks even if it could have no data.
- **Fix:** Until the registry is initialized, its disks go to the remaining servers. Afterwards they stay unused, and every run of `init` names them.
- **Test:** `TestGenerateAssignsOrNamesEveryListedDisk`. The tester's script, which is not in the repository, passed.
- **Cost:** None.
- **Failed attempts:** None.
