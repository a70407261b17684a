# Scenarios for overload, pauses and slow links

## Problem

The first measurements of overload were scripts that needed `tc`, a network namespace and an idle machine, and checked no history.
A change of the flow control needed a run of about a minute that means the same on a busy machine.

## Design

Each scenario makes the capacity small, lets one limit set it, and measures it in the run with a closed loop of pinned appends.

| Limit | Mechanism | Capacity, 4 KiB appends/s |
| --- | --- | --- |
| Links | The fault proxy: 10 Mbit/s from the clients to each server of 6 chains | 1,745 to 1,807 |
| CPU | A cgroup: 1 ms in every 10 ms for each server of 3 chains | 11,300 to 12,200 |
| Disks | A cgroup: 4 MB/s to each server's loop device, 3 chains | 2,757 to 2,797 |

These ranges held at load averages of 70 to 240 on 32 cores. Copies without a receipt are the stored blobs minus the receipts.
A surge counts as a fault until its last append has returned, since a backlog in the clients is still offered load.
`overloaded` is no longer exempt from P5 after that.

The proxy's links are a model. Connections take turns, as with fair queueing, and no packet is lost. Its sockets have an MSS of
1,448 bytes and a 32 KiB receive buffer; with loopback's defaults a sender would see megabytes of false progress.

## Wrong guesses

- **Four appends in flight per client saturate any limit.** Under the CPU limit they gave 5,400/s, and the cluster then took "150%"
  without a backlog. Deep queues make larger batches: 48 in flight give 11,700/s. Without a backlog a server is less efficient, so
  90% of that figure already needs queues.
- **A download is a slow reader.** Its read-ahead starts at 384 KiB, so 200 stalled downloads harmed nobody. The neighbors now ask for 4 MiB at once.
- **The proxies are neutral.** The first runs on limited links had about 30 epoch changes, and their repetitions none. The likely cause is that reconnecting
  clients took the harness's descriptors, which breaks the servers' links. A run now fails if that happens.
- **A backlog drains at the link's rate.** During a pause the link fills the servers' socket buffers, so with many connections the
  drain can be many times the spare capacity.
- **Latency is normal once the surge's last append has returned.** The base load had a third of the clients and half of the capacity. Fair
  scheduling gave it a backlog of its own, which took over 7 s to drain. It now has two thirds of the clients; the baseline below had a third.
- **The history's check of P5 fits every pause.** It allows an append 2 s once a fault is 15 s old. After a pause of 4 s, a backlog that drains
  on target still takes 2.4 s. In those cases the backlog now counts as a fault, and each append has 15 s. The baseline was checked without that.
- **Five seconds on a new cluster measure the capacity.** The servers scrub from their tenth second on (7% of the CPU limit), and write an index for each
  segment (3%). The measurement now lasts 20 s under a CPU limit, and runs beside the recorded workload. That did not close the gap to an open loop.
- **An idle machine has one speed.** On a new virtual machine the CPU capacity was 4,500/s, and 11,000 to 12,300 once its memory had been touched.

## Baseline

One run each, on the commit "Add scenarios for overload, slow links and noisy neighbors", before the flow control and the admission
were replaced. The machine was busy, and the CPU rows also starved the load generator.

| `pause-all` | Failed | Slowest, s | Drain, of spare | Copies without a receipt | Peak MiB | P5 |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| `links-2s` | 0 | 7.7 | 0.74 | 7.3% | 90 | broken |
| `links-4s` | 0 | 23.0 | 0.20 | 11% | 128 | broken |
| `cpu-2s` | 8,611 | 30.6 | grows | 28% | 448 | broken |
| `cpu-4s` | 242,760 | 44.7 | grows | 54% | 457 | broken |
| `disks-2s` | 470 | 30.4 | grows | 67% | 424 | broken |
| `disks-4s` | 3,700 | 30.4 | grows | 45% | 424 | broken |

| `surge` | Goodput, of capacity | Normal latency after, s | Failed | Copies without a receipt | Peak MiB |
| --- | ---: | ---: | ---: | ---: | ---: |
| `links-100` | 0.98 | 0 | 0 | 0.28% | 85 |
| `links-150` | 1.01 | 1 | 0 | 0.56% | 106 |
| `links-300` | 0.80 | over 8 | 52,976 | 47% | 145 |
| `links-300-full` | 0.74 | over 8 | 41,758 | 87% | 144 |
| `cpu-100` | 0.49 | over 8 | 961,830 | 165% | 472 |
| `cpu-150` | 0.20 | over 8 | 1,403,779 | 252% | 478 |
| `cpu-300-full` | 0.69 | over 8 | 1,845,584 | 185% | 501 |
| `disks-100` | 0.96 | 0 | 0 | 2.4% | 135 |
| `disks-150` | 0.63 | over 8 | 12,174 | 76% | 339 |
| `disks-300` | 0.42 | over 8 | 178,224 | 313% | 448 |
| `disks-300-full` | 0.75 | over 8 | 78,374 | 129% | 447 |

`duplicates` gave 0.15% without faults, and 58% for the backlog of 20,000 clients, with 649 MiB.

| `slow-link`: of curl's rate (bytes sent per byte) | `append` | `put` | `get` | `cat` | HTTP, the slowest |
| --- | --- | --- | --- | --- | --- |
| `1mbit` | fails | fails | fails | fails | 1.00 |
| `8mbit-100ms` | fails (3.5) | fails | fails | fails | 0.99 |
| `25mbit` | 0.50 (1.9) | fails | 0.95 (1.05) | 1.00 | 0.96 |
| `100mbit` | 0.51 (1.7) | 0.51 (2.0) | 0.99 | 0.99 | 0.83 |
| `100mbit-100ms` | 0.58 (1.8) | 0.50 (2.0) | 0.97 | 0.96 | 0.94 |

