# The speed targets that were missed

## Conclusion

The new data path misses every target. It lowers the CPU per append at the average load by about 60%, and helps on slow links. At saturation on one machine it is no faster than
b6cd9d4, and with 20 chains its median is up to 2% lower, its mixed p99 over twice as high. The designs are in [log-reuse.md](log-reuse.md), [run-to-completion.md](run-to-completion.md),
[direct-offsets.md](direct-offsets.md), [striped-links.md](striped-links.md), [zero-copy.md](zero-copy.md) and [batching.md](batching.md).

These are three alternating runs of `suite.sh` at commit `f3c93b1`, on two 32-core VMs. In runs marked \*, the host withheld 250 to 380 s of CPU time, so only the third
disk runs compare directly. The 40 s runs were on the second VM, without a peer or b6cd9d4. Cold reads have no 40 s run, and b6cd9d4 has no run with TLS.

| Work | Now | For 40 s | b6cd9d4 | Peer | Target |
| --- | --- | --- | --- | --- | --- |
| 4 KiB on disk, thousands/s | 52.7\*, 67.9, 79.4 | 49.1 | 76.7\*, 26.6\*, 81.2 | NATS 17.1\*, 21.7\*, 35.4; `fio` 1,037\*, 1,107, 1,576 MB/s | 4 times, or 90% of a third |
| Mixed on disk, thousands/s | 42.1\*, 45.3, 44.7 | | 12.3\*, 36.3\*, 48.6 | | |
| Mixed on tmpfs, thousands/s | 68.3, 73.1, 74.1 | | 61.0, 73.0, 72.6 | NATS 60.8, 61.2, 61.4 | 2 times |
| One client, p50, ms | 1.31\*, 0.95, 1.26 | 0.71 | 3.49\*, 1.39\*, 1.06 | SeaweedFS 1.67\*, 1.60\*, 1.34 | 0.6 |
| CPU, 4 KiB, µs | 74\*, 75, 67 | 59 | 71\*, 91\*, 67 | NATS 234\*, 222\*, 172 | 40 |
| CPU, mixed, µs | 101\*, 97, 93 | | 152\*, 111\*, 98 | | 60 |
| CPU at 7,100/s on 20 chains, µs | 1,186\*, 667, 788 | 580 | 1,066\*, 1,184\*, 1,684 | | 500 |
| Its p99, ms | 3,099\*, 11.0, 16.0 | 50 | 400\*, 195\*, 13.5 | | No worse |
| 20 chains, 4 KiB, thousands/s | 217, 236, 237; TLS 165, 187, 182 | | 217, 239, 259 | | 350 |
| 20 chains, mixed, GB/s | 1.42, 1.72, 1.72; TLS 1.05, 1.23, 1.17 | | 1.74, 1.75, 1.96 | | 2.5 |
| Its p99 without TLS, ms | 595, 827, 911 | | 375, 374, 322 | | |
| Cold 4 KiB reads, thousands/s | 17.4\*, 88.6, 84.3 | | 27.9\*, 61.4\*, 73.4 | `fio` 94\*, 180, 137 | 80% |

