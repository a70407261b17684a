# The registry when a fleet restarts

## Problem

After a power loss on 111 two-core machines with 1,000 servers, TLS and the registry on three of those machines, waiting appends took
up to 18.6 s, and P5 allows 15 s. The registry's machines were at 95% CPU. The first answer was advice in the docs: give the registry
its own machines.

## Counts and profile

300 servers on 13 cores, with the three registry nodes sharing one other core with two busy loops. The registry starts 1 s after the
servers. Counts cover 13 s, so they include ordinary polls. One run each, on a machine that others were using.

| Build, cumulative | Last server in an epoch | Registry CPU by then | Handshakes per server | Answered and timed-out calls per server |
| --- | --- | --- | --- | --- |
| Before | 4.6 s | 2.3 s | 3.0 | 6.6, 6.2 |
| Own gRPC listener; no background dials; a first hedge after 600 ms | 4.3 s | 2.1 s | 2.2 | 6.6, 2.6 |
| First poll after 6 to 12 s; proposers 1 s apart | 1.1 s | 0.6 s | 1.0 | 4.2, 0 |

With the registry 4 s late, the first and last builds took 4.1 and 2.6 s.

Handshakes were 28% of the registry's CPU time, and a fifth of that was etcd parsing its key pair for each one. Flushing single HTTP/2
frames was 9%, because etcd's TLS listener passes gRPC through `net/http`. No item dominated: the count of connections and calls did.

- gRPC redials a failed connection in the background. A registry that returned got 3 handshakes from every server.
- A server outside an epoch polled every second, although heartbeats and its own proposal tell it everything that a poll does.
- Proposers were 100 ms apart, so all three servers of each chain read, sealed and committed.

Wrong guesses: no server downloads a map or projection that it has stored, there are no watches, and etcd itself had a quorum 1.6 s
after the restart. The key exchange (7%) and the certificate algorithm were left alone.

## On 111 machines

Three restarts per build under 22,200 appends/s, on the same machines, with outages of 4, 4 and 8 s. Times count from the restart.

| Build | Median server in an epoch | Last waiting append |
| --- | --- | --- |
| Before, on other machines of the type | | 12.6, 15.3, 18.6 s |
| The last row above (e093cd5) | 7.1, 5.9, 5.0 s | 10.1, 10.2, 11.2 s |
| Proposers 3 s apart; no second connection within 3 s (e0bb195) | 3.1, 3.0, 2.7 s | 7.0, 7.9, 8.0 s |
| The same registry code on other machines (c676ba5) | 5.2, 3.7, 3.1 s | 10.1, 8.4, 10.7 s |

**The local run had hidden the remaining fault.** There the first proposers finished within the 1 s stagger. On the small machines they
did not, so the other proposers joined and every call hedged to all nodes, which presumably restored most of the 3,000 handshakes: 560 to 1,050
proposals per restart failed on a timeout. After the second step 15 or fewer did. Its two changes were not measured apart.

What remains is process start (up to 3.6 s with 9 servers on 2 cores) and the backlog of 150,000 to 250,000 appends.

## Costs

- If a chain's first proposer answers its peers but cannot reach the registry, the epoch change after a restart comes 3 s later.
- A server that starts while its chosen registry node is paused waits 3 s for another.
- The client port no longer serves etcd's HTTP paths (`/health`, `/metrics`, `/version`), which no document mentioned.

Not built: a CPU weight in the systemd unit, since the default must hold without it, and one call for both reads of a poll.
