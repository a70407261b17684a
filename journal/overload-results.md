# The overload rows after the work on CPU limits

All runs are of 7f9dd9e, or for links of 1 and 8 Mbit/s of f6e259a. [overload-cpu.md](overload-cpu.md) has the changes. Misses are bold, and a cell lists its runs in order.
**No machine was idle.** "Shared" is 8 cores of a 32-core VM with a load average of 30 to 130. "Dedicated" is a 32-core VM whose processors waited for their host:
1,194, 506 and 134 s in all in the three runs of `neighbors` (50 to 78 s each), and 1,895, 661 and 275 s in those of the fail-over (126 to 143 s each).
No server exceeded 448 MiB.

## Link and disk limits, shared

The first run had 6 cases at once, which saturated the cores during the first link cases. The others had 4. The cases `*-300*-no-deadline` offer their load for 10 s instead of 20.
With only two cases at once, `links-300-no-deadline` had a goodput of 0.98, and `links-4s` a drain of 1.34 and a slowest append of 9.8 s. No append failed after a pause.

| `pause-all` | Slowest, s | Drain, of spare | Copies, % | P5 violations |
| --- | --- | --- | --- | --- |
| `disks-2s` | 4.7; 4.81; 5.2 | 0.868; **0.718**; **0.689** | 0; 0; 0.011 | 0; **9**; **10** |
| `disks-4s` | 7.04; 6.88; 7.78 | 1.05; 1.2; **0.798** | 0; 0; 0 | 0; 0; **9** |
| `links-2s` | 3.67; 3.71; 3.67 | 1.89; 1.89; 2.06 | 0; 0.028; 0.043 | 0; 0; 0 |
| `links-4s` | **15.2**; 7.89; 7.9; 7.8 | **0.663**; 1.36; 1.31; 1.23 | 0.163; 0.026; 0.001; 0.028 | **3659**; 0; 0; 0 |

| `surge` | Goodput | Normal latency after, s | Last append after, s | Copies, % | Failed without a deadline |
| --- | --- | --- | --- | --- | --- |
| `disks-100` | 0.967; 0.973; 0.96 | 1.25; 1.75; 1.75 | 1.16; 1.41; 1.54 | 0; 0; 0 | 0; 0; 0 |
| `disks-100-full` | 0.98; 0.988; 0.958 | 1.25; 0.25; 1.5 | 0.937; 0.222; 1.35 | 0.016; 0; 0.006 | 0; 0; 0 |
| `disks-150` | 0.981; **0.948**; 1.01 | 3; 3.5; 3 | 2.42; 2.48; 2.39 | 0.181; 0.248; 0.205 | 0; 0; 0 |
| `disks-150-full` | 0.993; 0.986; 0.98 | 2.75; 2.75; 3 | 2.32; 2.23; 2.21 | 0.036; 0.009; 0.075 | 0; 0; 0 |
| `disks-150-no-deadline` | 0.975; 0.988; 0.977 | 0.25; 0.25; 0.5 | 21.7; 20.4; 21.1 | 0; 0; 0 | 0; 0; 0 |
| `disks-300` | 0.96; 0.968; 0.961 | 3.5; 3.75; 3.75 | 2.5; 2.46; 2.87 | 0.676; 0.792; 0.798 | 0; 0; 0 |
| `disks-300-full` | 0.974; 0.973; 0.996 | 2.75; 3.25; 5 | 2.3; 2.78; 2.63 | 0.294; 0.685; 0.48 | 0; 0; 0 |
| `disks-300-full-no-deadline` | 0.998; 0.989; 1.01 | 0.25; 0.25; 0 | 40.5; 41; 39.4 | 0.035; 0.036; 0.016 | 0; 0; 0 |
| `disks-300-no-deadline` | **0.831**; **0.93**; **0.89**; 0.97 | 0.25; 0.25; 0; 0.75 | 41.7; 41.8; 42.6; 39.5 | 0.071; 0.085; 0.092; 0.015 | 0; 0; 0; 0 |
| `links-100` | 0.997; 0.987; 0.989 | 0; 1.25; 0.5 | 0.256; 1.25; 0.81 | 0.004; 0.107; 0.075 | 0; 0; 0 |
| `links-100-full` | 0.985; 0.993; 0.989 | 0; 0; 0.5 | 0.661; 0.537; 0.759 | 0.006; 0.161; 0.194 | 0; 0; 0 |
| `links-150` | 1; 0.994; 0.993 | 3.5; 3.75; 4 | 2.31; 2.33; 2.28 | 0; 0.04; 0.023 | 0; 0; 0 |
| `links-150-full` | 0.996; 0.992; 0.993 | 3.75; 4; 3.75 | 2.63; 2.52; 2.58 | 0; 0.04; 0.017 | 0; 0; 0 |
| `links-150-no-deadline` | **0.648**; 0.997; 0.994; 0.992 | 0.25; 0.75; 0.75; 0.5 | 36.7; 19.3; 19.6; 19.7 | 0.95; 0.005; 0.013; 0 | 0; 0; 0; 0 |
| `links-300` | **0.932**; 0.991; 0.997; 0.999 | 4; 3.5; 3.5; 3.25 | 3.86; 2.43; 2.26; 2.4 | **1.96**; 0.009; 0.006; 0.07 | 0; 0; 0; 0 |
| `links-300-full` | 0.998; 0.995; 0.994 | 4.75; 4.25; 4.25 | 2.58; 2.84; 2.57 | 0.025; 0.008; 0.025 | 0; 0; 0 |
| `links-300-full-no-deadline` | **0.658**; 0.982; 0.98; 0.982 | 0; 0.5; 1.75; 2.25 | 62.9; 39.7; 39.1; 38.8 | 0.256; 0.004; 0.006; 0.002 | 0; 0; 0; 0 |
| `links-300-no-deadline` | **0.641**; **0.922**; **0.924** | 1; 1.5; 0.75 | 74.3; 39.7; 39 | 0.606; 0.001; 0.002 | **139**; 0; 0 |

