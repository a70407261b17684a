# What flow control, admission and the archive cost, and what they reach

Unless stated, these are 3 runs on an idle 32-core AMD EPYC VM. [overload-scenarios.md](overload-scenarios.md) has the scenarios' design and baseline,
and [admission.md](admission.md) the runs of `neighbors`.

## The fast path against b6cd9d4

b6cd9d4 and 3a8fcbc alternated. Each case is `benchmarks/measure.sh` on one chain, for 1 or 2 s, with the flags of `benchmarks/suite.sh`.
The cold data sets were smaller, 1 to 3 GB, so their rates do not compare with those of [baseline.md](baseline.md).

| Case | b6cd9d4 | 3a8fcbc | Change of the median | Server CPU per operation in µs, old to new |
| --- | --- | --- | --- | --- |
| 4 KiB appends/s | 78,955; 88,013; 81,078 | 83,407; 84,110; 73,642 | +3% | 65 to 70 |
| Mixed appends/s | 50,148; 54,688; 49,226 | 49,091; 49,889; 44,930 | -2% | 97 to 112 |
| 4 KiB, tmpfs | 89,318; 117,079; 109,960 | 104,821; 108,785; 105,082 | -4% | 64 to 72 |
| Mixed, tmpfs | 56,883; 70,949; 69,457 | 60,819; 64,627; 61,306 | **-12%** | 116 to 130 |
| 4 KiB, pipelined on 8 connections, tmpfs | 103,173; 111,880; 113,962 | 93,399; 104,159; 96,849 | **-13%** | 48 to 53 |
| One client, p50 in ms | 1.34; 1.16; 1.11 | 1.35; 1.08; 1.21 | +4% | 1,582 to 1,663 |
| 1 MiB appends, MB/s | 1,046; 1,086; 885 | 840; 1,053; 897 | **-14%** | 3,530 to 4,300 |
| Cached 4 KiB reads/s | 151,917; 151,365; 155,213 | 144,262; 159,122; 153,009 | +1% | 45 to 47 |
| Cold 4 KiB reads/s | 73,351; 71,096; 69,130 | 66,538; 74,638; 72,749 | +2% | 98 to 94 |
| Cold 1 MiB reads, MB/s | 2,578; 2,834; 2,576 | 2,527; 3,068; 3,067 | +19% | 1,696 to 1,648 |
| Cold interleaved ranges, MB/s | 973; 1,055; 682 | 1,067; 1,133; 1,041 | +10% | 4,268 to 4,279 |
| `put` of 2 GB, tmpfs, s | 1.25; 1.23; 1.30 | 1.57; 1.58; 1.58 | **-21%** of the rate | |
| `get` of it, s | 1.14; 1.16; 1.25 | 1.62; 1.58; 1.60 | **-28%** of the rate | |

No server exceeded 406 MiB.

- **Small appends cost 8 to 16% more CPU.** Profiles of the head and the client show no single cause: the fair queue's heap, the list of outstanding
  requests, the test for a cancel and the reservations each take under 1%. One client's append makes the same system calls as before. This is not fixed.
- **`put` and `get` now compute a SHA-256**, which b6cd9d4 did not. The client's user time rose by about 1 s per GB on a loaded machine, and that work is serial.
- **Large appends were probed several times each**, because their probe delay was that of small requests: 15 ms, at a latency of 60 ms.
  669dba2 gives them their own delay, of at most 100 ms. On a loaded machine the topology handler fell from 3.3 to 1.4% of the head's samples.
  Five alternating runs then gave 1,040 to 1,256 MB/s for b6cd9d4 and 987 to 1,149 for the change, with medians 3% apart.
  The guess that probes explain the extra CPU was wrong: it is still 4,073 µs against 3,302. The gain in throughput is within the spread of the runs.
- **The likely cause of that CPU is `maxWriteBytes`** in `transport/conn.go`, which also splits a batch for a peer into writes of 128 KiB. Under `strace` the middle server made 11
  `sendmsg` calls per 1 MiB append, against 4 before. Larger writes on a fast connection were not tried.

## Fail-over and pauses against b6cd9d4

Both binaries ran all cases at once, beside four `slow-link` cases. The new one has the change of 669dba2. In the first run the VM waited 45 s in all for its host's processors.

