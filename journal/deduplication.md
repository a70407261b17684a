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

The starting design moved a key's slot to another chain when its owner filled up, with the new owner consulting the old one for
a window. That needs a clock in the argument, a hand-over protocol between chains, and a window after which a key is forgotten.

Instead keys use the slots of object names, which never move. A full owner answers `no_space` after it has
checked for a duplicate. The client then stores the blob on another chain and asks the owner to bind the key to
that receipt with a small redirect record. The first binding wins, so each key has one receipt for good.

The price: a keyed append to a full owner takes three round trips, each key is one catalog row forever, and
an added chain gets keyed appends only by redirect. None of this was measured against the moving design, which was not built.

## Open: a redirect is two steps

The independent check filled a chain completely, freed the space, and found 5 of 55,620 keys stored twice. The blob had reached the other
chain, the owner had refused even the redirect record, and the caller's retry found an owner with space and no trace of the key. A client that
crashes between the two steps leaves the same state. Each key had one receipt.

| Idea | Why not |
| --- | --- |
| Do not redirect while the owner refuses small records too | It closes the observed case, but not the crash or a chain that fills between the steps |
| A chain that has once redirected never stores a keyed blob again | A short shortage on every chain would end keyed appends for good |
| Reserve on the other chain, bind the key to the reservation, then write | A released client takes the binding for a receipt, although the bytes may be unwritten |

What should work, and is not built: the owner first logs which chain will take the key's blob. A retry finds that record and goes to that chain,
which deduplicates it. It needs a new record kind, and so a new format version, and a rule for when the named chain is full too.
