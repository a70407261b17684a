# The figures after the work on backlogs and on the cost of an append

## Targets

Rows of one chain on loopback are medians of [the first series](#appends-at-0eab7197). The others are from the linked entries. The targets were set against earlier runs of v0.6, and this table has the runs beside the new code.

| Case | v0.6 | Now | Target | Result | What stands in the way |
| --- | --- | --- | --- | --- | --- |
| Full size, a cut of 10 s, 9,000 clients: cleared on 90% of the load machines | 25.8 s | 7.6, 9.6, 8.3 s at 0eab7197 | 8 s | **Missed** in two runs of three | [The slowest head and load machines](backlog-time.md#after-at-0eab7197) |
| The same with 20,000 clients | 53 s | 11.1, 11.4, 10.1 s | 8 s | **Missed** | The same, and [the client's wake-ups](client-cost.md#what-stands-in-the-way) |
| Full size, the mixed peak through pauses and a crash: p99.9 | 328 ms, on idle hosts | No result at 0eab7197 on busy hosts, and 2.2 s at about half of the load | 150 ms | **Missed** | [The heads' steal time](backlog-time.md#other-loads-and-faults) |
| `blobs-beside-ingest`: p99 of reads; of appends | 2,142; 1,775 ms | 643; 190 ms | 100; 50 ms | **Missed** | [The processors, and the start](read-cost.md#what-stands-in-the-way) |
| `9000-tls`: appends/s | 94,300 | 101,200 | 100,000 | Met in both undisturbed runs | |
| Its servers' CPU per append | 177 µs | 168 µs | 140 µs | **Missed** | [Sockets, TLS and the logs](connection-cost.md#what-stands-in-the-way) |
| `9000-half-load`: small appends' p99.9 | 109 ms | 39 ms | 50 ms | Met in both undisturbed runs. [Another series](head-cost.md#result) had 62 and 36 ms | |
| `4k`; `mixed`, against NATS | 1.33; 1.75 | 1.32; 1.79 | 2 | **Missed** | [The hops and the processors](head-cost.md#what-stands-in-the-way) |
| One chain on links of 250 MB/s, mixed | 213 MB/s earlier; 201 at the parent of the links' changes | 216 MB/s (211 to 223) with those changes (d4564447) | 240 | **Missed** | [Receipts queue behind batches](link-cost.md#why-the-link-was-idle) |
| A follower's longest lag behind a slow server | 0.55 to 4.8 s | 0.33 to 1.30 s at 4f228539, and once 1.78 s on a busy host | 1 s | **Missed** in one run of six | [The writer's own wait behind a slow tail](#slow-servers-and-ranges-at-4f228539) |

## Method

Each series ran on a new, otherwise idle VM with 32 AMD EPYC cores and 128 GiB, whose tmpfs had been filled and emptied once. Three rounds each ran v0.6 (0e7f4830) and then the new code, without a warm-up.
**Each build used its own `bench`.** The new client and generator [take 3 to 6 µs less per append](client-cost.md) on the processors that they share with the servers, so a rate's gain is not the servers' alone.

NATS JetStream 2.15.3 ran once per round, after v0.6's `mixed`: 512 clients for 6 s on tmpfs, after 1 s of warm-up, with `sync_interval: always`. No operation of any reported run failed or differed.

## Appends, at 0eab7197

These are cases of `benchmarks/main-figures.sh`. Cells list every run in order. **The host disturbed the third round**, from v0.6's `9000-tls` on, so most medians are the worse of two undisturbed runs.
That favors v0.6 in the first three cases, where only the new code was hit. In the first two rounds, the new code had 5 to 7% more at `4k`, 3 to 4% at `mixed`, and 7 to 8% at `9000-tls`.

| Case | 0e7f4830 | 0eab7197 | NATS |
| --- | --- | --- | --- |
| The processors waited for their host's, s | 32; 2; **906** | 5; 1; **812** | |
| `4k`, per second | 156,840; 169,508; 172,456 | 168,395; 177,596; 96,181 | 119,711; 127,125; 128,292 |
| Servers' CPU, µs | 71; 67; 66 | 68; 65; 62 | 153; 146; 145 |
| p99, ms | 7.7; 6.9; 6.8 | 6.0; 5.9; 10.6 | 10; 10; 10 |
| Peak memory, MiB | 247; 266; 274 | 258; 257; 181 | |
| `mixed`, per second | 110,927; 112,334; 113,427 | 114,503; 116,690; 63,492 | 64,479; 64,104; 63,941 |
| Servers' CPU, µs | 125; 124; 124 | 123; 122; 114 | 291; 307; 309 |
| p99, ms | 9.6; 9.7; 9.1 | 8.8; 8.7; 15.8 | 26; 24; 25 |
| Peak memory, MiB | 369; 386; 375 | 245; 242; 242 | |
| `8m-tls`, MB/s | 1,705; 1,747; 1,728 | 1,820; 1,751; 1,285 | |
| Servers' CPU, ms | 93; 93; 93 | 88; 92; 80 | |
| p99, ms | 177; 160; 178 | 136; 173; 199 | |
| Peak memory, MiB | 471; 476; 514 | 293; 269; 267 | |
| `9000-tls`, per second | 94,293; 97,672; 76,337 | 101,186; 105,919; 66,603 | |
| Servers' CPU, µs | 177; 176; 182 | 168; 162; 175 | |
| p99, ms | 152; 142; 207 | 130; 116; 198 | |
| Peak memory, MiB | 950; 924; 949 | 1,024; 1,017; 985 | |
| `9000-half-load`, small appends' p99.9, ms | 109; 61; 14,819 | 39; 31; 487 | |
| p50, ms | 2.9; 2.7; 7,160 | 2.7; 2.6; 10.2 | |
| Servers' CPU, µs | 248; 237; 266 | 231; 222; 210 | |
| Peak memory, MiB | 745; 757; 1,284 | 768; 753; 1,077 | |
| `blobs-beside-ingest`, reads' p99, ms | 2,142; 237; 15,688 | 643; 367; 3,232 | |
| Appends' p99, ms | 1,775; 320; 33,751 | 167; 190; 20,873 | |
| Servers' CPU, µs | 128; 127; 89 | 127; 128; 84 | |
| Peak memory, MiB | 775; 494; 797 | 515; 502; 683 | |

No median is over 10% worse than v0.6's. The closest is the memory of `9000-tls`, with 7%, and 10% in the second round. The reads of `blobs-beside-ingest` were slower than v0.6's in that round, so their gain is not established.

## The other cases, at e81777ba

**Only the third round has results.** I had set a timeout of 230 s per run, and printed the figures at its end. The first four runs exceeded it, while the processors waited 359 to 494 s each for their host's.
In the third round they waited 89 s with v0.6, and **220 s** with the new code. So these single runs neither show nor exclude a regression. A bold figure is at least 10% worse, and needs a quiet series.

| `main-figures.sh` | 0e7f4830 | e81777ba |
| --- | --- | --- |
| `4k-disk`: per second; p99, ms; µs; MiB | 53,323; 21; 82; 143 | 82,017; 11; 64; 152 |
| `one-client-disk`: p50; p99, ms | 1.45; 2.34 | 1.11; 1.81 |
| `4k-tls`: per second; p99, ms; µs; MiB | 124,149; 9.5; 94; 268 | **100,307**; **12.0**; 92; 254 |
| `mixed-tls`: MB/s; p99, ms; µs; MiB | 937; 16; 222; 466 | 1,055; 14; 207; 458 |
| `reads-tls`: per second; p99, ms; µs; MiB | 156,612; 5.1; 58; 360 | 166,301; 4.1; 59; 277 |
| `reads-pipelined-tls`: the same | 229,210; 15; 46; 320 | 258,686; 13; 45; 266 |
| `average-load-disk`: p50; p99, ms; µs; bytes per byte | 5.4; 9.7; 1,025; 1.32 | 5.9; 10.6; 1,096; 1.25 |
| `ranges-beside-ingest`: p99 of reads; of appends, ms; µs; MiB | 14; 20; 331; 469 | **31**; **36**; 335; 479 |

| `streams.sh`, with `GIGABYTES=4` for `4k` and `commands` | 0e7f4830 | e81777ba |
| --- | --- | --- |
| `8m`: MB/s; p99, ms | 2,362; 247 | **2,063**; 223 |
| `4k`: per second; p99, ms | 439,769; 35 | **384,490**; **42** |
| `commands`: `stream`; a scan; `cat`; into a pipe, MB/s | 1,560; 1,944; 1,818; 1,229 | 1,472; **1,646**; 1,754; **1,106** |
| `slow-head`: longest frame; longest lag, s | 0.43; 0.47 | 0.29; **1.78** |

An [earlier pair](follower-lag.md#at-full-load) of `8m` had 2,421 and 2,067 MB/s, which suggested a real loss. The next series refutes that. The writer's wait of 4.3 s behind a slow head is gone.

| Emulated hard disks: `diskbench -scale 0.125 -prefixes 56` | 0e7f4830 | e81777ba |
| --- | --- | --- |
| `-duration 10s ingest`, 7,500 appends/s: p50; p99, ms | 3.3; 14 | **4.0**; **319** |
| `-duration 4s readers`: its four measurements in order, MB/s | 221; 700; 695; 141 | 212; 806; 778; 131 |
| The readers' peak memory, MiB | 489 | 419 |

## Three of those again, at 4f228539

The streams ran with `GIGABYTES=8`. The undisturbed runs show no loss, except 4 to 5% for frames of 4 KiB.

| Case | 0e7f4830 | 4f228539 |
| --- | --- | --- |
| The processors waited for their host's, s | 1; 1; **168** | 2; **151**; 1 |
| A stream's `8m`, MB/s | 2,431; 2,445; 963 | 2,463; 2,599; 2,431 |
| A stream's `4k`, per second | 468,872; 469,864; 409,004 | 452,306; 320,698; 444,765 |
| `4k-tls`, per second | 142,142; 143,520; 140,341 | 145,898; 54,236; 143,938 |

## Slow servers and ranges, at 4f228539

| Case | 0e7f4830 | 4f228539 |
| --- | --- | --- |
| The processors waited for their host's, s | 26; 11; 5 | 55; 37; 32 |
| `slow-head`: longest frame, s | 0.29; 0.45; 0.44 | 0.37; 0.36; 0.29 |
| Longest lag | 4.79; 0.68; 0.55 | 0.47; 0.57; 0.33 |
| `slow-tail`: longest frame | 0.46; 0.43; 0.46 | **0.84; 1.06; 0.90** |
| Longest lag | 2.15; 1.46; 0.64 | 0.87; **1.30**; 0.93 |
| `ranges-beside-ingest`: p99 of appends, ms | 17; 13; 13 | **19; 17; 19** |
| Of reads | 15; 12; 12 | **18; 17; 16** |

A follower now adds at most 0.25 s to the writer's longest frame. What remains is that frame, which **takes twice as long as with v0.6 behind a slow tail** (slow-tail-1). Neither its cause nor its commit is known.
The p99 beside ranges is a third higher, but the new code also waited more for its host in every round. The hard disks' ingest kept its 7,500 appends/s in all six runs, and my filter cut off its latency.
