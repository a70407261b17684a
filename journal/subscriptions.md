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
- A record that is restored into a waived log has an offset before the cursor, so a subscriber to objects that has passed it does not get it.
