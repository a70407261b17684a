# epoch-3: With a round trip of 0.35 s, a restarted server did not rejoin a TLS cluster

Found by a model acting as a tester. 785233b has it too.

**Cause.** The first heartbeat had 1 s for the TCP and TLS handshakes and the call, and its timeout closed the connection. The handshake that
verifies a peer's certificate had 0.3 s, so on such a link it would fail and delay every heartbeat (from the code).

**Fix.** A heartbeat to a silent peer has 2 s. The verification has two round trips more than before, and at most 2 s.

**Test.** `TestP5ServerWithSlowHandshakesRejoins` and `TestVerificationTimeoutCoversTwoRoundTrips`. The script's append got 3 copies at round
trips of 0.35 s and 0.5 s.

**Cost.** After a partition, a lost heartbeat is repeated up to 1 s later. From the code, the limit is now a round trip of about 0.65 s: above
it, replies are more than 1 s apart, and three round trips exceed 2 s.
