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

I had dropped the fourth row as useless, until the slowest of those 1,000 seeds turned out to need it. One seed in 54 has the slowest profile.
What remains there is the frame's own round trips, and up to 0.5 s for the first epoch of a new cluster.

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
