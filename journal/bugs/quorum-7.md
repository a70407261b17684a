# quorum-7: the loss of a member's only log disk made its chain full

- **Found by:** a model acting as a tester.
- **How it showed:** After `declare-lost disk` on an idle chain, every append failed with `no_space`, and `status` advised `add-chain`.
- **Cause:** A server without a usable log disk counted as full. A full member stays, and gets no write that could fail.
- **Fix:** Such a server reports a failure and an alarm instead, so its chain removes it. A seal does not count it as heard. `status` says that it needs a log disk.
- **Test:** `TestP5MemberWithoutALogDiskIsRemoved` in test/rules, and `TestServerWithoutALogDiskDoesNotRejoinByItself`. The case "no log disk" of `TestSealFencesAndReportsWhetherItReadEverything` covers its report for a seal. `TestR12MemberWithoutAnyDiskIsNeitherHeardNorVerified` shows that a server with no disk at all is not heard, also without this fix.
- **Cost:** None.
- **Failed attempts:** None.
