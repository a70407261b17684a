# Waiting must not create work

## Problem

At the peak load, on 103 machines at 39% of their capacity, a cut of 10 s between the clients and the servers made 8,625 appends fail with 9,000 clients, and 124,000 with 20,000.
Clients dialed up to 83,000 times a second. On one machine, `duplicates backlog` collapsed on 8 cores, and passed in 4 s if the client did not react to delay at all.

Every late call had its own timers. It woke about ten times a second, probed, searched a growing number of chains, polled the other members after 4 s, and reconnected after 5 s.
Refused calls retried twice a second each. Five mechanisms had their own limits: the search, the outage's search, the late moves, the pollers and the dialer's retries. Nothing bounded their sum.

**The rule: the work that a client causes, in itself and in the servers, does not grow with its delay, its waiting calls or the number of chains.**

## Design

| Question | Before | Now |
| --- | --- | --- |
| Who watches a late attempt? | Its own call | One task for each chain and role (`monitor.go`). The call sets one timer, and then sleeps until a result, a new epoch or map, another chain or its deadline |
| Who retries at a dead or sealed head? | Every call, behind a breaker | The oldest. The others have no timer |
| Who looks for another chain? | Every call in flight, and one of the queued | One call per chain and size class, with one position for the whole client (`search.go`). It replaces the widening search and the outage's search |
| When does a refused append move? | At once, within a budget of moves | Once the search has an answer. That costs one round trip, which the next chain's epoch needed anyway |
| What limits dials? | Each mechanism | One budget (`placement.Budget`): a burst of 4, then one per 1.2 s and one per 10 receipts |
| What if no server answers? | The search widened | Dials are 1.2 s apart, or 2 s if no host accepts them. Each replaces the last, so at most one becomes a connection |
| When is a silent connection replaced? | After 5 s | After 5 s if the server's kernel does not acknowledge and some other server answers. Otherwise after 12 s |
| What shows an overload? | Peaks of each chain's latency | A receipt after 0.5 s for an append that could have moved stops probes and dials for twice that time. A late timer stops dials for 16 times its lag. Each lasts 6 s at most. If they recur, a poll still starts after 6 s, and the search after 20 s |
| What extends a deadline? | Any notice or answer | The same, but only until the last reply or moved byte if the server has since refused a call as unavailable |
| In which order do writes pass a rate quota? | Whichever retried first | Oldest first (`ratequeue.go`). Each receipt admits two more, and counts as progress for all |

The budget charges a dial 1 token, a move of all waiting appends 0.5, a refused dial or a trial 0.125, and a probe 0.01. A poll that finds a newer epoch is refunded, or a client with keys on 20 failed heads would need 20 s.
Scarce tokens go to the caller that has waited longest. Work that no call waits for, such as a map refresh or the probe of an avoided chain, leaves the others a reserve.

Not charged: the dial that a call itself needs, and the at most two hedges of a read.

