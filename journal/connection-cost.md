# What a connection costs

## Problem

With 9,000 TLS connections and mixed sizes, an append cost the servers about 185 µs, against a target of 140. And a backlog saved too little: a client
with 32 appends in flight made a system call for nearly each, although at full size the tunnel's cost is per packet.

"Quiet" figures are from quiet 32-core EPYC VMs that ran one chain on tmpfs and its load, in runs of 4 to 14 s. Each series had another VM. "Shared" figures are single runs
on 5 cores of a busy machine, where the CPU time of equal builds differed by up to 50%, so only their counts are given. All figures are per append, and packets include the links'.

## Profile before

Quiet, by `perf`, in µs. The cases ran at 87,000 and 151,000 appends/s.

| | Mixed, TLS, 9,000 connections: head | Its middle | 4 KiB, 512 connections: head |
| --- | ---: | ---: | ---: |
| `recvfrom` | 13.1, in 2.8 calls | 4.4, in 0.9 calls | 4.0 |
| TLS input, of which AES-GCM is about 5 | 15.1 | 7.9 | |
| `sendmsg` of the receipt, with the client's TCP input | 12.9 | | 12.8 |
| The rest of the receipt | 8.8 | | 3.2 |
| TLS output to the link; its `sendmsg` | 7.9; 7.5 | 8.1; 7.5 | 0; 2.2 |
| Framing and admission; the head's checks; the batch | 7.3; 7.1; 8.2 | 3.6 | 6.5; 5.1; 4.2 |
| Log and index | 10.4 | 9.8 | 3.3 |
| Scheduler | 8.8 | 2.3 | 12.1 |
| Collector | 3.5 | | 1.1 |
| All, with smaller items | 113 | 45 | 55 |

No function has over 5%. Wrong guesses: stack growth and page faults are each under 1%, and a connection's timers do not show. Thousands of connections add little:
with 512, the same sizes cost 178 to 193 µs. **The step from 90 µs at 4 KiB is due to the bytes**, of which a mixed append has 3.3 times as many.

## A backlog

A sender starts the flushing task, and the runtime runs a new task before all others. So that task found one frame, however many senders were runnable.
It now yields once before a write of under 64 KiB. The links do not. Shared, with 225 TLS connections and 32 appends of 4 KiB in flight on each:

| Step, cumulative | Client's `sendmsg` | Head's `recvfrom` | Head's `sendmsg`, with the link's 0.04 | Packets |
| --- | ---: | ---: | ---: | ---: |
| For comparison, 512 connections with one append each | 1.04 | 2.12 | 1.12 | 2.47 |
| Before | 0.61 to 0.78 | 0.81 to 0.98 | 0.16 to 0.19 | 1.06 to 1.28 |
| Many records per read, with the record layer below | 0.69 | 0.38 | 0.19 | 1.19 |
| The client yields | 0.094 | 0.23 | 0.17 | 0.60 |
| After a pipelined request, the next is not written in place | 0.083 | 0.21 | 0.17 | 0.60 |
| The server yields | 0.072 | 0.19 | 0.10 | 0.49 |
| `crypto/tls` again, as kept | 0.080 | 0.20 | 0.11 | 0.49 |

Records were not counted. A write has one per 16 KiB, so about one per write of receipts and one per four requests. The system calls for clients are now 7% of that head's profile.
The yield gains only while the processors are busy, and only for appends that share a connection.

### The acknowledgment before a receipt

A head at full size sent 1.7 packets per append. Linux holds an acknowledgment for at most 40 ms. Once that timer has fired, it also acknowledges the next request at once.
The server now turns `TCP_QUICKACK` off after each response that took 40 ms. The product's latency was too unsteady on the shared machine, so these are the
packets that a model server sent per request of 4,200 bytes, with log-normal delays:

| Median delay; requests in flight | MTU 60,000: before | After | MTU 1,500 |
| --- | ---: | ---: | ---: |
| 11 ms, after pauses of 133 ms | 1.03 | 1.02 | 2.00 in both |
| 25 ms; 1 | 1.34 | 1.19 | 2.00 |
| 50 ms; 1 | 1.86 | 1.61 | 2.00 |
| 300 ms; 1 | 2.00 | 2.01 | 2.00 |
| 300 ms; 3 | 1.97 | 1.76 | 2.00 |

It is a small gain. Only several requests in one write remove that packet from a backlog. Where the timer still fires, it sends the packet instead of the head's `recvfrom`, so a part of
the head's CPU time in the next table has moved to interrupts rather than vanished. That part was not measured.

## TLS

