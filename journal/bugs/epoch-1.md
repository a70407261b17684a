# epoch-1: A failed link between head and tail blocked a drain

Found by a model acting as a tester, as a regression of the fix for [record-12](record-12.md). `drain` of the tail still waited after 35 s.

**Cause.** Every optional change waited while two current members failed their link test, even if the next epoch did not need that link.

**Fix.** Only missing heartbeats put a member in doubt. With a failed link test, a drain, a slow disk's removal, a final seal, an added
chain and a handover proceed with two linked members. The failed link alone causes no epoch.

**Test.** `TestP5FailedLinkDoesNotBlockTheDrainOfItsServer` and `TestFailedLinkIsNoReasonButBlocksNoAddedChain`. The script's drain took 1.1 s.

**Cost.** Such a change leaves two copies until the link passes its test.

**Second fix.** The end of a repair still waited for the link. A member that reaches all others now proposes the same members in the same order,
which needs only the links between neighbors. A member raises an alarm for a link that has failed its tests for 5 s.
`TestFailedLinkBetweenHeadAndTailIsReportedAndDelaysNoEndOfRepair` shows both. With several repairing members the change still waits, since their order could change.