Deleted: the late moves of `slowchain.go` with their latency peaks, `outage.go`, the widening search and `computeAgeBytes`. The standbys stay: no other rule drains a backlog evenly ([flow-control.md](flow-control.md#draining-a-backlog)).
A queued append still wakes when its queue starts to advance, when each standby is due, and at doubling intervals while it cannot get one.

## Options

These are single runs on a shared VM, so only large differences count. Its host took up to 50% of the cores, and other jobs up to 70% of the rest.
Those ran in the idle class, which yields only within its own scheduling group. Rows marked "own cores" had a group of higher weight.

**A cut of 10 s**, with 100 clients of 20 chains and TLS. The limits are 10 dials and 3 new connections per client.

| Client, cumulative | Dials | New connections |
| --- | --- | --- |
| 0e7f4830 | 33.7 | 12.7 |
| Monitors, one search, one budget with 1.3 s between unanswered dials | 10.2, 11.0 | 7.0, 5.2 |
| A dial replaces the last; a reconnection delays the next dial; a standby prefers a connected chain | 10.9 | 4.2 |
| 2 s after a dial that no host accepts; new appends skip the chains that the search has skipped | 8.0 | 3.1 |
| Moves for congestion need a token, and the rules for an overload | 7.6 | 2.3 |

The wrong guess was that the number of dials decides the connections. The pending dials do: the kernel retransmits each, so all of them succeed within a second of the link's return.

One interval cannot serve both cases. With 19 of 20 chains paused, an append must find the last within 30 s, which allows 1.2 s per dial with the polls in between. That gives 9 dials in a cut before any reconnection.
A paused server's kernel accepts the dial, and a cut link accepts none, so that selects the interval.

**`duplicates backlog`**, 20,000 clients on 8 cores.

| Client, cumulative | Backlog, s | Steal |
| --- | --- | --- |
| 0e7f4830 | Collapse | |
| Monitors, search and budget | 27.9 | Not measured |
| A late timer delays dials | 4.9, 14.9, 7.4 | Not measured |
| A late receipt stops probes | Twice no verdict in 60 s; 15.8 | About 50% |
| It also delays dials and polls | 19.7, 8.6, 10.3 | 34, 18, 18% |
| As built | 7.4, 8.1; on its own cores 3.0, 4.2 | Up to 3% |
| Rejected: a delay that grows with the square of the lag, and also stops probes. A starved client then needs 20 s to leave a paused head | 10.3, 9.4, 6.6, 3.6, and **once 50 s with 44,870 failures**; on its own cores 4.7, 3.3 | Up to 4% |
| A prototype that looks for another chain only during an append's first 300 ms, and then sleeps for 4 s | 6.5, 4.6 | Not measured; 1% |

**On 4 cores it is still fragile**, and the prototype does better. The clients that dial have had neither a late receipt nor a late timer, since only the heads are saturated.

| Client, on 4 cores of its own | Backlog, s |
| --- | --- |
| A lasting overload delays the search for 6 s | No verdict; **55, with 74,250 failures** |
| **For 20 s, and a late timer also stops a dial's retries** | 19.7, without a failure |
| Rejected: that, and an overload lasts until a prompt receipt | Twice no verdict in 70 s, which include about 40 s of connecting |
| The prototype | 6.9 |

A budget alone was not enough: its burst is 4 dials, and 20,000 clients that each spend one are too many. The prototype's window mostly closed because its timers were late, so the lag is now the explicit signal.
The window itself was rejected. With it, an append that meets two impaired chains waits 4 s, and one on a client with a lag of 20 ms does so for a single paused head.

**A pause of 2 s at 90% of 8 limited links**, with 400 clients. The runs ended 22 to 70 s after the pause.

| Client | Longest append, s |
| --- | --- |
| 2f5e6884 | 3.3, 4.6 |
| The budget, with a window that at most doubles per round trip | 8.3, 6.6, 6.4, 6.9, 8.5 |
| That without the rule for late receipts; without a token for congestion; without a limit on standbys' dials; with standbys for any backlog | 6.0; 7.3; 7.0; 13.2 |
| **A window that at most quadruples, as in 2f5e6884** | 4.6, 3.0, 4.0, 4.5 |

The wrong guesses were TCP's backoff, which reached only two steps, and the budget itself. The smaller growth had come with the late moves, to keep more of a backlog movable. Why it lengthens the tail was not traced.

## On separate machines

One machine cannot say whether P5 holds at the peak, since its clients and servers share their cores and one address. That question needed the full size: 20 chains on 60 machines, the registry on 3, and 40 load machines, with TLS.
All but the registry's had 4 cores, and their traffic passed a tunnel. The load was 150,000 appends/s of 4 KiB in an open loop, with Zipf prefixes. The runs followed each other on one cluster, and each ended 17 to 22 s after its fault.

These are runs of 38b2160c, which also has the servers' new admission. **No append failed**, and no sampled receipt read back wrong. A load machine has cleared once its last append from before the fault's end has returned; the resolution is 1 s.
The rows of 0e7f4830 are from other machines.

| Fault | Clients | Failed at 0e7f4830 | Cleared there: half; 90%; last, s | Cleared now, s | Steal of the last machine | Dials per client |
| --- | --- | --- | --- | --- | --- | --- |
| Clients cut off for 10 s | 9,000 | 8,625 | 14; 17; 43 | 6; 9; 10 | 44% | 10 |
| | | | | 7; 8; 8 | 3% | 10 |
| | | | | 6; 6; 8 | 32% | 10 |
| | 20,000 | 124,025 | 37; 54; 60 | 11; 12; 13 | 31% | 10 |
| | | | | 9; 10; 11 | 37% | 10 |
| | | | | 11; 11; **22** | 54% | 10 |
| All servers pause for 2 s | 20,000 | 0 | 4; 5; 9 | 3; 3; 3 | 38% | 3 |
| All servers lose power for 5 s | 9,000 | 0 | 7; 11; 15 | 5; 5; 5 | 37% | 67 |
| | 20,000 | Not run | | 6; 6; 7 | 22% | 67 |

**One of 240 load machines missed the 15 s after a cut.** Its host took 54% of its time, but nothing measured whether it was too slow for its own backlog. The median load machine lost 4 to 12%.
In the second cut with 20,000 clients, the median load machine was 22 to 34% busy during the cut, against 74% before the change. The backlog then drained at up to 416,000 appends/s.

Refused dials are still frequent: up to 375,000 a second from 20,000 clients after the power loss, when the budget's burst is spent at an eighth of a token each. They cost the servers nothing.
Not run: the mixed profile, keyed appends, `put`, a pause with 9,000 clients, and 1,000 servers.

## Mistakes

- Two chains that answered probes and refused writes passed an append back and forth without a pause. It now returns to a chain 250 ms after it left at the earliest.
- With strict turns, only the oldest of 20 pollers got a dial in each round of retries, and the last found its epoch after 5 s. Turns now apply only while tokens are scarce, and the retries have jitter.
- A starved searcher woke after its evidence had expired, and each reconnection started its delay anew, so it never moved. The evidence now lasts longer under lag, and the delay counts from the start of the search.
- The map's refresh was background work, so the polls of a chain whose servers were all destroyed kept it waiting, and a client with an old map timed out after a restore. The restore seeds and a tester, a model, found that.
  After a failure, one dial in 6 s now needs no admission, and goes to a server of another chain. A poller starts anew when the map replaces its servers.
- A dial was abandoned while it still waited for a slow name server, so none survived. Its time now starts with the address, which did not end [that case](bugs/fixoverload-slow-lookup-abandons-every-dial.md). The same tester found it, and that a new client ignored its endpoint's chain while it searched unreachable ones. After a silent chain, the search now tries those whose epoch it knows.
- A client without a map kept its lost connections to the only endpoints for 23 s, since no server had answered. Seed 11 of `TestSeedsWithReplacedDisks` broke P5 by that. The map's poller now replaces them after 3 s, as before.
- Calls that waited for the breaker took a slot of the window first. Each then woke the next for ever. The breaker now comes first.
- Without the late moves, a stream on chains with a latency of 0.1 s waited 1.003 s for a paused member in one seed of CI. A stalled append is now hedged at an age of 250 ms, unless the usual latency is above that.
  Two of 250 seeds still exceed the second, with 1.06 and 1.09 s. Before the budget one did, with 1.10 s.

## Open

- **K20** had no failed append, but one took 17.4 s, in one run. Its backlog grew to the end.
- Ordinary appends were timed only on a noisy machine: 4 chains, TLS, 1,024 clients, four alternating runs. 0e7f4830 had 127,000 to 173,000 a second, and 38b2160c 81,000 to 165,000. The rate followed the host's steal. With the least, they had 161,000 and 173,000 against 165,000.

## Not built

- **A shorter maximum for TCP's retransmission timeout** would let a kept connection resume without a handshake. It needs Linux 6.15, and repeats segments on a slow link. It was [built later](backlog-time.md), for silent connections on short links.
- **Opening the new connection before closing the old** costs the same handshake, and one more dial for each 2 s of a cut.

## Costs

- An append no longer leaves a chain that answers and commits, but slowly. It waits for its receipt, and later appends leave after three late ones.
- Behind two silent chains, an append waits 1.2 to 2 s instead of 0.1 s. Each further silent chain adds as much.
- For up to 6 s after an overload, or for up to 20 s while the client's own timers are late, an append waits that much longer for a silent head, unless a connection to another exists and no receipt was late.
- A connection that a proxy has lost is replaced after 12 s instead of 5 s.
