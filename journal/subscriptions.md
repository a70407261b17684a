# Subscriptions

**Problem.** A follower listed every chain every 20 to 500 ms. That cost the servers as much when nothing happened, delayed a frame by 90 to 165 ms at p99, and nothing announced a new object.

## A held request, not a stream

| Option | Result |
| --- | --- |
| A stream of pushes with credit, and a cursor at the server | Rejected. It needs new frame types and flow control, and the server would have to resume across seals, repairs and packs |
| The server reads its log from the cursor | Rejected. A subscriber of one quiet prefix would read every batch header of the chain, from hard disks too |
| A request that is held until a record matches (chosen) | One more request type. A slow subscriber holds nothing, since it has not asked yet. Each answer costs a request and a confirmation |

While anyone subscribes, a member keeps its last 65,536 committed entries. For any other cursor, which includes every one of an earlier epoch, it answers only with its current offset, and the client lists.
So the index remains the one place that knows what a seal, a handover or a waiver means. A seal that grows starts an epoch, and a follower of frames then lists what it has not seen.

The tail and the member before it each hold a request, and the first answer counts. So a paused member costs no probe and no timeout. An idle request is answered after 20 s.
A server of 2f5e6884 refuses the request, and a follower then polls as before.

## Positions of objects

The position is a log offset for each chain. The objects of one interval are returned by name, both from memory and from the index, so that an interval and a name resume either.
`Query.Interval` filters a listing by log offset. An older server would ignore it and repeat objects, so the feed needs the map's format.

## Records that are restored behind a position

A record that a backup restores into a waived range has an offset before the cursor, so [v0.6 never returned it](bugs/suspect-object-follower-skips-restored-object.md).

| Option | Result |
| --- | --- |
| The client reads the waivers from the projection | Only every 32nd epoch states them, and a server may not apply one |
| List a range again when its waiver ends | It repeats every object for a subscriber that had passed the range before the loss |
| The server logs restored records again | A second record of a write-once name, in every chain's format |
| **A listing names the intervals that it omitted, and the position keeps them** | Chosen. Only a subscriber that has missed records lists them again: at its start, and after each new epoch, since a restored record needs one |

An interval is split at the bounds of a waiver. A partial pack still has known names, so its interval keeps 8 bytes for each that was returned. The position shrinks again once the range is restored.
The lost end of a log never returns, and is not kept. A restored name may have been written again, so each is compared with a listing of that name.

## Measurements

With TLS, on 3 cores of a shared machine that also ran all servers. Figures are separate runs.

| Case | Target | Result |
| --- | --- | --- |
| From a frame's write to its follower, p99, 1,000 of 4 KiB per second on 4 chains | 20 ms | 10.4; 7.1; 7.9 ms, of which the write took 6.8; 4.9; 5.5 |
| From the start of a put to its event, p99 | 100 ms | 4.6; 5.3; 4.6 ms |
| 1,000 idle followers in 100 clients on 20 chains | 0.5 cores | 0.08 in the servers, above their idle 0.49, and 0.13 in the clients |
| The longest delay of a follower at 10 frames of 8 MiB per second: head; tail killed | 1 s | 0.09, 0.12; 0.13, 0.10 s |
| Head; tail paused | 1 s | 0.11, 0.55; 0.52, 0.58 s |
| Head; tail runs for 10 of every 280 ms | 1 s | 0.49, 0.51; **1.41**, 0.52 s |

The probable cause of that miss is that a large read leaves only a silent tail, not a slow one.

## Limits

- A subscriber to objects that is sent to the index reads the catalog's rows of its name prefix, not only the new ones. That happens after each new epoch and each restart.
- A scan and a position of frames have an entry for each file of the prefix.
- A position of v0.6, or one that a server of v0.6 advanced, does not know the waived losses that it has passed.
