# client-10: With a round trip above 1 s, no TLS connection succeeded

Found by a model acting as a tester. A 4 KiB append failed after 30 s while another append kept a queue of 1.5 s on the uplink.

**Cause.** The TCP and TLS handshakes shared one timeout of 2 s. The discovery closed each probe after 2 to 3 s, and a survey waited for 0.8 s.

**Fix.** A client's first connection attempt runs for up to 20 s. A new one accompanies it every 2 s, so the end of a partition is noticed as
soon as before. The TLS handshake has 2 s of its own, plus four round trips. A connection that is being opened does not count as silent, and a
poller keeps its oldest probe. Surveys scale their timeout with the last poll. A successful discovery does not count against `Config.Timeout`,
and a connection timeout no longer counts as a refusal.

**Test.** `TestRequestsSucceedIfEachConnectionTakesSecondsToOpen`, `TestDialOutlastsARoundTripAboveItsTimeout` and
`TestDialSucceedsWithinItsTimeoutAfterAPartition`. The script's append succeeded after 10.0 s.

**Cost.** A client holds two sockets, instead of one, for a host that drops packets. If all endpoints drop packets, a read fails at its
timeout. After a poll that took over 0.2 s, `status` waits four times as long as that poll for silent servers, and at most 20 s.