| `neighbors` | Append p99, times normal | Read p99, times normal | Large transfer, of its fair share |
| --- | ---: | ---: | ---: |
| `stalled-readers` | 1.8 | 2.7 | 1.05 |
| `slow-readers` | 1.0 | 735 | 0.04 |
| `slow-writers` | 0.7 | 0.7 | 0.51 |
| `bulk-readers` | 2.5 | 3.4 | 1.11 |
| `bulk-writers` | A small append failed after 30 s | | |
| `bulk-http-writers` | 227 | 1.2 | 1.19 |

The other six cases met their targets. In `pause-flapping reads`, p99.9 was 1,998 ms.

## With the first version of the flow control and the admission

Three runs on an idle 32-core machine, with up to nine cases side by side. No append failed, copies without a receipt stayed below 0.7%,
and no server exceeded 394 MiB. Misses are bold.

| Case | Result |
| --- | --- |
| `pause-all links-2s`, `links-4s` | The slowest append 2.3 and 4.2 s |
| `pause-all disks-2s` | The slowest 6.2 s; drain **0.67** to 0.81 |
| `pause-all disks-4s`, observed for 30 s | The slowest 10.8, 14.8 and **27.9** s; drain **0.74** to 0.93 |
| `pause-all cpu-2s`, `cpu-4s` | The slowest up to 11.5 and **23.3** s; drain **-0.66 to 0.15**, with P5 broken. One run measured a capacity of only 4,400/s, and drained |
| `surge links-300`, `disks-300`, `disks-300-full`, for 8 s | Goodput 0.95 to 0.99 |
| `surge links-300-full`, for 8 s | Goodput **0.94** |
| `surge cpu-300`, for 8 s | **Not finished after 85 s** |
| `slow-link`, 8 to 100 Mbit/s | `put`, `get` and `cat` at 0.95 or more. One blob of 8 MiB at 100 Mbit/s: `append` **0.76 to 0.87**, HTTP 0.898 to 0.93 |

## Pauses, surges and copies

Three runs each on the commit "Wake a long-queued write less often", on an idle 32-core machine with 9 to 12 cases side by side. Misses are bold.

| CPU limit, memory touched first (11,000 to 12,300/s) | Failed | Slowest, s | Drain, of spare | Copies, % | P5 |
| --- | --- | --- | --- | --- | --- |
| `pause-all cpu-2s` | 0 | 7.2, 12.7, **17.6** | **-0.14, -0.36, -1.73** | up to 0.04 | **broken in 3** |
| `pause-all cpu-4s`, observed for 22 s | 0 | **22.5, 23.5, 23.8** | **-1.39, -1.84, -2.68** | up to 0.45 | **broken in 3** |
| On new memory (4,500/s): `cpu-2s` | 0 | 4.3, 5.8, 6.2 | 1.2 to 3.1 | up to 0.02 | **one late append in 1** |
| On new memory: `cpu-4s` | 0 | 7.4, 8.7, 10.4 | 2.1 | up to 0.02 | held |

| `surge` for 5 s, memory touched first | Goodput | Failed | Last append after the surge, s | History |
| --- | --- | --- | --- | --- |
| `cpu-100` | **0.70, 0.77, 0.81** | 0 | 2.2 to 2.8 | passed |
| `cpu-150` | **0.65, 0.70, 0.74** | 0 | 6.8 to 7.2 | **violations in 2** |
| `cpu-300`, `cpu-300-full` | **Not finished after 110 s** | | | |

On new memory, one run of all six CPU surges of 6 s had a goodput of 0.86 to 1.04. Two more measured 8,800/s and then got half of it, probably because they
outgrew the touched memory: goodput 0.28 to 0.47, violations in `cpu-100`, 4,581 failed appends in one `cpu-150`, and no end at 300%.

| `duplicates backlog`, 20,000 clients | Failed | Slowest, s | Copies, % | Epoch changes | Peak MiB |
| --- | --- | --- | --- | --- | --- |
| Alone on the machine | 0 | 1.2, 1.4, 1.9 | 0.56, 0.84, **1.16** | 0 | 405 |

`duplicates no-faults` had 0.003, 0.004 and 0.007% copies on a saturated machine. There, at load averages of 260 to 340, most link and disk cases failed:
goodput down to 0.07, up to 88,000 failed appends, and up to 52 epoch changes behind the proxies, which share the load generator's process.

The link and disk cases have no runs on an idle machine. These are single runs, during which the load average rose from 77 to 257. No append failed, and no epoch changed.

| Case | Result |
| --- | --- |
| `pause-all links-2s`, `links-4s`, observed for 18 s | The slowest 4.2 and 8.7 s; drain 2.8 and 1.8 |
| `pause-all disks-2s` | The slowest 5.2 s; drain **0.79**; **two appends broke P5** |
| `pause-all disks-4s` | The slowest 9.0 s; drain 0.88 |
| `surge links-300-full`, `disks-300-full`, for 5 s | Goodput **0.87** and **0.94**, or 0.99 and 1.00 until the last append, 21 s later |

## What the overload seeds of the simulation found

| Finding | Fix |
| --- | --- |
| On a 10 Mbit/s link between servers, the copy before an epoch change restarted forever: a 4 MiB chunk had 3 s | A fetch times out only when no bytes arrive |
| A batch with a different damaged block on each member was never merged, if one member had indexed it and two had not | A restore also fetches the copies that a peer has not indexed |
| A small blocked write kept a stalled client's responses in their pool. Only simulated connections took that path | The path was removed |
