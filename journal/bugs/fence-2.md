# fence-2: A registry node that closed connections and a hung one hid the other three

Found by a model acting as a tester. With a dead node behind a TCP proxy and the next one cut off, appends resumed after 31 to 35 s. 785233b was affected too.

**Cause.** Every call started at the dead node. Its accepted connection started the interval in which no hedge may connect, which lasted
until the call's timeout. Only a success changed the first node.

**Fix.** After a timeout, the next call starts at the last node that the failed call added. It does not start at a node that was never dialed:
each timeout would then cost a slow registry another handshake.

**Tests.** `TestNodeIsReachedAfterAHungNodeAndOneThatClosesConnections` fails without it. `TestTimeoutDoesNotDialAnotherNodeWithinTheConnectInterval` guards the handshakes.
The tester's script got an append after 0.5 s in two runs. The script of [K23](K23.md) now measures 3.7 to 4.0 s in three runs, so that bug stays open.

**Cost.** After a timeout with another cause, such as the quota, a call can start at a hung node and wait up to 0.6 s for its hedge. No fleet's restart was measured.
