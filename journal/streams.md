# Streams

**Problem.** An instrument got order or speed, never both: sequential appends gave 700/s from Python, and 16 threads returned 3,381 of 4,000 frames
out of order. A frame of 2304 x 2304 x 2 bytes did not fit into a blob, and an outage of 30 s ended the upload.

## Where a part's fields go

| Option | Result |
| --- | --- |
| Two flag bits and a varint in the record | Rejected. The batch, the index run and the pack would each need a new version, and 2f5e6884 takes an unknown flag for a corrupt batch |
| A header in the payload | Rejected. A reader would read every part to order it, and a receipt would not cover exactly the frame |
| The record's attributes (chosen) | Every release stores, replicates, indexes, packs and lists them for any kind of record. Only a head refused them for an append. No file of `storage` changed |

An older reader must get an error. A new tail refuses the listing, but an old tail would answer it. Checking the members of the current epoch is not enough,
since an old server can return and become the tail. Another form of file name would make the old client fail by itself, but old tails could then not serve new readers.
So heads wait for the map's format. The cost is that streams start only after `admin finish-upgrade`.

## Small frames share a part

The first design had one append per frame. One client reaches about 200,000 of those per second at best, which is the target without any margin, and 10 million frames would
be 10 million index entries to list and sort. So a part holds either a piece of one frame or many whole frames, whose lengths are runs in its attributes. The payload stays the plain bytes,
so a frame's receipt is an ordinary range with its own checksum. Empty frames came for free.

A frame is sent at once while fewer than 8 parts are in flight. Otherwise it waits for a receipt or a full part of 1 MiB, so there is no timer. 13 runs fit into the
128 bytes of attributes. Frames that all differ in length therefore get 13 to a part, and equal ones up to 65,536.

## The reader

The assembler follows the existing merger, which already orders writers and spills to temporary files. It passes every copy of a part, so that the assembler can compare them
and a position can cover them. A follower's parts of a known writer bypass the merger, which saves its second scan.

A position was meant to hold each writer's next number. A time range can skip frames, and times are not monotonic in a writer's order, so a later read with that position would have lost them.
It holds a set of numbers instead, which is one range for a reader that skips nothing. It also holds the byte ranges of the parts, which a resumed reader does not list again.

A late copy is compared with the last 16,384 parts. Comparing with all would need a table on disk with three system calls per part, or a listing of the whole prefix after every restart of a spool.

Wrong guesses:

- `cat` wrote a large frame piece by piece, and a signal ended it between two pieces with exit code 0. A model acting as a tester found that within minutes. It now finishes the frame, and fetches one of up to 256 MiB before its first byte.
- Unexported fields in `Blob` made `cmp.Diff` panic in an existing test.

## The spool

Parts go from memory to the spool, and are read back to be sent. Keeping them in memory too would save a copy, but an outage and a frame above the window need the second path anyway.

- Package `filesystem` exists only on Linux, and instruments run Windows, so the spool has a small interface of its own.
- After a failed sync, the writer first truncated the file. The test that fails every operation from some step on showed that the truncation can fail too. The next writer then found the frames in
  the page cache, synced nothing, and sent them, and a power loss left a hole. Recovery now writes the unconfirmed end again before it syncs.
- Each part states how much of its segment was synced. Without that, damage in the middle would pass for a torn end, and drop frames silently.
- A new writer's first part waits for the receipts of its predecessor. Naming the predecessor then also proves a loss at its end.

## Speed

[A later count](large-blobs.md) corrects this roofline, which took virtual cores for whole ones.

The roofline uses the prototype's costs on an idle core, in ns per byte: AES-GCM 0.18 on each side, a TCP hop 0.28, an uncached copy 0.16, an append to tmpfs 0.49, and CRC-64 0.016.

