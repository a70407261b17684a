# The lag of streams and followers behind a faulty server

## A frame behind a paused server

[frames-1](bugs/frames-1.md). Every failing seed had the longest latencies of the simulation: 8 ms per packet, 10 ms per disk operation, and delayed tasks. An append then takes 0.1 to 0.15 s,
and a frame of 64 KiB behind a window of 64 KiB takes up to 0.7 s without any fault. A build that printed each attempt and probe showed where the rest went. No two seeds had the same cause.

| Delay | Seen | For a client with a stream |
| --- | --- | --- |
| The probe follows twice the mean latency, and so does the silence timeout | 0.60 s | At most 75 ms each |
| A dial waits 16 times the lag of a timer | 0.09 s | No wait |
| A head's queue above 150 ms delays the next probe | 0.23 s | At most 75 ms |
| A head reports a stall after four commit intervals | 0.42 s | A queue above 250 ms and twice the latency counts as one |
| The other chain's queue of 95 ms makes the suspected one wait 6 times as long | 0.67 s | At most 75 ms more than that queue |
| The other chain's report of a stall stays valid, and the next probe costs a token | 0.43 s | 100 ms during the first second, and the price of a probe |
| The search sleeps for 250 ms if the only other chain was just left | 0.16 s | 100 ms |
| A spool sends half of the window | One round trip in four | Three quarters |

All but the last protect a cluster that thousands of clients overload. So they stay for every other client, and for a stream whose mean latency exceeds 250 ms.
A second attempt after a fixed time, without probes, would be one rule instead of seven. It was not built: it copies every part when all servers pause or the client's link is slow.

| The longest frame of each seed | Seeds | Above 1 s | Median | p99 | Longest |
| --- | --- | --- | --- | --- | --- |
| Before | 200 | 1 | 0.21 s | 0.77 s | 1.08 s |
| Before, slow network and disks | 400 | 4 | 0.36 s | 1.08 s | 1.22 s |
| Only the first two and the last two rows, with delayed tasks as well | 250 | 3 | 0.44 s | 1.02 s | 1.14 s |
| With the other rows, except the 100 ms for a stall, in the same profile | 300 | 0 | 0.45 s | 0.90 s | 0.98 s |
| All but the fourth row | 1,000 | 0 | 0.23 s | 0.59 s | 0.89 s |
| All rows, other seeds | 1,000 | 0 | 0.22 s | 0.57 s | 0.63 s |

I had dropped the fourth row as useless, until the slowest of the first 1,000 seeds turned out to need it. These runs left out the checks of the disks and of the recovery. One seed in 54 has the slowest profile.
What remains there is the frame's own round trips, and up to 0.5 s for the first epoch of a new cluster.

## A follower behind a slow server

The server runs for 10 of every 280 ms, under 150 frames of 8 MiB per second. The longest lag was 4.4 s, although no frame took over 0.5 s to store.

A large read left a member only after 500 ms without data, and avoided one only above that latency. Such a server stays below both. A follower has 64 MiB in flight, so
one such member limits it to about 230 MB/s. A backlog is also striped over the members, and only a read at the tail could be overtaken, so a slow head was the worst case.
I found that in the code, and confirmed it in a scripted chain: a backlog of 16 MiB took 2.2 s behind a slow head and 1.8 s behind a slow middle, and now takes under 0.35 s.

| Change | Reason |
| --- | --- |
| A current follower's reads use 100 ms instead of 500 ms | Their bytes are in memory. Other reads keep 500 ms, which busy hard disks need |
| A read at any member can be overtaken | The rule was only for the tail |
| Its delay follows the fastest member | With the first two changes, one read still stayed at a slow tail for 0.98 s without a hedge. An outdated latency of the middle is the probable cause |

With 5 MB/s on two cores of a shared machine, the command line, Python and HTTP had the same lag within 10 ms, and skipped nothing. These are the longest of head, middle and tail, in one run each:

| Fault of 6 s | 0e7f4830 | c021e5b8 |
| --- | --- | --- |
| Slow | 0.35 s | 0.53 s |
| Paused | 0.16 s | 0.16 s |
| Killed | 0.02 s | 0.02 s |
| Cut off | 0.13 s | 0.12 s |

## A stream behind a slow head

The first run at full load showed another bug: the *writer* now waited 4.0 to 4.3 s behind a slow head, against 0.31 to 0.47 s with 0e7f4830. The follower added only 20 ms to that.
[The client's budget](client-budget.md) had deleted the late moves. A few pauses raise the silence timeout to 250 ms, so such a head is then neither silent nor stalled, and each of its receipts ended the avoidance.

A client with a stream now takes a head for slow during 2 s after a probe that met 200 ms of silence, or that took 100 ms and reports late timers. That is a suspicion like a stall, but receipts do not end it,
and no part moves to another slow head. It adds about 30 lines to the one search, where the late moves were a second one. Plain appends outside a stream do not get it: in an overload, every head looks like that.

| Longest frame at 60 frames of 1 MiB per second, on two shared cores | s |
| --- | --- |
| 0e7f4830 | 0.41 |
| e3db9d4e; with the changes above | 4.8; 4.6 |
| Only late timers count, which a head reports up to 0.5 s after they start | 0.52, 1.03, 0.56 |
| Silence counts too | 0.33 to 0.37 in four runs; 0.7 to 2.6 in four others |
| A trickle of progress no longer delays the hedge | 0.59; 1.5 to 2.8 in three other runs. In the two of those where I recorded it, the host withheld 6 and 9 s of a core, against 2 s |

## At full load

A quiet 32-core machine ran `streams.sh` alternately with 0e7f4830 and a72604e5. The latter has the first two changes to the reads, but **not** the third, nor the rule for a slow head. The final code was not measured at this load here.
A lag includes the frame's own latency. No run had an error or a mismatch.

| Longest frame / lag, s | 0e7f4830 | a72604e5 |
| --- | --- | --- |
| Head slow | 0.31 / **1.21**; 0.47 / 0.93; 0.44 / 0.48 | **4.32 / 4.34**; **4.31 / 4.34**; **4.02 / 4.04** |
| Middle slow | 0.44 / 0.50 | 0.84 / 0.86 |
| Tail slow | 0.44 / 0.51; 0.44 / **1.63** | 0.58 / 0.75; 0.87 / **2.05** |
| Head paused | 0.45 / 0.85 | 0.32 / 0.68 |

In one run each, a spool took 1,095 and 1,066 MB/s, and `8m` 2,421 and 2,067 MB/s. The processors waited 0.3 and 8.8 s for their host's during the last two, so that difference is unexplained.

## A follower that reaches only the head

[follower-1](bugs/suspect-follower-ignores-reachable-head.md). A held request is silent whether or not its member is reachable.

| Option | Result |
| --- | --- |
| Ask the head once the other two requests have failed | No further connection, but a frame waits up to 25 s for their timeout |
| The same, and also on a chain that has had a record lately | An idle chain still waits that long, and it is a second rule |
| Probe the tail while it is quiet | A request per second, follower and chain |
| Always ask all three | The head, which is the busiest server, answers every follower for every batch |
| **Ask the head after 250 ms without an answer** | Chosen. A busy prefix costs the head nothing, and an idle one a connection |

The tester's script then got its frame after 1.8 s: a new writer takes several listings, and each waited 0.5 s for the middle. A read now skips a middle that has been late, which left 0.7 s.
