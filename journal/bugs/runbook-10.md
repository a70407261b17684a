# runbook-10: A chain whose only member was drained stayed read-only

Found by a model acting as a tester. The other two servers returned together, and no epoch followed in 55 s.

**Cause.** The drained member left the proposal to the preferred pair, which left it to the serving member.

**Fix.** The takeover of [record-3](record-3.md). A one-member epoch always counts as needing a successor, and a server that defers to a
better group stops doing so at the deadline.

**Test.** `TestTwoLinkedServersWithTheRegistryRecoverFromEveryState`, which fails if the takeover is disabled (a mutant).

**Cost.** In this state the chain stays read-only for the 2.5 s of the takeover.
