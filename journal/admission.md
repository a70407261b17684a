# Admission: memory and fairness on the server

## Problem

Memory was first come, first served, in four budgets of the transport and one of the HTTP gateway. A request took its whole
size at its header, and a response kept its memory until the client had read it. So, on b6cd9d4:

- One connection that did not read delayed another client's 4 KiB read by 18 s, and repair shared that budget.
- Two dozen slow uploads reserved all request memory. The special case against them dropped any upload below 1 Mbit/s.
- Four bulk uploads raised the p99 of small appends from 47 ms to 2.4 s on capped disks.
- HTTP dropped a steady reader of 10 kB/s.

## Design

`internal/base/admission` has every pool. Work at the server's speed holds its whole size in a pool that turns over quickly. Work
at a client's speed leaves that pool. One rule tells them apart in both directions: a transfer is slow if at its rate it would
hold its memory for over 2 s. It is measured over 500 ms, or over 50 ms while somebody waits.

| Part | Choice |
| --- | --- |
| Pool | The waiting client that holds least goes first. The last sixteenth is for clients that hold less than that |
| Client | A token, else a connection. The gateway puts its caller in the high half of the call ID, which old servers only echo |
| Fast body | Read straight into its buffer. If the pool is full, it first has to deliver 1/40 of itself in 50 ms |
| Slow body | 16 KiB chunks, taken as they arrive and joined at the end. When those run out, it waits for its whole size in a second pool, whose holders can always finish |
| Slow response | Dropped, and read again in pieces of 64 KiB, since visible bytes never change. A blocked write refers only to a 16 KiB copy |
| Connection | Its reader stops at a window of pending response bytes, which grows from 1 to 40 MiB and starts again when it is slow |
| Head's queue | Start-time fair queuing by bytes. Beside small writes the log has one large batch, or 25 ms of them |
| Gateway | Two clients, so that small requests share no connection with bulk ones. A write times out only without any progress |

## Options that were not built

- **Every body in chunks.** It costs a copy of each large blob, and memory alone does not suffice: 200 slow bodies advance together until the
  pool is full, and a banker's rule then lets one finish at a time, while a fast upload waits behind all of them.
- **Spilling slow bodies to disk.** It is the only way to let hundreds of slow 8 MiB uploads all advance. It would put unconfirmed
  bytes, and a new kind of file, on the log's disk.
- **A limit per connection on responses, without eviction.** The limit cannot be below one response, and 200 times 8 MiB is 1.6 GB.
- **`TCP_NOTSENT_LOWAT`** for the slow HTTP reader costs up to 10% of a fast one ([http-gateway.md](http-gateway.md)). Retrying the blocked write every 15 s costs nothing.

## Wrong guesses

- **Round robin is fair enough for the head's queue** ("Let clients take turns in the head's queues, and keep large batches few beside
  small writes"). It gives a client one turn per round, whatever the size. Fair queuing replaced it, and gives equal bytes in a unit test. But a `put`
  beside four 8 MiB appenders rose only from 0.27 to 0.31 of its share. The likely cause is in the client, whose window shrinks to one 1 MiB blob at that latency.
- **One large batch in the log bounds a small write's wait to one batch.** The p99 was 1,569 ms with batches of 420 ms. Small writes beyond the pipeline's
  depth were still queued when the large batch committed, and the next large one passed them. Batching them first gave 545 ms. These are single runs on a loaded machine.
- **One pool for all slow transfers.** 200 stalled downloads filled it, and 398 of 400 slow uploads were refused. With a pool for streams, none was.
- **A map update per reservation is free.** Cached 4 KiB reads cost 51.2 µs of CPU instead of 47.8, and fell from 151,500 to 146,500/s. The first eighth
  of a pool is now charged to nobody, and a connection's requests are in a slice.

## Measurements

