# Where the time of a backlog goes

## Questions for separate machines

One machine cannot answer these, because its clients and servers share their cores, and its loopback has neither a delay nor a cost per packet.

1. After a cut of 10 s at the peak, how much of the time until the backlog has cleared is dead time, handshakes, computing and waiting? That needs the full size.
2. Which appends of the mixed peak exceed 150 ms, and why?
3. What does each change to the client's recovery gain? A quarter or half of the size, with the same ratios, suffices.
4. What do all changes together gain at full size, beside v0.6 on the same machines? Does P5 hold with mixed sizes, with keys, and after a power loss?
5. Do `duplicates backlog` and `pause-flapping` keep their results on 8 idle cores? Three single machines suffice.

## Method

The full size is 20 chains on 60 virtual machines, the registry on 3, and 40 load machines. All but the registry's have 4 cores, and their traffic passes a user-space tunnel on those cores.
Every run has a new cluster with TLS and one token. Each load machine runs:

```sh
chainstore bench --profile 4k --connections 500 --rate 3750 --zipf 1 --verify-every 100 --start-at TIME    # 225 connections for 9,000 clients
```

The measured builds also record the end of every append in steps of 100 ms, serve profiles, and can add a key to each append. A UDP echo shows when each machine's link is back.
A load machine has **cleared** once its last append from before that time has returned. **The limit** is the backlog divided by a closed loop's rate.

## Before, at e3db9d4e

A closed loop of 20,000 clients took 342,000 appends/s, so the backlog of 1.54 million needs 4.5 s. No append failed, and no sampled receipt read back wrong.

| A cut of 10 s | Half | 90% | Last | Limit | New connections per client | An append in the head, median chain |
| --- | --- | --- | --- | --- | --- | --- |
| 9,000 clients | 6.9 s | 8.0 s | 15.7 s | 4.5 s | 3.9 | 0.33 s |
| 20,000 clients | 10.0 s | **11.1 s** | 22.1 s | 4.5 s | 4.2 | 0.68 s |

| Median share up to the 90%; 9,000 and 20,000 clients | Heads | Middles | Tails | Load |
| --- | --- | --- | --- | --- |
| Computing: the product, user and kernel | 31; 36% | 14; 12% | 9; 8% | 42; 44% |
| Sending: the tunnel | 33; 34% | 20; 18% | 16; 14% | 16; 20% |
| Taken by the host (steal) | 11; 7% | 10; 5% | 12; 8% | 9; 6% |
| Idle | 24; 20% | 55; 62% | 59; 70% | 30; 26% |
| Thousand packets a second, in and out | 32; 42 | 6; 5 | 4; 3 | 15; 20 |

Disks were not sampled. They [synced 2.2 GB/s](time-breakdown.md) on such machines, and took under 0.1 here.

**There is no dead time, and the heads are the limit.** With 20,000 clients, the cluster stored 84,000, 168,000 and 226,000 appends in the first three seconds, while the heads accepted 49,000 connections.
Handshakes and greetings took 17% of a head's profile, and the lookups of retried writes 5.5%. A head passed 2.7 packets per append, as many as in the closed loop: each client had 8 writes in flight, spread over three connections.
In a client, 57% was the loop of the waiting appends, and 9% handshakes. No session resumes, and [that would gain little](recovery-storm.md).

**The last ones** were load machines whose hosts took 54 and 45% of their time. They were 6 and 9% idle, so they were too slow for their own backlog. The chains took 4,100 to 20,600 appends/s, mostly by their steal time.

## Changes to the client's recovery

A connection that was cut waits for TCP's backoff until 12.6 s. So each client made a handshake with the chain that its search had reached, moved there, replaced its old connection, and retried its writes.
It then connected to further chains for its backlog, and again because their receipts were late.

| Question | Now |
| --- | --- |
| When does a cut connection resume? | After 1 s without an acknowledgment it retransmits once a second (`TCP_RTO_MAX_MS`, Linux 6.15), until its probe ends. Not if its round trip exceeds 250 ms |
| When is it replaced? | As before, but no earlier than 5 s after the link's return |
| What becomes of the search's dial? | Its handshake waits 1.5 s. If a server has answered by then, and servers have over 100 connections, it is omitted. So a client of a swamped head keeps its alternative |
| Who connects for a backlog? | With over 100 connections at a head: each client at random, at a rate that is proportional to its backlog's remaining time, and inverse to that number. With 2 MiB queued, at once |
| Who moves for congestion? | Not a client that had such a backlog within 5 s |

These are single runs with 1,000 clients per chain. The rows of one group ran on the same machines, but a host's steal time changes within minutes, so the counts say more than the times.
"New connections" includes those that are closed before their handshake.

