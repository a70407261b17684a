# ci-4: a stopped local cluster's directory was still locked

- **Found by:** a run of the tests on busy processors.
- **How it showed:** `TestReopenFollowsChangedMap` failed once with "is in use by another process".
- **Cause:** Inferred: a parallel test had forked, and its child shared the lock's descriptor until its exec. flock(2) holds until the last copy is closed.
- **Fix:** Closing a directory's lock unlocks it first.
- **Test:** `TestCloseReleasesALockWithASharedDescriptor`. It fails without the unlock.
- **Cost:** None.
- **Failed attempts:** None.