| Resource | ns per byte | Limit |
| --- | --- | --- |
| All processes: 3 hops with TLS, 3 writes, 2 copies | 3.8 | 8.4 GB/s on 32 cores |
| The caller's copy into the window, in one task | 0.16 | 6 GB/s |
| One connection's receiver: kernel copy, decryption, copy, checksum | 0.5 | 2 GB/s per chain |
| A pipe, whose two copies hold one lock | 0.5 to 0.7 | 1.4 to 2 GB/s |

Each change alone, on 3 cores of a shared machine, in three alternating runs:

| Change | Before, GB/s | After, GB/s |
| --- | --- | --- |
| Up to 4 tasks copy a part, and checksum each 256 KiB from the cache (`BenchmarkWriteFrame`, 8 MiB) | 6.9; 7.1; 6.8 | 10.1; 9.3; 9.7 |
| `splice` stdin into a private pipe and read that, from a producer that writes 8 MiB at a time | 1.38; 1.28; 1.33 | 2.43; 2.40; 2.27 |
| `tee` 256 KiB into it instead, read that, and then discard them from stdin (chosen) | 1.38; 1.28; 1.33 | 2.13; 1.65; 2.10 |
| The same from `cat`, which writes 128 KiB at a time | 2.11; 1.82; 1.75 | 2.49; 2.13; 2.40 |

`splice` is faster, but it empties the pipe before the bytes are copied. A producer that uses `vmsplice` would then overwrite them, and the frame would be wrong with a valid checksum.
`tee` with 128 and 512 KiB was within the noise of 256 KiB.

On 32 cores of a busy host, with TLS on tmpfs and 4 chains, before the first and third change above, in three runs:

| Case | Target | Result |
| --- | --- | --- |
| One writer of 8 MiB frames | 5 GB/s | **1.84; 2.00; 1.60**. Unordered appends of one client: 1.75; 2.03; 1.49 |
| 4 KiB frames | 200,000/s | 340,000; 429,000; 291,000 |
| `stream` from a pipe | 2 GB/s | **1.39; 1.35; 0.96** |
| `cat`, as a share of a scan | 80% | 85; 89; 91% |
| Resuming after 10 million frames | 100 ms | 50 ms |

The servers then took 75 ms of CPU for a blob of 8 MiB and the client 14, nearly three times the roofline's cost, which bounds that machine near 3 GB/s.

The writer alone takes 12 million frames of 64 bytes per second, and 950,000 of 4 KiB.

## Faults

One writer of 8 MiB frames at 15/s on 4 chains with TLS, on 3 shared cores. The figure is the longest frame of one run.

| Fault of 7 s | With the fail-over for silent and stalled chains | Also for [slow ones](slow-members.md) |
| --- | --- | --- |
| Head; tail killed | 0.06; 0.10 s | |
| Head; tail paused | 0.35; 0.84 s | 0.28; 0.30 s |
| Head; tail runs for 10 of every 280 ms | 6.9; 0.57 s | 0.29; 0.30 s |

A second attempt by the stream writer itself, after a fixed time, was considered and not built, because the client's fail-over now covers those cases.
In the simulation, 3 of 550 seeds took 1.01 to 1.09 s. In two, the client had waited for the cluster's first epoch, which lengthens its timeouts for a while. In the third, with 8 ms
of latency on every link, the frame had queued for 0.6 s before the pause began. The test was then narrowed to a running cluster and 1 ms, which hid real faults.

With its workload restored, 23 of 1,200 seeds failed, with up to 1.9 s.

| Cause | Fix |
| --- | --- |
| The wait for the first cluster map counted as a latency, so a client probed after up to 1.6 s. That was 21 of the 23 | Only the answered request counts |
| That answer itself waited for a starting server | The first receipt replaces the estimate |
| The rest of a server's pause counted as a slow answer, and repeated pauses raised the silence timeout to 0.6 s | That peak is at most 125 ms |
| The other chain's one probe met a slow sync, and its answer stayed valid for 1 s | A stall is probed again after half of the suspicion's age |
| The other chain's last pause counted as an overload, for up to 4 s | A stall that appends have left is no peak |
| A head's queue of 150 ms stopped the probes for 300 ms, just before it reported its stall | The backoff starts from zero at 150 ms |
| The only other chain was still avoided for an earlier latency, and its next probe was seconds away | A search for an alternative probes it |
| A follower's scan listed no chunk until every chain had listed its files | It scans each chain by itself |
| A read waited for a paused member for three times the tail's last pause | It also counts that member's own latency |

