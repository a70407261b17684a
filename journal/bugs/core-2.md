# core-2: A head or tail that accepted no connection kept its role

Found by a model acting as a tester, which lowered a running server's limit of file descriptors. New clients of its chain failed.

**Cause.** Heartbeats and replication use open connections, and a chain that commits ran no link tests.

**Fix.** A heartbeat states how long its server has accepted no connection. After 3 s its peers test their links to it. It is removed
if it accepts nothing during 5 s of tests, and two linked servers both fail them. A server that fails tests because thousands of clients
connect at once still accepts connections, and stays.

**Test.** `TestP5MemberThatAcceptsNoConnectionIsRemoved` and `TestP5NoEpochFollowsWhileTwoMembersAcceptNoConnection`. The script's
`append` and `cat` succeeded after 6.5 s.

**Cost.** A server without new clients gets one or two link tests about every 3 s. A server of an older release is not tested.
