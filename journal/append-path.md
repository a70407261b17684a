# The append path above the storage

## Problem

On a quiet 32-core machine one chain took 88,000 appends/s of 4 KiB with 19 cores idle, and 43,000 mixed ones with TLS. So with 512 clients the limit was latency, and with 9,000 it was the
head's serial stages and its 8 processors. [Lanes](lanes.md) have their own file.

Figures marked "quiet" are runs of 2 s on a 32-core VM that did nothing else, on tmpfs. Those marked "shared" are from 8 cores of a busy machine, where equal settings differ by 20%,
so only shares of a profile count. CPU is that of the three servers per append.

## What each change gains

| Change | Gain by itself |
| --- | --- |
| A batch starts with an eighth of the uncommitted writes, at least 24 | Quiet, 4 KiB: 138,000, 136,000, 139,000 to 141,000, 135,000, 143,000/s |
| 12 receipts per task instead of 24 | Quiet, with 8: 141,000, 135,000, 143,000 to 136,000, 147,000, 149,000/s, at equal CPU |
| A pipelined connection borrows 64 KiB for its reads | Shared: the head's 15.7 µs fell to 13.3 |
| The lookup of a key or a name gets its stack at once | Shared: growing it was 20% of the head's CPU for keyed appends |
| Reads end with each large TLS record | Shared, 9,000 connections: the head's peak fell from 1,108 to 824 MiB |
| 96 MiB for small requests instead of 64 | Shared, 9,000 connections: waiting for the pool was 6% of the head's CPU, and is gone |
