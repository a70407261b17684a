# Retries, idempotency keys and hash slots

## Problem

R4 needs the original receipt for any retry, across fail-over and restart. A time window in RAM is
4.5 million entries per chain for 10 minutes at peak, is touched by every append, and must be rebuilt at start-up.

## Request IDs

Considered first: a table per writer on every member, trimmed by the writer's acknowledged sequence. It is
small, but it is a second index with its own recovery.

Chosen: the client marks retries, and only those are looked up, in the ordinary index. A first attempt does no
deduplication work. Two races remain, both inside one head process, because a request names its epoch:

- The first attempt is queued but not committed. The retry waits for everything submitted before it.
- The first attempt arrives after its retry, on an older connection. The head remembers recent retries and refuses it.

A closed segment keeps only the IDs above each writer's acknowledged sequence, about one per writer.

## Keys never move

Slots [do move now](slot-handover.md), still without a window. Forwards bridge the seconds until they have.

The starting design moved a key's slot to another chain when its owner filled up, with the new owner consulting the old one for
a window. That needs a clock in the argument, a hand-over protocol between chains, and a window after which a key is forgotten.

Instead keys use the slots of object names, which never move. A full owner answers `no_space` after it has
checked for a duplicate. The client then stores the blob on another chain and asks the owner to bind the key to
that receipt with a small redirect record. The first binding wins, so each key has one receipt for good.

The price: a keyed append to a full owner takes five round trips (three before the forward below), each key is at least one catalog row forever, and
an added chain gets keyed appends only by redirect ([names-8](bugs/names-8.md)). None of this was measured against the moving design, which was not built.

## A redirect is two steps

The independent check filled a chain completely, freed the space, and found 5 of 55,620 keys stored twice. The blob had reached the other
chain, the owner had refused even the redirect record, and the caller's retry found an owner with space and no trace of the key. A client that
crashes between the two steps leaves the same state. Each key had one receipt.

| Idea | Why not |
| --- | --- |
| Do not redirect while the owner refuses small records too | It closes the observed case, but not the crash or a chain that fills between the steps |
| A chain that has once redirected never stores a keyed blob again | A short shortage on every chain would end keyed appends for good |
| Reserve on the other chain, bind the key to the reservation, then write | A released client takes the binding for a receipt, although the bytes may be unwritten |
| The owner alone logs which chain takes the blob | If that chain fills up, the key cannot move on: a delayed attempt may still reach it after space returns |
| Log a forward on every full chain along the ranking | In an old cluster most chains are full, and one without room for the record would block the key |

Chosen: every chain decides once per (key, hop), under the key's claim, whether it stores the blob or forwards it. The decisions form one
path from the owner, and only its last chain can store. The hop number lets the path return to a chain that has space again. The client
first asks which chain has space, so a path normally has one forward, and a cluster that is full everywhere logs nothing.

I first expected this to need a new record kind and format version, which old members would refuse in the middle of a rolling upgrade.
It does not: a forward is a redirect record under a digest derived from the key and the hop, which an old server stores and never looks up.

The final redirect is redundant among new clients, since a retry could walk the path. It stays because it keeps one receipt per key
against an old client or an old head, and lets a retry end at the owner.

The first version answered `no_space` while any head was too old for forwards. The independent check counted 4,350 refusals in one rolling
upgrade, so the client fell back to the two steps for that time, until every release knew forwards. The check also found that a redirect's receipt counted the owner's members. Storing the
count in the redirect would be refused by old heads and go stale, so the owner states the minimum and a repeated key asks the blob's chain. That chain now also [compares the bytes](equal-content.md).

The simulation had missed the bug because the history checker compared receipts, not stored copies. With that check, and seeds that mostly fill
disks, the old code failed in 17 of 400 seeds.

## A retry that outlives its call

The same check found a second bug in seed 3838. Connection resets stalled a chain, and a pinned append's retry waited in the head for its first
attempt to commit. The call timed out, the writer's next record acknowledged the sequence, the index dropped the ID, and the retry then missed.
My assumption had been that a writer retries nothing at or below its acknowledged sequence. That is true of the client, but not of requests in flight.

The acknowledging record is sent after the retry, so either it passes the same head process or the retry's epoch is over. The head therefore
remembers each recent writer's acknowledged sequence, and refuses a retry that misses at or below it. It checks after the lookup, since the ID can be dropped
during it. Asking the index for a later record of the writer would need no bound, but a range query in the open index and the catalog.
