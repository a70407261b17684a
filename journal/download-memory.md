# The gateway's memory for downloads

## Problem

Every large HTTP or S3 transfer held at least 1 MiB of one pool of 288 MiB until its end. The pool was fair only among waiters, and slow downloads released nothing.
Its last sixteenth was for any client that held less than that, so 25 tokens with 10 downloads each took it too. Uploads and listings of all others then got 429.

## Design

- A download needs no large buffer, because its bytes can be read again and the socket buffers the rest. Once 5/16 of the pool is used, a new download gets one piece of 128 KiB.
  A client that holds under 2 MiB still gets 1 MiB until 6/16.
- Those narrow downloads may take another 6/16. So downloads leave a quarter of the pool.
- In the last sixteenth of every pool, a client must leave as much free as it holds. That keeps room for a new client beside 100 tokens with slow uploads.
- TLS handshakes of HTTP and S3 share a queue like that of the binary protocol. It is a second one, so that they never wait ahead of an instrument's reconnection. Its effect under a storm was not measured.

A pool for downloads alone would have raised the server's memory, or left half of it idle. Taking read-ahead back from a running download needs a restart of its read,
which loses the check of the whole object's CRC. Neither was built.

## Measurements

25 tokens read at 160 kB/s per download from one gateway with TLS, and another token uploads 4 MiB. One run each, on a shared machine.

| Downloads | Admitted before | Upload before | Admitted after | Upload after |
| --- | --- | --- | --- | --- |
| 250 | 218 | 429 in 10 of 10 attempts | 250 | First attempt |
| 500 | 218 | 429 in 10 of 10 attempts | 500 | First attempt |

## Limits

- A download keeps the buffer that it started with. A narrow one has one read in flight, which is slow on cold data, even after the others have ended.
- Without tokens each connection is a client, so slow uploads of about 220 connections still fill the pool.

## `scenario neighbors` afterwards

One run of each case with its defaults, three at a time on 5 cores of a shared machine. No operation failed. These cases were not run just before the change, so the table shows no gain of it.

| Cases | Append p99, times normal | Read p99, times normal | Result |
| --- | --- | --- | --- |
| 8 with stalled or slow neighbors | 0.91 to 1.16 | 0.80 to 1.16 | Passed |
| 2 with bulk readers | 1.52 and 1.65 | 1.71 and 1.84 | Passed |
| `bulk-http-writers` | 51 (1.0 s) | 1.2 | **Failed** |
| `bulk-writers` | 514 (7.0 s) | 5.8 | **Failed** |

The last two cannot pass with this log. A small append waits for the batch before it, and 8 MiB take 420 ms on their disks of 20 MB/s, against a limit of 27 to 40 ms.
That needs a blob that spans batches, or a log for large blobs.

The measured p99 is several times that bound, and the cause is not known. Further runs of `bulk-writers` gave 1.7, 2.1 and 2.2 s, and 2f5e6884 gave 2.4 s beside the last.
Two guesses about the head's window were wrong, in two runs each:

| Variant | Append p99 |
| --- | --- |
| No extra large batches for slow syncs (`fitsLargeBatchInGroup`) | 1.3 and 5.5 s |
| That, and always the window that is shared with small writes | 2.8 and 3.0 s |

The next place to look is what else writes to the capped disks.
