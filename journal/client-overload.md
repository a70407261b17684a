# Keeping 9,000 clients stable

Probes have since replaced the stall timeout: see [flow-control.md](flow-control.md).

All figures are from one 32-core machine that other jobs shared (load average in parentheses), with 20 chains on tmpfs,
4 KiB appends, 9,000 clients in one process and a limit of 20,000 descriptors. They show stability, not peak speed.

## Problem

The first client reacted to every 100 ms timeout by opening connections: it hedged discovery to 3 servers, asked a
separate server for each chain's projection, polled all 3 servers of a slow chain every 5 to 100 ms, moved to further
chains, and closed any connection on which it had abandoned a request. Each rule was reasonable for one client and a
failed server, and the tests on a virtual clock passed. The wrong guess was that a timeout says something about the
server. With 9,000 clients in one process it mostly says that the process is short of CPU, and the reaction costs more
CPU: `bench` stayed at 19,999 descriptors, 1,900% CPU and 2,000 appends/s while the servers were idle.

## Changes

They were made together and not measured one by one.

| Before | After |
| --- | --- |
| Projection from a separate connection | Asked on the connection that the request will use |
| An abandoned request closes its connection | Only after 3 s without any response |
| Every stall polls all servers | The second stall in a row polls one; a poller has at most 2 connections and slows from 25 to 120 ms |
| A timer that fires is a timeout | A timer that is late by more than 2 ms waits 8 times its lag longer, up to 1 s |
| `EMFILE` is a failed chain | It backs off 500 ms and moves nowhere |
| Each further copy after 100 ms | After 1, 4 and 16 stall timeouts; refusals also use the retry budget |
| Latency estimate starts at zero | It starts from the duration of discovery |

Rejected without measuring: one limiter for all clients of a process. It would hide the problem in `bench` and leave it
in a fleet of instruments.

## Results

A driver that starts all 9,000 clients at once, with no warm-up:

| Load | Descriptors | Appends/s after the first 2 s | Errors |
| --- | --- | --- | --- |
| (10 to 40) | 11,900 in the first second, then 10,400 to 11,300 | 67,000 to 163,000 | 0 |
| (120) | reached the limit in the first second, 9,018 after 4 s | 122,000 to 192,000 | 0 |
| (280) | 16,400, then 9,500 after 4 s | 37,000 to 63,000 | 0 |
| (400) | 16,000 to 18,500 for all 8 s | 12,000 to 61,000 | 0 |

`bench` itself still reached only 2,600 to 23,000 appends/s at load 120 to 200, on 2.5 cores, with 6,000 runnable
goroutines. Garbage collection was the first guess, and `GOMAXPROCS=8` changed little. Unlike the driver, `bench` passes
one cancelable context to every call, and each wait selected on its channel, whose lock all 9,000 goroutines shared.
A wait now checks the context every 100 ms instead. Alternating runs at load 130 gave 39,188 (after), 12,877 (before)
and 49,611 (after) appends/s. That is still below the driver, and the rest of the difference is not explained.

The slower polling costs little. At 5,000 appends/s on one chain the longest append after a SIGKILL was 192 ms (head),
48 ms (middle) and 265 ms (tail). With a head stopped for 7 s it was 5.3 s on one chain, and 371 ms on four
(p99.9 128 ms). One run each.

## A writer that starts during an outage

The first discovery failed after 2 s if every endpoint refused connections, to report a wrong address quickly. P5 permits that, since the
failure has not stopped, but an instrument that boots before the servers after a power cut lost an append that had 30 s left. Writes now
wait until their timeout while some endpoint is not listening. Reads, `status` and a server that closes connections, as after a TLS mismatch,
still fail after 2 s. The cost is that `chainstore append` with a wrong port takes 30 s to say so.

## The shared context came back

Queued writes later began to select on their context again, since polling it woke 100,000 of them too often. With three times a chain's rate offered, the goodput was 43 to 48%, and it was not known which side limited it.
With the servers on one core it did not fall at all, but the client's CPU per append nearly tripled. A profile showed the lock of the one context that `bench` gave to all its clients.
An open loop now gives each client its own, as separate instruments have. These are alternating runs of `benchmarks/overload.sh` on a quiet 32-core machine:

| | Closed loop, appends/s | Three times that offered for 3 s | Share |
| --- | --- | --- | --- |
| One context | 132,500, 148,000, 141,500 | 48,800, 63,900, 63,100 | 37, 43, 45% |
| One for each client | 141,600, 147,100, 145,200 | 148,000, 148,000, 148,900 | 105, 101, 103% |

**This corrects the measurement, and makes no server or client faster.** A program that passes one cancelable context to 100,000 waiting appends still has that cost.
Not built: one waiter per window that selects on a shared context for all. It would not help a process with thousands of clients. Pipelined closed loops reach 215,000/s, of which the goodput is 69%.
