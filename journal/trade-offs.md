# Trade-offs of the data path, built both ways

The alternatives were prototypes, selected by the environment variables below. Their code was not kept.
They synced and verified like the product but did not handle failures. Figures are medians and
ranges of 3 alternating runs of 1 to 2 s, for one chain on disk, on an idle 32-core VM. CPU is the 3 servers' per operation.

## Writes, 512 connections

| Design | 4 KiB, thousands/s | CPU | Mixed, thousands/s | CPU |
| --- | --- | --- | --- | --- |
| **Direct I/O, one sync, one connection per link, goroutines** | 79.5 (76.6–79.9) | 64 µs | 47.4 (42.7–47.6) | 95 µs |
| Buffered I/O (`BUFFERED=1`) | 79.5 (75.1–80.3) | 67 µs | 43.6 (43.2–45.5) | 106 µs |
| Two syncs in flight beside the next write (`SYNCS=2`) | 78.5 (73.8–79.5) | 64 µs | 44.3 (40.6–44.4) | 96 µs |
| Three connections per link (`LINKS=3`) | | | 44.1 (44.0–46.7) | 104 µs |
| One epoll loop reads all connections (`LOOPS=1`) | 73.3 (72.9–76.9) | 56 µs | | |
| Ordinary system calls on sockets (`RAW=0`) | 81.9 (76.9–82.6) | 64 µs | | |

- **Buffered I/O** had looked far worse (43,000 against 62,000/s, and 20,000 against 40,000), probably because those VMs' memory
  was untouched, which penalizes the page cache. Direct I/O stays for 5 to 10% less CPU, and because appends evict nothing from the cache.
- **Several syncs** were expected to win, since each writer is 85% busy. They did not: probably the one virtual disk serves the
  three replicas in turn. Separate disks could give another answer.
- **Several connections** gain nothing on loopback, also on tmpfs (70,300 against 69,500/s, one run). A network that limits each
  flow was not measured.
- **The event loop** saves 12% of the CPU and loses 8% of the throughput, and a handler that waits would stop every connection.
  With 20 chains it gave 214,000 against 251,000/s (one run each).
- **`RawSyscall`** gains nothing under load. One client has a p50 of 1.14 ms (1.12–1.20) with it and 1.17 (1.17–1.27) without,
  at 9% less CPU. It was kept on an earlier single pair, 1.20 against 1.45 ms, which overstated the gain. It was later removed and put back: [system-calls.md](system-calls.md).

## A large blob, whole or in pieces

Pieces win: see [large-batches.md](large-batches.md).

## Stall timeout against duplicate copies

4 chains on tmpfs, 256 clients, 12,500 appends at 5,000/s, and one head paused for 1 s.

| Minimum timeout (`STALL`) | p99 | Copies without a receipt |
| --- | --- | --- |
| 25 ms | 27 ms (21–27) | 150 (142–162) |
| **100 ms** | 104 ms (103–104) | 193 (184–202) |
| 400 ms | 405 ms (405–406) | 575 (549–706) |

The guess that a longer timeout means fewer duplicates is wrong for a real pause: every append that is sent to the paused head
before the client notices is stored twice. The cost of 25 ms would be false alarms on a healthy chain, where one 8 MiB blob
takes 30 ms; this run had no such blobs and did not measure that. With 20 saturated chains, 2 s against 100 ms changed
nothing (254,000 against 258,000/s).

## Read confirmation (R7)

| Cached 4 KiB reads | With | Without (`NOCONFIRM=1`, unsafe) |
| --- | --- | --- |
| One client, p50 | 0.44 ms (0.43–0.45) | 0.23 ms (0.22–0.24) |
| 256 clients, thousands/s | 155 (146–159) | 211 (210–219) |
| Their CPU per read | 44 µs | 35 µs |

It costs one round trip, and a quarter of the peak rate. It stays, because a deposed tail could otherwise answer `unwritten` wrongly.