| Miss | Bottleneck |
| --- | --- |
| 4 KiB: 2.2 times NATS, 62 to 75% of a third of `fio` | 512 clients divided by 6 ms, spread over [eight stages](#where-a-4-kib-append-waits). Over 40 s, [the disk slows](#the-disks-sustained-rate) |
| Mixed on tmpfs: 1.2 times | The same closed loop: each batch is copied, sent, verified and written in sequence |
| One client: 0.71 to 1.26 ms | A sync of three writers on one device, and five wake-ups of other processes |
| CPU at saturation | One socket read and one receipt per independent client, in a flat profile |
| CPU at the average load: 580 to 788 µs | 13 wake-ups per batch. Fewer batches need a wait above 5 ms. The p99 of 50 ms was not investigated; zeros raise the device's bytes 2.5 times |
| 20 chains: 67 to 69% of the targets | Clients and servers share 32 cores. The higher mixed p99 was not investigated |
| Cold reads: 49 to 61% | 120 µs of CPU per read in the tail; see [cold-reads.md](cold-reads.md) |

## Separate machines

Three sets of 4-core machines, with TLS for chainstore only, 450 connections, and three alternating runs of 2 to 6 s. The relay is `socat` twice and `iperf3` with 16 connections.
The first set is at commit `5fbb808`, and the others at `20839f1`, which has the same replication code. The second is the third with another head.

| | | Now | b6cd9d4 | NATS |
| --- | --- | --- | --- | --- |
| A slow tail. Relay: 111, 99, 101 MB/s | 4 KiB, thousands/s | 17.4, 16.8, 16.6 | 11.9, 13.7, 12.1 | 17.1, 16.2, 16.4 |
| | Mixed, MB/s | 88, 88, 79 | 56, 54, 53 | 114, 115, 109 |
| | Its p99, ms | 149, 113, 179 | 226, 281, 226 | 184, 146, 152 |
| | One client, p50, ms | 7.7, 8.1, 8.7 | 8.1, 9.3, 9.4 | 7.7, 9.1, 8.4 |
| No slow link. Relay: 204, 221, 263 | 4 KiB | 20.3, 21.2, 22.4 | 18.7, 17.6, 21.1 | 20.6, 20.5, 19.7 |
| | Mixed | 140, 143, 162 | 126, 155, 166 | 140, 144, 152 |
| | Its p99 | 112, 80, 113 | 87, 81, 71 | 135, 111, 95 |
| | One client | 7.8, 6.8, 6.8 | 9.2, 8.0, 7.3 | 7.2, 6.3, 7.1 |
| An unsteady head. Relay: 12, 22, 90 | 4 KiB | 16.7, 3.9, 6.3 | 9.5, 2.6, 3.8 | 16.3, 12.4, 11.2 |
| | Mixed | 14, 25, 65 | 6, 15, 39 | 75, 94, 70 |
| | Its p99 | 640, 452, 187 | 1,304, 699, 392 | 834, 443, 243 |
| | One client | 21.5, 16.0, 14.3 | 22.5, 20.1, 15.4 | 8.2, 7.7, 14.6 |

All three targets are missed. The [stripes](striped-links.md) gain 20 to 120% where a link is slow. Where none is, they gain nothing, and the mixed p99 is up to 60% worse.

- **4 KiB, 1.5 times NATS or 90% of the relay:** 1.0 times, and 35 to 70%. Both systems reach the same rate, and the head is a third idle. The likely limit is the tunnel's
  rate of small packets, since each append is a request and a receipt on its own connection. That was not proven.
- **Mixed, ahead of NATS:** 0.7 to 1.0 times in the steady sets. With the slow tail it is 79 to 89% of the relay. Every byte crosses the slowest link, whereas NATS commits without its slowest server.
- **One client, 25% less:** 4 to 21% less. [Five hops instead of six](direct-offsets.md) allow 17%.

## Before the new data path

The rest of this file predates it. [baseline.md](baseline.md) has the figures, and [trade-offs.md](trade-offs.md) the larger attempts. The attempts here are single
2 to 5 s runs with the switches of prototypes that were not kept; equal settings differ by about 5% on one VM. The bare
reference chain, which has no index or epochs, misses the same one-chain targets. The rooflines and profiles predate
[huge pages](huge-pages.md), which took the mixed profile past its target.

## 4 KiB at 3 times the peer, and mixed at 90% of the device

Roofline: 1,530 MB/s over 3 replicas is 120,000 appends/s of 4 KiB, or 39,000 mixed. But 512 closed-loop clients give
512 / latency, so 92,000/s needs 5.6 ms. A write with its sync takes 1.4 ms per 500 KB on the shared disk, an append also waits for
the previous one on the slowest of 3 members, and the pipeline takes 4.4 ms even on tmpfs (111,000/s). With 1,024 clients the
disk gave 94,900/s at a p99 of 19.6 ms. Mixed did not rise with 2,048 clients (531 MB/s, beside 554 for 1 MiB), so there the device is the limit.

| Attempt, 4 KiB; the default gave 74,000 to 80,000/s | Thousands/s |
| --- | --- |
| 2, 4, 16 processors per server instead of 8 | 52, 74, 74 |
| No wait for a fuller batch; the same with depth 8 | 75, 75 |
| Batches of 512 KiB; of 128 KiB with 2 syncs | 73, 70 |
| 8 receipts per task, and batches sent without a task switch | 74 |

Syncing at most 1 MiB at a time lowered mixed from 42,100 to 37,700/s.

### Where a 4 KiB append waits

Timestamps on every batch, at 80,000/s and a latency of 6.2 ms:

| Stage | ms |
| --- | --- |
| The client, its sockets and the head's reader | 0.9 |
| Waiting for a batch to fill, and building it | 0.5 |
| Two hops | 0.95 |
| Waiting for the tail's previous write | 0.8 |
| The tail's write, sync and index | 1.7 |
| Waiting for the slowest member's durable offset | 0.5 |
| The watermark's two hops back | 0.3 |
| Sending the receipts | 0.5 |

No stage is over 30%, and each hand-over between threads costs 50 to 100 µs in this VM. Further attempts, as medians and ranges of 3
alternating runs, in thousands/s:

| Attempt | 4 KiB on disk | Mixed on tmpfs |
| --- | --- | --- |
| Reno on the chain's links. The guess was that the default, BBR, paces the bursts | 86.4 (80.8–93.1) against 86.3 (75.2–91.9) | 74.3 (60.6–74.8) against 70.5 (64.0–71.4) |
| The default, for the next five rows | 81.5 (75.1–87.4) | 69.4 (67.3–74.2) |
| Durable offsets pass the queued batches, behind which they wait about 0.7 ms on tmpfs | 84.5 (78.5–89.9) | 69.4 (67.2–70.6) |
| 12 processors (on tmpfs, with the previous row's change) | 79.7 (78.0–92.6) | 67.0 (66.2–69.0) |
| Both, and 12 receipts per task | 75.7 (72.4–93.2) | |
| Batches of 160 KiB | 80.9 (78.4–92.3) | |
| `fallocate` ahead of the writes | 83.5 (82.5–94.8) | |

All are within the noise, and none was kept. Not built: a separate connection for offsets, and `vmsplice` for the links, which TLS could not use.

## CPU per append

Profile at 4 KiB, taken on a shared machine. The head has two thirds of the samples: receipts 31%, reading requests 14%, the
scheduler 15%, admission 9%, writing and indexing 7%, building batches 5%, the runtime's monitor 5%, forwarding 5%, checksums 1.5%.
The middle member: socket writes 21%, disk calls 18%, the index 12%, decoding 12%, the monitor 11%, the scheduler 10%.

Roofline: one `sendmsg` and one `recvfrom` per append, which independent clients force, cost about 20 µs in this VM. Pipelined
clients share them and reach 43 to 56 µs. A batch costs about 1.5 ms in wake-ups at most, which is up to 24 µs for each of its 62 appends.
Attempts: 4 processors 59 µs, 2 processors 57 µs, the event loop 56 µs, each at lower throughput; `GOGC=1000` nothing.

## Mixed on tmpfs

Roofline: one thread writes tmpfs at 2.2 GB/s, or 165,000 appends/s. The servers use only 7.5 cores, so the closed loop's latency is
the limit: each batch is copied into, sent, received and verified twice, and written, in sequence. Profile of the servers: copies 20%,
wake-ups and context switches 18%, checksums 7%. Against 67,200/s: 16 processors 63,000, batches of 128 KiB 68,800, of 512 KiB 56,400,
depth 8 without a wait 67,000, batches sent without a task switch 58,000, two client processes 66,600.

## One client

Roofline: `fio` with 3 writers takes 0.5 ms per synced 4 KiB, and 6 wake-ups of another process take about 0.1 ms each. That is 1.1 ms,
which is what both chainstore and the reference get at best. Polling the links for 1 ms before sleeping (`SPIN=1000`) made it 2.8 ms,
probably because the polling goroutine keeps the processor on which it has just made the writer runnable. Two processors changed
nothing. Halving it needs fewer hops than a chain has.

Of 1.15 ms, the three concurrent writes and syncs take 0.55, the hops down 0.2, the offsets 0.2, and the client's round trip 0.2. A bare loop takes
530 µs for such a write, 430 after `fallocate` and 281 on blocks that were written before. In the product `fallocate` gave 1.06 against 1.12 ms,
within the noise. Writing zeros ahead would give about 0.9 ms at best. It was not built: it doubles the bytes written, and recovery relies on
a segment's size.

## 20 chains

One client process had left the machine half idle. With three, 2% is idle: the clients take 13.5 cores, or 54 µs per append, and the servers
70 µs. So 32 cores give 258,000/s, and 300,000 needs 107 µs in total. The profile is flat: system calls 45%, of which socket writes are 27 points
and reads 10, and no function has more than 5.4%. Against 258,000/s: a wait of 10 ms with 3 processors 259,000. In shorter runs, against
220,000/s: 10 ms 244,000, and 20 ms with 4 processors 239,000. A longer wait was not adopted, since it adds latency at moderate load.

## Cold reads

See [cold-reads.md](cold-reads.md).

## The disk's sustained rate

Every earlier disk figure came from a run of a few seconds, which was a mistake. `fio` alone (2 direct writers of 1 MiB with 4 requests in flight each, 30 GB) wrote 1.7 to 2.5 GB/s
for 13 to 16 GB, and then about 490 MB/s for 25 to 38 s. That happened in 4 of 4 runs, on new and on overwritten blocks, so the cause is outside the VM. An earlier
test with one writer at 840 MB/s had missed it.

In a slow period the roofline is 163 MB/s of payload. 40 s of mixed appends gave 268, 210 and 259 MB/s, against a third of `fio`'s 260, 335 and 349. Both means depend on how much of the run
is slow, and the host took CPU time from that VM. Nothing was tried.

## Repair

[repair.md](repair.md) has the design. All runs here are `repair steady --deficit 10GB` on idle VMs, with the live p99 and the repair rate printed every second.

### The miss on tmpfs was not a regression

| Alternating runs | MB/s | Live p99, ms | Live p99 / without repair |
| --- | --- | --- | --- |
| `cf6c063`, the first run in a new VM | 146 | 29 | 0.98 |
| `cf6c063` | 832, 843, 811 | 9.6, 9.5, 10.0 | 1.09, 1.04, 1.08 |
| `a5cb7d7` | 831, 805, 807, 839 | 9.6, 9.7, 9.5, 9.1 | 1.30, 1.20, 1.23, 1.15 |
| `a5cb7d7` without the pacer's latency limit, on another VM | 856 | 8.9 | 1.19 |

The first row shows the cost of memory that the VM touches for the first time, which probably explains the earlier 545 MB/s. The ratio rose because the p99 without repair fell from 9 to 8 ms.

The pacer is not the limit on tmpfs. After 3 s of probation at 256 MiB/s, the one task that verifies and writes runs at 1.0 GB/s. The reference copy reaches 5.5 GB/s with 4 threads,
into pages that it allocates before timing. Parallel writers were not built.

### On disk, the slow periods decide the p99

Three runs gave ratios of 18, 78 and 6.2. Each had a slow period, in which the device wrote about 370 MB/s beside the reads, 330 of them for the live load. Before and after it, repair mostly ran at
470 to 870 MB/s with a p99 of 8 to 16 ms. During it, repair was near its floor and the p99 was 26 to 690 ms. With the restart delayed by 12 s, one run had a p99 of 17 to 42 ms for 8 s before any repair.
The spare bandwidth is measured with 1 GiB, so it is the disk's burst rate.

### Copied bytes under saturation

One `repair saturated` run copied 1.03 times the missing bytes, against a limit of 1.02. Six runs with every transfer logged gave 1.000 four times, 1.001 and 1.012. In the last,
concurrent calls of `Repairer.Fill` fetched the same batch up to 22 times just after the admission, and those 18.5 MB were the whole excess. Each retried append requests its own fill,
and nothing merges them. That costs a batch per retried append and epoch change, whatever the deficit. Merging the calls was not built.
