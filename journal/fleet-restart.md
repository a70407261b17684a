# Waiting clients and the restart of a fleet

## Problem

1,000 servers ran on 111 machines with 2 cores, three of which also ran the registry. 19,980 clients with TLS, on 37 machines, offered 22,200 appends/s.
After a power loss everywhere, the first receipt came 20 s after the restart. A second power loss met the backlog, and **703,787 appends failed**. No receipt was lost.
The same test had passed with 3,330 clients (journal/scale.md).

Counters in the client showed 10 to 17 dials per client and second during the outage, limited by the load machines' processors. In a mock with 100 chains, one client with one append a second dialed 530 times a second.

- An append left a chain whose epoch it could not get after 300 ms, outside the retry budget. So each waiting append was at another rank, with a poller of its own.
- The search for an alternative probed the next chain at once after each refusal.
- A new poller began at 25 ms between rounds, also if no server listened. The map's poller began anew every 3 s.

After the restart each of those chains cost a handshake. The machines had no idle time, the registry got 12 to 24% of a core, and 13,000 proposals timed out on it.

## Design

A client that has seen three chains fail without a receipt, or has spent its retry budget on failures, assumes an outage. Its appends then wait at their first chain. One search for all of them
probes one chain at a time, beginning with that of the last receipt. They move only to a chain whose head has answered that it takes writes. The next receipt ends the outage.
A poller whose whole round was refused pauses for 0.4 to 1.5 s, and ends if nobody waits for it.

| Build, cumulative | Dials in 20 s (mock) | Connections after the restart (mock) | On 111 machines: from the restart to the last late receipt |
| --- | --- | --- | --- |
| Before | 10,629 | 47 | Over 35 s, when the next power loss came; then 90 s |
| The outage's search, and slower pollers | 156 | 8 | **23.4 s** and 7.6 s; no append failed |
| Probes that need a handshake are half of the outage's age apart | | 5 | 8.3, 10.2 and 14.2 s, after outages of 3, 3 and 15 s; no append failed |

Those times are upper bounds, from counts per second. The first row had its own machines, and the other two shared theirs. Every receipt was read back. In both the 23 s and the 14.2 s run, one registry node started after the others had a quorum, and so replaced
itself, which left two nodes for 8 to 14 s. **The margin to P5's 15 s is small on these machines.** The backlog of the longest outage was 400,000 appends.

With 12 of 20 chains down, an append took 3.1 s before, because each walked the dead chains anew. It now takes 6 ms in the mock, and 0.9 s for the first.

The search first probed one chain per 1.5 s. A tester, a model, then let one of 20 chains return, and appends took 28 s to find it, against 1 to 5 s before. At 0.4 s, and with read-only chains counted as refusals,
the mock takes under 9 s, for about 25 more dials in 20 s. The limit of its test was wrongly raised from 180 to 200 dials, and is 180 again: see [below](#one-search).

That build then ran on new machines, with the same three outages. No append failed, and all 2,664,000 were read back. The backlog cleared within **15.4, 15.9** and 10.5 s, so a few appends probably missed P5.
The two builds search at nearly the same rate during an outage of 3 s, so the machines are the likelier cause. The chains formed over 12 and 8 s, behind the registry. The independent checker ran beside that load,
and passed P1 to P5 in 64,929 operations; its slowest probe took 10.3 s. Its first read-back was cut short by the script's timeout, and was repeated.

## One search

The outage first had a search and a way to move of its own. Now `findAlternative` sends the probes and judges the answers in both cases, and an outage only selects the chain that it examines, and when.
An answer that arrives after the search has advanced returns it to that chain. Two rules still differ during an outage: an answer counts at once, and no avoidance is read or started, since each costs polls.

| Build, cumulative, in the mock | Dials in 20 s | Connections | Finding the only one of 20 chains, s |
| --- | --- | --- | --- |
| One search | 182 in the first seed | 6 | Not measured |
| The map is refreshed every 6 s instead of 3 s while a chain is silent | 171 to 176 | 5 | Up to 8 |

The refresh alone had met the limit at 98c35a34. Its schedule made a default seed meet [lost-part-1](bugs/lost-part-1.md), so it was reverted until that was fixed.
It costs up to 3 s more to find a chain whose servers were all replaced. [outage-1](bugs/outage-1.md) is unchanged: the dials that were saved only meet the limit. Both ran on separate machines [at 25c85664](scale.md#questions-for-the-final-code).

Walking the whole ranking in each call, with only the probes paced, would need no position. It was not built: 10,000 waiting appends on a machine would examine 333 chains ten times a second.

## Not built

- A limit on dials in the connection pool. If it refuses, a dead head can take every token from a member that has returned. If it queues, the stale dials all go out at the restart.
- Slower handshakes on a server without an epoch. The nine servers of a machine used only 0.7 cores together. The packets cost as much in the tunnel.

## Costs

While no chain takes writes, a client finds the first that does more slowly: one chain per 0.4 s, or per 4 s if the servers listen and have all their members. Its first chain is watched throughout. A restarted server is noticed up to 1.9 s later instead of 1.25 s.
