# public-2: With the first of two name servers down, commands failed and nodes could not rejoin

Found by a model acting as a tester, from public reports about etcd.

**Cause.** Each dial resolved its name within a timeout of 0.3 to 3 s. The resolver needs 5 s to skip a silent name server.

**Fix.** A lookup outlives its dial and does not count against that timeout. Every dial still starts one, but waits for it for at most
0.1 s if an earlier result exists. A host's next address is tried after 0.25 s. etcd's dialer cannot be replaced, so a registry node resolves its
peers at its start, and makes Go's default resolver answer from the same cache.

**Test.** `TestOnlyTheFirstDialWaitsForASlowNameServer`, `TestHostCacheFollowsChangesAndOutlastsFailures`, `TestDialSkipsASilentAddress`,
`TestResolverAnswersFromTheCacheWhileALookupHangs` and `TestRequestsSucceedIfEachConnectionTakesSecondsToOpen`. In the script, both appends took 5 s,
and the registry node was a voter after 6 s.

**Cost.** While lookups are slow, a changed address takes effect one lookup later.