| Case, in ms | b6cd9d4 | New |
| --- | --- | --- |
| `pause-flapping every-5s --duration 26s`, p99.9 | 135; 51; 43 | 120; 38; 31 |
| The same, the slowest append | 391; 128; 142 | 589; 187; 194 |
| `pause-flapping reads --duration 31s`, p99.9 | | 149; 78; 78 |
| `failover kill-head`, gap | 95; 42; 44 | 105; 34; 43 |
| `failover kill-middle`, gap | 81; 81; 55 | 173; 35; 37 |
| `failover kill-tail`, gap | 84; 88; 148 | 257; 134; 229 |
| `failover silent-head`, gap | 5,359; 4,760; 4,844 | 4,819; 4,698; 4,747 |
| `failover kill-head-several-chains`, the slowest append | 157; 30; 26 | 248; 35; 26 |
| `failover silent-head-several-chains`, the slowest append | 147; 90; 75 | 430; 83; 51 |

`kill-tail` looks worse here, but 6 further pairs on a loaded machine gave 82 to 207 ms for b6cd9d4 and 109 to 194 ms for the new code.
The slowest append under pauses was higher in all three runs; its cause was not examined.

## Slow links

These are ranges of 3 runs, as a share of curl's rate. The rows of 1 and 8 Mbit/s ran on a machine with a load average of 280 to 540, at 937d494.
There, an `append` at 25 Mbit/s reached only 0.76 to 0.88. No transfer failed, none sent over 1.001 bytes per byte, and no server exceeded 383 MiB.

| `slow-link` | `append` of 8 MiB | The same over HTTP | `put`, `get`, `cat` | HTTP `PUT`, `GET` |
| --- | --- | --- | --- | --- |
| `1mbit` | 0.99 | 1.00 | 0.99 to 1.00 | 1.00 |
| `1mbit-100ms` | 0.99 | 1.00 | 0.97 to 0.99 | 1.00 |
| `8mbit` | 0.91 to 0.94 | 0.94 to 0.97 | 0.98 to 1.00 | 1.00 |
| `8mbit-100ms` | 0.93 to 0.95 | 0.96 to 0.98 | 0.98 to 0.99 | 0.98 to 1.00 |
| `25mbit` | 0.95 to 0.96 | 0.97 | 0.99 to 1.00 | 1.00 |
| `25mbit-100ms` | **0.897** to 0.902 | 0.96 to 0.98 | 0.97 to 0.99 | 1.00 |
| `100mbit` | **0.85 to 0.87** | **0.81** to 0.92 | 0.99 to 1.00 | 0.99 to 1.00 |
| `100mbit-100ms` | **0.76 to 0.80** | **0.83** to 0.91 | 0.95 to 0.98 | 1.00 |

One blob takes 0.67 s at 100 Mbit/s, so the target leaves about 80 ms for everything else. On a loaded machine the process took 60 ms to start, half of it in package
initialization, and the HTTP append of 8 MiB took 95 ms or more over loopback, while curl's reference server discards the bytes. Two options were not built:

- Parsing only the named command would save about 10 ms.
- Keeping the discovery's connection would save a round trip only if that endpoint happens to be the head.

## 100 of 1,000 servers killed

`chainstore dev --chains 333` ran on tmpfs. Four `bench --profile 4k --connections 750 --rate 2500 --duration 26s` processes offered 10,000 appends/s, which kept 24 to 30 cores busy.
After 6 s the same 100 randomly chosen servers were killed in each run. No history was checked; every 1,000th append was read back.

| Commit | Failed, of 260,000 | p99, ms | The longest, s | Connections accepted per second: first 4 s; next 12 s | Peak MiB |
| --- | --- | --- | --- | --- | --- |
| 3a8fcbc | 0 | 207 | 1.58 | 587; 14 to 17 | 69 |
| With the change of 669dba2 | 0 | 136 | 1.57 | 512; 14 to 35 | 69 |
| The same | 0 | 26 | 0.31 | 546; 3 to 7 | 74 |

About 600 further dials per second were refused by the dead servers. In a cluster of a tenth of the size, 56 of 83 per second went on without any client, so most
are the surviving members' attempts to reach their peers. The last 4 s had 670 to 1,640 connections per second, probably from the read-back at the end.

The earlier result of 48 s ([scale.md](scale.md)) came from a machine that other jobs shared, with other victims. b6cd9d4 was not run here, so
**these runs do not show that the flow control made the difference**.
