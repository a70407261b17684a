# record-12: A head that could open no connection stayed the head

Found by a model acting as a tester. Every 11 s a new epoch had the same members, and none committed.

**Cause.** Links were judged only by heartbeats, whose connection was already open.

**Fix.** A link test opens a new connection and sends 16 KiB each way. A peer that answers heartbeats but no test for 3 s is unlinked. With
a commit stall of 5 s and another linked pair, that is a required reason. Probation and optional changes need passed tests, so the removed
server stays out.

**Test.** `TestP5HeadThatOpensNoConnectionIsRemoved` and `TestP5OptionalChangeWaitsWhileTheHeadOpensNoConnection`. The script's 20 appends
succeeded after 5.4 s.

**Cost.** One connection and 32 KiB per second for each direction of a link to a server outside the epoch, drained ones included, and on all
links during a stall. A healthy chain tests only after a start or a failed heartbeat, and before an epoch change.

**Failed attempt.** At first an optional change waited only for the proposer's own tests. The next proposer then made the change with the
faulty head.