**Kept.** Beneath `crypto/tls`, one system call receives up to 160 KiB into a pooled buffer, sized by what the caller can take. Above it, a reader takes its 5 KiB from a pool once a byte has arrived.
The middle's `recvfrom` calls fell from 0.85 to 0.21, for one more copy.

**Rejected: a record layer of our own**, at f9872451. `crypto/tls` ran the handshake and gave up its secrets through `KeyLogWriter`. It saved two copies on input and one on output, and an idle connection
kept no buffer. It exchanged data with OpenSSL in all three suites. It is faster than what was kept, but it is 500 lines of cryptographic code to maintain, and it fails under `GODEBUG=fips140=only`.

Quiet, in three rounds. The last two columns include the yield, the acknowledgments, a table instead of a map for the routes (0.3 to 0.5 µs by the profile), and 32 KiB of garbage per goroutine.

| Mixed, TLS | Before | Kept | Our record layer |
| --- | --- | --- | --- |
| 9,000 connections: thousands/s | 90.9, 93.2, 86.9 | 97.1, 95.7, 86.3 | 97.9, 99.0, 94.0 |
| Servers' CPU, µs | 185, 185, 196 | 173, 174, 193 | 166, 168, 177 |
| p99, ms | 235, 204, 333 | 135, 135, 174 | 141, 173, 163 |
| Head's peak memory, MiB | 900, 925, 907 | 1,138, 1,121, 1,086 | 866, 840, 810 |
| 512 connections: thousands/s | 86.6, 84.1, 80.4 | 90.1, 84.9, 82.1 | 92.6, 88.5, 82.4 |
| Servers' CPU, µs | 178, 183, 193 | 171, 180, 189 | 167, 175, 185 |

With 512 connections the room for garbage has no effect, so the read-ahead's own gain is about 2%.

Shared and in turn, as indications only: pipelined 4 KiB reads went from 109, 118, 116 to 121, 134, 118 thousand/s. Appends of 8 MiB went from 77, 82, 74 to **76, 75, 69** a second, which may be the further copy.

## Room for garbage

Wrong guess: that a smaller heap is cheaper to collect. The record layer alone lowered the head's peak from 910 to 550 MiB, and **tripled the collector's time**, from 3.5 to 10 µs.
The memory limit left room for half of the live bytes, but a collection's work is the stacks and small objects of the connections, and not their buffers.

So the limit also grows with the goroutines. 32 KiB each raised the peak above by a quarter, and 16 KiB were kept. Shared, the head then peaked at 725 and 743 MiB, against 804 and 815 with 32 KiB,
and 752 and 767 before. Those builds also had the head's and the links' later changes. The gain of 16 KiB by itself was not measured on a quiet machine.

## Tried without a gain

Quiet, 4 KiB on 512 connections, in three rounds.

| | Thousands/s | Servers' CPU, µs | Verdict |
| --- | --- | --- | --- |
| Default | 160, 172, 155 | 71, 69, 74 | |
| Event loops | 153, 158, 143 | 66, 65, 70 | They lose 5 to 8% of the rate, and cost the generator 4 to 6 µs. They stay off |
| Always 8 processors | 156, 162, 145 | 60, 57, 63 | 16% less CPU for 2 to 6% of the rate. Not kept: the targets are rates |
| Profile-guided optimization, with the full-size profiles | 163, 160, 154 | 70, 71, 75 | Nothing. Mixed with TLS had 175, 179, 187 µs against 171, 180, 189. It recompiles every dependency, for 34 s on 32 cores |

Not built:

- **Saving the read that returns `EAGAIN`**, which is one of two. The runtime's poller forgets an event at the start of each read, so only an event loop may skip it.
- **A cheaper handshake.** It was 13% of a head's CPU after an outage. In a benchmark of both ends, the key exchange and the signatures are most of it, and stack growth does not show.
  What remains is to drop ML-KEM, or to resume sessions, which would no longer present the current certificate. A cache of verified tokens would save 2% of that head's CPU. Fewer dials are the remedy.

## What stands in the way

| Target | Result of these changes alone | Limit | Obstacle |
| --- | --- | --- | --- |
| `9000-tls`: 100,000/s at 140 µs | 96,000 at 174: **missed** | Five passes of Go's AES-GCM at 3 GB/s are 23 µs, the sockets' calls about 50, and three logs about 28 | The other 70 µs are a flat profile, which is mostly cache misses. `crypto/tls`'s copies and its 18 KiB per connection are 6 to 16 of them. The kernel has no TLS here |
| `4k`: 240,000/s | 160,000: **missed** | The [bare prototype](event-loops.md#roofline) has 225,000. Servers and generator take 120 µs, and the machine is worth 22 to 26 processors | Each independent client needs a read, a write and two wake-ups on each side. Nothing here changes that |
