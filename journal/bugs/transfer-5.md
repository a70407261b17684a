# transfer-5: `get` gave the group permissions of a replaced file to another group

- **Found by:** a model acting as a tester.
- **How it showed:** After `get --overwrite`, another user could read the file.
- **Cause:** The download copied the mode, but not the group.
- **Fix:** It copies the group. If that fails, the group and the others get only what both had. On Linux it copies the POSIX ACL too, and removes an inherited one. If that fails, only the owner has access.
- **Test:** `TestReplacedFileKeepsGroup` and `TestReplacedFileKeepsAccessControlList`.
- **Cost:** None.
- **Failed attempts:** None.
