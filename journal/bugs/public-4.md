# public-4: commands used another cluster that had taken over one endpoint

- **Found by:** a model acting as a tester, on 785233b.
- **How it showed:** Without TLS, a third of `get`s said "not found", and a third of `put`s stored in the other cluster.
- **Cause:** A client adopted the first map that arrived.
- **Fix:** Without TLS, a client first asks up to 8 other endpoints. It adopts a map only if more of those that answer belong to its cluster than to others. A tie is `unavailable`. If only the other cluster's servers answer, nothing distinguishes them from the intended ones.
- **Test:** `TestEndpointOfAnotherClusterIsNotAdopted`.
- **Cost:** Without TLS, one more round trip at a client's start, or 1 s if half of the endpoints are silent.
- **Failed attempts:** None.
- **Remainder of that fix:** If only the other cluster answered, it was used. Requiring answers from most endpoints would refuse the last server of the right cluster, and would not help a client with one endpoint.
- **Second fix:** `--cluster-id` pins the cluster, and is required without TLS. Loopback is exempt, so that `dev` needs no setting; there the vote remains. `TestPinnedClientIgnoresEveryOtherCluster` and `TestClusterIDIsRequiredBeyondLoopbackWithoutTLS` cover it.
- **No fix exists for the rest:** A client on loopback that is given only addresses has no input that names a cluster. Another cluster at those addresses is, in every byte, a `dev` that its user has started anew, which must work.
  Remembering the first ID in the state directory would refuse that. Requiring the ID would break the README's first commands, and every program for the `dev` of v0.6. `dev` prints the ID with its endpoints. `plain_use_succeeds_falsely.py takeover` shows that it protects, and that nothing else does.
