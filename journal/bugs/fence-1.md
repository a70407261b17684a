# fence-1: A registry round trip of 0.75 s stopped epoch changes

Found by a model acting as a tester. After a change of the map or a restart, with a round trip of 0.8 s, no append succeeded for 45 s. 785233b was not affected.

**Cause.** `LatestNumber` needs a second transaction if the number differs from the cached one. Both had to fit one timeout of 1.5 s,
and only a success updated the cache, so every call failed.

**Fix.** The number of the first transaction is kept as a hint. It only selects the keys to count, so a wrong one costs a request and changes no result.
`Append` still uses the validated number.

**Test.** `TestLatestNumberSucceedsIfOnlyOneRequestFitsItsTimeout`. The tester's script got an append after 3.1 s, and after 7.6 and 7.9 s with a restart (two runs each).

**Cost.** At such a round trip, the first call after each change of the number still times out. 785233b needed 3.6 s with a restart.

**Not tried.** One transaction that reads the last key. etcd sorts a descending range in memory, so it would load a chain's whole history.
