# admin-5: `init` gave a disk to another server

- **Found by:** a model acting as a tester.
- **How it showed:** After `servers = 1` and then `servers = 2`, the second server had lost its disk and could not restart.
- **Cause:** The inventory forgot a removed server, so its disks counted as new.
- **Fix:** The inventory keeps `former_servers`. Their disks stay unassigned while the cluster file lists them.
- **Test:** `TestGenerateKeepsTheDisksOfARemovedServer`.
- **Cost:** Reusing such a disk takes one run of `init` without it.
- **Failed attempts:** None.
