# Forwarding without copies, and kernel TLS

Neither is in the product. The best variant saved 3% of the CPU for mixed sizes and 9% for 8 MiB blobs, and only without TLS.

## Problem

A profile of mixed appends on tmpfs had put copies at 20% of the servers' CPU ([missed-targets.md](missed-targets.md)).

## Roofline

Every member verifies each byte, so each must read the batch into its memory. That rules out `splice` from socket to socket.
One buffer already serves a member's checksum, its direct write and its forwarding. These copies remain, as shares of the three servers' CPU
for mixed sizes on tmpfs (`perf record`, a shared machine):

| Copy | Share | Avoidable |
| --- | --- | --- |
| Into tmpfs, three times | 5.6% | A disk has none: writes are direct |
| Out of a socket, three times | 4.1% | Only with a network card that places payloads in user memory |
| Into a socket, twice | 2.8%, and part of the 2.5% for new pages | Yes |
| From the request into the batch, on the head | 2.7% | No. A direct write needs aligned memory, and the position is known only when the batch closes |

So forwarding without copies can gain 3 to 5% there. Much of the earlier 20% is not in the forwarding at all.

## Prototypes

Both send buffers of at least 32 KiB by reference, on the chain's links only. Neither has to track completions: a batch stays unchanged
until it is committed, and by then the successor has read it. After a seal the successor may get other bytes, which fail its verification.

- "Try forwarding batches with vmsplice and splice"
- "Try forwarding batches with MSG_ZEROCOPY"

One chain on tmpfs and loopback, on an idle 32-core VM, three alternating runs of 2 s. The two series are different commits and VMs.

| | Mixed, thousands/s | Its CPU per append, µs | 8 MiB, appends/s | Its CPU per append, ms |
| --- | --- | --- | --- | --- |
| Series 1: copy | 58.5, 64.0, 63.1 | 118, 114, 116 | 123, 139, 131 | 37.5, 35.6, 36.1 |
| `vmsplice` | 59.4, 64.9, 64.5 | 121, 110, 112 | 128, 133, 125 | 34.1, 32.4, 35.5 |
| `MSG_ZEROCOPY` | 50.7, 60.7, 54.6 | 136, 117, 125 | 114, 122, 123 | 41.1, 38.2, 39.3 |
| Series 2: copy | 75.7, 70.4, 71.8 | 121, 128, 128 | 161, 144, 153 | 38.4, 41.2, 39.5 |
| `vmsplice` | 76.8, 70.9, 74.7 | 117, 126, 119 | 171, 158, 149 | 34.4, 37.0, 37.4 |

`vmsplice` reaches its roofline. It was reverted because the archive's mix gains less than 5%, the throughput of large blobs did not rise
beyond the noise, and a secure cluster sends ciphertext, which is a new buffer in any case. It would also tie a socket's content to the
lifetime rules of the replication window.

`MSG_ZEROCOPY` cannot win on loopback, where the kernel pins the pages and then copies them after all. No physical network card was
available, so it is not measured where it could win. Its first version gave 7 appends/s of 8 MiB: the runtime's poller takes a completion
notice for an error of the socket, and fails the next read.

## Kernel TLS

This kernel (7.3) has none. `/proc/config.gz` says `# CONFIG_TLS is not set`, `tcp_available_ulp` lists only `mptcp`,
`setsockopt(TCP_ULP, "tls")` on a connected socket fails with `ENOENT`, and the kernel boots with `nomodule`. Nothing was built.

With TLS, mixed sizes on tmpfs spend 14% of the servers' CPU in AES-GCM, which the kernel would have to run too. Copies in user space rise
from 2.7% to 7%. Those 4 points are what kernel TLS could save without a card that encrypts. `crypto/tls` also has no interface that hands over a session's keys and
sequence numbers.
