# epoch-3: With a round trip of 0.35 s, a restarted server did not rejoin a TLS cluster

Found by a model acting as a tester. 785233b has it too.

**Cause.** The first heartbeat had 1 s for the TCP and TLS handshakes and the call, and its timeout closed the connection. The handshake that
verifies a peer's certificate had 0.3 s, so on such a link it would fail and delay every heartbeat (from the code).

**Fix.** A heartbeat to a silent peer has 2 s. The verification has two round trips more than before, and at most 2 s.

**Test.** `TestP5ServerWithSlowHandshakesRejoins` and `TestVerificationTimeoutCoversTwoRoundTrips`. The script's append got 3 copies at round
trips of 0.35 s and 0.5 s.

**Cost.** After a partition, a lost heartbeat is repeated up to 1 s later. From the code, the limit is now a round trip of about 0.65 s: above
it, replies are more than 1 s apart, and three round trips exceed 2 s.

**Simulation.** Of 300 new seeds, two failed, and so did seed 284. In 284 and in 67000062, which also failed before this change, every member
of an epoch was replaced unheard. That needs a waiver, which the simulated operator now gives when the faults stop (`waiveLostEpochs`).
Seed 67000001 still failed, and passed before this change: one server never regains the index of a segment whose last block has no valid
copy. That is [seed-15](seed-15.md).
