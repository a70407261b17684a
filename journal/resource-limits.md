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
