# Handover of slots

## Problem

Object names and idempotency keys belonged for ever to the first chains. Those fill first. Once their last 96 MiB were used, `put` and keyed appends
failed although new chains were empty, and `status` suggested adding more.

## Where the truth is

| Option | Verdict |
| --- | --- |
| The map says who owns a slot, and chains follow it | A rollback can fork a map version, and nothing halts on that. Two chains would own one slot |
| An epoch change on both chains | The recipient's epoch adds no safety, and one handover to 20 chains would seal 21 |
| The old owner's projection grants; the map repeats the grant | Chosen. The epoch's compare-and-swap arbitrates, so concurrent handovers need no lock |

The head copies a grant to the map only after every member of a writable epoch has stored it. That is the condition under which a receipt survives a
rollback or a rebuild of the registry. A map can then lack a handover, but never has a false one, and any later head publishes a missing one again.

A projection holds only its own grants, and the history accumulates them. Repeating the table in each would grow all later epochs.

A chain freezes only in an epoch without a provisional seal. What it holds of the slot is then immutable, and the epoch's checksum covers it. So any of its
servers that knows the epoch can answer, member or not, without a confirmation or the registry. A record that was committed without a receipt is below
those seals. The price is that a chain with a provisional seal keeps its slots; it could not prove a name free anyway.

## Who consults

A client cannot do the write-once check: an `append` token could skip it and shadow an object. The owner asks, all earlier owners at once, with at most two
batches in flight to each. On a hit it refers the client to that chain, which already has the code for retries, comparisons and restoring.

The starting design consulted a key's old owner for one window only. The manual says that keys never expire, so there is no window, and no clock.

A name has one record, but a key can have a blob on a chain that was only a forward's target, and that chain can become an owner later. Therefore the earliest
tenure decides, even if the owner has a blob too, and a chain that owned a slot twice is asked twice. An earlier owner's forward is followed like the owner's own.
A client now sends the final redirect after every hop above 0. Before, it skipped that if the path ended on the owner, which may have frozen meanwhile.

An unprovable miss in the live tenure still stores the blob. In a frozen one it is `unavailable`.

## Bounds

- A chain gives all of its slots at once, below 2% free or when full or closed, and preferably to chains with 5%. A slot so gains one owner per chain that fills under it.
- The shortage must last 2 s, doubled for each earlier handover of that chain up to 68 minutes. Two chains that fill in turn would otherwise add an owner each time.
- Ranges are cut at multiples of 512 slots. Ten generations of 20 chains add 68 KB to the map. Cutting each range among all recipients would reach 65,536 ranges in four.
- An exhausted head answers `overloaded` while a handover is likely, for up to 15 s. Otherwise the first `put` after `add-chain` would fail.

## Earlier releases

A projection in a new format would be the simplest fence, but old clients decode projections, and would lose the chain's files too. It keeps format 1, and the map
gets format 3 before the first freeze. An old server then cannot propose, and new ones refuse its heartbeats, seals and reports.

Wrong guess: that old clients could read any map, since they get it as plain JSON. Without TLS every caller counts as a server, and servers are not sent a map that
they would misread. Both released clients then failed even plain appends. Only a run of those binaries showed it. A connection now counts as a server's once it sends a heartbeat.

## Speed

`go test ./benchmarks/handoverbench -bench . -benchtime 1x` alternates between clusters with 0, 1 and 4 earlier owners. Each cell is the time per operation with 1
and with 4, relative to 0, by the medians of 7 or 9 rounds. All processes shared 6 cores of a busy machine, and the rounds of one case differ by up to 3 times. Payloads have 4 KiB.

| 64 in flight, tmpfs | First version | One query per miss; read hints | Also empty directories | The last, on a virtual disk |
| --- | --- | --- | --- | --- |
| `put`, new directory | 1.27, 1.65 | 1.36, 1.45 | 0.94, 1.07 | 0.89, 1.10 |
| `put`, old directory | | | 1.27, 1.28 | 1.15, 1.07 |
| Keyed append | 1.34, 1.78 | 1.61, 1.64 | 1.22, 2.00 | 1.37, 1.68 |
| `get`, last owner | 0.98, 0.98 | 0.96, 0.99 | 0.95, 0.97 | 0.95, 0.96 |
| `get`, first owner | 1.58, 2.55 | 1.04, 1.14 | 0.94, 0.98 | 0.88, 1.06 |

With one in flight, the last version on tmpfs takes 0.93 and 0.90 for a new directory, 1.27 and 1.29 for an old one, 1.53 and 1.73 for a key, and 1.15 and 0.99 for the first owner's object.

- **Read hints.** The tail asks the earlier owners while it confirms its epoch, which hides the latency but not the work. A reply now names the chain that held
  the manifest, and after two alike in a directory the client asks that chain first, for up to 250 ms.
- **Empty directories.** That an earlier owner has nothing below `lab/run-7/` stays true, so one answer serves every later name there.
- **One query per miss.** A miss queried the index twice, and listed the disks. The gain is within the noise of these runs.

Keyed appends miss the goal of 1.2. A log record cannot be withdrawn, so the round trip precedes the commit, and digests have no locality. A Bloom filter of
the frozen keys would remove it, at 10 bits per key in each head's memory, which is per-blob state. Not built.

## What the simulation found

One of the first 500 completed seeds of `TestHandoverSeeds` after the last optimization crashed an earlier owner. It had restarted with its history but without a cluster map, and the proof of absence reads the map's lost ranges.

## Not covered

If a rollback forks a map version and only one branch has a handover, a server on the other branch commits a new version (journal/bugs/K9.md). The simulation rolls back epochs, not maps.
