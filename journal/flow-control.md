# Flow control

## Problem

The client inferred a failure from latency alone. A queue or a slow link therefore looked like a dead server, and the reaction, a second copy
or a new connection, added load. At 90% of the capacity, one pause of 3 s started an overload that never ended: 20 of 147,000 appends failed, and
9.3% were stored twice. An 8 MB append never finished at 8 Mbit/s.

## Design

| Question | Before | Now |
| --- | --- | --- |
| Is the server running? | Latency above a timeout | The client probes a quiet connection. A busy reader sends notices |
| Does the chain commit? | The same timeout | The head says so in the probe's answer, from its own commit intervals |
| Would another chain do better? | Assumed, within a budget of moves | It must answer a probe, and the suspicion must outlast that round trip and its queue |
| What happens to the first copy? | It is stored | It is canceled. A stalled head stops batching, and a resumed one reads for 20 ms first |
| Where does a backlog wait? | In sockets and in the head | In the client, behind a window of 0.5 s of the measured rate plus 16 KiB |
| What does the timeout count? | Everything | Time in which no byte moves, no queue advances and no server answers |

Rejected without building them:

- **Notices for every held request.** To detect a pause in 25 ms they must start after about 15 ms. The 20-chain run had a median of 36 ms, so
  nearly every append would cost the head a second system call, and a timer. A probe's delay follows the client's own latency. It is a topology request,
  which old servers answer too.
- **A head that refuses while it is stalled.** It cannot tell whether a write can move, and an old head rejects a new flag. Pinned and keyed appends would
  lose their position and send their bytes again. With a cancel the client decides, at the price of one probe delay per client and stall.
- **The kernel's count of acknowledged bytes.** A paused process's kernel acknowledges too, as does a proxy, and the simulation has no kernel.
- **A budget of hedged bytes.** A client that meets a paused head every 5 s needs 1 to 2% of its bytes, which is more than the target for copies.
  With the cancel those hedges leave no copy, so a budget would only delay them.
- **Serving the newest append first** gives normal latency right after an overload. The oldest would wait 36 s after a pause of 4 s at 90%, which breaks P5.

## Draining a backlog

The first version left a queued append on its chain. `TestBacklogOfAPauseDrainsEvenly` has 16 clients, 4 chains, 90% load and a pause of 4 s, in virtual time.
These are the ranges of 5 seeds.

| Rule | Slowest append, s | Slowest of the last 1%, s |
| --- | --- | --- |
| The backlog stays | 14.7 to 22.1 | 4.2 to 11.5 |
| A window's delay grows with its backlog's age | 8.5 to 24.1 | 3.5 to 14.3 |
| New appends go to the youngest of 3 backlogs | 14.2 to 18.9 | 0.4 to 1.3 |
| Both ("Prototype: send new appends to the youngest backlog, and weight windows by its age") | 9.7 to 13.6 | 1.2 to 1.5 |
| **Queued appends move to the younger of 2 queues** | 8.0 to 10.7 | 1.3 to 2.4 |
| The same with 3 queues | 8.6 to 12.9 | 0.9 to 1.5 |
| The same with 2, and a quarter of the backlog added to the window | 7.1 to 9.6 | 1.4 to 1.9 |

The wrong guess was that clients got unequal shares of one chain. Mostly, one chain had too many clients while another idled. A single queue for all
would give about 4 s; here new appends still pass old ones on other chains.

## Other mistakes

- The first head built no batch at all while it was stalled. The tests of seals, which need several batches in flight behind a blocked sync, failed.
  It now fills its usual pipeline of 3.
- A probe was sent only on a quiet connection, but polls keep a stalled head's connection busy. The stall went unnoticed, and the append outlasted its timeout.
- Every queued append searched for another chain ten times a second. One of them now searches for all.
- Closing a silent connection after 3 s turned a pause of 4 s into a reconnection of every client. The limit is now 5 s, when the chain removes the server too.
