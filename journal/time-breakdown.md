# Where the time goes

## The main job at full size

The job is 30 s of the required peak load: 60 GB in 4.49 million appends of mixed sizes, with TLS, from 9,000 connections with skewed prefixes, into 20 chains.
The 60 servers had 8-core AMD EPYC virtual machines, and the load 40 with 4 cores, each of which ran:

```sh
chainstore bench --profile mixed --connections 225 --zipf 1 --duration 100s --max-bytes 1500MB --verify-every 10 --start-at TIME
```

Every machine ran `benchmarks/sample_machine.py`, and `benchmarks/time_breakdown.py` gave the shares. The network is a user-space tunnel on each machine's own
cores, with a round trip of 2 ms when idle. Each machine had one virtual disk and no archive disks. All connections used one token.

**The limit** is the network's. `socat` relayed zeros from the same load machines along the same 20 chains, just before the job, without TLS, disks or replies.
The tails received 4,214 MB/s, so 60 GB need 14.2 s. The other bounds are lower: a disk synced 2.2 GB/s, which is 1.4 s for its 3 GB, and 42 µs per append
(the floor of journal/append-path.md) on 480 cores are 0.4 s.

### At 8e288490

| | Half | 90% | Last | Limit | |
| --- | --- | --- | --- | --- | --- |
| Start, until a chain is healthy | 3 s | 5 s | 7 s | | Polled with `status`, to about 1 s |
| **Ingest**, until a load machine is done | 19.7 s | 20.9 s | **21.2 s** | **14.2 s** | 1.5 times the limit, with a tail of 0.3 s |
| Reading every tenth append back | 3.9 s | 4.4 s | 5.1 s | 1.4 s | No mismatch |
| One append, in the median process | 35 ms | | p99: 119 ms | 5 ms | Five one-way trips of 1 ms |

| Median share of the time, up to the 90% | Heads | Middles | Tails | Load |
| --- | --- | --- | --- | --- |
| Computing: the product, user and kernel | 18% | 11% | 6% | 15% |
| Sending: the tunnel | 19% | 14% | 13% | 16% |
| Taken by the host (steal) | 7% | 5% | 8% | 4% |
| Idle | 53% | 67% | 76% | 64% |
| The disk has a write in flight, beside those | 28% | 22% | 22% | |
| MB/s received, of the relay's | 147 of 221 | 148 of 218 | 148 of 216 | |

**The machines mostly wait, for the tunnel.** An append spends a mean of 33 ms of its 40 in the head, until its commit. A disk write takes 0.1 to 0.2 ms of that. The rest is queueing
in front of the chain's links, whose round trips rose to 4 to 8 ms. The tunnel uses 2 of 8 cores when the relay saturates it, and 1.5 here for two thirds of the bytes, because
the job has more and smaller packets. The untuned reference chain, without TLS, index or epochs, reached 1,847 MB/s on the same machines, and the product 2,830.

**The last ones** were load machines on busy hosts: the last five had 8 to 42% steal time against a median of 4 (correlation 0.5). No fault occurred. Chains took 58 to 213 MB/s, by the
highest steal time among their three machines (correlation -0.74). That causes no tail, because a closed loop sends more to the faster chains.

So a closed loop is within twice the limit, and only fewer packets would bring it closer here.

### At 573b6a19

That commit has extra connections for large blobs, verification on arrival, fewer locks in the head, and the client's changes for outages. It alternated with 8e288490 on new machines, whose relay carried a median of 232 MB/s per chain, for a limit of about 13 s.

| Ingest, s | Half | 90% | Last | One append: p50; p99, ms | Heads: computing; tunnel; steal; idle, % |
| --- | --- | --- | --- | --- | --- |
| 573b6a19 | 21.1 | 22.7 | 22.9 | 35; 138 | 14; 16; 13; 53 |
| 8e288490 | 21.2 | 22.4 | 23.0 | 35; 148 | 14; 17; 17; 52 |
| 573b6a19 | 21.5 | 22.9 | 24.1 | 34; 150 | 13; 16; 20; 51 |
| 8e288490 | 18.3 | 19.5 | 22.0 | 29; 127 | 18; 18; 9; 54 |
| 573b6a19 | 18.9 | 20.3 | 22.4 | 32; 124 | 17; 18; 10; 55 |

**Nothing changed beyond the noise**, which follows the steal time. What stands in the way here is packets: a head's tunnel passed 11,000 a second for the relay's 239 MB/s, and 32,000 for the job's 133.
On one machine, [event-loops.md](event-loops.md) and [large-blobs.md](large-blobs.md) show what limits a chain.

### At 25c85664

That commit copies several batches at once, and has one search for another chain. It ran alone, on new machines **without steal time**, whose relay carried 6,287 MB/s, for a limit of 9.5 s.

| Ingest, s | Half | 90% | Last | One append: p50; p99, ms | Heads: computing; tunnel; steal; idle, % |
| --- | --- | --- | --- | --- | --- |
| First run | 14.6 | 14.9 | 15.4 | 28; 62 | 23; 22; 0; 54 |
| Second | 14.3 | 14.6 | 14.9 | 27; 59 | 22; 22; 0; 55 |
| Third | 14.3 | 14.6 | 15.1 | 27; 59 | 22; 22; 0; 55 |

That is 1.6 times the limit, as before, so **the gain belongs to the machines**. A head's tunnel passed 43,000 packets a second, and an append spent 21 of its 27 ms in the head, behind round trips of 7 ms.

## Traffic that it handles badly

Instruments do not wait for each other. The first machines were offered 150,000 appends/s in an open loop for a minute, from 20,000 connections, through three pauses of 2 s, a crash of a head and its repair.

| At 8e288490 | p50 | p99 | p99.9 | Longest | Mean in the head | Bytes received per append by a client |
| --- | --- | --- | --- | --- | --- | --- |
| 4 KiB, 614 MB/s | 11 ms | 108 ms | 283 ms | 1.6 s | 11 ms | 270 |
| Mixed, 2,004 MB/s | 35 ms | 622 ms | 1,410 ms | **32 s** | 94 ms | 690 |
| 4 KiB at 573b6a19, on the second machines | 13 ms | 98 ms | 317 ms | 0.9 s | 12 ms | 290 |
| 4 KiB at 25c85664, without steal time | 9 ms | 22 ms | 61 ms | 0.42 s | | |
| Mixed, 2,005 MB/s, likewise | 11 ms | 199 ms | 328 ms | 0.89 s | | |

The percentiles are those of the median process. No append failed. The first mixed load is 71% of what the closed loop took, yet its latency was high in every second, with or without a fault.
The slowest chains cannot take an equal share, and clients leave them only when their appends are late. One load machine with 25% steal time fell 32 s behind.
