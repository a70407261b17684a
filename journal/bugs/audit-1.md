# audit-1: a slow link of the middle server removed the healthy head

- **Found by:** a model acting as a tester.
- **How it showed:** With 5 Mbit/s on the middle server, the head was removed every 15 to 35 s, and an append of 8 MiB failed after over 60 s.
- **Cause:** A slow transfer from the head was always blamed on the head.
- **Fix:** Each server compares the durations of its link tests, which run during every stall. If the test of the middle server takes over 50 ms and four times as long as the other, the middle server is removed.
- **Test:** `TestP5MemberWithASlowLinkIsRemoved/middle` in test/rules, which had expected the head's removal. The tester's append took 11 s in 3 of 3 runs.
- **Cost:** None measured. If the tests show no difference, the head is removed as before, on the tail's proposal.
- **Failed attempts:** None.
- **Second fix:** A slow transfer to the tail was always blamed on the tail, also if the middle server's egress was slow, or if the batch had spent most of its 10 s on the first link.
  Link tests now decide for every link, as in [audit-5](audit-5.md). A link stays the suspect until no commit has waited for it for 5 s.
- **Its tests:** `TestP5MiddleMemberWithSlowEgressIsRemoved` and `TestTailIsNotBlamedForAStallThatTheFirstLinkCaused`. With real processes and 5 Mbit/s of egress, one run removed the tail before the fix, and one the middle server after it.
