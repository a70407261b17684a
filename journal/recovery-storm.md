# Waiting clients must not slow a recovery

## Problem

With TLS, 900 clients and servers at 70% of one core, one SIGKILL stopped keyed appends, `put` and listings for 29 s. The clients opened over 20,000 connections,
the survivors spent their processor on the handshakes, missed each other's heartbeats, and formed one-member epochs. Four things fed that loop.

1. A waiting client polled a random member every 25 to 120 ms, changed the member every 0.5 s, and closed each connection.
2. Connections to other chains were closed after 0.5 s, or at once after a move for congestion.
3. A request that was 0.2 s old started that polling at any momentary suspicion, so an overload alone was enough.
4. A server ran all handshakes at once. Each step of an epoch change waited behind thousands of them.

The first and third are why `bench` opened so many connections at its start. Its closed loop raises the latency from 1 ms to several hundred, before the
clients' timeouts have adapted. With 9,000 clients it opened 53,000 to 55,000. It now opens 18,500: one for discovery and one to the head.

All runs below used 7 cores of a busy 32-core VM, TLS and tmpfs. The load generator is not in the repository; `scenario storm` is its smaller equivalent.
In one run of that, with 1,800 clients, no receipt arrived for 0.2 s after a kill of the head, and each client made 1 handshake.
"Before" is 2f5e6884. Runs alternated, and every receipt was read back.

## Design

- **A long poll.** A topology request may name an awaited epoch, and the server holds it for up to 2 s. One task answers the held requests in order.
  An older server ignores the field, and the client then backs off to 1 s. So the field needs no protocol version.
- **One handshake per client.** The client asks a server that is answering it, or else the second member, which is the next head or tail. It adds another after 1 s, but not while a handshake is pending.
- **Connections stay for 30 s.** That replaced three other timeouts. The short ones existed for thousands of clients in one process, so a process that is short of descriptors keeps 0.5 s.
- **Polling starts after 1 s of continuous suspicion**, or 4 s for an append that can move.
- **Probes of a backlogged head** are up to 3 s apart instead of 1 s.
- **A queue for handshakes.** Other servers pass it by an ALPN name. A handshake whose client has left is dropped before its key exchange.

## Results

| Case | Before | After |
| --- | --- | --- |
| Kill of a head, 3 chains on one core at 70%, 900 clients: longest request, s | 29.2, 27.8, 34.2 | 1.2, 0.8, 1.3 |
| Its new connections | 23,400, 29,300, 21,800 | 1,900, 1,500, 1,400 |
| Pause of all for 2 s at 90%, 1,800 clients: offered appends/s | 6,048, 5,858, 8,416 | 12,299, 11,778, 13,104 |
| Its longest append, s | 13.9, 6.5, over 19 (74,000 unfinished) | **6.8**, 4.9, 4.5 |
| Kill of a head, 7,500 appends/s, a core for the next head, 450 clients: gap, ms | 602, 444, 429 | 184, **206**, **216** |
| The same with 4,500 clients: gap, ms | 3,826, 3,689, 2,727 | 362, 289, 418 |
| Its longest append, s | 8.8, 9.2, 7.3 | 2.2, 2.7, 2.5 |

Bold figures miss the targets of 5 s and 0.2 s. Each version was offered a share of its own closed-loop capacity, which the reconnections had lowered too.
In the first second after the pause, the heads read the backlog and acknowledge little. From the third second until the backlog was gone, goodput exceeded that capacity.
The last row is at its limit: 4,500 handshakes at 0.5 ms take one core 2.2 s.

### On a quiet 32-core machine

The same scripts, alternately, with the servers on the same number of cores. All ran before the client's search for a newer epoch was made to outlast its operation.

| Case | 2f5e6884 | After | Target |
| --- | --- | --- | --- |
| Kill at 70%, 900 clients: longest request, s | 27.8, 28.2, 29.0 | **3.02**, **3.6**, 1.3 | 3 |
| Pause of all at 90%: offered appends/s | 6,188, 4,620, 5,381 | 10,503, 9,881, 8,742 | |
| Its longest append, s | about 20; over 90% failed | **7.7**, **6.6**, **7.1**; none failed | 5 |
| Kill of a head, 450 clients: gap, ms | 1,107, 889, 601 | 164, **218**, **262** | 200 |
| The same with 4,500 clients | 3,210, 3,199, 8,771 | 563, 632, 833 | 1,000 |
| Its longest append, s | 19.0, 14.2, 16.7 | 5.0, 4.0, 5.5 | |

These are worse than the runs above, on another VM. The longest request after the first kill was a listing each time.

## Each change by itself

The pause, at 9,180 appends/s for every variant:

