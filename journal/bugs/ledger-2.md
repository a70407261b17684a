# ledger-2: At the registry's quota, one pause stopped a chain

Found by a model acting as a tester, as the remainder of [record-11](record-11.md). After a 7 s pause of one member, all three ran but had
sealed themselves, so appends and reads failed.

**Cause.** Only an optional change checked that the registry takes writes. The reason for a required change can be transient, but its seal is permanent.

**Fix.** Every proposal that would seal a running member of a writable epoch makes that check first.

**Test.** `TestP5RequiredChangeWaitsWhileTheRegistryRefusesWrites`.

**Cost.** One more registry transaction per failover (not timed), and none after a restart of all members. A registry that fails between
the check and the commit still stops the chain until it returns.