Two more runs of `disks-2s` drained at **0.77** and **0.73**, with P5 held. Dedicated, beside 17 other cases, it drained at **0.60** (**1,657 violations**), **0.70** and 0.98.
The first 2 s after the pause reach only 72 to 80% of the capacity, which costs a quarter of the spare capacity of the whole drain. The cause is not established.
The guess is that clients avoid the heads that resume last, for 250 ms or more.

## CPU limits

| Machine | Case | Result |
| --- | --- | --- |
| Shared, alone, during the work | `pause-all cpu-2s`, 5 runs | Drain **0.48**, **0.35**, **-0.34** (under `perf`), 1.04, 1.42; the slowest 5.3 to 8.8 s; **P5 broken in the first 3** |
| Shared, 2 at once, and a test suite started on the same cores | `pause-all cpu-2s` | Drain **-0.59**, **-3.39**, **0.49**; the slowest 14.6, **31.3**, 9.0 s; **P5 broken in 3** |
| The same | `pause-all cpu-4s` | Drain **-2.13**, 1.47, **-3.40**; the slowest **33.2**, 10.3, **44.5** s; **P5 broken in 3** |
| Dedicated, 6 at once, out of memory, at f6e259a | `pause-all cpu-2s`, `cpu-4s` | Drain **-2.01**, **-0.73**; the slowest **15.8**, **22.3** s; **P5 broken in both** |
| The same | `surge cpu-100`, `-100-full`, `-150`, `-150-full`, `-300-full` | Goodput **0.93**, **0.53**, **0.74**, **0.89**, 1.34; normal after 2.3, **10.2**, **10.5**, **5.3**, 3 s; **P5 broken in `-150`** |
| The same | `cpu-150-no-deadline`, `cpu-300-full-no-deadline` | Goodput **0.86**, 0.98. The harness of `cpu-300` and `cpu-300-no-deadline` was killed, and two repetitions of the whole set timed out |
| Shared, 2 or 3 at once | `surge cpu-100`, `-100-full`, `-150`, `-150-full`, `-300-full` | Goodput **0.73**, **0.89**, 0.98, **0.86**, **0.84**; normal after **9**, 1.5, 2.8, 4.5, **7** s |
| The same | `cpu-300-no-deadline` for 5 s | Goodput **0.94**; the last append after 19 s; none failed |

