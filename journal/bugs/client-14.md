# client-14: Queued large appends did not time out while no server ran

Found by a model acting as a tester. 112 of 200 appends with a timeout of 8 s had returned after 40 s.

**Cause.** Each attempt filled a socket buffer, which credited every queued write with its whole waiting time.

**Fix.** A queue is credited only with the intervals in which a write in flight made progress to an unsuspected server, or that ended in its
receipt.

**Test.** `TestQueuedLargeAppendsTimeOutWhileNoServerRuns`.

**Cost.** None measured.
