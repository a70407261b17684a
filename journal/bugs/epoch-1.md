# epoch-1: A failed link between head and tail blocked a drain

Found by a model acting as a tester, as a regression of the fix for [record-12](record-12.md). `drain` of the tail still waited after 35 s.

**Cause.** Every optional change waited while two current members failed their link test, even if the next epoch did not need that link.

**Fix.** Only missing heartbeats put a member in doubt. With a failed link test, a drain, a slow disk's removal, a final seal, an added
chain and a handover proceed with two linked members. The failed link alone causes no epoch.

**Test.** `TestP5FailedLinkDoesNotBlockTheDrainOfItsServer` and `TestFailedLinkIsNoReasonButBlocksNoAddedChain`. The script's drain took 1.1 s.

**Cost.** Such a change leaves two copies until the link passes its test. The end of a repair still waits for the link, because it does not
justify the loss of a copy. `status` still does not show a failed link.