No append without a deadline failed, and copies stayed below 0.6%. The capacity of 3 chains ranged from 8,300 to 18,300/s, and a goodput of 1.34 shows
that it also changes within a run by more than the margin. So these runs neither confirm nor exclude a remaining cost of the backlog. The row needs an idle machine and one case
at a time; each writes 12 to 25 GB. At its full length, `cpu-300-no-deadline` returned its last append after 132 s, and was stopped during its read-back, which the CPU limit slows.
Three `no-deadline` cases of 10 s at once did not finish in 300 s.

## Copies

| `duplicates` | Copies without a receipt, % | Other figures |
| --- | --- | --- |
| `no-faults`, shared | **0.024**; **0.053**; **0.027**; 0 | |
| `no-faults`, dedicated, beside 17 other cases | **0.024**; **0.034**; **0.018** | The slowest append 2.1, 0.56 and 0.22 s, so these machines did pause the servers |
| `backlog`, 20,000 clients, dedicated | 0.229; 0.231; 0.091 | None failed; the slowest 3.4, 3.3 and 1.8 s; 432 MiB |

## Slow links

Shares of curl's rate. No transfer failed, and none sent over 1.025 bytes per byte. The first four rows are shared, and the others dedicated.

| `slow-link` | `append` of 8 MiB | The same over HTTP | `put`, `get`, `cat`, HTTP `PUT` and `GET`, the lowest |
| --- | --- | --- | --- |
| `1mbit` | 0.99; 1.00; 1.00 | 1.00 | 0.99 |
| `1mbit-100ms` | 1.00; 0.99; 1.00 | 1.00 | 0.98 |
| `8mbit` | 0.97; 0.96; 0.95 | 0.95; 0.96; 0.96 | 0.99 |
| `8mbit-100ms` | 0.97; 0.96; 0.96 | 0.98; 0.98; 0.97 | 0.97 |
| `25mbit` | **0.64**; 0.93; 0.96 | **0.71**; 0.95; 0.96 | 0.92; 0.98; 1.00 |
| `25mbit-100ms` | **0.70**; 0.91; 0.94 | **0.62**; 0.96; 0.98 | 0.96; 0.97; 0.98 |
| `100mbit` | **0.41**; **0.80**; **0.84** | **0.48**; **0.898**; 0.91 | 0.97; 0.96; 1.00 |
| `100mbit-100ms` | 1.04; **0.75**; **0.76** | **0.61**; 0.91; 0.93 | 0.95; 0.91; 0.96 |

Shared, `append` reached 0.92 and 0.94 at `25mbit`, **0.88** at `25mbit-100ms`, **0.83** at `100mbit`, and **0.86** and **0.70** at `100mbit-100ms`.

## Neighbors, dedicated

Without neighbors, the p99 of appends was already 360 to 1,240 ms in the first run and 40 to 170 ms in the second, against 13 to 20 ms in the third. No operation failed.

