# Spreading load over unequal chains

## Problem

20 chains at 150,000 appends/s had a p99.9 of 608 ms on machines whose heads took between 5,000 and 11,000 appends/s. A client left its
chain after 3 receipts later than 150 ms, for about 10 s. All clients of a chain see the same queue, so they all left together,
overloaded their second choices, and returned together.

## Options

A queueing model (`TestUnequalChainsShareLoadWithoutOscillation`) has 900 clients and 20 chains that take 500 to 1,165 appends/s, at 90% of
their total capacity for 60 s. It has no stall timeout and no `overloaded`, so it overstates a collapse. Each row changes one thing.

| Rule | p99 | p99.9 | Moves |
| --- | --- | --- | --- |
| **As built** | 108 ms | 275 ms | 597 |
| Every late client leaves, instead of at a rate that follows its lateness | 19 s | 29 s | 14,758 |
| Late means 150 ms, instead of twice the usual latency | 228 ms | 326 ms | 1,541 |
| Clients also leave while the latency falls | 122 ms | 287 ms | 1,040 |
| They return after 7.5 to 12.5 s, instead of 5 to 60 s | 151 ms | 275 ms | 1,135 |
| One move a second per 20 ms of lateness, instead of 50 ms | 117 ms | 235 ms | 761 |
| The same per 200 ms | 234 ms | 370 ms | 517 |
| The second to fifth rows together, which is the earlier rule | 58 s | 68 s | 19,691 |

Leaving at random is the change that matters. The p99.9 is the first second, before any client has moved.

Choosing between two chains by measured latency was not built. Each client would need a second connection and regular appends to the worse
chain, which doubles the heads' connections and splits every prefix over two chains even in a healthy cluster.

A client closes its connection to the chain that it leaves. A congested chain is still preferred to a stalled or full one; before, with
every chain marked, appends went to the first whatever its state.

The interval between moves was first reset by 16 timely receipts in a row, which hardly happened on real machines. It is now 3, and the model's figures are unchanged.

The runs on separate machines are in journal/scale.md. Their machines differed from those of the 608 ms run, so they do not isolate this change.

## Whether the moves still gain anything

One run on separate machines had been better without them, and a client's backlog now spreads over the chains by itself. So they were measured on real processes, with 6 chains behind limited links,
300 clients and 40 s of an open loop. The four variants ran side by side, three times, on 6 cores of a busy machine. No append failed. The scenario is in "Prototype: a scenario with unequal chains, and a switch for the moves for congestion".

| Load | Moves | p90, ms | p99, ms |
| --- | --- | --- | --- |
| Links of 8 to 22 Mbit/s, 85% of their total | With | **1,736**, 35, 33 | **3,667**, 146, 149 |
| | Without | 1,157, 1,189, 1,175 | 1,855, 1,857, 1,853 |
| Equal links, 75%, prefixes with a Zipf exponent of 1 | With | 90, 32, 33 | 602, 258, 361 |
| | Without | 1,779, 1,796, 1,809 | 2,044, 2,034, 2,025 |

**They stay.** Without them a busy chain keeps a standing queue of 2 s, since a client's backlog is too small to move. The bold run was not traced. It was the first, while the machine's load average rose to 160.
