# Reads yield to replication

## Problem

Small reads at twice a chain's capacity delayed appends by 3 to 89 s, and changed epochs. Go has no task priorities. A server read up to 4,096 requests
per connection and gave them tasks, so each hop of a batch, and each heartbeat, waited behind all of them. Clients then sent the late reads to a second member.

## Options for the server

| Option | Result |
| --- | --- |
| At most 512 active reads (a model's prototype) | Appends 0.17 s, but 7% fewer reads beside an ingest, and 63% fewer with 64. A read holds its unit during the confirmation, so by calculation members 100 ms apart would serve 2,560 reads/s. Every wait for a disk must release the unit |
| A limit that adapts to the scheduler's latency | Not built. It needs a target, a floor and a control loop, and still has units to release |
| Refuse the excess | Not built. A refusal and its retry cost more than a wait in the socket ([many-connections.md](many-connections.md)) |
| **A fixed number of reads per round of the scheduler** | Chosen |

A round is the time that a packet waits for a processor: the pacer writes to an eventfd and waits for it in the runtime's poller. While a processor is idle that takes microseconds,
so nothing is limited. Otherwise the server completes one round's reads per round, so a round, and with it a hop of a batch, takes the CPU time of those reads.
A read holds nothing, so distant peers and slow disks do not matter. A timer cannot measure a round, since its task passes the run queue, and tasks that only yield keep the runtime from polling.

The excess stays in the sockets, whose readers send notices. Tokens take turns. A turn covers up to 8 reads that arrived together, so that their responses share a system call.
Reads, index reads, listings, counts of copies and usage pass the pacer, as do the gateways' GET and HEAD. Peers never do, and small writes [have a pacer of their own](keyed-backlog.md).

Single runs on a 32-core VM, before the changes to the client:

| Reads per round and processor | Overload of one core: goodput; appends' p99, ms | `blobs-beside-ingest`: appends' p50 and p99, ms |
| --- | --- | --- |
| No pacer | 0.40; 2,517 (on a shared machine) | 2,777 and 15,606; 1,144 and 6,259 |
| 128 | 0.68; 279 | 732 and 3,080 |
| 32 | 0.61; 385 | 56 and 1,188 |
| **8** | 0.73; 261 | 25 and 1,261 |

## Hedges

With the pacer alone, the servers answered 1.57 reads per offered read. A cancellation waits behind its read, so a hedge of a queued read only adds work.
The delay of a hedge followed the mean latency of the second member, which lags when all queues grow.

| Option | Result |
| --- | --- |
| No hedge while the second member needs over 100 ms (the prototype) | Goodput 0.84 and 0.69. A read at a paused member before the tail would then have no timer at all |
| A budget of hedges | Not built. When a member hangs, all its reads need one, and those that are refused must poll |
| **No hedge while the member's own queue explains the wait** | Chosen: 1.15 reads per offered read, on a shared machine |

The queue explains a wait of up to three times the latency of the member's last answer, until the member has been silent for that latency. A read that later ones have overtaken is hedged as before.
New reads still go to the fastest member.

## Results

Three alternating runs on a 32-core VM. Both sides have the client whose waiting calls sleep.

| | Without | With the pacer and the rule for hedges |
| --- | --- | --- |
| Overload: goodput, as a fraction of the closed loop's | | 1.25, 1.18, 1.06 |
| Its appends' p99, ms | | 289, 265, 347 |
| `reads-tls`, thousands/s | 175, 172, 181 | 183, 167, 182 |
| `reads-pipelined-tls` | 309, 301, 314 | 312, 290, 307 |
| `blobs-beside-ingest`: appends' p99, ms | 28,393 (new VM), 341, 2,388 | 423, 191, 841 |

The goodput exceeds 1 because a backlog makes larger batches than the closed loop.

## The burst after a confirmation

Those results did not hold: later runs of the same script gave a p99 of 3 to 15 s, on 4 cores and on 32. Two guesses were wrong. The writer has its own process, so no append waits
behind a read on its connection. And the client's commits were not needed to explain it. An execution trace of the servers showed the cause:

- The pacer admitted the cheap part of a read, about 9 of its 35 µs. The rest, which is reading, encrypting and sending, follows the confirmation.
- While a confirmation waited for a peer, the processor was idle. A round then took 0.06 ms, and thousands of reads were admitted.
- The confirmation released all of them. Runnable tasks waited up to 280 ms, among them those that answer the other members' confirmations, whose next bursts were larger for it.

So "a read holds nothing" was the flaw as well as the merit. Which state a run reached was probably chance: the earlier runs were not traced.

| Option | Result |
| --- | --- |
| Bound the reads that wait for a confirmation | Not built. It is the limit on active reads again, with its cost between distant members |
| Pace the task that confirms | Not built. Writes need confirmations too, and would wait behind the reads |
| Read the bytes before the confirmation | Not built. Sending is the larger part, and must follow it |
| **Confirmed reads pass the pacer again, before new ones** | Chosen. A read counts twice, so a round has 16 per processor instead of 8 |

The appends' p99 in that script became 122 and 186 ms on 4 shared cores, and 139 and 147 ms on a quiet 32-core machine. The goodput was 1.15 to 1.64 of the closed loop's.
All requests of the tail now wait in one batch per confirmation, and up to 16 tasks answer them in turns of 16. The event loops had batches of their own, which would have needed the same fix, and are gone.

## What remains in `blobs-beside-ingest`

[read-cost.md](read-cost.md) continues this section.

That reads cause all of its tail was a wrong guess. The case keeps 27 to 30 of the 32 processors busy: the servers take 14 to 17, and the generators 12.

| Condition, with the pacer | Appends' p99 | Evidence |
| --- | --- | --- |
| The first run on a new VM | 30 s | Clearing and filling new tmpfs pages takes 17% of all samples, against under 3% later. The chain stores 292 of 535 MB/s |
| New pages again, **without any reader** | 11 s | 23% of the samples; 407 MB/s, with 10 to 16 idle processors. The host also took 1 to 2 |
| Used pages, while the host takes 1 to 4.5 processors | 5.5 and 10.4 s | The load no longer fits: appends and reads reach 82 to 91% of their rates |
| Used pages and no steal | 0.2 to 0.8 s | |

So the ingest alone exceeds what such a VM can store in pages that it has never touched. The pacer sees only its own process: while other processes or the host take the processors,
a server's idle threads wake fairly soon, and its reads go on. Slowing reads whenever the head's writes queue was rejected, since it would starve the readers of a chain whose log disk is the limit.

## Handshakes

Those were bounded already ([recovery-storm.md](recovery-storm.md)), and are unchanged. 6,000 tasks made TLS handshakes for 10 s, beside 200 appends/s. No epoch changed. These are single runs.

| Processors of the three servers | Handshakes/s | Appends' p99, ms |
| --- | --- | --- |
| 1 | 1,720; at the HTTP ports 1,613 | 442; 266 |
| 4 | 6,566 | 147 |
| 32, shared with the storm | 18,542 | 37 |

## Limits

- A connection is read in order. A client's append waits behind its own queued reads on the same connection, which it has only if it also reads from the head.
- A large read counts as one. The pool of large responses bounds those.
- The simulation's tasks take no time, so its rounds end at once.
