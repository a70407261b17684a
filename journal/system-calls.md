# System calls and wake-ups on the data path

## Problem

At 4 KiB and 512 connections the three servers used 77 µs of CPU per append. The head's profile had
no hot function: `sendmsg` 22%, `read` 12%, the Go scheduler 20% and its monitor thread 4% (13% on a
follower). Checksums were 2%. Every frame also started a goroutine to write it, which woke a thread.

## Writing a lone frame in place

`Send` now tries a nonblocking write itself when no other frame is expected on that connection, and
leaves the rest to the flushing goroutine. Pipelined connections still coalesce. A commit's receipts
are divided among a few goroutines. Three alternating runs each, one chain on disk:

| | Before | After |
| --- | --- | --- |
| 512 connections, appends/s | 62,254 to 64,577 | 68,914 to 72,033 |
| CPU per append | 76.3 to 77.3 µs | 65.5 to 68.1 µs |
| One client, p50 | 1.34 to 1.40 ms | 1.11 to 1.20 ms |

## RawSyscall for sockets

Guess: the runtime's monitor takes the processor away from a thread whose `sendmsg` lasts over 20 µs,
and that hand-over is most of the scheduler's share. In single runs on different VMs one client on
tmpfs went from 0.73 to 0.59 ms, and 512 connections showed no gain.

A later comparison found no gain under load either, so the calls were replaced with the standard library's. That made one client's p50
1.2 ms instead of 1.0, at 1,712 instead of 1,434 µs of CPU (medians of 3 alternating runs), with 82,700 against 83,200/s at 512
connections. The raw calls are back on Linux; other systems use the portable ones, so the client builds there.

## Busy polling: rejected

A lone append crosses 6 process boundaries at about 100 µs each, the cost of waking an idle core.
Spinning while a batch is in flight would remove most of that, but costs a core per server at moderate
load, on hosts that run many servers. A later prototype was slower (missed-targets.md).