The last sample, of 1,200 new seeds, had one failure: the avoided chain. That seed passes with its fix, and the sample was not repeated.

## With subscriptions, on the quiet machine

Three runs of `benchmarks/streams.sh` at de17beac. The host was busy during the first.

| Case | Target | Runs |
| --- | --- | --- |
| 8 MiB frames from Go; the command line; Python, GB/s | 5; 2; 2 | **1.89, 2.04, 2.02**; **1.47, 1.54, 1.47**; **1.91**, 2.01, **1.87** |
| 4 KiB frames from Go; Python, thousands/s | 200; 50 | 385, 445, 407; 171, 157, 161 |
| Python reads 8 MiB frames, GB/s; 4 KiB frames, thousands/s | | 1.36, 1.44, 1.30; 252, 236, 228 |
| `cat`, as a share of a scan | 80% | 97, 96, 96% |
| A follower's p99 at 524 MB/s, ms | 20 | **68, 45, 37** |

## The missed targets, and the faults at half of the capacity

These are three runs at 9d675ec9 (tails) and its parent (heads), on the quiet machine with TLS and 4 chains. The host withheld 17 to 37 s of CPU time in the first round, and up to 4 s in the others.
The load is 150 frames of 8 MiB per second, or 1.26 GB/s, with one follower. No run had an error or a mismatch. The target is 1 s.

| Fault | Longest frame, ms | Follower's longest lag, ms |
| --- | --- | --- |
| Head paused | 449; 440; 433 | **1,304**; 601; 799 |
| Tail paused | 454; 447; 447 | 566; 585; 494 |
| Head killed | 174; 193; 160 | 834; 836; 416 |
| Tail killed | 189; 162; 174 | 715; 335; 401 |
| Head slow; the harness's time limit ended two runs | 435 | 475 |
| Tail slow | 438; 447; 431 | 592; 513; 492 |

A server that is cut off or rebuilt was not measured at this load. At 10 frames per second on 3 cores, all 18 runs stayed below 0.6 s, so the [earlier 1.41 s](subscriptions.md#measurements) did not repeat.

| Target | Result | Attempts | Limit |
| --- | --- | --- | --- |
| One writer, 5 GB/s | 2.4 GB/s | [Three changes kept, and over ten rejected](large-blobs.md) | The one machine's CPU for three TLS hops. Servers that store almost nothing reach 3.05 GB/s. Four chains of the bare prototype, with 32 unordered blobs of 8 MiB in flight and `crypto/tls`, reach 3.02, 3.22 and 3.16 |
| The command line; Python, 2 GB/s | 1.5; 1.9 GB/s | `splice`, `tee` and three copying tasks; [`vmsplice`](python.md#speed) | The stream's own 2.4 GB/s, on processors that also run the producer and the pipe's two copies. `cat` fills a pipe at 2.35 GB/s at best |
| A follower's p99, 20 ms | 53; 32; 32 ms at 500 frames of 1 MiB per second for 20 s. With 4 KiB frames, 7 to 10 ms | [Longer runs, and a fixed number of processors](large-blobs.md#a-followers-p99), which each gave 20 to 25 ms once | The write's own p99 is 10 ms, and the read follows its push. The rest is not attributed, so no hard limit is shown. Sending the payload with the push was not tried |
| A follower's longest lag in a fault, 1 s | 1.3 s in 1 of 16 runs | [The fixes above](#faults), and [reads that leave a slow member](member-reads.md) | That run had the busiest host. The cause was not examined. One follower reads about 1.8 GB/s, so at this load a stall probably takes twice its length to make up |