| Chains | Client | Cleared: half; 90%, s | New connections per client | Thousand appends in the first 2 s | Highest steal of a head |
| --- | --- | --- | --- | --- | --- |
| 5 | e3db9d4e | 7.5; 7.7 and 15.3; 15.3 | 3.6 and 5.8 | 43 and 49 | 17 and 68% |
| | Only the retransmissions, and keeping the connection | 9.4; 9.5 | 3.6 | 104 | 57% |
| | That, with hardly any dial for a backlog | 7.7; 7.9 | 2.4 | 131 | 52% |
| | That, and pending dials end with the resumption | 7.3; 8.1 | 1.9 | 143 | 23% |
| | That, with a backlog's dials spread over 5 s | 8.5; 8.7 | 2.2 | 157 | 56% |
| 10 | With the cheaper waiting of the client, and coalesced writes | 12.3; 12.3, 10.7; 10.7 and 10.8; 10.8 | 4.9, 4.7 and 4.4 | | 31, 7 and 8% |
| | Alternating with it: the resumption, and dials by the mean latency | 9.7; 9.7, 7.0; 7.7 and 6.0; 6.4 | 3.7, 3.5 and 3.3 | 354 in the second | 41, 7 and 8% |
| 10 | Dials by the measured rate | 9.3; 9.5 and 9.2; 9.4 | 2.9 and 2.6 | 386 and 372 | 67 and 65% |
| | That, and no move for congestion after a backlog | 9.5; 9.6 and 9.4; 9.5 | 2.1 and 1.3 | 404 and 409 | 66 and 68% |
| 10 | **As built:** a slow head's clients keep their alternative and their connection, and a dial stays due | 6.2; 6.4 and 5.1; 5.4 | 1.8 and 1.2 | 302 and 404 | 24 and 28% |

### Failures and wrong guesses

- **TCP's backoff is dead time.** The search's dial ended it within a second. The kernel's limit alone, set for the whole load machine at full size, gave 12.0; 13.7 s against 10.0; 11.1, with more steal time: the client still made every handshake.
- **The mean latency predicts a backlog's end.** It includes the outage, so nearly every client dialed. That is the commit "Let a silent connection resume after a cut, and exclude a lookup from the first latency".
- **An acknowledgment shows that the old chain will do.** The kernel of a head with 67% steal time acknowledges too. Its clients dropped their alternative, replaced their connection after 3 s, and ended 4 s after the rest.
- **Omitting the handshake is always right.** With 100 clients, each dialed that chain again for its backlog: 9.2 dials and 2.7 connections, against 8.1 and 2.3.
- **The mixed load suffers from needless moves.** At 32,000 appends/s on 5 chains, the p99 was 639 and 864 ms. It was 1,615 without moves for congestion, 399 with a search that dials 150 ms later, and 875 with both. The moves stay, and one run does not justify a later search.
- **Reno on long lanes, and 8 s between a client's moves.** On 5 chains, a mixed closed loop took 411, 555 and 409 MB/s with BBR, and 537, 381 and 467 with Reno. A head's host took up to 61%, so that shows nothing.
  The longer interval cut a head's new connections from 80 to 92 a second to 27 to 37, but those machines could not take the offered load with either. Neither was adopted.

### Costs

- Behind three or more hosts in a row that are unreachable, an append waits 1.5 s longer, once.
- At a head with over 100 connections, a backlog under 2 MiB reaches a chain without a connection at least 1 s later.
- The kernel itself ends such a connection after about 14 s without an acknowledgment. The client replaces it after 12 s anyway.

## After, at 0eab7197

That commit also has [the cheaper client](client-cost.md), coalesced writes, and the changes to the head and the links. The three builds alternated on one cluster, each with its own load generator, of which the newest is the cheapest.
A closed loop took 306,000 appends/s of 4 KiB, for **a limit of 5.0 s**, and 172,000 of mixed sizes (2.3 GB/s). **These hosts were busy**: in every run some head's host took 47 to 65% of its time, and some load machine's 36 to 66%.
No sampled receipt read back wrong.

| A cut of 10 s, in the order of each build's runs | Clients | Half; 90%; last, s | Failed | New connections per client | Median steal: heads; load |
| --- | --- | --- | --- | --- | --- |
| 0eab7197 | 9,000 | 6.3; **7.6**; 9.4 | 0 | 3.7 | 8; 12% |
| | | 8.0; **9.6**; 10.2 | 0 | 4.5 | 11; 24% |
| | | 7.7; **8.3**; 8.8 | 0 | 4.7 | 22; 20% |
| e3db9d4e | 9,000 | 6.2; 9.3; 15.3 | 0 | 3.7 | 11; 16% |
| 0e7f4830 | 9,000 | 9.1; 25.8; 28.2 | 684 | 22 | 15; 22% |
| 0eab7197 | 20,000 | 10.6; **11.1**; 11.3 | 0 | 3.0 | 9; 12% |
| That cut lasted 11.2 s | | 9.4; **11.4**; 13.1 | 0 | 3.1 | 23; 11% |
| | | 9.1; **10.1**; 11.3 | 0 | 2.7 | 15; 17% |
| e3db9d4e; one machine had not finished after 26 s | 20,000 | 14.7; 18.7; over 22.4 | 0 | 4.4 | 13; 11% |
| 0e7f4830† | 20,000 | 31; 53; 65 | 74,585 | 42 | 9; 10% |