| `neighbors` | Append p99, times normal | Read p99, times normal | Large transfer, of its share |
| --- | --- | --- | --- |
| `stalled-readers` | 0.6; **3.1**; 1.1 | 1.0; **3.3**; 1.1 | **0.60**; **0.68**; 0.99 |
| `stalled-writers` | 2.0; **3.1**; 1.1 | 1.2; **3.1**; 1.0 | 1.18; **0.75**; 1.00 |
| `stalled-http-readers` | 0.7; 1.3; 1.1 | 1.0; 1.7; 1.3 | 1.61; **0.73**; 1.04 |
| `stalled-http-writers` | 0.9; **3.1**; 1.2 | 0.8; **2.4**; 1.2 | 0.96; 0.94; 1.00 |
| `slow-readers` | 0.9; **2.2**; 1.0 | 1.6; **2.2**; 1.0 | **0.46**; **0.66**; 0.98 |
| `slow-writers` | 1.6; **8.3**; 1.0 | **2.3**; **6.6**; 1.0 | 1.10; **0.79**; 1.00 |
| `slow-http-readers` | 1.8; **2.6**; 1.0 | 1.4; **2.4**; 1.0 | 1.43; 0.87; 0.99 |
| `slow-http-writers` | **3.1**; **3.2**; 1.0 | **4.6**; **2.6**; 1.0 | 1.41; **0.78**; 1.00 |
| `bulk-readers` | 1.4; 1.2; 1.5 | **3.2**; 1.7; 1.5 | 1.77; 1.18; 1.46 |
| `bulk-http-readers` | **2.04**; **3.1**; 1.5 | **2.4**; **3.1**; 1.5 | 1.82; 1.31; 1.36 |
| `bulk-writers` | **20,267; 811; 675 ms** | 1.3; **3.6**; **2.4** | 0.90; **0.58**; **0.62** |
| `bulk-http-writers` | **6,733; 3,026; 627 ms** | 1.4; **4.4**; 1.6 | 2.48; 1.72; 1.14 |

Shared, with 8 cases at once, the append ratios of stalled and slow neighbors ranged from 1.2 to **27**.

## Pauses and fail-over against b6cd9d4, dedicated

Both binaries ran all cases at once. No append failed.

| Case, in ms | b6cd9d4 | 7f9dd9e |
| --- | --- | --- |
| `pause-flapping every-5s --duration 26s`, p99.9 | 174; 32; 47 | 183; 33; 30 |
| `pause-flapping reads --duration 31s`, p99.9 | | **286**; 71; 71 |
| `failover kill-head`, gap | 137; 24; 36 | 118; 36; 28 |
| `failover kill-middle`, gap | 352; 36; 31 | 157; 38; 35 |
| `failover kill-tail`, gap | 34; 191; 212 | 61; 27; 22 |
| `failover silent-head`, gap | 5,144; 4,977; 4,847 | 5,112; 4,850; 4,867 |
| `failover kill-head-several-chains`, gap | 48; 12; 10 | 82; 8; 9 |
| `failover silent-head-several-chains`, gap | 55; 7; 7 | 39; 8; 10 |

## Designs, shared

The two workloads of [flow-control.md](flow-control.md#what-each-part-gains), three times each, 4 at once.

| Client and servers | Links: failed | Links: slowest, s | Links: copies, % | Pauses: p99.9, ms | Pauses: copies |
| --- | --- | --- | --- | --- | --- |
| b6cd9d4 | 49; 10; 39 | 30.8; 30.9; 31.7 | 18.3; 16.2; 15.5 | 137; 183; 206 | 1,153; 1,347; 1,317 |
| As built | 0 | 11.4; 13.8; 13.7 | 0.39; 0.48; 0.29 | 264; 302; 281 | 44; 47; 75 |
| Hedging off | 0 | 10.3; 11.7; 10.8 | 0; 0.002; 0 | 2,114; 2,107; 2,126 | 0 |

Hedging costs 1 to 3 s after a pause of all servers, and saves 1.8 s after a pause of one. **On this busy machine its p99.9 is 75 to 127 ms above that of b6cd9d4**, which
moves without evidence. With more cores it was 60 ms in one run, and `pause-flapping` above shows no difference.

## 100 of 1,000 servers killed

**There is no result for this commit.** In six runs on the dedicated VM, the script timed out once and failed five times before it printed the appends' figures; in the two with a
full trace, `files --json` had printed nothing after the kill. Those two opened 560 to 3,200 connections a second after the kill, and 300 and 830 before it, while the processors
waited 1,200 s for their host. [flow-control-results.md](flow-control-results.md#100-of-1000-servers-killed) has three runs of an earlier commit.

The 20-chain runs are attempt 15 in [scale.md](scale.md#20-chains-at-150000-appendss).