| Servers | Clients | Longest append, s | New connections |
| --- | --- | --- | --- |
| Before | Before | over 13.8 (44,000 unfinished), 12.0 | 10,500, 6,400 |
| After | Before | 4.3, 7.1, 4.2 | 680, 3,450, 640 |
| Before | Before, but connections stay for 30 s | 6.0, 7.6, 5.9 | 1,500, 2,400, 1,800 |
| Before | After | 3.8, 4.3, 4.0 | 170, 170, 180 |

On a busier machine, with everything else as built, probes at most 1 s apart gave 5.7, 5.9 and 5.4 s, and 3 s apart 5.5, 4.9 and 4.4 s.
The long poll and the order of servers were not timed alone. In `TestWaitingClientCostsFewConnectionsAndRequests` a kill costs a client one connection and one request.

The queue, for the kill with new clients, in two runs each on the busier machine:

| Handshakes | 450 clients: gap, ms | 4,500 clients: gap, ms | Their longest append, s |
| --- | --- | --- | --- |
| All at once | 380, 449 | 2,629, 3,442 | 3.7, 6.4 |
| One at a time | 337, 434 | 1,094, 2,185 | 3.1, 5.6 |
| The same, with a rest of 1 ms after 2 ms | 360, 410 | 930, 521 | 4.8, 4.8 |
| **After 1 ms** | 220, 218 | 431, 691 | 5.1, 5.0 |

## Wrong guesses

- **A semaphore would be enough.** Go runs a woken goroutine next, so each handshake passed the processor to its successor, and the network was polled only every 10 ms. The rest ends that chain. It does not shorten the last client's wait.
- **Resumption would help.** TLS 1.3 in Go repeats the key exchange, which is most of the cost. In a microbenchmark a server's handshake took 563, 451 and 537 µs, and a resumed one 504, 439 and 462 µs.
  A client also has no ticket for the next head, unless keys leave their process. It stays off, so every connection still checks the current certificate.
- **A cheaper key exchange.** P-256 took 336, 306 and 324 µs. It would give up the post-quantum default for a third of the cost, and was rejected.
- **Asking the next server after a fixed second** doubled the handshakes of 4,500 clients, whose first one was still queued.
- **The storm was all of [K11](bugs/K11.md) and [K20](bugs/K20.md).** Both remain.

## Costs

A client whose server is silent and was removed long ago waits 1 s instead of 0.2 s, once. A member that is cut off from its chain delays a waiting client by 1 s, and one that drops
connection attempts by 3 s. HTTP and S3 got [a queue of their own](download-memory.md) later.

## The order after a pause of all servers

An append that did not fit its client's window waited for one round at the head, and then for a second one behind newer appends.

- **A write states when its call began**, and the head serves each token's oldest first. An age would miss the time in the sockets during the pause. A wrong clock counts for at most 8 s, and only within its token.
  Giving the oldest of all tokens a share was rejected: a flooding client has the oldest.
- **A small window doubles** instead of quadrupling, so less of a backlog is stuck at one head. In `TestBacklogOfAPauseDrainsEvenly` the slowest append of 16 seeds took 6.1 to 7.0 s, against 6.5 to 8.2 s.
  Windows that grow with their oldest waiter's age gave 5.9 to 8.1 s, and earlier joins of further queues 6.5 to 8.4 s. Neither was kept.
- **An append does not move to a chain that was as slow a moment ago.** Overloaded heads report stalls in turn. Such moves fell from about 4,500 to 400 per pause.

The machine's capacity varied too much between runs to time the first change by itself.
With all three, pauses at a fixed 7,470 appends/s had a longest append of 3.5 and **5.5 s**. One at 90% of its own measured capacity, 13,243 a second, had **8.5 s** and never drained: its goodput was 75% of that capacity.

## Later figures

These are three runs each on a quiet 32-core machine, with TLS, after [backlog-order.md](backlog-order.md). Runs of the last three rows lasted only 1.5 to 4 s, on one chain with 4 KiB appends.

| Case | Result | Target |
| --- | --- | --- |
| Kill of a head, 450 clients: gap, ms | 57, 85, **248** | 200 |
| The same with 4,500 clients | 399, 250, 423 | 1,000 |
| Pause of all at 90%, 1,800 clients: longest append, s | **7.4, 7.9, 6.6**. Beside it, 8e288490: 7.1, 8.5, 6.2 | 5 |
| 19,000 connections, as a share of the rate with 512 | **72, 70, 77%** of 130,000 to 139,000/s | 90% |
| Three times that rate offered | **43, 45, 48%**; none failed | 90% |
| A quiet token's p99 beside one that floods at 230,000/s | **4.4, 4.3, 4.1** times: 16 to 18 ms against 4 | 2 |

In the first second after the pause, a head spends half of its time reading the backlog from its sockets, a tenth on probes and a twentieth on handshakes. All those clients share one token, so the order among tokens cannot help there.
At three times the rate, one process holds 100,000 waiting calls. Whether that process or the servers limit the goodput was not established.
