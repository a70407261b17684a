# Measuring the cost of TLS

Both series alternate TCP and TLS three times on one chain on tmpfs, on a 32-core machine shared with other builds and
tests. CPU is the three servers' total per append.

| Series | Load average | 4k TCP | 4k TLS | 8m TCP | 8m TLS |
| --- | --- | --- | --- | --- | --- |
| 1, appends/s | 23 to 137 | 19,812 / 21,216 / 10,912 | 18,479 / 13,983 / 10,241 | 69 / 20 / 21 | 64 / 22 / 30 |
| 1, CPU | | 151 / 87 / 144 µs | 186 / 120 / 164 µs | 57 / 131 / 121 ms | 71 / 130 / 75 ms |
| 2, appends/s | 48 to 72 | 32,023 / 28,218 / 29,990 | 26,930 / 19,839 / 26,270 | 117 / 95 / 123 | 64 / 69 / 73 |
| 2, CPU | | 89 / 85 / 79 µs | 113 / 116 / 108 µs | 39 / 42 / 39 ms | 67 / 68 / 67 ms |

In series 1 the other load changed more than TLS did, and twice TLS looks faster. Series 2 had steady load and is the
one that docs/security.md first had. It is consistent with itself: the client's extra 5.7 ms per 8 MiB for one encryption and the
servers' extra 28 ms for three decryptions and two encryptions are both 1.5 GB/s. docs/performance.md has later figures from an idle machine.

## One system call for many records

`crypto/tls` writes each 16 KiB record with its own blocking call. So a batch took 17 calls, and since a write could block, each receipt
needed its own goroutine. The connection now encrypts into memory and flushes 128 KiB at a time, or tries the write without blocking.
Medians of 3 alternating runs, one chain on tmpfs, on an idle VM, with a prototype that was not kept:

| | Before | After |
| --- | --- | --- |
| 4 KiB, 256 connections, thousands/s | 57.2 (54.1–58.3) | 65.3 (62.6–66.5) |
| Its CPU per append | 99 µs | 89 µs |
| 8 MiB, 8 connections, p50 | 93.4 ms | 84.9 ms |
| Its CPU per append | 68 ms | 60 ms |

Reads still take a call per record or two. A larger read buffer for each connection would not fit the memory bound at 20,000 connections.
