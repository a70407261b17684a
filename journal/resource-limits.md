# Budgets that follow the process's limits

## Problem

A server's budgets were constants: pools of 896 MiB, and a soft memory limit of 400 MiB plus 22 KiB per connection.

- The 22 KiB had been measured without TLS. With 9,000 TLS connections the live heap exceeded the limit, and the collector ran continuously.
- Nothing read the cgroup. The kernel killed a server with a limit of 256 MiB under 8 MiB appends.
- `put -r` kept 256 files open whatever `ulimit -n` was. With 100 it failed after 30 s.

A heap profile of a head with 9,000 TLS connections and mixed sizes showed 451 MB live and 75 MB of stacks. That is about 50 KiB per connection:
33 KiB in the input buffer of `crypto/tls`, which grows with the first full record and never shrinks, 8 KiB of stack, and 5 KiB of read buffer.

## Options

| Option | Verdict |
| --- | --- |
| Raise the constant to 64 KiB | Not built. It is wrong again after the next change of a buffer |
| No soft limit, and `GOGC=100` | Not built. A small heap would be collected four times as often, and a large one would double |
| The limit follows `runtime/metrics`: 1.5 times the live heap and the stacks, at least 400 MiB, at most what the cgroup leaves | Chosen |
| A record layer of our own, without the input buffer | Not built. It would save two thirds of a connection's memory, but is cryptographic code to maintain |

Under a cgroup, 160 MiB are fixed, half of the rest is for connections at 64 KiB each, and the other half for pools and caches, which shrink in proportion.
Each large pool keeps 18 MiB, so that every request still fits. Below about 600 MiB those minimums exceed the half, so a server whose
pools and connections are all full at once can still exceed its limit. No load that was tried did that.

`automemlimit` reads the limit of cgroup versions 1 and 2. Only version 1 was available for tests.

## Results

`bench --profile mixed` with TLS for 8 s, one chain on tmpfs, 4 cores for the servers and 3 for the clients, on a busy VM. Runs alternated.
The new figures include the fix of [the recovery storm](recovery-storm.md).

| Version | Connections | Appends/s | Peak memory of the head, MiB |
| --- | --- | --- | --- |
| 2f5e6884 | 9,000 | 9,253, 8,858, 10,192 | 659 to 713 |
| New | 512 | 42,374, 37,132, 39,502 | 344 to 355 |
| New | 9,000 | 29,165, 31,276, 32,305 | 1,046 to 1,118 |
| New | 19,000 | 27,981, 26,295, 24,111 | 1,549 to 1,630 |
| New, offered 100,000/s | 512 | 41,159 in one run | 494 |

**The target of 90% of the best goodput with 19,000 connections is missed**: it is 66%. The cause of that difference was not profiled.

The memory limit alone, with the old client, gave 11,890 against 8,564 appends/s in one pair of 12 s runs. Its last 4 s, once the clients had stopped
reconnecting, had 20,500 and 25,500/s against 4,700 and 3,600. So the wrong guess was that the collector was the whole collapse.

With 256 MiB per server, 4 KiB and 8 MiB appends and an s5cmd upload and download of 720 MB all finished. The resident memory after each was at most 157 MiB.