† These figures cover 26 of the 40 load machines. The others' files exceeded the limit of the transfer, and were lost with the cluster.

**The target of 8 s was met in one run of six.** Every load machine cleared within P5's 15 s in all six, which neither older build did. With 9,000 clients, only the last machine shows a clear gain over e3db9d4e.

| Median share up to the 90%, in the first runs; 9,000 and 20,000 clients | Heads | Middles | Tails | Load |
| --- | --- | --- | --- | --- |
| Computing: the product, user and kernel | 27; 26% | 14; 12% | 9; 9% | 29; 28% |
| Sending: the tunnel | 32; 33% | 20; 18% | 18; 16% | 13; 16% |
| Taken by the host (steal) | 8; 9% | 9; 20% | 9; 9% | 12; 12% |
| Idle | 28; 31% | 54; 45% | 61; 63% | 44; 45% |
| Thousand packets a second, in and out | 23; 27 | 6; 5 | 4; 4 | 10; 12 |

**A backlog now costs less per append than a steady load.** In those runs the cluster stored up to 468,000 and 500,000 appends/s, against the closed loop's 306,000, and a head then passed 1.0 to 1.2 packets per append instead of 2.7.
With 20,000 clients, the first three seconds stored 245,000, 308,000 and 419,000 appends, and nine tenths of the backlog were gone after 6 s.

**What stands in the way is the tail.** A load machine has cleared only with the last of its 500 clients, and each has clients of every chain. In that run one head, with 64% steal time, took 2,300 appends/s at 1.7 s each, against 12,000 to 18,000 of the others.
A write in flight there cannot move, since its head answers and commits. The last four machines of a run had 42 to 66% steal time themselves in 21 of 24 cases. At half of the size, with at most 28% at any head, the same client cleared in 5.4 and 6.4 s.

The search still makes most of the new connections. Its dials are accepted before they are abandoned, and a head that drains a backlog answers its first probe late enough to be suspected.

### Other loads and faults

| At 0eab7197† | Result | Highest steal of a head |
| --- | --- | --- |
| All servers lose power for 6 s; 20,000 clients | Cleared after 5.1; 6.0; 6.7 s. None failed | 52% |
| A cut of 9.3 s; mixed sizes at half of their capacity, 9,000 clients | 13.0; 14.0; 14.3 s. None failed. The limit is 4.7 s | 44% |
| A cut of 10 s; **keyed** appends at the peak, 9,000 clients | **38; 39; 39 s, and 10,726 failed** | 34% |
| Mixed sizes at half of their capacity, through three pauses and a crash; 20,000 clients | p50 59 ms, p99 1.2 s, **p99.9 2.2 s**. None failed | 54% |
| The same at the peak, which is 87% of the capacity | **No result.** The cluster stored 127,000 to 153,000 appends/s, but no load machine had finished 18 s after the end | 44% |
| That at e3db9d4e | 111,000 to 135,000 appends/s; p50 3.1 s, p99.9 24 s. None failed | 51% |

**Keyed appends break P5 here.** A key has one chain, so every client connects to all 20, each head has 9,000 connections, and no append can avoid a slow head. The first failure of 23 load machines in 25 named one chain.
Its head was 8 to 22% idle, and had stored only 800 to 3,100 of its 7,500 appends/s before the cut, while the clients connected. For 15 s after the cut it stored at most 2,600 a second, with 20 to 44% steal time and about 8,000 further handshakes.
The other chains stored about 10,000 a second and then waited for the generator, whose memory for outstanding appends was full. At half of the size, nine chains of ten cleared within 17 s, most within 10, and the tenth had not after 25 s.
That head was not profiled. The leads are the handshakes, the polls that reached its middle and tail, and the payloads that a retry reads for its comparison.

**The mixed peak misses its p99.9 of 150 ms by far on these machines**, and the faults are not the cause. At half of the capacity, a fifth of all appends took over 150 ms, and 7 to 42% in every second, with or without a fault.
The heads' mean latency followed their steal time, from 23 ms at 1% to 335 ms at 54%. Half of the blobs of 2 MiB, which are 0.1% of the appends, exceed 150 ms by themselves.
Servers with 8 cores took no more: 566 MB/s on 5 chains, with heads that were 59% idle. The 328 ms of [an earlier build](time-breakdown.md#traffic-that-it-handles-badly) are from machines without steal time and with 1.7 times this capacity, so they cannot be compared.
Near its capacity, a head also accepts 100 to 300 connections a second from clients that move for congestion.

### One machine with 8 slow cores

`pause-flapping every-5s` kept its p99.9 of 28 ms on idle machines. **`duplicates backlog` collapsed with both builds**, which alternated on three machines without steal time.
It had 56,000 to 72,000 failed appends at e3db9d4e, and 47,000 to 69,000 with these changes. The copies without a receipt rose from 1.1 to 3.3% to 2.4 to 10.8%.
A fourth machine needed 21 s, without a failure. Its cores were saturated, 55% of that in the kernel, and it counted 264,000 dials and 68,000 connections. That was not traced.
