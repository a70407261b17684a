# guard-4: a forked cluster map undid a revocation

- **Found by:** a model acting as a tester. The fix of K9 had introduced it for branches of equal length.
- **How it showed:** A token was revoked, the registry was rolled back, and a lagging spare committed another change. About 15 s after the other servers had started, they accepted the token again.
- **Cause:** A server that superseded a forked version took the registry's content. Branches of unequal length had always lost the shorter one's revocations.
- **Fix:** A server never installs a map that lacks one of its revocations. It commits that map's successor with the revocations of both, and does the same when it supersedes a version or restores its own over a shorter branch. Its stored map is the durable record until then, so no format changes. Retired keys are not in the map, so a fork cannot affect them.
- **Test:** `TestR16ForkedMapKeepsTheRevocationsOfBothBranches`, for a shorter, an equal and a longer branch, with and without revocation lists. The tester's script, which is not in the repository, passed.
- **Cost:** After a fork, a server that cannot write to the registry keeps its older map.
- **Failed attempts:** None.
