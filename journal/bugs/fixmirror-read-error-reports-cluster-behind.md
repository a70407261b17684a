# A failed read of an abandoned projection stopped the mirror

- **Found by:** a model, acting as a tester.
- **How it showed:** After a rebuild of the registry, one read error for the projection of an abandoned read-only epoch made `status` report `data lost`, and the agent uploaded nothing more.
- **Cause:** A projection that failed its read counted as that of a writable epoch.
- **Fix:** It counts only through the keys of its log. An epoch without a mirrored byte has nothing to lose, and the seals before it are compared as ever.
- **Test:** `TestR35FailedProjectionOfAnAbandonedBranchIsNoRollback`.
- **Cost:** Two listings per such projection and epoch change.
